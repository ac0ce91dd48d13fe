// Calls in flight, deferred commit, the typed methods, and split.
#include <csignal>
#include <deque>
#include <thread>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kRankCount = 6;

class Requests : public LayoutTest {
 protected:
  static void run_job(const std::function<void(Communicator&)>& body) {
    run_on_ranks("-n 6 --timeout 20s " + GetParam(), body);
  }
};
INSTANTIATE_TEST_SUITE_P(Layouts, Requests, ::testing::ValuesIn(list_layouts()), make_layout_name);

struct StartedCall {
  StartedCall(Communicator& communicator, const CallSpec& spec)
      : call(communicator, spec), request(communicator.start(call.get_call())) {}

  void expect_outcome(const Status& status) const {
    EXPECT_TRUE(status.ok()) << describe_status(status);
    call.check_buffers(status);
  }

  CheckedCall call;
  Request request;
};

// Cycles through the collectives and the roots. Every seventh call is pipelined.
CallSpec make_varied_spec(int index, Commit commit) {
  return {.collective = kCombiningCollectives[index % kCombiningCollectives.size()],
          .count = index % 7 == 6 ? kPipelinedCount : 1 + index % 9,
          .root = index % kRankCount,
          .commit = commit,
          .seed = static_cast<std::uint64_t>(index)};
}

TEST(ChainedRequests, AnInputMayBeAnEarlierOutputOnlyAfterItsWait) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    for (const std::size_t count : {1, 20000}) {
      const std::vector<std::int64_t> input(count, 1);
      std::vector<std::int64_t> first_total(count);
      std::vector<std::int64_t> second_total(1);
      const std::span last_element = std::span(first_total).last(1);
      Request request = communicator.start_all_reduce(input, first_total, sum);
      const Request barrier = communicator.start_barrier();
      const Status status = communicator.all_reduce(last_element, second_total, sum);
      EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
      EXPECT_NE(status.message().find("an output of an incomplete request"), std::string::npos);
      communicator.recover().throw_if_failed();
      request = communicator.start_all_reduce(input, first_total, sum);
      communicator.barrier().throw_if_failed();
      request.wait().throw_if_failed();
      communicator.all_reduce(last_element, second_total, sum).throw_if_failed();
      EXPECT_EQ(second_total[0], 9);
    }
  });
}

// Refills `buffer`, the output of `deferred_requests`, and completes them while another call of 3 ranks reads it.
void expect_unchanged_input(Communicator& communicator, std::vector<std::int64_t>& buffer,
                            std::span<Request> deferred_requests) {
  std::vector<std::int64_t> total(buffer.size());
  std::ranges::fill(buffer, 10);
  const auto sum = make_sum_operator<std::int64_t>();
  Request last_request = communicator.start_all_reduce(buffer, total, sum);
  for (Request& request : deferred_requests) request.wait().throw_if_failed();
  last_request.wait().throw_if_failed();
  EXPECT_EQ(std::ranges::count(total, 30), std::ssize(total));
}

TEST(ChainedRequests, AnOverlappingOutputDoesNotHideADeferredInPlaceCall) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    std::vector<std::int64_t> buffer(300000, 1);
    std::vector<std::int64_t> total(buffer.size());
    Request deferred_request = communicator.start_all_reduce(buffer, buffer, sum, Commit::kDeferred);
    deferred_request.wait_provisional().status.throw_if_failed();
    Request overlapping_request = communicator.start_all_reduce(buffer, buffer, sum);
    communicator.barrier().throw_if_failed();
    overlapping_request.wait().throw_if_failed();
    expect_unchanged_input(communicator, buffer, {&deferred_request, 1});
  });
}

TEST(ChainedRequests, AnOverlappingOutputBeforeTheProvisionalWaitDoesNotHideADeferredInPlaceCall) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    const std::vector<std::int64_t> input(1, 1);
    std::vector<std::int64_t> buffer(300000, 1);
    Request deferred_request = communicator.start_all_reduce(buffer, buffer, sum, Commit::kDeferred);
    Request overlapping_request = communicator.start_all_reduce(input, std::span(buffer).last(1), sum);
    communicator.barrier().throw_if_failed();
    deferred_request.wait_provisional().status.throw_if_failed();
    overlapping_request.wait().throw_if_failed();
    expect_unchanged_input(communicator, buffer, {&deferred_request, 1});
  });
}

