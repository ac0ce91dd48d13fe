// In small programs, every subset of the ranks throws or dies at every point between two calls. Each result is right or
// refused, and a program with marks finishes. RANKSCAN_SWEEP_STRIDE=1 runs all cases instead of a fixed sample.
#include <fmt/format.h>

#include <array>
#include <tuple>

#include "linear_map.hpp"
#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

constexpr int kRankCount = 3;
constexpr std::uint64_t kStepCount = 2;
constexpr const char* kCaseVariable = "RANKSCAN_TEST_SWEEP_CASE";

enum class CallKind : std::uint8_t {
  kBlocking,
  kDeferred,
  kGrouped,
  kNewSubgroup,         // Each attempt creates it.
  kPersistentSubgroup,  // It outlives the job's recoveries.
};
enum class RetryStyle : std::uint8_t { kRunWithRecovery, kRecover, kFailCall };
// A rank that throws after a call repeats that call, and one that throws before the next call does not.
enum class Fault : std::uint8_t { kNone, kThrowAfterCall, kThrowBeforeCall, kKill };

constexpr int kFaultSetCount = 1 << (2 * kRankCount);
constexpr int kCaseCount = kFaultSetCount * (kStepCount + 1);

LinearMap make_input(std::uint64_t step, std::uint64_t rank) { return {2 * (step + rank) + 3, 100 * step + rank}; }

LinearMap compose_inputs(std::uint64_t step) {
  LinearMap total;
  for (int rank = 0; rank < kRankCount; ++rank) total = compose_linear_maps(total, make_input(step, rank));
  return total;
}

class PositionSweep : public DepositLoopTest,
                      public testing::WithParamInterface<std::tuple<CallKind, RetryStyle, bool>> {
 protected:
  static CallKind get_kind() { return std::get<0>(GetParam()); }
  static RetryStyle get_style() { return std::get<1>(GetParam()); }
  static bool has_marks() { return std::get<2>(GetParam()); }

  // A subgroup that is not created again stays failed. An exception that destroys a request can cause a mismatch, which
  // only run_with_recovery resolves.
  static bool must_finish() {
    const bool has_requests = get_kind() == CallKind::kDeferred || get_kind() == CallKind::kGrouped;
    return has_marks() && get_kind() != CallKind::kPersistentSubgroup &&
           (get_style() == RetryStyle::kRunWithRecovery || !has_requests);
  }

  [[nodiscard]] std::string name_event(const std::string& name, int rank) const {
    return fmt::format("case{}-{}-rank{}", case_index, name, rank);
  }

  // A restarted rank cannot connect if the others have been refused meanwhile.
  void run_program() {
    const Status status = catch_error([&] {
      Communicator job = Communicator::connect();
      if (get_kind() == CallKind::kPersistentSubgroup) subgroup_ = create_subgroup(job);
      const auto attempt = [&] { run_attempt(job); };
      get_style() == RetryStyle::kRunWithRecovery ? run_with_recovery(job, attempt).throw_if_failed()
                                                  : retry_by_hand(job, attempt);
    });
    subgroup_.reset();
    print_record(status.ok() ? "success" : status.message());
  }

  int case_index = 0;

 private:
  static Communicator create_subgroup(const Communicator& job) {
    return job.create_subgroup(std::array{0, 1, 2}, job.get_recovery_count());
  }

  static void retry_by_hand(Communicator& job, const std::function<void()>& attempt) {
    constexpr int kMaxAttemptCount = 10;
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        attempt();
        return job.barrier().throw_if_failed();
      } catch (const RecoveryRequest& request) {
        if (get_style() == RetryStyle::kFailCall) {
          EXPECT_FALSE(job.fail_call({StatusCode::kResourceExhausted, request.what()}).ok());
        }
      } catch (const Error& error) {
        const bool can_retry = error.status().is_transient() || error.status().code() == StatusCode::kResourceExhausted;
        if (!can_retry || attempt_count >= kMaxAttemptCount) throw;
      }
      job.recover().throw_if_failed();
    }
  }

  void run_attempt(Communicator& job) {
    if (has_marks()) restore_mark(job, step_);
    std::optional<Communicator> subgroup;
    if (get_kind() == CallKind::kNewSubgroup) subgroup = create_subgroup(job);
    Communicator& communicator = subgroup ? *subgroup : subgroup_ ? *subgroup_ : job;
    for (; step_ < kStepCount; ++step_) {
      if (has_marks()) set_mark(job, step_);
      run_step(communicator);
      create_directory(directory / name_event(fmt::format("step{}", step_), job.rank()));
    }
    inject_faults(job.rank(), /*is_after_call=*/false);
  }

  void run_step(Communicator& communicator) {
    const int rank = communicator.rank();
    const auto operation = make_operator("compose", LinearMap{}, &compose_linear_maps, {.is_exact = true});
    const std::array input{make_input(step_, rank)};
    std::array<std::array<LinearMap, 1>, 2> totals;
    std::array<Request, 2> requests;
    if (get_kind() == CallKind::kGrouped) {
      communicator.begin_group();
      requests[1] = communicator.start_all_reduce(input, totals[1], operation);
    }
    inject_faults(rank, /*is_after_call=*/false);
    const Commit commit = get_kind() == CallKind::kDeferred ? Commit::kDeferred : Commit::kBlocking;
    requests[0] = communicator.start_all_reduce(input, totals[0], operation, commit);
    if (get_kind() == CallKind::kGrouped) communicator.end_group();
    const Provisional value = requests[0].wait_provisional();
    value.status.throw_if_failed();
    EXPECT_EQ(value.get_total<LinearMap>()[0], compose_inputs(step_)) << "step " << step_;
    inject_faults(rank, /*is_after_call=*/true);
    for (Request& request : requests) request.wait().throw_if_failed();
  }

  // The case's faults lie between the calls of two steps, or before the first or after the last one.
  void inject_faults(int rank, bool is_after_call) const {
    if (step_ + (is_after_call ? 1 : 0) != static_cast<std::uint64_t>(case_index / kFaultSetCount)) return;
    const auto fault = static_cast<Fault>((case_index >> (2 * rank)) & 3);
    const Fault throwing_fault = is_after_call ? Fault::kThrowAfterCall : Fault::kThrowBeforeCall;
    if ((fault != throwing_fault && fault != Fault::kKill) || !claim_event(name_event("fault", rank))) return;
    if (fault == Fault::kKill) std::raise(SIGKILL);
    throw RecoveryRequest("injected");
  }

  std::uint64_t step_ = 0;
  std::optional<Communicator> subgroup_;
};

