// restore_mark() and set_mark() of rankscan/recovery.hpp.
#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <string>
#include <utility>

#include "base/type_name.hpp"
#include "context/loop_state.hpp"
#include "loop/recovery/loop_scope.hpp"
#include "loop/recovery/position_exchange.hpp"
#include "loop/recovery/result_log.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan {
namespace {

[[noreturn]] void fail_all_ranks(Communicator& communicator, std::string message) {
  throw Error(communicator.fail_call({StatusCode::kInvalidArgument, std::move(message)}));
}

std::string format_type(std::string_view type) {
  return type.empty() ? "bytes" : demangle_type_name(std::string(type));
}

detail::CallKey hash_mark(Communicator& job, std::size_t state_size) {
  if (state_size == 0) return {.exact = job.get_recovery_count()};
  const std::uint64_t hash = detail::get_loop_state(job).position.get_state_hash();
  return {hash, hash};
}

detail::DirectoryKeys& get_marked_keys(detail::LoopState& state) {
  if (!state.is_subgroup) return *state.history->directory_keys;
  if (!state.marked_calls) {
    const detail::CallKey key = state.allocate_call_key("subgroup with marks");
    state.marked_calls = std::make_shared<detail::LoopState::MarkedCalls>();
    state.marked_calls->subgroup_key = key;
  }
  return state.marked_calls->keys;
}

}  // namespace

void restore_mark_bytes(Communicator& communicator, std::span<std::byte> state, std::string_view type) {
  const loop::LoopScope loop_scope(communicator);
  detail::LoopState& loop_state = detail::get_loop_state(communicator);
  detail::PositionTracker& position = loop_state.position;
  // A restarted rank would make an earlier call alone, and would take the mark of a later restore_mark() for its own.
  if (position.has_started_call() || loop_scope.is_nested()) {
    fail_all_ranks(communicator,
                   "restore_mark() must be the first call after connect() or recover(), outside step loops; a program "
                   "with several stages stores the stage in its mark");
  }
  const bool has_restored = position.get_state_size().has_value();
  if (has_restored && type != position.get_state_type()) {
    fail_all_ranks(communicator,
                   fmt::format("the state of restore_mark() has the type {}, but had {} in an earlier call",
                               format_type(type), format_type(position.get_state_type())));
  }
  detail::Mark mark = position.get_stable_mark(state);

  const detail::ExchangeScope exchange_scope(position);
  const int rank = communicator.rank();
  const loop::PositionSummary offer{
      .marks = loop::make_range(loop::MarkOffer{mark.index, mark.state.size(), has_restored ? 1U : 0U}, rank),
      .mark_states = loop::make_value_range(XXH3_64bits(mark.state.data(), mark.state.size()), rank),
      .mark_types = loop::make_value_range(
          type.empty() ? std::nullopt : std::optional(XXH3_64bits(type.data(), type.size())), rank)};
  loop::PositionSummary summary = loop::exchange_positions(communicator, offer);
  while (summary.has_rank_at_end()) summary = loop::exchange_positions(communicator, offer);
  if (!summary.loops.is_empty()) throw Error(loop::make_rewind_error(summary));
  if (const auto& range = summary.connections; range.has_different_offers()) {
    throw Error(StatusCode::kMismatch,
                fmt::format("mismatched positions: rank {} is in connect() number {}, and rank {} in number {}; a mark "
                            "belongs to one connection",
                            range.least_rank, range.least.value + 1, range.greatest_rank, range.greatest.value + 1));
  }
  if (const auto& range = summary.mark_types; range.has_different_offers()) {
    throw Error(
        StatusCode::kMismatch,
        fmt::format("mismatched marks: the state of restore_mark() has different types on ranks {} and {}",
                    std::min(range.least_rank, range.greatest_rank), std::max(range.least_rank, range.greatest_rank)));
  }
  const loop::MarkOffer& latest = summary.marks.greatest;
  // Calls of subgroups do not compare marks, so all ranks must leave with one state.
  if (const auto& range = summary.mark_states; range.has_different_offers() && latest.has_restored == 0) {
    throw Error(StatusCode::kMismatch,
                fmt::format("mismatched positions: the initial state of restore_mark() differs between ranks {} and {}",
                            range.least_rank, range.greatest_rank));
  }
  if (latest.state_size != state.size()) {
    fail_all_ranks(communicator, fmt::format("the state of restore_mark() has {} bytes, but the mark of rank {} has {}",
                                             state.size(), summary.marks.greatest_rank, latest.state_size));
  }
  if (latest.index != 0 || summary.mark_states.has_different_offers()) {
    mark.index = latest.index;
    mark.state.resize(state.size());
    communicator.broadcast(mark.state, static_cast<int>(summary.marks.greatest_rank)).throw_if_failed();
  } else if (mark.state.size() != state.size()) {
    fail_all_ranks(communicator, fmt::format("the state of restore_mark() has {} bytes, but had {} in its first call",
                                             state.size(), mark.state.size()));
  }
  std::ranges::copy(mark.state, state.begin());
  const std::uint64_t first_repeated_index = state.empty() ? 0 : mark.index;
  position.restore_mark(std::move(mark), std::string(type));
  loop::get_result_log(communicator) = loop::ResultLog();
  loop::get_result_log(communicator).set_finished_block_count(summary.finished_block_count);
  get_marked_keys(loop_state)
      .restore_mark(hash_mark(communicator, state.size()), first_repeated_index, communicator.get_recovery_count() > 0);
}

void set_mark_bytes(Communicator& communicator, std::span<const std::byte> state, std::string_view type) {
  detail::LoopState& loop_state = detail::get_loop_state(communicator);
  const std::optional<std::size_t> state_size = loop_state.position.get_state_size();
  if (loop_state.is_in_loop)
    throw Error(StatusCode::kInvalidArgument, "set_mark() was called inside a step loop of its communicator");
  if (!state_size) throw Error(StatusCode::kInvalidArgument, "set_mark() requires an earlier restore_mark()");
  if (state.size() != *state_size) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the state of set_mark() has {} bytes, but that of restore_mark() had {}", state.size(),
                            *state_size));
  }
  if (type != loop_state.position.get_state_type()) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the state of set_mark() has the type {}, but that of restore_mark() had {}",
                            format_type(type), format_type(loop_state.position.get_state_type())));
  }
  loop_state.position.set_mark(state);
  get_marked_keys(loop_state).set_mark(hash_mark(communicator, state.size()));
}

}  // namespace rankscan