TEST(ChainedRequests, TheWaitOfABroadcastsRootDoesNotChangeALaterInput) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    const std::vector<std::int64_t> input(300000, 1);
    std::vector<std::int64_t> buffer(input.size());
    std::vector<std::int64_t> total(input.size());
    Request broadcast = communicator.start_broadcast(std::span(buffer), 0);
    communicator.reduce(input, buffer, sum, 0).throw_if_failed();
    Request last_request = communicator.start_all_reduce(communicator.rank() == 0 ? buffer : input, total, sum);
    broadcast.wait().throw_if_failed();
    last_request.wait().throw_if_failed();
    EXPECT_EQ(std::ranges::count(total, 5), std::ssize(total));
  });
}

TEST(ChainedRequests, TheSeparateOutputOfABroadcastsRootIsNoInput) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const std::vector<std::int64_t> input(1, 1);
    std::vector<std::int64_t> output(1);
    std::vector<std::int64_t> total(1);
    const Request broadcast = communicator.start({.collective = Collective::kBroadcast,
                                                  .count = 1,
                                                  .input = input.data(),
                                                  .total = output.data(),
                                                  .operation = {.element_bytes = sizeof input[0]}});
    const Status status =
        communicator.all_reduce(communicator.rank() == 0 ? output : input, total, make_sum_operator<std::int64_t>());
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
  });
}

TEST(ChainedRequests, APartialOverlapIsRefusedAlthoughTheInputIsCopied) {
  run_on_ranks("-n 1", [](Communicator& communicator) {
    std::vector<std::int64_t> values(5);
    const std::span buffer(values);
    const Request broadcast = communicator.start_broadcast(buffer, 0);
    const Status status = communicator.all_reduce(buffer.first(4), buffer.last(4), make_sum_operator<std::int64_t>());
    EXPECT_NE(status.message().find("partially overlaps"), std::string::npos);
  });
}

TEST(ChainedRequests, AnInputBetweenOutputsOfSeveralSizesIsAccepted) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    const std::vector<std::int64_t> input(4, 1);
    std::vector<std::int64_t> buffer(9, 2);
    std::vector<Request> requests;
    for (const std::size_t count : {1, 4, 2, 4}) {
      for (const std::size_t offset : {4 - count, std::size_t{5}}) {
        requests.push_back(communicator.start_all_reduce(std::span(input).first(count),
                                                         std::span(buffer).subspan(offset, count), sum));
      }
    }
    std::vector<std::int64_t> total(1);
    communicator.all_reduce(std::span(buffer).subspan(4, 1), total, sum).throw_if_failed();
    EXPECT_EQ(total[0], 6);
    for (Request& request : std::span(requests).subspan(3)) request.wait().throw_if_failed();
    EXPECT_EQ(communicator.all_reduce(std::span(buffer).subspan(1, 1), total, sum).code(),
              StatusCode::kInvalidArgument);
  });
}

TEST(ChainedRequests, AnOverlappingOutputDoesNotHideThatOfADeferredCall) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    const std::vector<std::int64_t> input(4, 1);
    std::vector<std::int64_t> buffer(input.size());
    std::vector<std::int64_t> total(input.size());
    Request deferred_request = communicator.start_all_reduce(input, buffer, sum, Commit::kDeferred);
    deferred_request.wait_provisional().status.throw_if_failed();
    Request overlapping_request = communicator.start_all_reduce(input, buffer, sum);
    communicator.barrier().throw_if_failed();
    overlapping_request.wait().throw_if_failed();
    const Status status = communicator.all_reduce(buffer, total, sum);
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument);
    deferred_request.wait().throw_if_failed();
  });
}

TEST(ChainedRequests, TheWaitForADeferredInPlaceCallDoesNotChangeALaterInput) {
  run_on_ranks("-n 3 --timeout 30s", [](Communicator& communicator) {
    const auto sum = make_sum_operator<std::int64_t>();
    for (const bool is_broadcast : {false, true}) {
      std::vector<std::int64_t> buffer(300000, 1);
      std::vector<std::int64_t> total(buffer.size());
      std::vector<Request> deferred_requests(2);
      for (Request& request : deferred_requests) {
        request = is_broadcast ? communicator.start_broadcast(std::span(buffer), 0, Commit::kDeferred)
                               : communicator.start_all_reduce(buffer, buffer, sum, Commit::kDeferred);
        request.wait_provisional().status.throw_if_failed();
      }
      communicator.barrier().throw_if_failed();
      std::ranges::fill(buffer, 10);
      Request last_request = communicator.start_all_reduce(buffer, total, sum);
      for (Request& request : deferred_requests) request.wait().throw_if_failed();
      last_request.wait().throw_if_failed();
      EXPECT_EQ(std::ranges::count(total, 30), std::ssize(total));
    }
  });
}

