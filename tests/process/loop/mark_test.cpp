// A call combines only inputs of one step. With marks a program continues after any fault, and without them it fails.
#include <array>
#include <cstring>

#include "linear_map.hpp"
#include "loop/deposit_loop.hpp"
#include "loop/model_program.hpp"

namespace rankscan::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

constexpr const char* kLaunch = "-n 3 --virtual-nodes 3 --max-restarts 9 --timeout 30s";
constexpr std::uint64_t kStepCount = 8;

struct State {
  std::uint8_t stage = 0;  // Padding follows.
  std::uint64_t step = 0;
  LinearMap carry;
};

enum class CallKind : std::uint8_t { kBlocking, kRequest, kDeferred, kGrouped, kBatch, kLong };
constexpr std::array kCallKindNames{"blocking", "request", "deferred", "grouped", "batch", "long"};

LinearMap make_input(std::uint64_t step, std::uint64_t rank) { return {2 * (step + rank) + 3, 100 * step + rank}; }

LinearMap compose_inputs(std::uint64_t step, int rank_count, LinearMap result = {}) {
  for (int rank = 0; rank < rank_count; ++rank) result = compose_linear_maps(result, make_input(step, rank));
  return result;
}

// Returns the total. Every value that a rank sees, even a provisional one, must consist of the inputs of `step`.
LinearMap scan_step(Communicator& job, std::uint64_t step, CallKind kind = CallKind::kBlocking) {
  const auto operation = make_operator("compose", LinearMap{}, &compose_linear_maps, {.is_exact = true});
  const std::vector<LinearMap> input(kind == CallKind::kLong ? 200'000 : 1, make_input(step, job.rank()));
  std::vector<LinearMap> prefix(input.size());
  std::vector<LinearMap> total(input.size());
  if (kind == CallKind::kBlocking || kind == CallKind::kLong) {
    job.exclusive_scan_with_total(input, prefix, total, operation).throw_if_failed();
    EXPECT_EQ(prefix.back(), compose_inputs(step, job.rank()));
    return total.back();
  }
  if (kind == CallKind::kGrouped) job.begin_group();
  Request request =
      kind == CallKind::kBatch
          ? job.start_batch({operation.get_view(), 1, 2},
                            [&](std::span<std::byte> bytes) { std::memcpy(bytes.data(), input.data(), bytes.size()); })
          : job.start_exclusive_scan_with_total(input, prefix, total, operation,
                                                kind == CallKind::kDeferred ? Commit::kDeferred : Commit::kBlocking);
  if (kind == CallKind::kGrouped) job.end_group();
  const Provisional value = request.wait_provisional();
  value.status.throw_if_failed();
  EXPECT_EQ(value.get_prefix<LinearMap>()[0], compose_inputs(step, job.rank()));
  const LinearMap result = value.get_total<LinearMap>()[0];
  request.wait().throw_if_failed();
  return result;
}

class Marks : public DepositLoopTest {
 protected:
  static void expect_refusal(const std::string& launch, StatusCode code,
                             const testing::Matcher<const std::string&>& message,
                             const std::function<void(Communicator&)>& run_program) {
    const Records records = run_on_ranks(launch, [&](Communicator& job) {
      const Status status = catch_error([&] { run_program(job); });
      EXPECT_EQ(status.code(), code) << status.message();
      EXPECT_THAT(status.message(), message);
      print_record(describe_status(status));
    });
    if (!is_rank_process()) expect_equal_records(records, 3);
  }
};

class MarkedCalls : public Marks, public testing::WithParamInterface<CallKind> {};

// Each rank dies once between a successful call and its effect, so in the end no original process is left.
TEST_P(MarkedCalls, ContinueAfterRestartsAndLoseNoEffect) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    State state;
    run_with_recovery(job, [&] {
      restore_mark(job, state);
      for (; state.step < kStepCount; ++state.step) {
        set_mark(job, state);
        state.carry = compose_linear_maps(state.carry, scan_step(job, state.step, GetParam()));
        if (state.step % 2 == 1) kill_once(job, static_cast<int>(state.step / 2));
        create_directory(directory / std::to_string(state.step * job.size() + job.rank()));
      }
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    LinearMap expected;
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      expected = compose_inputs(step, job.size(), expected);
      EXPECT_TRUE(exists(directory / std::to_string(step * job.size() + job.rank()))) << step;
    }
    EXPECT_EQ(state.carry, expected);
    EXPECT_EQ(job.get_recovery_count(), 3U);
  });
}

