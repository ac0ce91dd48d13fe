#include "loop/subgroup_sequence.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>

#include "base/failure_text.hpp"
#include "base/loop_state.hpp"
#include "base/subgroup_loop_history.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

using detail::make_sequence_error;
using detail::SubgroupLoopHistory;

constexpr std::uint64_t kAnyMembers = 0;
constexpr int kMaxRepeatedTimeoutCount = 10;

// A directory holds one run, so its path suffices.
std::uint64_t hash_call(const LoopKey& key, const LoopCall& call, int rank, bool has_directory) {
  return (has_directory ? 0 : call.hash_vector(key.initial)) ^ key.signatures.at(rank).input;
}

bool have_all_ranks_one_path(const LoopKey& key) {
  return std::ranges::all_of(
      key.signatures, [&](const RankSignature& signature) { return signature.input == key.signatures.front().input; });
}

// Finds a process that lacks a record of a loop, and has connected after another rank made that record.
struct RestartEvidence {
  std::uint64_t first_recovery_count = 0;  // The latest of a process without the record.
  std::int64_t rank = 0;                   // Of that process.
  std::uint64_t record_recovery_count = UINT64_MAX;
  std::uint64_t oldest_recovery_count = UINT64_MAX;  // The earliest first_recovery_count of any process.

  [[nodiscard]] std::optional<int> find_restarted_rank() const {
    return first_recovery_count > record_recovery_count ? std::optional(static_cast<int>(rank)) : std::nullopt;
  }
};

RestartEvidence merge_evidence(const RestartEvidence& lower, const RestartEvidence& upper) noexcept {
  RestartEvidence merged = upper.first_recovery_count > lower.first_recovery_count ? upper : lower;
  merged.record_recovery_count = std::min(lower.record_recovery_count, upper.record_recovery_count);
  merged.oldest_recovery_count = std::min(lower.oldest_recovery_count, upper.oldest_recovery_count);
  return merged;
}

}  // namespace

SubgroupSequenceCheck::SubgroupSequenceCheck(Communicator& communicator, const LoopKey& key, const LoopCall& call,
                                             bool has_directory)
    : communicator_(communicator),
      call_(call),
      configuration_(key.configuration),
      member_hash_(detail::get_loop_state(communicator).member_hash),
      call_hash_(hash_call(key, call, communicator.rank(), has_directory)),
      path_hash_(has_directory ? key.signatures.at(communicator.rank()).input : 0) {
  std::array<RestartEvidence, 3> evidence;
  auto& [of_any_members, of_same_members, of_retry] = evidence;
  {
    SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
    const std::lock_guard lock(history.mutex);
    history.begin_loop(configuration_ ^ call_hash_);
    const RestartEvidence missing_record{history.first_recovery_count.value_or(0), communicator.rank()};
    const auto find_later_loop = [&](std::uint64_t member_hash) -> RestartEvidence {
      const auto entry = history.ended_loops.find({configuration_, member_hash});
      if (entry == history.ended_loops.end()) return missing_record;
      // Within one run_with_recovery, equal arguments are a retry of the same loop.
      const auto& ended_loop = entry->second;
      const bool is_ambiguous = ended_loop.call_hash == call_hash_ ? ended_loop.block_count < history.ended_block_count
                                                                   : !has_directory || !have_all_ranks_one_path(key);
      return is_ambiguous ? RestartEvidence{.record_recovery_count = ended_loop.recovery_count} : RestartEvidence{};
    };
    of_any_members = find_later_loop(kAnyMembers);
    of_any_members.oldest_recovery_count = missing_record.first_recovery_count;
    of_same_members = find_later_loop(member_hash_);
    const auto entry = history.completed_loops.find({configuration_, member_hash_});
    if (entry == history.completed_loops.end()) {
      of_retry = missing_record;
    } else if (auto& completed_loop = entry->second; completed_loop.call_hash == call_hash_) {
      of_retry.record_recovery_count = completed_loop.recovery_count;
      // Only run_with_recovery is known to retry from its first loop. A directory can be resumed without a failure.
      const bool is_in_block = history.is_in_block();
      (is_in_block ? completed_loop.may_have_successor : completed_loop.has_successor) |=
          !has_directory && completed_loop.recovery_count == history.recovery_count &&
          communicator.get_recovery_count() == 0;
      // Each doubt alone is common in a valid retry. With all three, even an equal result proves nothing.
      const int doubt_count = static_cast<int>(!is_in_block) + static_cast<int>(completed_loop.may_have_successor) +
                              static_cast<int>(call.get_name().naming == detail::LoopNaming::kNone);
      expected_result_ = completed_loop.result;
      must_compare_all_bytes_ = doubt_count >= 2;
      if (completed_loop.has_successor || doubt_count == 3)
        of_same_members.record_recovery_count =
            std::min(of_same_members.record_recovery_count, completed_loop.recovery_count);
    }
  }
  const auto operation = make_operator("subgroup-sequence", RestartEvidence{}, &merge_evidence, {.is_exact = true});
  communicator.all_reduce(evidence, evidence, operation).throw_if_failed();
  if (const std::optional<int> rank =
          std::max(of_any_members.find_restarted_rank(), of_same_members.find_restarted_rank())) {
    throw Error(make_sequence_error(
        *rank, "of the subgroup was restarted, and may be in an earlier step loop than the other ranks"));
  }
  first_recovery_count_ = of_any_members.oldest_recovery_count;
  restarted_rank_ = of_retry.find_restarted_rank();
}

