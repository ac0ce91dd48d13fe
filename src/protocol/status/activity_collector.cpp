#include "protocol/status/activity_collector.hpp"

#include <utility>

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kQueryIntervalNs = 200'000'000;
constexpr int kMaxUnansweredCount = 5;
constexpr Nanoseconds kRetentionNs = 3'000'000'000;  // After the latest query.

}  // namespace

void ActivityCollector::add_children(int first_host, int host_count, Collection& collection) const {
  for (int offset = 1; offset < host_count; offset *= 2) {
    collection.children[(first_host + offset) % host_count_] = {std::min(offset, host_count - offset)};
  }
}

std::vector<HostActivity> ActivityCollector::collect(Nanoseconds now, const RangeQuery& query,
                                                     const HostActivity& own_activity) {
  Collection& collection = collections_[query.query_id];
  collection.expiry_time = now + kRetentionNs;
  if (collection.activities.empty()) {
    collection.activities = {own_activity};
    add_children(host_, std::min(query.host_count, host_count_), collection);
  }
  return collection.children.empty() ? collection.activities : std::vector<HostActivity>();
}

void ActivityCollector::on_query(Nanoseconds now, int sender, const RangeQuery& query,
                                 const HostActivity& own_activity) {
  collect(now, query, own_activity);
  Collection& collection = collections_.at(query.query_id);
  collection.parent = sender;
  collection.is_reply_due = true;
}

void ActivityCollector::on_reply(int sender, const RangeReply& reply) {
  const auto entry = collections_.find(reply.query_id);
  if (entry == collections_.end() || !entry->second.children.contains(sender)) return;
  Collection& collection = entry->second;
  collection.children.at(sender).unanswered_count = 0;
  if (reply.activities.empty()) return;
  collection.children.erase(sender);
  collection.activities.insert(collection.activities.end(), reply.activities.begin(), reply.activities.end());
  collection.is_reply_due |= collection.children.empty();
}

void ActivityCollector::on_tick(Nanoseconds now, std::vector<OutgoingStatus>& messages) {
  std::erase_if(collections_, [now](const auto& entry) { return now >= entry.second.expiry_time; });
  for (auto& [query_id, collection] : collections_) {
    if (now >= collection.query_time) {
      collection.query_time = now + kQueryIntervalNs;
      for (const auto& [host, child] : std::map(collection.children)) {
        if (child.unanswered_count < kMaxUnansweredCount) continue;
        collection.children.erase(host);
        add_children(host, child.host_count, collection);
      }
      for (auto& [host, child] : collection.children) {
        ++child.unanswered_count;
        messages.push_back({host, RangeQuery{query_id, child.host_count}});
      }
    }
    if (!std::exchange(collection.is_reply_due, false) || !collection.parent) continue;
    RangeReply reply{query_id};
    if (collection.children.empty()) reply.activities = collection.activities;
    messages.push_back({*collection.parent, std::move(reply)});
  }
}

Nanoseconds ActivityCollector::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const auto& [query_id, collection] : collections_) {
    deadline = std::min(deadline, collection.children.empty() ? collection.expiry_time : collection.query_time);
  }
  return deadline;
}

}  // namespace rankscan::protocol
