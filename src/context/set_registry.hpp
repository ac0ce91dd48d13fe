// A host's record of the durable data sets of its job and of the job's subgroups. It outlives the ranks, the agent and
// the launcher, so a drain relies on it and not on the sets that the running ranks know.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <tuple>

namespace rankscan {

struct RegisteredSet {
  std::uint64_t key = 0;
  std::uint64_t origin_id = 0;
  std::string directory{};  // Absolute. Empty if the program has never named this host's directory.
  std::int64_t io_timeout_ns = 0;
  bool is_recomputable = false;
  bool is_shared = false;  // All hosts with ranks have registered it, and not only those of a subgroup.
  // The fewest of the job's current hosts that have any one partition, or 0 if that is unknown.
  std::uint16_t min_copy_count = 0;

  bool operator==(const RegisteredSet&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.origin_id, self.directory, self.io_timeout_ns, self.is_recomputable, self.is_shared,
                    self.min_copy_count);
  }
};

// By set id.
using RegisteredSets = std::map<std::uint64_t, RegisteredSet>;

struct RegistrySummary {
  bool has_sets = false;
  bool has_unshared_sets = false;
  std::uint16_t min_copy_count = UINT16_MAX;
};

// Thread-safe.
class SetRegistry {
 public:
  virtual ~SetRegistry() = default;

  // The other methods refer to this job, and to the hosts that have its ranks.
  virtual void select_job(std::uint64_t job_id, std::uint64_t host_set_id) = 0;
  // Replaces the entry with `set_id`, and removes others with the same key and directory. It does nothing for a removed
  // `set_id`. An unshared set whose origin the directory already has only updates that entry. It may wait 1 s for the
  // disk.
  virtual void add_set(std::uint64_t set_id, const RegisteredSet& set) = 0;
  // It does not wait for the disk.
  virtual void remove_sets(const std::function<bool(std::uint64_t set_id, const RegisteredSet&)>& is_selected) = 0;
  // This host has had no ranks, or some rank has run on another host than its first. It does not wait for the disk.
  virtual void record_moved_ranks() = 0;

  [[nodiscard]] virtual bool have_ranks_moved() = 0;
  [[nodiscard]] virtual RegisteredSets list_sets() = 0;
  [[nodiscard]] virtual RegistrySummary summarize_sets() = 0;
  [[nodiscard]] virtual bool is_removed(std::uint64_t set_id) = 0;
};

}  // namespace rankscan
