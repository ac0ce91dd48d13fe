#include "input/set_history.hpp"

#include <unistd.h>

#include <algorithm>

#include "system/clock.hpp"

namespace rankscan::input {
namespace {

// The exit of the process would end them, and leave their sets in the directories.
class RunningRemovals {
 public:
  RunningRemovals() = default;
  RunningRemovals(const RunningRemovals&) = delete;
  RunningRemovals& operator=(const RunningRemovals&) = delete;
  ~RunningRemovals() {
    for (const Removal& removal : removals_) {
      if (removal.process != ::getpid()) continue;  // A forked child has none of the threads.
      removal.result.wait_for(removal.timeout - std::chrono::nanoseconds(get_monotonic_time() - removal.start_time));
    }
  }

  void add_removal(const std::shared_future<void>& result, std::chrono::nanoseconds timeout) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(removals_, [](const Removal& removal) {
      return removal.result.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    removals_.push_back({result, ::getpid(), get_monotonic_time(), timeout});
  }

 private:
  struct Removal {
    std::shared_future<void> result;
    pid_t process = 0;
    Nanoseconds start_time = 0;
    std::chrono::nanoseconds timeout{};
  };

  std::mutex mutex_;
  std::vector<Removal> removals_;
};

// It is constant-initialised, so it outlives the static objects of the program, whose destructors may remove sets.
constinit RunningRemovals running_removals;

}  // namespace

void SetHistory::add_set(const std::string& path, std::uint64_t origin_id) {
  const std::scoped_lock lock(mutex_);
  process_->record_removal(path, origin_id, false);
  entries_[{path, origin_id}] = {SetStatus::kStored};
}

void SetHistory::add_replacement(const std::string& path, std::uint64_t replaced_origin_id) {
  process_->record_removal(path, replaced_origin_id, true);
}

void SetHistory::add_removal(const std::string& path, std::uint64_t origin_id, const std::shared_future<void>& removal,
                             std::chrono::nanoseconds io_timeout) {
  if (removal.valid()) running_removals.add_removal(removal, io_timeout);
  const std::scoped_lock lock(mutex_);
  process_->record_removal(path, origin_id, true);
  entries_[{path, origin_id}] = {SetStatus::kRemoved, removal};
}

SetHistory::Entry SetHistory::find_entry(const std::string& path, std::uint64_t origin_id) const {
  const std::scoped_lock lock(mutex_);
  const auto entry = entries_.find({path, origin_id});
  return entry != entries_.end() ? entry->second : Entry();
}

SetStatus SetHistory::get_status(const std::string& path, std::uint64_t origin_id) const {
  if (process_->find_removal(path, origin_id).value_or(false)) return SetStatus::kRemoved;
  return std::min(find_entry(path, origin_id).status, SetStatus::kStored);
}

bool SetHistory::wait_for_removal(const std::string& path, std::uint64_t origin_id,
                                  std::chrono::nanoseconds timeout) const {
  const std::shared_future<void> removal = find_entry(path, origin_id).removal;
  return !removal.valid() || removal.wait_for(timeout) == std::future_status::ready;
}

std::size_t SetHistory::assign_path_number(std::uint64_t position_hash, const std::string& path) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string>& paths = opened_paths_[position_hash];
  const auto number = static_cast<std::size_t>(std::ranges::find(paths, path) - paths.begin());
  if (number == paths.size()) paths.push_back(path);
  return number;
}

}  // namespace rankscan::input
