// The SetRegistry of a launcher, its agent and its ranks. Each appends its changes to a log in shared memory, and to a
// copy beside the state file, from which the host's next launcher continues. No process holds a lock on either.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <vector>

#include "context/set_registry.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::job {

class SharedSetRegistry final : public SetRegistry {
 public:
  // Loads the file at `path`, or clears it if its latest job `has_ended`. If `path` is empty or unusable, the registry
  // is in memory only. Throws Error.
  SharedSetRegistry(const std::filesystem::path& path, const std::function<bool(std::uint64_t job_id)>& has_ended);
  // `descriptors` are those of list_descriptors() in another process.
  explicit SharedSetRegistry(std::vector<FileDescriptor> descriptors);

  [[nodiscard]] std::vector<int> list_descriptors() const;

  void select_job(std::uint64_t job_id, std::uint64_t host_set_id) override;
  void add_set(std::uint64_t set_id, const RegisteredSet& set) override;
  void remove_sets(const std::function<bool(std::uint64_t set_id, const RegisteredSet&)>& is_selected) override;
  void record_moved_ranks() override;
  [[nodiscard]] bool have_ranks_moved() override;
  [[nodiscard]] RegisteredSets list_sets() override;
  [[nodiscard]] RegistrySummary summarize_sets() override;
  [[nodiscard]] bool is_removed(std::uint64_t set_id) override;

 private:
  struct Change;

  // Appends to `changes` those from `offset` on, and returns the offset that follows the last one.
  static std::uint64_t read_changes(const FileDescriptor& log, std::uint64_t offset, std::vector<Change>& changes);
  // The caller holds mutex_.
  void apply_new_changes();
  void append_change(const Change& change, bool is_durable, bool should_wait) const;

  FileDescriptor memory_;
  std::shared_ptr<const FileDescriptor> file_;  // Null without a file. A blocked write outlives this object.

  std::mutex mutex_;  // Guards the rest. It is not held during an operation on the file.
  std::uint64_t job_id_ = 0;
  std::uint64_t host_set_id_ = 0;
  std::uint64_t read_offset_ = 0;
  RegisteredSets sets_;
  std::set<std::uint64_t> removed_ids_;
  std::optional<RegistrySummary> summary_;  // Of sets_. The agent asks for it in each tick.
};

}  // namespace rankscan::job
