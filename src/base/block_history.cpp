#include "base/block_history.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace rankscan::detail {

using Source = BlockFingerprint::Source;

BlockFingerprint merge_fingerprints(const BlockFingerprint& first, const BlockFingerprint& second) noexcept {
  BlockFingerprint merged = std::ranges::max(first, second, {}, [](const BlockFingerprint& fingerprint) {
    return std::tuple(fingerprint.source, fingerprint.configuration_hash, fingerprint.result_hash);
  });
  merged.is_rank_restarted = first.is_rank_restarted || second.is_rank_restarted;
  return merged;
}

void BlockHistory::record_loop(std::uint64_t configuration, std::uint64_t result_hash) {
  if (!is_in_block()) return;
  has_epoch_loop_ = true;
  has_epoch_new_loop_ |= current_loops_[configuration].insert(result_hash).second;
}

void BlockHistory::record_job_epoch() {
  has_restarted_subgroup_ = false;
  has_epoch_loop_ = false;
  has_epoch_new_loop_ = false;
}

std::optional<BlockComparison> BlockHistory::end_block(bool is_final) {
  --open_block_count_;
  if (!is_final) return std::nullopt;
  ++ended_block_count_;
  std::optional<BlockComparison> comparison;
  if (std::exchange(has_restarted_subgroup_, false)) comparison = compare_blocks();
  if (first_loops_.empty()) first_loops_.swap(current_loops_);
  current_loops_.clear();
  return comparison;
}

std::vector<BlockFingerprint> BlockHistory::list_fingerprints(int rank, int rank_count,
                                                              bool is_process_restarted) const {
  std::vector<BlockFingerprint> fingerprints = fingerprints_;
  fingerprints.resize(rank_count);
  const bool must_publish = !first_loops_.empty() && !are_first_loops_published_;
  const BlockFingerprint estimate = must_publish ? make_fingerprint(Source::kPeer, first_loops_) : BlockFingerprint{};
  for (BlockFingerprint& fingerprint : fingerprints) {
    if (fingerprint.source == Source::kUnknown || fingerprint.source == Source::kNoLoop) fingerprint = estimate;
    fingerprint.is_rank_restarted = false;
  }
  BlockFingerprint& own = fingerprints.at(rank);
  if (is_process_restarted && first_split_block_.value_or(ended_block_count_) == ended_block_count_) {
    own.is_rank_restarted = true;
  } else if (own.source != Source::kOwner) {
    own = make_fingerprint(first_loops_.empty() ? Source::kNoLoop : Source::kOwner, first_loops_);
  }
  return fingerprints;
}

void BlockHistory::record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors) {
  rank_ = rank;
  fingerprints_ = std::move(fingerprints);
  are_first_loops_published_ = !first_loops_.empty();
  first_split_block_ = first_split_block_.value_or(ended_block_count_);
  std::set<int> restarted_colors;
  for (std::size_t member = 0; member < colors.size(); ++member) {
    const BlockFingerprint& fingerprint = fingerprints_[member];
    if (colors[member] >= 0 && fingerprint.is_rank_restarted && fingerprint.source != Source::kUnknown)
      restarted_colors.insert(colors[member]);
  }
  for (std::size_t member = 0; member < colors.size(); ++member) {
    if (!fingerprints_[member].is_rank_restarted) restarted_colors.erase(colors[member]);
  }
  if (is_in_block() && !restarted_colors.empty()) has_restarted_subgroup_ = true;
}

BlockFingerprint BlockHistory::make_fingerprint(Source source, const LoopResults& loops) {
  BlockFingerprint fingerprint{.source = source};
  for (const auto& [configuration, results] : loops) {
    fingerprint.configuration_hash += static_cast<std::uint32_t>(configuration);
    for (const std::uint64_t result : results) fingerprint.result_hash += static_cast<std::uint32_t>(result);
  }
  return fingerprint;
}

BlockComparison BlockHistory::compare_blocks() const {
  BlockComparison comparison;
  if (const BlockFingerprint& first = fingerprints_.at(rank_); first.is_rank_restarted) {
    const BlockFingerprint current = make_fingerprint(Source::kOwner, current_loops_);
    if (current.configuration_hash != first.configuration_hash) return comparison;
    comparison.repeats_own_block = first.source == Source::kOwner && current.result_hash == first.result_hash;
    comparison.repeats_peer_configurations = first.source == Source::kPeer;
    return comparison;
  }
  for (const auto& [configuration, results] : current_loops_) {
    const auto first = first_loops_.find(configuration);
    comparison.has_new_configuration |= first == first_loops_.end();
    comparison.has_new_result |= first == first_loops_.end() || !std::ranges::includes(first->second, results);
  }
  return comparison;
}

}  // namespace rankscan::detail