TEST_P(Requests, ManyCallsInFlightCompleteInAnyOrderOfWaits) {
  run_job([](Communicator& communicator) {
    constexpr int kCallCount = 24;
    std::deque<StartedCall> calls;
    for (int index = 0; index < kCallCount; ++index) {
      calls.emplace_back(communicator, make_varied_spec(index, Commit::kBlocking));
    }
    for (int index = 0; index < kCallCount; ++index) {
      StartedCall& started = calls[(index * 5 + communicator.rank() * 7) % kCallCount];
      started.expect_outcome(started.request.wait());
    }
  });
}

TEST_P(Requests, AGroupOfMixedCallsTakesTwoCallsAndCompletesInAnyOrderOfWaits) {
  run_job([](Communicator& communicator) {
    constexpr int kCallCount = 101;
    std::deque<StartedCall> calls;
    communicator.begin_group();
    for (int index = 0; index < kCallCount; ++index) {
      calls.emplace_back(communicator, CallSpec{.collective = static_cast<Collective>(index % 6),
                                                .count = index % 11U,
                                                .root = index / 6 % kRankCount,
                                                .commit = index % 5 == 0 ? Commit::kDeferred : Commit::kBlocking,
                                                .is_in_place = index % 7 < 3,
                                                .has_initial = index % 13 < 4,
                                                .seed = static_cast<std::uint64_t>(index)});
    }
    Request barrier = communicator.start_barrier();
    communicator.end_group();
    while (communicator.rank() == 1 && !barrier.test()) std::this_thread::yield();
    for (int index = 0; index < kCallCount; ++index) {
      StartedCall& started = calls[(index * 5 + communicator.rank() * 7) % kCallCount];
      started.call.check_provisional(started.request.wait_provisional());
      started.expect_outcome(started.request.wait());
    }
    EXPECT_EQ(communicator.get_statistics().calls, 2U);
    EXPECT_EQ(communicator.get_statistics().barriers, 0U);
  });
}

TEST_P(Requests, AGroupMayNestAndContainLongAndBlockingCalls) {
  run_job([](Communicator& communicator) {
    std::deque<StartedCall> calls;
    communicator.begin_group();
    for (int index = 0; index < 20; ++index) {
      communicator.begin_group();
      calls.emplace_back(communicator, make_varied_spec(index, Commit::kBlocking));
      calls.emplace_back(communicator, CallSpec{.count = 1000});
      communicator.end_group();
      if (index == 9) expect_success(communicator, {});
    }
    communicator.end_group();
    for (StartedCall& started : calls) started.expect_outcome(started.request.wait());
    EXPECT_EQ(catch_error([&] { communicator.end_group(); }).code(), StatusCode::kInvalidArgument);
  });
}

TEST_P(Requests, OneInvalidOrMismatchedCallFailsItsWholeGroupAndChangesNoBuffer) {
  run_job([](Communicator& communicator) {
    for (const int deviating_root : {2, kRankCount}) {
      std::deque<StartedCall> calls;
      CheckedCall reduce(communicator, {.collective = Collective::kReduce, .root = 1});
      Call call = reduce.get_call();
      if (communicator.rank() == 3) call.root = deviating_root;
      communicator.begin_group();
      calls.emplace_back(communicator, CallSpec{.collective = Collective::kInclusiveScan});
      const Request request = communicator.start(call);
      calls.emplace_back(communicator, CallSpec{.is_in_place = true});
      communicator.end_group();
      for (StartedCall& started : calls) {
        const Status status = started.request.wait();
        EXPECT_EQ(status.code(), deviating_root == 2 ? StatusCode::kMismatch : StatusCode::kInvalidArgument);
        started.call.check_buffers(status);
      }
      communicator.recover().throw_if_failed();
    }
  });
}

TEST_P(Requests, RecoverEndsTheGroupsThatAFailureLeftOpen) {
  run_job([](Communicator& communicator) {
    // Rank 2 is like a restarted rank: it recovers without an open group.
    const int open_group_count = communicator.rank() == 2 ? 0 : 2;
    EXPECT_FALSE(communicator.fail_call({StatusCode::kInvalidArgument, "no input"}).ok());
    for (int index = 0; index < open_group_count; ++index) communicator.begin_group();
    communicator.recover().throw_if_failed();
    expect_success(communicator, {});
    for (int index = 0; index < open_group_count; ++index) communicator.end_group();
    EXPECT_EQ(catch_error([&] { communicator.end_group(); }).code(), StatusCode::kInvalidArgument);
  });
}

