// Names the disks on which this host's ranks store output, and finds those that are gone when the job ends. A disk may
// block, so each operation has a thread of its own, whose result the agent polls.
#pragma once

#include <future>
#include <map>
#include <optional>
#include <vector>

#include "base/time.hpp"
#include "protocol/termination/completion_requests.hpp"
#include "system/mount_table.hpp"

namespace rankscan::agent {

class DiskMonitor {
 public:
  struct Reply {
    protocol::RankRequest request;
    std::optional<std::uint64_t> disk_id;  // Absent after the request's timeout.
  };

  // See job::DiskQuery.
  void add_query(Nanoseconds now, const protocol::RankRequest& request, const MountKey& mount, Nanoseconds timeout_ns);
  // The rank's next process reuses the request identifiers.
  void forget_rank(int job_rank);
  std::vector<Reply> take_replies(Nanoseconds now);

  // See FormationOptions::begin_disk_check and finish_disk_check.
  void begin_check(Nanoseconds now, std::vector<std::uint64_t> disk_ids);
  [[nodiscard]] std::optional<std::vector<std::uint64_t>> finish_check();

  [[nodiscard]] Nanoseconds get_next_deadline(Nanoseconds now) const;

 private:
  struct Query {
    protocol::RankRequest request;
    MountKey mount;
    Nanoseconds deadline = 0;
  };

  std::vector<Query> queries_;
  std::map<MountKey, std::shared_future<std::uint64_t>> lookups_;  // A blocked one also serves the repeated queries.
  std::future<std::vector<std::uint64_t>> check_;
  Nanoseconds start_time_ = 0;  // Of the latest operation.
};

}  // namespace rankscan::agent
