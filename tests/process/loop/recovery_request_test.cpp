// One rank's RecoveryRequest makes all ranks of a loop recover.
#include "loop/deposit_loop.hpp"
#include "loop/exception_status.hpp"
#include "rankscan/recovery.hpp"

namespace rankscan::test {
namespace {

enum class Thrower : std::uint8_t { kFold, kApply, kOnStart, kOnProgress };

// Rank 1 throws in step 50, or in its callback, until the loop has started again.
void run_with_request(Communicator& communicator, Thrower thrower, bool is_in_place) {
  constexpr std::uint64_t kStepCount = 100;
  const std::uint64_t recovery_count = communicator.get_recovery_count();
  int start_count = 0;
  const auto throw_request = [&](Thrower caller, std::uint64_t step) {
    if (caller == thrower && step == 50 && communicator.rank() == 1 && start_count == 1) {
      throw RecoveryRequest("the input is unreachable");
    }
  };
  StepLoopOptions options{.step_count = kStepCount, .is_in_place = is_in_place};
  options.on_start = [&](std::uint64_t /*first_step*/) {
    ++start_count;
    throw_request(Thrower::kOnStart, 50);
  };
  options.on_progress = [&](const StepLoopProgress& /*progress*/) { throw_request(Thrower::kOnProgress, 50); };
  const auto fold = [&](std::uint64_t step, int /*parameters*/, std::span<std::uint64_t> input) {
    throw_request(Thrower::kFold, step);
    ++input[0];
  };
  const auto apply = [&](std::uint64_t step, int /*parameters*/, std::span<std::uint64_t> state, StepOutput& output) {
    output.add_to_digest(state[0]++);
    throw_request(Thrower::kApply, step);
  };
  StepLoop loop(communicator, make_sum_operator<std::uint64_t>(), options);
  const auto result = loop.run(
      {0}, [](auto&&...) { return 0; }, fold, apply);
  const std::uint64_t count = kStepCount * communicator.size();
  EXPECT_EQ(result.carry[0], count);
  EXPECT_EQ(result.digest, count * (count - 1) / 2);
  EXPECT_EQ(communicator.get_recovery_count(), recovery_count + 1);
}

using LeaveAttempt = std::function<void(Request& uncommitted_call)>;

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_BARRIER_DIRECTORY";

// A barrier for one use in each job. It uses files, because a call would commit the deferred one.
void wait_for_all_ranks(const Communicator& communicator) {
  const std::filesystem::path directory = std::getenv(kDirectoryVariable);
  std::filesystem::create_directory(directory / std::to_string(communicator.rank()));
  EXPECT_TRUE(wait_until(
      [&] { return std::distance(std::filesystem::directory_iterator(directory), {}) == communicator.size(); }));
}

// In the first attempt, rank 1 calls `leave_attempt` while it has an uncommitted call.
Status run_deferred_calls(Communicator& communicator, const LeaveAttempt& leave_attempt, bool has_marks) {
  const std::uint64_t recovery_count = communicator.get_recovery_count();
  const auto sum = make_sum_operator<int>();
  const std::array input = {1};
  std::array<std::array<int, 1>, 2> prefixes{};
  return run_with_recovery(communicator, [&] {
    if (has_marks) restore_mark(communicator);  // Each attempt repeats all calls.
    Request first = communicator.start_exclusive_scan(input, prefixes[0], sum, Commit::kDeferred);
    first.wait_provisional().status.throw_if_failed();
    if (!has_marks) wait_for_all_ranks(communicator);  // Otherwise rank 1's failure could abort the first call.
    if (communicator.rank() == 1 && communicator.get_recovery_count() == recovery_count) return leave_attempt(first);
    communicator.exclusive_scan(input, prefixes[1], sum).throw_if_failed();
    first.wait().throw_if_failed();
    EXPECT_EQ(prefixes[0][0], communicator.rank());
  });
}

constexpr const char* kDeferredLaunch = "-n 4 --virtual-nodes 2 --timeout 20s";

struct DeferredCase {
  LeaveAttempt leave_attempt;
  StatusCode code;
  const char* text;

