#include "base/block_history.hpp"

#include <algorithm>
#include <tuple>
#include <utility>

namespace rankscan::detail {
namespace {

bool has_unequal_call_orders(const std::vector<BlockFingerprint>& fingerprints, const std::vector<int>& colors) {
  std::map<int, std::uint16_t> counts_by_color;
  for (std::size_t member = 0; member < colors.size(); ++member) {
    const std::uint16_t call_count = fingerprints[member].delayed_call_count;
    if (colors[member] >= 0 && counts_by_color.try_emplace(colors[member], call_count).first->second != call_count)
      return true;
  }
  return false;
}

}  // namespace

BlockFingerprint merge_fingerprints(const BlockFingerprint& first, const BlockFingerprint& second) noexcept {
  BlockFingerprint merged = std::ranges::max(first, second, {}, [](const BlockFingerprint& fingerprint) {
    return std::tuple(fingerprint.has_loops, fingerprint.configuration_hash, fingerprint.result_hash);
  });
  merged.is_rank_restarted = first.is_rank_restarted || second.is_rank_restarted;
  merged.delayed_call_count = std::max(first.delayed_call_count, second.delayed_call_count);
  return merged;
}

void BlockHistory::record_loop(const LoopName& name, std::uint64_t result_hash, std::uint64_t complete_hash) {
  // A program's own retry may begin before the block that has failed.
  if (!std::exchange(has_epoch_loop_, true) && !is_in_block()) {
    current_loops_.clear();
    current_complete_hashes_.clear();
  }
  current_complete_hashes_.insert(complete_hash ^ name.configuration);
  has_epoch_new_loop_ |= current_loops_[name].insert(result_hash).second;
}

void BlockHistory::record_job_epoch(bool is_recovery) {
  if (is_recovery) has_block_since_recovery_ = false;
  has_restarted_subgroup_ = false;
  is_check_omitted_ = false;
  has_epoch_loop_ = false;
  has_epoch_new_loop_ = false;
}

void BlockHistory::end_block(bool is_final) {
  --open_block_count_;
  if (!is_final) return;
  ++ended_block_count_;
  finish_block();
}

void BlockHistory::record_call_after_split() {
  if (!is_in_block()) finish_block();
}

void BlockHistory::finish_block() {
  has_restarted_subgroup_ = false;
  has_finished_split_ = !fingerprints_.empty();
  delayed_call_count_ = 0;
  is_check_omitted_ = false;
  has_block_since_recovery_ = !first_loops_.empty() || !current_loops_.empty();
  if (current_loops_.empty()) return;
  for (const NameField field : {&LoopName::hash, &LoopName::configuration}) {
    finished_block_hashes_.insert(hash_names(current_loops_, field));
    for (const auto& [name, results] : current_loops_) finished_loop_hashes_.insert(name.*field);
  }
  if (first_loops_.empty()) {
    first_loops_.swap(current_loops_);
    first_complete_hashes_.swap(current_complete_hashes_);
  }
  current_loops_.clear();
  current_complete_hashes_.clear();
}

std::vector<BlockFingerprint> BlockHistory::list_fingerprints(int rank, int rank_count,
                                                              bool is_process_restarted) const {
  std::vector<BlockFingerprint> fingerprints = fingerprints_;
  fingerprints.resize(rank_count);
  for (BlockFingerprint& fingerprint : fingerprints) {
    fingerprint.is_rank_restarted = false;
    fingerprint.delayed_call_count = 0;
  }
  BlockFingerprint& own = fingerprints.at(rank);
  if (is_process_restarted && !has_finished_split_) {
    own.is_rank_restarted = true;
  } else if (!own.has_loops) {
    own = make_fingerprint(first_loops_);
  }
  own.delayed_call_count = delayed_call_count_;
  return fingerprints;
}

void BlockHistory::record_split(int rank, std::vector<BlockFingerprint> fingerprints, const std::vector<int>& colors) {
  rank_ = rank;
  fingerprints_ = std::move(fingerprints);
  if (std::ranges::none_of(fingerprints_, &BlockFingerprint::has_loops)) return;
  is_check_omitted_ |= has_unequal_call_orders(fingerprints_, colors);
  if (!is_in_block() && is_check_omitted_) {
    has_restarted_subgroup_ = false;
    return;
  }
  std::set<int> restarted_colors;
  for (std::size_t member = 0; member < colors.size(); ++member) {
    if (colors[member] >= 0 && fingerprints_[member].is_rank_restarted) restarted_colors.insert(colors[member]);
  }
  for (std::size_t member = 0; member < colors.size(); ++member) {
    if (!fingerprints_[member].is_rank_restarted) restarted_colors.erase(colors[member]);
  }
  has_restarted_subgroup_ |= !restarted_colors.empty();
}

std::uint64_t BlockHistory::hash_names(const LoopResults& loops, NameField field) {
  std::uint64_t hash = 0;
  for (const auto& [name, results] : loops) hash += name.*field;
  return hash;
}

BlockFingerprint BlockHistory::make_fingerprint(const LoopResults& loops) {
  BlockFingerprint fingerprint{
      .has_loops = !loops.empty(),
      .configuration_hash = static_cast<std::uint32_t>(hash_names(loops, &LoopName::configuration))};
  for (const auto& [name, results] : loops) {
    for (const std::uint64_t result : results) fingerprint.result_hash += static_cast<std::uint32_t>(result);
  }
  return fingerprint;
}

bool BlockHistory::has_loop(LoopNaming naming) const {
  return std::ranges::any_of(current_loops_, [naming](const auto& loop) { return loop.first.naming == naming; });
}

bool BlockHistory::is_block_unnamed() const {
  return !current_loops_.empty() && !has_loop(LoopNaming::kDirectory) && !has_loop(LoopNaming::kIdentity);
}

// The hash of a result can omit its carry, so it proves nothing about unnamed loops.
BlockReport BlockHistory::make_report() const {
  const BlockFingerprint& first = fingerprints_.at(rank_);
  if (!first.is_rank_restarted) return {};
  const BlockFingerprint current = make_fingerprint(current_loops_);
  // Another subgroup may have had the same configuration with another directory, or the same identity with other
  // settings.
  return {.name_hash = first.has_loops ? 0 : hash_names(current_loops_, &LoopName::hash),
          .configuration_hash = first.has_loops && has_loop(LoopNaming::kDirectory)
                                    ? 0
                                    : hash_names(current_loops_, &LoopName::configuration),
          .repeats_first_block = first.has_loops && current.configuration_hash == first.configuration_hash &&
                                 (current.result_hash == first.result_hash || is_block_unnamed()),
          .is_unnamed = is_block_unnamed()};
}

bool BlockHistory::has_passed_block(std::uint64_t block_hash, NameField field) const {
  const auto is_new = [&](const auto& loop) { return !finished_loop_hashes_.contains(loop.first.*field); };
  return finished_block_hashes_.contains(block_hash) && std::ranges::any_of(current_loops_, is_new);
}

bool BlockHistory::is_earlier_block(const BlockReport& report) const {
  // In the second case this rank may have had no loop in the block at which the program's own retry has begun.
  if (fingerprints_.at(rank_).is_rank_restarted || (!is_in_block() && !has_epoch_loop_ && first_loops_.empty()))
    return false;
  const auto is_result_new = [this](const auto& loop) {
    const auto first = first_loops_.find(loop.first);
    return first == first_loops_.end() || !std::ranges::includes(first->second, loop.second);
  };
  const bool has_new_result = std::ranges::any_of(current_loops_, is_result_new);
  // Otherwise the program's own retry has returned to its only block.
  const bool may_be_later_block = has_new_result || is_in_block() || has_later_split_ ||
                                  !std::ranges::includes(first_complete_hashes_, current_complete_hashes_);
  return (report.repeats_first_block && (is_block_unnamed() ? may_be_later_block : has_new_result)) ||
         (report.is_unnamed && may_be_later_block && finished_block_hashes_.contains(report.configuration_hash)) ||
         has_passed_block(report.name_hash, &LoopName::hash) ||
         has_passed_block(report.configuration_hash, &LoopName::configuration);
}

}  // namespace rankscan::detail
