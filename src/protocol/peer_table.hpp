// The hosts with which one host exchanges the messages of an agreement, each with that agreement's own state for it.
// They are the host's neighbors in the overlay, or other hosts that have made contact.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

namespace rankscan::protocol {

// `Entry` is an aggregate whose first member is `int host`. There are O(log h) entries for h hosts, so they are
// searched linearly. They keep the order of their insertion, which a sender uses to serve them in turn.
template <typename Entry>
class PeerTable {
 public:
  PeerTable() = default;
  explicit PeerTable(std::span<const int> hosts) { add_hosts(hosts); }

  void add_hosts(std::span<const int> hosts) {
    for (const int host : hosts) find_or_add_entry(host);
  }
  Entry& find_or_add_entry(int host) {
    Entry* const entry = find_entry(host);
    return entry != nullptr ? *entry : entries_.emplace_back(Entry{host});
  }

  // Null if `host` is no peer.
  [[nodiscard]] Entry* find_entry(int host) { return find_entry(entries_, host); }
  [[nodiscard]] const Entry* find_entry(int host) const { return find_entry(entries_, host); }
  [[nodiscard]] std::span<Entry> get_entries() { return entries_; }
  [[nodiscard]] std::span<const Entry> get_entries() const { return entries_; }

 private:
  static auto* find_entry(auto& entries, int host) {
    const auto entry = std::ranges::find(entries, host, &Entry::host);
    return entry == entries.end() ? nullptr : &*entry;
  }

  std::vector<Entry> entries_;
};

}  // namespace rankscan::protocol