TEST_P(MarkedCalls, WithoutMarksARestartedRankIsRefused) {
  // The ranks share a lane in the first job.
  for (const char* launch : {"-n 3 --cores 1 --max-restarts 1 --timeout 30s", kLaunch}) {
    if (!is_rank_process()) remove(directory / "kill1");
    expect_refusal(launch, StatusCode::kMismatch,
                   AllOf(HasSubstr("[the start + 3 successful calls"), HasSubstr("[the start + 0 successful calls]")),
                   [&](Communicator& job) {
                     for (std::uint64_t step = 0; step < kStepCount; ++step) {
                       if (step == 3) kill_once(job, 1);
                       run_with_recovery(job, [&] { scan_step(job, step, GetParam()); }).throw_if_failed();
                     }
                   });
  }
}

TEST_P(MarkedCalls, UnequalStatesFailWithoutAnyFault) {
  expect_refusal(kLaunch, StatusCode::kMismatch, HasSubstr("the state of mark 2 differs"), [&](Communicator& job) {
    State state;
    restore_mark(job, state);
    set_mark(job, state);
    scan_step(job, 0, GetParam());
    state.step = job.rank() == 2 ? 2 : 1;
    set_mark(job, state);
    scan_step(job, state.step, GetParam());
  });
}

INSTANTIATE_TEST_SUITE_P(Kinds, MarkedCalls,
                         testing::Values(CallKind::kBlocking, CallKind::kRequest, CallKind::kDeferred,
                                         CallKind::kGrouped, CallKind::kBatch, CallKind::kLong),
                         [](const auto& parameter) { return kCallKindNames.at(parameter.index); });

TEST_F(Marks, TheyAddNoCallRoundOrMessage) {
  run_on_ranks("-n 3 --virtual-nodes 3 --timeout 30s", [&](Communicator& job) {
    State state;
    restore_mark(job, state);
    std::array<Statistics, 2> statistics;
    for (const bool has_marks : {false, true}) {
      job.reset_statistics();
      for (state.step = 0; state.step < kStepCount; ++state.step) {
        if (has_marks) set_mark(job, state);
        job.barrier().throw_if_failed();
      }
      statistics.at(has_marks ? 1 : 0) = job.get_statistics();
    }
    EXPECT_EQ(statistics[1].calls, kStepCount);
    EXPECT_EQ(statistics[1].rounds, statistics[0].rounds);
    EXPECT_EQ(statistics[1].messages, statistics[0].messages);
  });
}

TEST_F(Marks, AMarkThatNoSuccessfulCallFollowsIsNotRestored) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    State state;
    run_with_recovery(job, [&] {
      restore_mark(job, state);
      if (job.get_recovery_count() > 0) return;
      set_mark(job, State{.step = 1});
      job.barrier().throw_if_failed();
      kill_once(job, 1);
      set_mark(job, State{.step = 2});
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(state.step, 1U);
  });
}

TEST_F(Marks, WithoutAStableMarkTheInitialStateIsRestored) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    State state{.step = 7};
    run_with_recovery(job, [&] {
      restore_mark(job, state);
      kill_once(job, 1);
      ++state.step;
      set_mark(job, state);
      job.barrier().throw_if_failed();
    }).throw_if_failed();
    EXPECT_EQ(state.step, 8U);
  });
}

TEST_F(Marks, SurvivorsThatRetryOnlyTheirCallAreRefused) {
  expect_refusal(kLaunch, StatusCode::kMismatch, HasSubstr("[mark 4 + 0 successful calls]"), [&](Communicator& job) {
    State state;
    restore_mark(job, state);
    for (; state.step < kStepCount; ++state.step) {
      set_mark(job, state);
      if (state.step == 3) kill_once(job, 1);
      run_with_recovery(job, [&] { scan_step(job, state.step); }).throw_if_failed();
    }
  });
}

TEST_F(Marks, RestoreMarkAfterAnotherCallFailsWithoutAnyFault) {
  for (const bool is_second_stage : {false, true}) {
    expect_refusal(is_second_stage ? "-n 3" : "-n 3 --timeout 9s", StatusCode::kInvalidArgument,
                   HasSubstr("must be the first call"), [&](Communicator& job) {
                     State state;
                     is_second_stage ? restore_mark(job, state) : job.barrier().throw_if_failed();
                     restore_mark(job, state);
                   });
  }
}

TEST_F(Marks, SetMarkNeedsRestoreMarkAndItsSize) {
  run_on_ranks("-n 1", [&](Communicator& job) {
    State state;
    EXPECT_THAT(catch_error([&] { set_mark(job, state); }).message(), HasSubstr("requires an earlier restore_mark()"));
    restore_mark(job, state);
    EXPECT_THAT(catch_error([&] { set_mark(job, state.step); }).message(), HasSubstr("has 8 bytes"));
    DepositLoop loop;
    loop.options.on_start = [&](std::uint64_t /*step*/) { set_mark(job, state); };
    EXPECT_THAT(catch_error([&] { loop.run_steps(job); }).message(), HasSubstr("inside a step loop"));
  });
}