void SubgroupSequenceCheck::check_result(const Snapshot& result) {
  const detail::ResultHashes hashes = call_.hash_result(communicator_, result.carry, result.digest);
  if (restarted_rank_) {
    const detail::ResultHashes expected = expected_result_.value_or(hashes);
    const bool is_equal =
        must_compare_all_bytes_ ? hashes.complete == expected.complete : hashes.reproducible == expected.reproducible;
    std::array<std::uint64_t, 1> differs{is_equal ? 0U : 1U};
    communicator_.all_reduce(differs, differs, make_max_operator<std::uint64_t>()).throw_if_failed();
    if (differs[0] != 0) {
      throw Error(make_sequence_error(
          *restarted_rank_,
          "of the subgroup was restarted, and may be in an earlier step loop than the other ranks: the result differs "
          "from that of their first loop with these arguments, so discard this loop's output"));
    }
  }
  result_ = hashes;
}

void SubgroupSequenceCheck::record_end() const {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  const std::lock_guard lock(history.mutex);
  for (const std::uint64_t member_hash : {kAnyMembers, member_hash_}) {
    history.ended_loops.insert(
        {{configuration_, member_hash}, {call_hash_, history.ended_block_count, history.recovery_count}});
  }
  if (!result_) return;
  const SubgroupLoopHistory::CompletedLoop completed_loop{call_hash_, *result_, history.recovery_count};
  if (history.completed_loops.insert({{configuration_, member_hash_}, completed_loop}).second)
    history.has_retried_loop_entry = false;
  const detail::LoopName name = call_.get_name();
  history.record_completed_loop({name.naming,
                                 member_hash_,
                                 {name.hash, configuration_, configuration_ ^ path_hash_, result_->reproducible},
                                 first_recovery_count_},
                                *result_);
}

void RepeatedTimeoutCheck::record_failure(const Status& failure) {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  const std::lock_guard lock(history.mutex);
  const bool is_repetition =
      std::exchange(sequence_, failure.sequence()) == failure.sequence() && failure.code() == StatusCode::kTimeout &&
      failure.message().find(kRecoveryRequestedText) == std::string::npos && history.has_only_repeated_loops();
  timeout_count_ = is_repetition ? timeout_count_ + 1 : 0;
  if (timeout_count_ < kMaxRepeatedTimeoutCount) return;
  throw std::runtime_error(
      fmt::format("{} consecutive attempts repeated finished subgroup loops and then timed out; "
                  "omit finished loops in a retry, set output.resume, or raise --timeout; the last failure: {}",
                  timeout_count_, failure.message()));
}

}  // namespace rankscan::loop