TEST_P(PositionSweep, EachResultIsRightOrRefused) {
  // The other members of a subgroup that stays open notice a rank's exception only by their timeout.
  const std::string launch = fmt::format("-n {} --virtual-nodes 2 --max-restarts 9 --recover-timeout 20s --timeout {}",
                                         kRankCount, get_kind() == CallKind::kPersistentSubgroup ? "500ms" : "30s");
  if (is_rank_process()) case_index = std::stoi(std::getenv(kCaseVariable));
  const char* const stride_text = std::getenv("RANKSCAN_SWEEP_STRIDE");
  const int stride = stride_text == nullptr ? kCaseCount : std::stoi(stride_text);
  // In each sample, all ranks throw between the same two calls, and one rank dies after the last call.
  const std::array fixed_cases{kFaultSetCount + 0b10'10'01, 2 * kFaultSetCount + 0b00'11'00};
  for (int index = 0; index < kCaseCount; ++index) {
    if ((index + 1) % stride != 0 && std::ranges::count(fixed_cases, index) == 0) continue;
    if (!is_rank_process()) setenv(kCaseVariable, std::to_string(case_index = index).c_str(), 1);
    SCOPED_TRACE(fmt::format("case {}", case_index));
    const Records records = run_processes(
        launch, [&] { run_program(); }, make_failing_job_wrapper());
    // A rank that dies after the others have been refused is not restarted.
    ASSERT_FALSE(records.empty());
    const std::string& first_outcome = records.begin()->second.back();
    const bool has_succeeded = first_outcome == "success";
    EXPECT_TRUE(has_succeeded ? records.size() == kRankCount : !must_finish()) << first_outcome;
    for (const auto& [rank, outcomes] : records) {
      EXPECT_EQ(outcomes.back() == "success", has_succeeded) << "rank " << rank << ": " << outcomes.back();
      for (std::uint64_t step = 0; has_succeeded && step < kStepCount; ++step)
        EXPECT_TRUE(exists(directory / name_event(fmt::format("step{}", step), rank))) << "step " << step;
    }
  }
}

std::string make_program_name(const testing::TestParamInfo<PositionSweep::ParamType>& info) {
  constexpr std::array kKindNames{"blocking", "deferred", "grouped", "new_subgroup", "persistent_subgroup"};
  constexpr std::array kStyleNames{"run_with_recovery", "recover", "fail_call"};
  const auto& [kind, style, has_marks] = info.param;
  return fmt::format("{}_{}_{}", kKindNames.at(static_cast<std::size_t>(kind)),
                     kStyleNames.at(static_cast<std::size_t>(style)), has_marks ? "with_marks" : "without_marks");
}

INSTANTIATE_TEST_SUITE_P(Programs, PositionSweep,
                         testing::Combine(testing::Values(CallKind::kBlocking, CallKind::kDeferred, CallKind::kGrouped,
                                                          CallKind::kNewSubgroup, CallKind::kPersistentSubgroup),
                                          testing::Values(RetryStyle::kRunWithRecovery, RetryStyle::kRecover,
                                                          RetryStyle::kFailCall),
                                          testing::Bool()),
                         make_program_name);

}  // namespace
}  // namespace rankscan::test