TEST_F(Marks, TheTypeOfTheStateIsCompared) {
  run_on_ranks("-n 2 --timeout 30s", [&](Communicator& job) {
    std::int64_t integer = 0;
    double number = 0;
    EXPECT_THAT(
        catch_error([&] { job.rank() == 0 ? restore_mark(job, integer) : restore_mark(job, number); }).message(),
        HasSubstr("has different types on ranks 0 and 1"));
    job.recover().throw_if_failed();
    restore_mark(job, integer);
    EXPECT_THAT(catch_error([&] { set_mark(job, number); }).message(),
                HasSubstr("has the type double, but that of restore_mark() had long"));
    job.recover().throw_if_failed();
    EXPECT_THAT(catch_error([&] { restore_mark(job, number); }).message(),
                HasSubstr("but had long in an earlier call"));
  });
}

TEST_F(Marks, RanksAtOnePositionRetryTheirCallWithoutMarks) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      bool must_request_recovery = (step == 0 && job.rank() == 2) || (step == 3 && job.rank() == 1);
      run_with_recovery(job, [&] {
        if (std::exchange(must_request_recovery, false)) throw RecoveryRequest("injected");
        scan_step(job, step);
      }).throw_if_failed();
    }
    EXPECT_EQ(job.get_recovery_count(), 2U);
  });
}

// Rank 1 repeats step 2, which the others have finished.
TEST_F(Marks, ARecoveryRequestAfterTheCallOfAStepIsRefused) {
  expect_refusal(kLaunch, StatusCode::kMismatch, HasSubstr("an unknown position"), [&](Communicator& job) {
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      run_with_recovery(job, [&] {
        scan_step(job, step);
        if (step == 2 && job.rank() == 1 && job.get_recovery_count() == 0) throw RecoveryRequest("injected");
      }).throw_if_failed();
    }
  });
}

TEST_F(Marks, ARecoveryOfOneRankAfterTheCallOfAStepIsRefused) {
  expect_refusal(kLaunch, StatusCode::kMismatch, HasSubstr("recover() without a failed call"), [&](Communicator& job) {
    scan_step(job, 0);
    if (job.rank() != 1) {
      EXPECT_EQ(catch_error([&] { scan_step(job, 1); }).code(), StatusCode::kRankFailed);
    }
    job.recover().throw_if_failed();
    scan_step(job, job.rank() == 1 ? 0 : 1);
  });
}

TEST_F(Marks, AMarkDoesNotPassToTheNextConnection) {
  run_processes(kLaunch, [&] {
    for (int day = 0; day < 2; ++day) {
      Communicator job = Communicator::connect();
      State state;
      restore_mark(job, state);
      EXPECT_EQ(state.step, 0U);
      set_mark(job, State{.step = 5});
      job.barrier().throw_if_failed();
    }
  });
}

TEST_F(Marks, ARestartInALaterConnectionIsRefused) {
  run_processes(kLaunch, [&] {
    Status status;
    for (int day = 0; day < 2 && status.ok(); ++day) {
      Communicator job = Communicator::connect();
      State state;
      status = run_with_recovery(job, [&] {
        restore_mark(job, state);
        if (day == 1) kill_once(job, 1);
        scan_step(job, day);
      });
    }
    EXPECT_THAT(status.message(), HasSubstr("rank 1 is in connect() number 1, and rank 0 in number 2"));
  });
}

// The restart in the second loop returns all ranks to the day's mark, and the first loop continues its own directory.
TEST_F(Marks, TheyRepeatADayOfSeveralLoopsAndPlainCalls) {
  const auto get_directory = [&](std::uint64_t day) { return directory / ("output" + std::to_string(day)); };
  run_on_ranks(kLaunch, [&](Communicator& job) {
    struct {
      std::uint64_t day = 0;
      std::uint64_t balance = 0;
    } state;
    run_with_recovery(job, [&] {
      restore_mark(job, state);
      for (; state.day < 3; ++state.day) {
        set_mark(job, state);
        DepositLoop first{.deposit = state.day + 1};
        first.options.output.directory = get_directory(state.day);
        state.balance += first.run_and_check(job);
        scan_step(job, state.day);
        const DepositLoop second{.initial = state.balance, .on_apply = make_killer(job, static_cast<int>(state.day))};
        state.balance = second.run_and_check(job);
      }
    }).throw_if_failed();
    EXPECT_EQ(state.balance, (1 + 2 + 3 + 3) * DepositLoop::kStepCount * job.size());
  });
  for (std::uint64_t day = 0; day < 3; ++day)
    EXPECT_EQ(read_output(get_directory(day)), DepositLoop{.deposit = day + 1}.get_expected_output(3));
}

}  // namespace
}  // namespace rankscan::test
