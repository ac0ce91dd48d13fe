// An on_finish that outlasts the timeout on one rank.
#include <thread>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using SlowFinish = DepositLoopTest;

TEST_F(SlowFinish, TheLoopSucceedsOnceAllRanksHaveReturnedFromIt) {
  run_on_ranks("-n 3 --timeout 3s", [&](Communicator& communicator) {
    DepositLoop loop;
    loop.options.output.directory = directory / "output";
    int finish_count = 0;
    loop.options.on_finish = [&](auto&&...) {
      if (++finish_count == 1 && communicator.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(4));
    };
    loop.run_and_check(communicator);
    EXPECT_EQ(finish_count, 1);
    DepositLoop{.deposit = 2}.run_and_check(communicator);
  });
}

TEST_F(SlowFinish, ItIsRepeatedIfItsOwnCallHasTimedOut) {
  run_on_ranks("-n 3 --timeout 2s", [&](Communicator& communicator) {
    for (const bool must_wait : {false, true}) {
      const std::array input{1};
      std::array total{0};
      Request request;
      int finish_count = 0;
      DepositLoop loop;
      loop.options.on_finish = [&](auto&&...) {
        if (++finish_count == 1 && communicator.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(2));
        request = communicator.start_all_reduce(input, total, make_sum_operator<int>());
        if (must_wait) static_cast<void>(request.wait());
      };
      loop.run_and_check(communicator);
      EXPECT_TRUE(request.wait().ok());
      EXPECT_EQ(total[0], 3);
    }
  });
}

TEST_F(SlowFinish, ItIsRepeatedIfItsCallOnASubgroupHasTimedOutToo) {
  run_on_ranks("-n 3 --timeout 2s", [&](Communicator& communicator) {
    int finish_count = 0;
    Status status;
    DepositLoop loop;
    loop.options.on_finish = [&](auto&&...) {
      Communicator subgroup = *communicator.split(0);
      // The others time out on the subgroup, and then in the final barrier.
      if (++finish_count == 1 && communicator.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(6));
      status = subgroup.barrier();
    };
    loop.run_and_check(communicator);
    EXPECT_TRUE(status.ok()) << status.message();
  });
}

class SlowFinishAfterFailure : public DepositLoopTest {
 protected:
  // The first on_finish passes a subgroup to `use_subgroup`, and then outlasts the timeout on rank 0.
  static Records count_finishes(const std::function<void(Communicator&)>& use_subgroup) {
    return run_on_ranks("-n 2 --timeout 3s", [&](Communicator& communicator) {
      int finish_count = 0;
      DepositLoop loop;
      loop.options.on_finish = [&](auto&&...) {
        if (++finish_count > 1) return;
        Communicator subgroup = *communicator.split(0);
        use_subgroup(subgroup);
        if (communicator.rank() == 0) std::this_thread::sleep_for(std::chrono::seconds(6));
      };
      loop.run_and_check(communicator);
      print_record(finish_count == 1 ? "once" : "repeated");
    });
  }

  static void fail_call(Communicator& subgroup) {
    EXPECT_FALSE(subgroup.fail_call({StatusCode::kInvalidArgument, "injected"}).ok());
  }
};

TEST_F(SlowFinishAfterFailure, ItIsNotRepeatedForAFailureThatItHasRecoveredFrom) {
  const Records records = count_finishes([](Communicator& subgroup) {
    fail_call(subgroup);
    subgroup.recover().throw_if_failed();
    subgroup.barrier().throw_if_failed();
  });
  if (is_rank_process()) return;
  EXPECT_EQ(records.at(0).at(0), "once");
}

TEST_F(SlowFinishAfterFailure, ItIsRepeatedIfACallOfAnotherThreadHasFailed) {
  const Records records =
      count_finishes([](Communicator& subgroup) { std::thread([&] { fail_call(subgroup); }).join(); });
  if (is_rank_process()) return;
  EXPECT_EQ(records.at(0).at(0), "repeated");
}

}  // namespace
}  // namespace rankscan::test
