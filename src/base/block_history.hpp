// Detects a subgroup whose ranks have all restarted, and repeat an earlier block while the other subgroups are in a
// later one. A block is a call of run_with_recovery on the job's communicator. Outside such calls, it lasts from a
// split() of the job until another call of the job succeeds. See journal/restarted-subgroup-repeats-a-day.md.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <vector>

namespace rankscan::detail {

// Of the loops that one rank has completed in its first block with any. Each split() of the job spreads it, because the
// subgroups may have different loops.
struct BlockFingerprint {
  bool has_loops = false;
  bool is_rank_restarted = false;        // Its process has not ended a block with a split() since it was restarted.
  std::uint16_t delayed_call_count = 0;  // See BlockHistory::record_delayed_call.
  std::uint32_t configuration_hash = 0;
  std::uint32_t result_hash = 0;
};

// Associative and commutative.
BlockFingerprint merge_fingerprints(const BlockFingerprint& first, const BlockFingerprint& second) noexcept;

// What distinguishes a loop from others with the same settings.
enum class LoopNaming : std::uint8_t { kNone, kDirectory, kIdentity };

struct LoopName {
  LoopNaming naming = LoopNaming::kNone;
  std::uint64_t hash = 0;           // Of the identity, or without one of the configuration.
  std::uint64_t configuration = 0;  // Includes the identity.

  auto operator<=>(const LoopName&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

// The loops of a restarted rank's current block. All fields are zero for any other rank.
struct BlockReport {
  // Each hash is 0 if an equal one of another rank is no evidence of a repetition.
  std::uint64_t name_hash = 0;
  std::uint64_t configuration_hash = 0;
  bool repeats_first_block = false;
  bool is_unnamed = false;
};

// Not thread-safe.
class BlockHistory {
 public:
  void begin_block() { ++open_block_count_; }
  // The hashes are ResultHashes::reproducible and ResultHashes::complete.
  void record_loop(const LoopName& name, std::uint64_t result_hash, std::uint64_t complete_hash);
  // A block that ends with a transient failure is not final, because the program may call it again.
  void end_block(bool is_final);
  // Ends a block outside run_with_recovery.
  void record_call_after_split();
  void record_job_epoch(bool is_recovery);
  void begin_split() { has_later_split_ |= has_block_since_recovery_; }
  // A subgroup's call has begun or ended after a nonblocking call's check_restarted_subgroups has failed. If the
  // members of a subgroup differ in the count, the check may have deadlocked, so all ranks omit it in further attempts
  // of the block.
  void record_delayed_call() { ++delayed_call_count_; }

  // This rank's input to split(), by rank.
  [[nodiscard]] std::vector<BlockFingerprint> list_fingerprints(int rank, int rank_count,
                                                                bool is_process_restarted) const;
  // `fingerprints` are the merged inputs of all ranks.
  void record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors);

  // Equal on all ranks: this block has created a subgroup of restarted ranks only in this epoch, and is not the first.
  [[nodiscard]] bool has_restarted_subgroup() const { return has_restarted_subgroup_; }
  // Both require has_restarted_subgroup().
  [[nodiscard]] BlockReport make_report() const;
  // True if this rank is in a later block than the one that `report` may describe.
  [[nodiscard]] bool is_earlier_block(const BlockReport& report) const;

  // True if this epoch has completed loops, all of which an earlier attempt of the block had completed.
  [[nodiscard]] bool has_only_repeated_loops() const { return has_epoch_loop_ && !has_epoch_new_loop_; }
  // These two cover only run_with_recovery.
  [[nodiscard]] bool is_in_block() const { return open_block_count_ > 0; }
  [[nodiscard]] std::uint64_t get_ended_block_count() const { return ended_block_count_; }

 private:
  using LoopResults = std::map<LoopName, std::set<std::uint64_t>>;  // The hashes of the results.
  using NameField = std::uint64_t LoopName::*;

  static BlockFingerprint make_fingerprint(const LoopResults& loops);
  static std::uint64_t hash_names(const LoopResults& loops, NameField field);
  // True if a finished block has `block_hash`, and a loop of the current block is in no finished one.
  [[nodiscard]] bool has_passed_block(std::uint64_t block_hash, NameField field) const;
  [[nodiscard]] bool has_loop(LoopNaming naming) const;
  [[nodiscard]] bool is_block_unnamed() const;
  void finish_block();

  int open_block_count_ = 0;
  std::uint64_t ended_block_count_ = 0;
  LoopResults first_loops_;
  LoopResults current_loops_;
  std::set<std::uint64_t> first_complete_hashes_;
  std::set<std::uint64_t> current_complete_hashes_;
  std::set<std::uint64_t> finished_block_hashes_;  // See hash_names. Both sets hold the values of both fields.
  std::set<std::uint64_t> finished_loop_hashes_;
  std::vector<BlockFingerprint> fingerprints_;  // By rank, from the latest split().
  int rank_ = 0;
  bool has_finished_split_ = false;        // A block has ended since the first split().
  bool has_block_since_recovery_ = false;  // One has ended, with or after the first loop.
  bool has_later_split_ = false;           // A split() has followed such a block, so it was no retry.
  std::uint16_t delayed_call_count_ = 0;
  bool is_check_omitted_ = false;  // In this attempt of the block.
  bool has_restarted_subgroup_ = false;
  bool has_epoch_loop_ = false;
  bool has_epoch_new_loop_ = false;
};

}  // namespace rankscan::detail
