// Collects every host's activity on demand, along a binomial tree of overlay edges. A state machine without I/O.
//
// A host that does not answer is replaced by its children, so it hides no other host. Without silent hosts, each host
// exchanges messages with at most log2(h) others.
#pragma once

#include <map>

#include "protocol/status/status_messages.hpp"

namespace rankscan::protocol {

class ActivityCollector {
 public:
  ActivityCollector(int host, int host_count) : host_(host), host_count_(host_count) {}

  // Starts the collection if it is new. Returns its result, with `own_activity` first, or nothing until it is complete.
  std::vector<HostActivity> collect(Nanoseconds now, const RangeQuery& query, const HostActivity& own_activity);
  void on_query(Nanoseconds now, int sender, const RangeQuery& query, const HostActivity& own_activity);
  void on_reply(int sender, const RangeReply& reply);
  // Call it after any input, and at get_next_deadline().
  void on_tick(Nanoseconds now, std::vector<OutgoingStatus>& messages);

  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  struct Child {
    int host_count = 0;
    int unanswered_count = 0;
  };
  struct Collection {
    Nanoseconds expiry_time = 0;
    Nanoseconds query_time = 0;
    std::map<int, Child> children;  // By host; only those whose result is missing.
    std::vector<HostActivity> activities;
    std::optional<int> parent;
    bool is_reply_due = false;
  };

  void add_children(int first_host, int host_count, Collection& collection) const;

  int host_;
  int host_count_;
  std::map<std::uint64_t, Collection> collections_;
};

}  // namespace rankscan::protocol
