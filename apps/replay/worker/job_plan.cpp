#include "replay/worker/job_plan.hpp"

#include <algorithm>

#include "base/field_codec.hpp"

namespace rankscan::replay {
namespace {

JobPlan merge_plans(const JobPlan& lower, const JobPlan& upper) noexcept {
  return {std::max(lower.step_count, upper.step_count),
          std::max(lower.fingerprint_alias, upper.fingerprint_alias),
          lower.has_run | upper.has_run,
          lower.has_event_set | upper.has_event_set,
          lower.is_resumed | upper.is_resumed,
          lower.is_verified | upper.is_verified};
}

}  // namespace

JobPlan agree_on_plan(Communicator& communicator, const ReplayConfig& config, const ReplayProgress& progress) {
  const StoredRun& stored = config.stored_run;
  const bool has_started = progress.start_seconds > 0;
  const JobPlan offer{.step_count = has_started ? progress.total_step_count.load() : stored.step_count,
                      .fingerprint_alias = config.input.fingerprint_alias,
                      .has_run = stored.has_run || has_started ? 1U : 0U,
                      .has_event_set = stored.has_event_set || has_started ? 1U : 0U,
                      .is_resumed = config.is_resumed ? 1U : 0U,
                      .is_verified = config.is_verified || progress.is_verification_required ? 1U : 0U};
  const auto merge_offers = [&] {
    JobPlan plan;
    const auto operation = make_operator("replay-plan", JobPlan{}, merge_plans, {.is_exact = true});
    communicator.all_reduce({&offer, 1}, {&plan, 1}, operation).throw_if_failed();
    return encode_fields(plan);
  };
  return decode_fields<JobPlan>(run_stage(communicator, {.stage = "start", .is_relocatable = true}, merge_offers))
      .value();
}

}  // namespace rankscan::replay
