#include "replay/migration/chained_fingerprint.hpp"

#include <algorithm>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"

namespace rankscan::replay {

[[gnu::flatten]] std::uint32_t compute_event_checksum(const CanonicalEvent& event, std::uint64_t seed) noexcept {
  return static_cast<std::uint32_t>(XXH3_64bits_withSeed(&event, offsetof(CanonicalEvent, checksum), seed));
}

std::vector<CanonicalEvent> canonicalize_group(std::span<const Event> events, std::uint64_t first_index) {
  std::vector<CanonicalEvent> group(events.size());
  for (std::size_t index = 0; index < events.size(); ++index) {
    const Event& event = events[index];
    group[index] = {event.quantity, event.price, static_cast<std::uint16_t>(event.book),
                    static_cast<std::uint8_t>(event.kind), static_cast<std::uint8_t>(event.fee_kind)};
    if (event.fee_kind == FeeKind::kDeclared || event.book > UINT16_MAX) {
      // No event has that kind.
      group.push_back({event.declared_fee, event.book, static_cast<std::uint16_t>(index), UINT8_MAX});
    }
  }
  // The hash loads words that span two fields, so it stalls on an event whose stores have not retired.
  for (std::size_t index = 0; index < events.size(); ++index) {
    group[index].checksum = compute_event_checksum(group[index], first_index + index);
  }
  return group;
}

void ChainedFingerprinter::append_pending_group() {
  const std::vector<CanonicalEvent> group = canonicalize_group(pending_events_, first_pending_index_);
  hash_ = hash_bytes(std::as_bytes(std::span(group)), hash_);
  first_pending_index_ += pending_events_.size();
  pending_events_.clear();
}

void ChainedFingerprinter::append_events(std::span<const Event> events) {
  while (!events.empty()) {
    const std::size_t count = std::min(events.size(), kFingerprintGroupEventCount - pending_events_.size());
    pending_events_.insert(pending_events_.end(), events.begin(), events.begin() + count);
    events = events.subspan(count);
    if (pending_events_.size() == kFingerprintGroupEventCount) append_pending_group();
  }
}

std::uint64_t ChainedFingerprinter::finish_events(std::span<const std::string> book_names) {
  append_pending_group();
  const std::string table = encode_book_names(book_names);
  return hash_bytes(std::as_bytes(std::span(table)), hash_);
}

std::uint64_t compute_chained_fingerprint(EventReader& reader) {
  ChainedFingerprinter fingerprinter;
  reader.copy_events({0, reader.get_summary().event_count},
                     [&](std::span<const Event> events) { fingerprinter.append_events(events); });
  return fingerprinter.finish_events(reader.get_summary().book_names);
}

}  // namespace rankscan::replay
