#include "loop/subgroup_sequence.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/loop_state.hpp"
#include "base/subgroup_loop_history.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

// A directory holds one run, so its path suffices.
std::uint64_t hash_call(const LoopKey& key, const LoopCall& call, int rank, bool has_directory) {
  return (has_directory ? 0 : call.hash_vector(key.initial)) ^ key.signatures.at(rank).input;
}

bool have_all_ranks_one_path(const LoopKey& key) {
  return std::ranges::all_of(
      key.signatures, [&](const RankSignature& signature) { return signature.input == key.signatures.front().input; });
}

}  // namespace

void check_subgroup_sequence(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory) {
  detail::SubgroupLoopHistory& history = detail::SubgroupLoopHistory::get_instance();
  const std::uint64_t call_hash = hash_call(key, call, communicator.rank(), has_directory);
  // The latest process that has ended no such loop, as its first recovery count times the size plus its rank; and the
  // negated recovery count of the earliest loop that a rank has left.
  std::array<std::int64_t, 2> values{0, -INT64_MAX};
  auto& [latest_process, negated_recovery_count] = values;
  {
    const std::lock_guard lock(history.mutex);
    if (const auto entry = history.ended_loops.find(key.configuration); entry == history.ended_loops.end()) {
      latest_process = static_cast<std::int64_t>(history.first_recovery_count.value_or(0)) * communicator.size() +
                       communicator.rank();
    } else {
      // Within one run_with_recovery, equal arguments are a retry of the same loop.
      const auto& ended_loop = entry->second;
      const bool is_ambiguous = ended_loop.call_hash == call_hash ? ended_loop.block_count < history.block_count
                                                                  : !has_directory || !have_all_ranks_one_path(key);
      if (is_ambiguous) negated_recovery_count = -static_cast<std::int64_t>(ended_loop.recovery_count);
    }
  }
  communicator.all_reduce(values, values, make_max_operator<std::int64_t>()).throw_if_failed();
  if (latest_process / communicator.size() <= -negated_recovery_count) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("rank {} of the subgroup was restarted, and may be in an earlier step loop than the other "
                          "ranks; give each loop its own output.identity, and let a restarted rank omit finished loops",
                          latest_process % communicator.size()));
}

void record_subgroup_loop(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory) {
  if (!detail::get_loop_state(communicator).is_subgroup || !key.is_agreed) return;
  const std::uint64_t call_hash = hash_call(key, call, communicator.rank(), has_directory);
  detail::SubgroupLoopHistory& history = detail::SubgroupLoopHistory::get_instance();
  const std::lock_guard lock(history.mutex);
  history.ended_loops.insert({key.configuration, {call_hash, history.block_count, history.recovery_count}});
}

}  // namespace rankscan::loop