  void run_and_check(Communicator& communicator, bool has_marks) const {
    const Status status = run_deferred_calls(communicator, leave_attempt, has_marks);
    EXPECT_EQ(status.code(), code);
    EXPECT_NE(status.message().find(text), std::string::npos) << status.message();
  }
};

std::array<DeferredCase, 4> list_deferred_cases(Communicator& communicator) {
  const auto commit_early = [&](Request& first) {
    first.wait().throw_if_failed();
    communicator.barrier().throw_if_failed();
  };
  return {{{[](Request&) { throw RecoveryRequest("the input is unreachable"); }, StatusCode::kOk, ""},
           {[](Request&) { throw std::runtime_error("bad input"); }, StatusCode::kInvalidArgument, "bad input"},
           {[](Request&) { throw Error(StatusCode::kOperatorFailed, "overflow"); }, StatusCode::kInvalidArgument,
            "overflow"},
           {commit_early, StatusCode::kMismatch, "a wait on a deferred call"}}};
}

TEST(RecoveryRequest, AnExceptionThatDestroysADeferredRequestIsNoMismatch) {
  run_on_ranks(kDeferredLaunch, [](Communicator& communicator) {
    for (const DeferredCase& test_case : list_deferred_cases(communicator)) {
      test_case.run_and_check(communicator, true);
      communicator.recover().throw_if_failed();
    }
  });
}

// The deferred call succeeds, so only a mark tells where the ranks continue after the RecoveryRequest.
TEST(RecoveryRequest, WithoutMarksSuchAnExceptionIsReportedAndARequestIsRefused) {
  for (std::size_t index = 0; index < 4; ++index) {
    std::optional<TemporaryDirectory> directory;
    if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
    // A rank selects its job by the launch options, so they must differ.
    run_on_ranks(kDeferredLaunch + (" --recover-timeout " + std::to_string(300 + index) + "s"),
                 [&](Communicator& communicator) {
                   DeferredCase test_case = list_deferred_cases(communicator).at(index);
                   if (test_case.code == StatusCode::kOk)
                     test_case = {test_case.leave_attempt, StatusCode::kMismatch, "restore_mark()"};
                   test_case.run_and_check(communicator, false);
                 });
  }
}

TEST(RecoveryRequest, AnyFunctionOfALoopCanCauseOneRecovery) {
  run_on_ranks("-n 5 --virtual-nodes 2 --cores 1", [](Communicator& communicator) {
    for (const Thrower thrower : {Thrower::kFold, Thrower::kApply, Thrower::kOnStart, Thrower::kOnProgress}) {
      for (const bool is_in_place : {false, true}) run_with_request(communicator, thrower, is_in_place);
    }
  });
}

TEST(RecoveryRequest, EndlessRequestsFailTheLoopWithTheirMessage) {
  run_on_ranks("-n 2", [](Communicator& communicator) {
    const DepositLoop loop{.on_apply = [](std::uint64_t /*step*/) { throw RecoveryRequest("no input"); }};
    EXPECT_THAT(catch_error([&] { loop.run_steps(communicator); }).message(),
                testing::ContainsRegex("10 consecutive attempts.*no input"));
  });
}

TEST(RecoveryRequest, AnotherExceptionWithItsTextCausesNoRecovery) {
  run_on_ranks("-n 2", [](Communicator& communicator) {
    const std::string text = loop::catch_exception([] { throw RecoveryRequest("no input"); }).message();
    const DepositLoop loop{.on_apply = [&](std::uint64_t /*step*/) { throw std::runtime_error(text); }};
    EXPECT_EQ(catch_error([&] { loop.run_steps(communicator); }).code(), StatusCode::kOperatorFailed);
    EXPECT_EQ(communicator.get_recovery_count(), 0U);
  });
}

}  // namespace
}  // namespace rankscan::test
