// The durable sets that this process has had a handle of. A set's removal may still be running, and a host without
// ranks has missed it.
#pragma once

#include <chrono>
#include <cstdint>
#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "context/process_history.hpp"

namespace rankscan::input {

enum class SetStatus : std::uint8_t { kUnknown, kStored, kRemoved };

// Thread-safe. `path` is that of this host's directory.
class SetHistory {
 public:
  // Before any other call. The job's communicator and its subgroups then see each other's removals.
  void share_removals(std::shared_ptr<detail::ProcessHistory> process) { process_ = std::move(process); }
  // Also for a removed set, which a program that returns to a mark writes again.
  void add_set(const std::string& path, std::uint64_t origin_id);
  void add_replacement(const std::string& path, std::uint64_t replaced_origin_id);
  // `removal` is invalid if another process removes the files. Otherwise this one waits for it before it exits, up to
  // `io_timeout` from now.
  void add_removal(const std::string& path, std::uint64_t origin_id, const std::shared_future<void>& removal,
                   std::chrono::nanoseconds io_timeout);

  [[nodiscard]] SetStatus get_status(const std::string& path, std::uint64_t origin_id) const;
  // Returns false if the set's files are still being removed after `timeout`.
  [[nodiscard]] bool wait_for_removal(const std::string& path, std::uint64_t origin_id,
                                      std::chrono::nanoseconds timeout) const;

  // For the calls of open_data_set without a name: how many other paths have preceded `path` at that position.
  [[nodiscard]] std::size_t assign_path_number(std::uint64_t position_hash, const std::string& path);

 private:
  struct Entry {
    SetStatus status = SetStatus::kUnknown;
    std::shared_future<void> removal{};
  };

  [[nodiscard]] Entry find_entry(const std::string& path, std::uint64_t origin_id) const;

  std::shared_ptr<detail::ProcessHistory> process_ = std::make_shared<detail::ProcessHistory>();
  mutable std::mutex mutex_;
  std::map<std::pair<std::string, std::uint64_t>, Entry> entries_;
  std::map<std::uint64_t, std::vector<std::string>> opened_paths_;  // By position.
};

}  // namespace rankscan::input