TEST(RequestGroups, ARetryKeepsTheGroupThatEnclosesIt) {
  run_on_ranks("-n 3 --max-restarts 1 --timeout 30s", [](Communicator& communicator) {
    communicator.begin_group();
    const Status status = run_with_recovery(communicator, [&] {
      restore_mark(communicator);
      if (communicator.rank() == 1 && communicator.get_recovery_count() == 0) std::raise(SIGKILL);
      StartedCall first(communicator, {});
      StartedCall second(communicator, {});
      first.request.wait().throw_if_failed();
      second.request.wait().throw_if_failed();
    });
    communicator.end_group();
    EXPECT_EQ(status.message(), "");
  });
}

TEST_P(Requests, AFailedCallHasOneMessageInAnyOrderOfWaits) {
  const auto fail_two_calls = [](Communicator& communicator) {
    StartedCall first(communicator, {.count = communicator.rank() == 3 ? 9U : 8U});
    if (communicator.rank() % 2 == 0) static_cast<void>(first.request.wait());
    StartedCall second(communicator, {});
    for (StartedCall* started : {&second, &first}) {
      const Status status = started->request.wait();
      EXPECT_EQ(status.code(), StatusCode::kMismatch);
      print_record(describe_status(status));
    }
    communicator.recover().throw_if_failed();
  };
  expect_equal_records(run_on_ranks("-n 6 --timeout 20s " + GetParam(), fail_two_calls), kRankCount);
}

TEST(Groups, ABarrierBesideAScanWaitsForTheLastRankWithoutAgreement) {
  run_on_ranks("-n 3 --flat --agreement none --timeout 20s", [](Communicator& communicator) {
    for (const Collective collective : {Collective::kExclusiveScan, Collective::kInclusiveScan}) {
      if (communicator.rank() == 2) std::this_thread::sleep_for(std::chrono::milliseconds(200));
      std::array entry_time = {std::chrono::steady_clock::now().time_since_epoch().count()};
      communicator.begin_group();
      StartedCall scan(communicator, {.collective = collective});
      Request barrier = communicator.start_barrier();
      communicator.end_group();
      barrier.wait().throw_if_failed();
      const auto exit_time = std::chrono::steady_clock::now().time_since_epoch().count();
      scan.expect_outcome(scan.request.wait());
      communicator.broadcast(entry_time, 2).throw_if_failed();
      EXPECT_GE(exit_time, entry_time[0]);
    }
  });
}

// Each fused call takes a small part of the timeout, and all of them take several times the timeout.
TEST(Groups, AllFusedCallsShareOneTimeout) {
  run_on_ranks("-n 2 --virtual-nodes 2 --link-delay 50ms --timeout 1s", [](Communicator& communicator) {
    std::deque<StartedCall> calls;
    communicator.begin_group();
    for (int index = 0; index < 240; ++index) calls.emplace_back(communicator, CallSpec{.count = 1024});
    communicator.end_group();
    EXPECT_EQ(calls.front().request.wait().code(), StatusCode::kTimeout);
  });
}

TEST_P(Requests, TestAloneCompletesACall) {
  run_job([](Communicator& communicator) {
    for (const Commit commit : {Commit::kBlocking, Commit::kDeferred}) {
      StartedCall started(communicator, {.commit = commit});
      std::optional<Status> status;
      while (!(status = started.request.test())) std::this_thread::yield();
      started.expect_outcome(*status);
    }
  });
}

TEST_P(Requests, DeferredCallsExposeExactValuesAndCommitLater) {
  run_job([](Communicator& communicator) {
    std::deque<StartedCall> calls;
    for (int index = 0; index < 30; ++index) {
      StartedCall& current = calls.emplace_back(communicator, make_varied_spec(index, Commit::kDeferred));
      current.call.check_provisional(current.request.wait_provisional());
      // Outcomes are collected one, two and three calls late.
      while (std::ssize(calls) > 1 + index % 3) {
        calls.front().expect_outcome(calls.front().request.wait());
        calls.pop_front();
      }
    }
    for (StartedCall& started : calls) started.expect_outcome(started.request.wait());
  });
}

