#include "loop/lane/batch_pipeline.hpp"

namespace rankscan::loop {

BatchPipeline::BatchPipeline(LoopContext& context, const Snapshot& start, std::uint64_t end_step)
    : context_(context),
      worker_(context, start),
      role_(worker_.get_state().rank_index == 0
                ? Role(std::in_place_type<LaneLeader>, context, worker_, start, end_step)
                : Role(std::in_place_type<LaneFollower>, context, worker_, start)) {}

Snapshot BatchPipeline::run_steps() {
  try {
    Snapshot end = std::visit([](auto& role) { return role.run_steps(); }, role_);
    worker_.set_verified_step_count(UINT64_MAX);
    return end;
  } catch (const OverrunError& error) {
    throw_failure(
        context_.communicator.fail_call({StatusCode::kInvalidArgument, FailureCause::kOverrun, error.what()}));
  } catch (const VerificationError&) {
    throw;
  } catch (const Error& error) {
    throw_failure(error.status());
  }
}

// The communicator has no transient failure that a rank can raise, so all ranks convert an overrun to one.
void BatchPipeline::throw_failure(const Status& failure) {
  const bool has_overrun = worker_.get_state().budget.has_overrun();
  if (failure.code() == StatusCode::kTimeout || has_overrun) {
    const std::uint64_t end_step = std::visit([](const auto& role) { return role.get_next_new_step(); }, role_);
    context_.timeouts.add_timeout(worker_.get_applier().get_applied_step_count(), end_step, has_overrun);
  }
  if (failure.cause() == FailureCause::kOverrun) {
    throw Error(Status(StatusCode::kTimeout, failure.cause(), failure.message()));
  }
  // The ranks wait for different batches in flight, so the sequence numbers of their failed calls differ.
  throw Error(Status(failure.code(), failure.cause(), failure.message(), 0,
                     {failure.failed_ranks().begin(), failure.failed_ranks().end()}));
}

}  // namespace rankscan::loop
