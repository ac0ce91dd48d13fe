// Which of its rank's calls a process has made itself. The job's communicator and its subgroups share it.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <string>

namespace rankscan::detail {

// Thread-safe.
class ProcessHistory {
 public:
  // The process has connected before the job's first recovery, so its rank has had no earlier one that made a call.
  void record_first_epoch() {
    const std::scoped_lock lock(mutex_);
    has_seen_all_calls_ = true;
  }
  // For a durable data set that the process has written or opened.
  void add_origin(std::uint64_t origin_id) {
    const std::scoped_lock lock(mutex_);
    origin_ids_.insert(origin_id);
  }
  // Whether the process has made all calls of its rank since the set with `origin_id` was current.
  [[nodiscard]] bool has_seen_calls_since(std::uint64_t origin_id) const {
    const std::scoped_lock lock(mutex_);
    return has_seen_all_calls_ || origin_ids_.contains(origin_id);
  }
  // By any of the process's communicators. A program that returns to a mark can write a removed set again.
  void record_removal(const std::string& path, std::uint64_t origin_id, bool is_removed) {
    const std::scoped_lock lock(mutex_);
    removals_[{path, origin_id}] = is_removed;
  }
  // Returns nullopt if the process knows nothing of that set.
  [[nodiscard]] std::optional<bool> find_removal(const std::string& path, std::uint64_t origin_id) const {
    const std::scoped_lock lock(mutex_);
    const auto entry = removals_.find({path, origin_id});
    return entry != removals_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  mutable std::mutex mutex_;
  bool has_seen_all_calls_ = false;
  std::set<std::uint64_t> origin_ids_;
  std::map<std::pair<std::string, std::uint64_t>, bool> removals_;
};

}  // namespace rankscan::detail
