#include "loop/loop_end.hpp"

#include "base/loop_state.hpp"
#include "loop/loop_entry.hpp"
#include "storage/rank_group.hpp"

namespace rankscan::loop {

void run_final_barrier(Communicator& communicator) {
  const Status status = communicator.barrier();
  detail::LoopState& state = detail::get_loop_state(communicator);
  if (!state.is_subgroup && (status.code() == StatusCode::kNoQuorum || status.code() == StatusCode::kEvicted)) {
    state.unconfirmed_end = detail::UnconfirmedLoopEnd{get_result_log(communicator).get_end_index()};
  }
  status.throw_if_failed();
}

bool confirm_loop_end(Communicator& job) {
  std::optional<detail::UnconfirmedLoopEnd>& own_end = detail::get_loop_state(job).unconfirmed_end;
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(job);
  const std::uint64_t end_index = group->reduce_max(own_end ? own_end->loop_index + 1 : 0);
  if (end_index == 0) return false;
  const ResultLog& log = get_result_log(job);
  const bool has_returned = log.get_first_index() < end_index && end_index == log.get_end_index() &&
                            log.get_record(end_index - 1).code == StatusCode::kOk;
  if (group->reduce_max(has_returned ? 1 : 0) == 0) return false;
  if (own_end) {
    own_end->has_succeeded = true;
  } else {
    // The program has seen a call fail here, and may run recovery code next. So the next call of the ranks that now
    // leave the loop must fail too, instead of pairing with that code.
    job.recover().throw_if_failed();
  }
  return true;
}

}  // namespace rankscan::loop
