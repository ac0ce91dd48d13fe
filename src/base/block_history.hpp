// Detects a subgroup whose ranks have all restarted, and repeat their first block while the other subgroups are in a
// later one. A block is a call of run_with_recovery on the job's communicator. No member of such a subgroup remembers
// that block, so each split() of the job spreads a fingerprint of it. See journal/restarted-subgroup-repeats-a-day.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

namespace rankscan::detail {

// Of the loops that one rank has completed in its first block with any.
struct BlockFingerprint {
  // A later value takes precedence.
  enum class Source : std::uint8_t {
    kUnknown,
    kPeer,    // Another rank's loops: this rank was lost between their block and the next split().
    kNoLoop,  // The rank itself has reported that it had no such block.
    kOwner
  };

  Source source = Source::kUnknown;
  bool is_rank_restarted = false;  // Its process has not ended a block with a split() since it was restarted.
  std::uint32_t configuration_hash = 0;
  std::uint32_t result_hash = 0;
};

// Associative and commutative.
BlockFingerprint merge_fingerprints(const BlockFingerprint& first, const BlockFingerprint& second) noexcept;

// How the loops of a rank's current block compare with those of its first one.
struct BlockComparison {
  // Of a restarted rank, by the fingerprint's source.
  bool repeats_own_block = false;
  bool repeats_peer_configurations = false;
  // Of any other rank.
  bool has_new_result = false;
  bool has_new_configuration = false;
};

// Not thread-safe.
class BlockHistory {
 public:
  void begin_block() { ++open_block_count_; }
  void record_loop(std::uint64_t configuration, std::uint64_t result_hash);
  // Returns a comparison on all ranks if the block's last attempt has created a subgroup of restarted ranks only. A
  // block that ends with a transient failure is not final, because the program may call it again.
  std::optional<BlockComparison> end_block(bool is_final);
  void record_job_epoch();

  // This rank's input to split(), by rank.
  [[nodiscard]] std::vector<BlockFingerprint> list_fingerprints(int rank, int rank_count,
                                                                bool is_process_restarted) const;
  // `fingerprints` are the merged inputs of all ranks.
  void record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors);

  // True if this epoch has completed loops, all of which an earlier attempt of the block had completed.
  [[nodiscard]] bool has_only_repeated_loops() const { return has_epoch_loop_ && !has_epoch_new_loop_; }
  [[nodiscard]] bool is_in_block() const { return open_block_count_ > 0; }
  [[nodiscard]] std::uint64_t get_ended_block_count() const { return ended_block_count_; }

 private:
  using LoopResults = std::map<std::uint64_t, std::set<std::uint64_t>>;  // Result hashes by configuration.

  static BlockFingerprint make_fingerprint(BlockFingerprint::Source source, const LoopResults& loops);
  [[nodiscard]] BlockComparison compare_blocks() const;

  int open_block_count_ = 0;
  std::uint64_t ended_block_count_ = 0;
  LoopResults first_loops_;
  LoopResults current_loops_;
  bool are_first_loops_published_ = false;
  std::optional<std::uint64_t> first_split_block_;  // The value of ended_block_count_ at the first split().
  std::vector<BlockFingerprint> fingerprints_;      // By rank, from the latest split().
  int rank_ = 0;
  bool has_restarted_subgroup_ = false;
  bool has_epoch_loop_ = false;
  bool has_epoch_new_loop_ = false;
};

}  // namespace rankscan::detail
