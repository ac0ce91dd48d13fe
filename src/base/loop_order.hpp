// The order of one process's subgroup loops and the job's calls. A loop precedes another if a call of the job started
// after the first, and succeeded before the second. No call of the job may combine a restarted subgroup that has just
// repeated a loop with a rank that has resumed at a later one. See journal/order-of-subgroup-loops.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/loop_records.hpp"

namespace rankscan::detail {

// The latest calls in the job's epoch. The sequence is 0 if there is none.
struct JobCallProgress {
  JobCallId started;
  JobCallId succeeded;

  [[nodiscard]] bool has_success_after(const JobCallId& call) const {
    return succeeded.sequence != 0 && succeeded > call;
  }
};

// The loops of this process, as far as one kind of hash distinguishes them. A loop's position is a call of the job that
// succeeded before the loop first ran.
class LoopPositions {
 public:
  // Returns true if no earlier loop had `hash`. `repeated_call` is the result of find_repeated_loop.
  bool record_loop(std::uint64_t hash, const JobCallProgress& calls, const JobCallId& repeated_call);
  void end_epoch(const JobCallProgress& calls);

  // The position of the epoch's first loop, or of a later one if the process has omitted loops since. Without a loop in
  // this epoch, that of the latest loop, but at most `retry_position`.
  [[nodiscard]] JobCallId get_resume_position(const JobCallId& retry_position) const;
  // A call of the first epoch in which one succeeded after a loop, or kMaxJobCallId.
  [[nodiscard]] JobCallId get_first_position() const { return first_position_; }

 private:
  struct Entry {
    std::size_t index = 0;
    JobCallId position;
  };

  void update_next_position(const JobCallProgress& calls);

  std::map<std::uint64_t, Entry> entries_;               // By hash.
  JobCallId previous_call_ = kMaxJobCallId;              // Of the newest entry.
  JobCallId repeated_call_ = kMaxJobCallId;              // Of that entry too.
  std::optional<std::uint64_t> success_recovery_count_;  // Of the first successful call after it.
  JobCallId next_position_;
  JobCallId first_position_ = kMaxJobCallId;
  Entry latest_;
  std::optional<JobCallId> resume_position_;
};

struct CompletedSubgroupLoop {
  LoopNaming naming = LoopNaming::kNone;
  std::uint64_t member_hash = 0;
  PerLoopHash<std::uint64_t> hashes{};
  std::uint64_t first_recovery_count = 0;  // When the oldest process of the subgroup first connected.
};

// Not thread-safe.
class LoopOrder {
 public:
  // `unnamed_id` replaces the hashes of a loop without a name among this process's own loops.
  void record_loop(const CompletedSubgroupLoop& loop, std::optional<std::uint64_t> unnamed_id,
                   const JobCallProgress& calls);
  void record_split() { has_split_ = true; }
  void end_epoch(const JobCallProgress& calls);

  // The previous_call of the loop that this rank's subgroup has repeated since the job's last successful call, or
  // kMaxJobCallId.
  [[nodiscard]] JobCallId get_repeated_call(std::size_t kind, const JobCallProgress& calls) const;
  [[nodiscard]] const LoopPositions& get_positions(std::size_t kind) const { return positions_.at(kind); }

  [[nodiscard]] bool has_own_records() const { return !own_records_.empty(); }
  [[nodiscard]] std::set<SubgroupLoopRecord> list_unpublished_records() const;
  // `records` are the unpublished records of all ranks, in ascending order.
  void add_published_records(const std::vector<SubgroupLoopRecord>& records);
  void mark_records_unpublished() { published_count_ = 0; }
  [[nodiscard]] std::set<SubgroupLoopRecord> list_all_records() const;
  [[nodiscard]] bool has_inherited_records() const { return inherited_records_.has_value(); }
  // Replaces the loops that this restarted process could repeat.
  void inherit_records(const std::vector<SubgroupLoopRecord>& records);

 private:
  struct Repetition {
    JobCallId previous_call;
    PerLoopHash<JobCallId> repeated_calls{};
  };

  [[nodiscard]] bool is_repetition_accepted(const JobCallProgress& calls) const;

  PerLoopHash<LoopPositions> positions_;
  std::vector<SubgroupLoopRecord> own_records_;
  std::size_t published_count_ = 0;       // Of own_records_.
  SubgroupLoopRecords retained_records_;  // The first and the latest of each subgroup.
  std::optional<SubgroupLoopRecords> inherited_records_;
  std::optional<Repetition> repetition_;  // Of the latest loop.
  PerLoopHash<JobCallId> min_calls_{};    // Follow the repeated loops that a call of this epoch has accepted.
  bool has_split_ = false;
};

}  // namespace rankscan::detail
