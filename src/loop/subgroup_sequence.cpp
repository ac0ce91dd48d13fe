#include "loop/subgroup_sequence.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/loop_state.hpp"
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
  detail::SubgroupLoopHistory& history = *detail::get_loop_state(communicator).subgroup_loops;
  const std::uint64_t call_hash = hash_call(key, call, communicator.rank(), has_directory);
  std::array<std::int64_t, 2> values{-1, 0};
  auto& [restarted_rank, is_ambiguous] = values;
  {
    const std::lock_guard lock(history.mutex);
    if (const auto entry = history.ended_loops.find(key.configuration); entry == history.ended_loops.end()) {
      if (history.is_restarted) restarted_rank = communicator.rank();
    } else if (entry->second.call_hash == call_hash) {
      // Within one run_with_recovery, equal arguments are a retry of the same loop.
      is_ambiguous = entry->second.block_count < history.block_count ? 1 : 0;
    } else {
      is_ambiguous = has_directory && have_all_ranks_one_path(key) ? 0 : 1;
    }
  }
  communicator.all_reduce(values, values, make_max_operator<std::int64_t>()).throw_if_failed();
  if (restarted_rank < 0 || is_ambiguous == 0) return;
  throw Error(StatusCode::kInvalidArgument,
              fmt::format("rank {} of the subgroup was restarted, and may be in an earlier step loop than the other "
                          "ranks; give each loop its own output.identity, and let a restarted rank omit finished loops",
                          restarted_rank));
}

void record_subgroup_loop(Communicator& communicator, const LoopKey& key, const LoopCall& call, bool has_directory) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  if (!state.is_subgroup || !key.is_agreed) return;
  const std::uint64_t call_hash = hash_call(key, call, communicator.rank(), has_directory);
  detail::SubgroupLoopHistory& history = *state.subgroup_loops;
  const std::lock_guard lock(history.mutex);
  history.ended_loops.insert({key.configuration, {call_hash, history.block_count}});
}

}  // namespace rankscan::loop
