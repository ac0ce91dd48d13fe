// The durable sets that a job has removed. A removal may still be running, and a host without ranks has missed it.
#pragma once

#include <chrono>
#include <cstdint>
#include <future>
#include <map>
#include <mutex>
#include <string>

namespace rankscan::input {

// Thread-safe. `path` is that of this host's directory.
class RemovedSets {
 public:
  void add_set(const std::string& path, std::uint64_t origin_id, std::shared_future<void> removal) {
    const std::scoped_lock lock(mutex_);
    removals_[{path, origin_id}] = std::move(removal);
  }

  // A program that returns to a mark writes the set again.
  void erase_set(const std::string& path, std::uint64_t origin_id) {
    const std::scoped_lock lock(mutex_);
    removals_.erase({path, origin_id});
  }

  [[nodiscard]] bool contains_set(const std::string& path, std::uint64_t origin_id) const {
    const std::scoped_lock lock(mutex_);
    return removals_.contains({path, origin_id});
  }

  // Returns false if the set's files are still being removed after `timeout`.
  [[nodiscard]] bool wait_for_removal(const std::string& path, std::uint64_t origin_id,
                                      std::chrono::nanoseconds timeout) const {
    std::unique_lock lock(mutex_);
    const auto entry = removals_.find({path, origin_id});
    const std::shared_future<void> removal = entry != removals_.end() ? entry->second : std::shared_future<void>();
    lock.unlock();
    return !removal.valid() || removal.wait_for(timeout) == std::future_status::ready;
  }

 private:
  mutable std::mutex mutex_;
  std::map<std::pair<std::string, std::uint64_t>, std::shared_future<void>> removals_;
};

}  // namespace rankscan::input