TEST_P(Requests, TheNextDeferredCallCommitsWithoutABarrier) {
  run_job([](Communicator& communicator) {
    std::deque<StartedCall> calls;
    for (std::uint64_t seed = 0; seed < 50; ++seed) {
      StartedCall& current = calls.emplace_back(communicator, CallSpec{.commit = Commit::kDeferred, .seed = seed});
      current.call.check_provisional(current.request.wait_provisional());
      if (seed > 0) calls[seed - 1].expect_outcome(calls[seed - 1].request.wait());
    }
    EXPECT_EQ(communicator.get_statistics().barriers, 0U);
    calls.back().expect_outcome(calls.back().request.wait());
  });
}

TEST_P(Requests, RanksThatRunAheadOfASlowRankGetExactResults) {
  run_job([](Communicator& communicator) {
    for (int index = 0; index < 60; ++index) {
      if (communicator.rank() == index / 10) std::this_thread::sleep_for(std::chrono::microseconds(300));
      expect_success(communicator, {.collective = Collective::kExclusiveScan, .seed = static_cast<unsigned>(index)});
    }
  });
}

TEST_P(Requests, TypedStartFormsEqualTheBlockingForms) {
  run_job([](Communicator& communicator) {
    using Vector = std::array<LinearMap, 1>;
    const auto compose = make_operator("compose", LinearMap{}, &compose_linear_maps);
    const auto make_input = [](int rank) { return Vector{{{2U * rank + 3U, rank + 1U}}}; };
    const Vector input = make_input(communicator.rank());
    std::array<Vector, 7> blocking{};
    std::array<Vector, 7> started{};
    blocking[6] = started[6] = input;
    communicator.exclusive_scan(input, blocking[0], compose).throw_if_failed();
    communicator.exclusive_scan_with_total(input, blocking[1], blocking[2], compose).throw_if_failed();
    communicator.inclusive_scan(input, blocking[3], compose).throw_if_failed();
    communicator.reduce(input, blocking[4], compose, 2).throw_if_failed();
    communicator.all_reduce(input, blocking[5], compose).throw_if_failed();
    communicator.broadcast(blocking[6], 4).throw_if_failed();
    std::array requests{communicator.start_exclusive_scan(input, started[0], compose),
                        communicator.start_exclusive_scan_with_total(input, started[1], started[2], compose),
                        communicator.start_inclusive_scan(input, started[3], compose),
                        communicator.start_reduce(input, started[4], compose, 2),
                        communicator.start_all_reduce(input, started[5], compose),
                        communicator.start_broadcast(started[6], 4),
                        communicator.start_barrier()};
    for (Request& request : requests) request.wait().throw_if_failed();

    std::array<Vector, kRankCount + 1> folds{};
    for (int rank = 0; rank < kRankCount; ++rank) {
      folds[rank + 1][0] = compose_linear_maps(folds[rank][0], make_input(rank)[0]);
    }
    const int rank = communicator.rank();
    const std::array expected{
        folds[rank],  folds[rank],  folds.back(), folds[rank + 1], rank == 2 ? folds.back() : Vector{},
        folds.back(), make_input(4)};
    EXPECT_EQ(blocking, expected);
    EXPECT_EQ(started, expected);
  });
}

// The keys reverse the ranks, so the members of a host are not consecutive in their parent's order either.
TEST_P(Requests, SplitOrdersMembersByKeyAndInterleavesWithItsParent) {
  run_job([](Communicator& world) {
    const int rank = world.rank();
    std::optional<Communicator> part = world.split(rank == 5 ? -1 : rank % 2, -rank);
    ASSERT_EQ(part.has_value(), rank != 5);
    for (const Collective collective : kCombiningCollectives) {
      if (part) expect_success(*part, {.collective = collective, .seed = 1U + rank % 2});
      expect_success(world, {.collective = collective});
    }
    if (part) {
      EXPECT_EQ(part->size(), rank % 2 == 0 ? 3 : 2);
      EXPECT_EQ(part->rank(), (4 - rank) / 2);
    }
  });
}

TEST_P(Requests, RoundRobinPlacementGivesExactResults) {
  run_job([](Communicator& world) {
    Communicator permuted = world.split(0, world.rank() % 2).value();
    EXPECT_EQ(permuted.rank(), world.rank() % 2 * 3 + world.rank() / 2);
    for (const Collective collective : kCombiningCollectives) {
      expect_success(permuted, {.collective = collective, .root = 4});
    }
    expect_success(permuted, {.count = kPipelinedCount});
  });
}

}  // namespace
}  // namespace rankscan::test
