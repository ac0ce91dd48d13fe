// The durable sets that the job was given or has committed, open or not. A drain must hand over all of them.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "context/host_release.hpp"
#include "input/data_set_state.hpp"

namespace rankscan::input {

[[nodiscard]] RegisteredSet make_registered_set(const SetOptions& options, const SetRecord& record, bool is_shared,
                                                std::uint16_t min_copy_count);

struct SetSummary;

// A process that continues at a mark has no handle of the earlier sets, nor has the job's communicator one of its
// subgroups' sets. A leader receives those from the other leaders or from its host's `registry`, which may be null.
class DurableSets {
 public:
  struct Entry {
    SetOptions options;  // It has no directory if the set was received, and this host has never had a handle of it.
    std::shared_ptr<const SetRecord> record;
    std::shared_ptr<const std::atomic<bool>> is_removed{};  // Null if the set was received.
    std::map<int, std::string> host_directories{};          // By host id.
    DataSetCopies copies{};                                 // On a leader: when the set was last located.

    [[nodiscard]] bool is_received() const noexcept { return is_removed == nullptr; }
  };

  // It replaces an earlier handle of the same set, and the sets that `record` replaces.
  void add_set(const DataSetState& set, std::shared_ptr<const SetRecord> record);
  // Those below `directory`.
  void forget_sets(const std::filesystem::path& directory, SetRegistry* registry);
  void forget_removed_sets();
  // `set` has a current placement. Does nothing if it is unknown.
  void record_copies(const DataSetState& set, const DataSetCopies& copies);
  // By set id.
  [[nodiscard]] const std::map<std::uint64_t, Entry>& get_entries() const noexcept { return entries_; }

  // Collective among the leaders: adds the sets of `registry` whose commit record this host has. Returns the ids of
  // those whose record it has failed to read.
  std::vector<std::uint64_t> load_sets(const LeaderContext& context, SetRegistry* registry);
  // Collective among the leaders. Each of them and its `registry` then have the sets of all, and their copy counts for
  // `host_set_id`.
  void share_sets(const LeaderContext& context, std::uint64_t host_set_id, SetRegistry* registry);

 private:
  void forget_sets_if(const std::function<bool(const Entry&)>& is_selected);
  // Collective. The leader with `source_index` has the set.
  void transfer_set(const LeaderContext& context, std::uint64_t set_id, std::size_t source_index);
  // The hosts of a subgroup keep a set's first id, and a host that later gets its ranks has another. Gives each such
  // set one id, and returns the others.
  std::vector<std::uint64_t> unify_set_ids(std::span<const std::vector<SetSummary>> summaries);
  // Does nothing if the set is forgotten, or known with a directory.
  void add_received_set(Entry received);

  std::map<std::uint64_t, Entry> entries_;
  std::set<std::uint64_t> forgotten_ids_;  // A leader that has only received a set does not see its removal.
};

}  // namespace rankscan::input
