// Mismatched calls, invalid arguments and failing operators give one error on all ranks and change no buffer.
#include <gmock/gmock.h>
#include <sys/mman.h>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using ::testing::HasSubstr;

constexpr int kRankCount = 5;

// The timeout exceeds the harness's, so an error that is found only at the timeout fails the test.
class Errors : public LayoutTest {
 protected:
  static void run_job(const std::function<void(Communicator&)>& body) {
    expect_equal_records(run_on_ranks("-n 5 --timeout 10min " + GetParam(), body), kRankCount);
  }
};
INSTANTIATE_TEST_SUITE_P(Layouts, Errors, ::testing::ValuesIn(list_layouts()), make_layout_name);

// Expects the failure, that it persists, and that the communicator works again after recover().
void check_failure(Communicator& communicator, const Status& status, StatusCode code,
                   const std::vector<std::string>& message_parts) {
  print_record(describe_status(status));
  EXPECT_EQ(status.code(), code) << describe_status(status);
  for (const std::string& part : message_parts) EXPECT_THAT(status.message(), HasSubstr(part));
  EXPECT_EQ(communicator.barrier().code(), code);
  communicator.recover().throw_if_failed();
  expect_success(communicator, {});
}

// Each of the first, a middle and the last rank in turn makes the call `deviating`.
void check_mismatch(Communicator& communicator, const CallSpec& common, const CallSpec& deviating,
                    const std::vector<std::string>& message_parts) {
  for (const int deviating_rank : {0, 2, kRankCount - 1}) {
    SCOPED_TRACE(::testing::Message() << "rank " << deviating_rank << " calls " << deviating);
    const Status status = run_checked_call(communicator, communicator.rank() == deviating_rank ? deviating : common);
    check_failure(communicator, status, StatusCode::kMismatch, message_parts);
  }
}

TEST_P(Errors, ACountMismatchNamesBothCounts) {
  run_job([](Communicator& communicator) {
    check_mismatch(communicator, {.count = 8}, {.count = 9}, {"count", " 8 ", " 9 "});
    check_mismatch(communicator, {.count = 1}, {.count = 0}, {"count", " 0 ", " 1 "});
    check_mismatch(communicator, {.count = 8}, {.count = kPipelinedCount}, {"count", " 8 ", " 70001 "});
  });
}

TEST_P(Errors, ACollectiveOrRootMismatchNamesBothValues) {
  run_job([](Communicator& communicator) {
    check_mismatch(communicator, {.collective = Collective::kExclusiveScan}, {.collective = Collective::kAllReduce},
                   {"collective", "exclusive-scan", "all-reduce"});
    for (const Collective collective : {Collective::kReduce, Collective::kBroadcast}) {
      check_mismatch(communicator, {.collective = collective, .root = 1}, {.collective = collective, .root = 3},
                     {"root", " 1 ", " 3 "});
    }
  });
}

TEST_P(Errors, AnOperatorOrElementSizeMismatchNamesBothValues) {
  run_job([](Communicator& communicator) {
    OperatorView renamed = get_compose_view();
    renamed.name = "other";
    check_mismatch(communicator, {}, {.operation = renamed}, {"operator", "compose", "other"});
    const auto narrow = make_operator<std::uint64_t>(
        "compose", 0, [](std::uint64_t lower, std::uint64_t) noexcept { return lower; }, {.is_exact = true});
    check_mismatch(communicator, {}, {.operation = narrow.get_view()}, {"element size", " 16 ", " 8 "});
  });
}

TEST_P(Errors, ADataDescriptionMismatchIsFoundAfterAnOtherwiseEqualCall) {
  run_job([](Communicator& communicator) {
    for (const bool is_grouped : {false, true}) {
      const auto run_described_call = [&](std::string_view description) {
        CheckedCall checked(communicator, {});
        Call call = checked.get_call();
        call.data_description = description;
        if (is_grouped) communicator.begin_group();
        Request request = communicator.start(call);
        if (is_grouped) communicator.end_group();
        Status status = request.wait();
        checked.check_buffers(status);
        return status;
      };
      run_described_call("int64[2, 4]").throw_if_failed();
      const Status status = run_described_call(communicator.rank() == 2 ? "int64[4, 2]" : "int64[2, 4]");
      check_failure(communicator, status, StatusCode::kMismatch, {is_grouped ? "operator" : "int64[4, 2]"});
    }
  });
}

TEST_P(Errors, CountsThatDifferOnlyAbove32BitsAreAMismatch) {
  run_job([](Communicator& communicator) {
    constexpr std::size_t kHugeCount = (std::size_t{1} << 32U) + 8;
    void* memory =
        mmap(nullptr, kHugeCount, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    ASSERT_NE(memory, MAP_FAILED);
    const std::span buffer(static_cast<char*>(memory), communicator.rank() == 1 ? kHugeCount : 8);
    const auto keep_lower = make_operator<char>("first", 0, [](char lower, char) noexcept { return lower; });
    const Status status = communicator.reduce(buffer, buffer, keep_lower, 0);
    check_failure(communicator, status, StatusCode::kMismatch, {"count", "4294967304"});
  });
}

// Applies `corrupt` to rank 3's call.
void check_refusal(Communicator& communicator, const std::function<void(Call&)>& corrupt, const std::string& cause) {
  CheckedCall checked(communicator, {.collective = Collective::kReduce, .root = 3});
  Call call = checked.get_call();
  if (communicator.rank() == 3) corrupt(call);
  const Status status = communicator.run(call);
  checked.check_buffers(status);
  EXPECT_THAT(status.failed_ranks(), ::testing::ElementsAre(3));
  check_failure(communicator, status, StatusCode::kInvalidArgument, {cause});
}

TEST_P(Errors, AnInvalidArgumentOnOneRankFailsAllRanks) {
  run_job([](Communicator& communicator) {
    std::array<LinearMap, 9> overlapping{};
    const auto overlap_buffers = [&](Call& call) {
      call.input = overlapping.data();
      call.total = overlapping.data() + 1;
    };
    check_refusal(communicator, overlap_buffers, "overlap");
    check_refusal(
        communicator, [](Call& call) { call.input = nullptr; }, "null");
    check_refusal(
        communicator, [](Call& call) { call.root = kRankCount; }, "root");
    // The byte count wraps to 16.
    check_refusal(
        communicator, [](Call& call) { call.count = (std::uint64_t{1} << 60U) + 1; }, "1152921504606846977");
  });
}

TEST_P(Errors, FailCallOnOneRankFailsAllRanks) {
  run_job([](Communicator& communicator) {
    for (const auto& [given, expected] : {std::pair{StatusCode::kResourceExhausted, StatusCode::kResourceExhausted},
                                          std::pair{StatusCode::kTimeout, StatusCode::kInvalidArgument}}) {
      communicator.recover().throw_if_failed();
      restore_mark(communicator);  // After other calls, fail_call() would leave an unknown position.
      const Status status = communicator.rank() == 3 ? communicator.fail_call({given, "disk is full"})
                                                     : run_checked_call(communicator, {});
      check_failure(communicator, status, expected, {"rank 3", "disk is full"});
    }
  });
}

TEST_P(Errors, AnExceptionInOneApplicationFailsAllRanks) {
  run_job([](Communicator& communicator) {
    // Throws only where the last element of rank 3's input is an operand, which generated inputs never mark.
    constexpr LinearMap kMarker{0, 0};
    const auto operation = make_operator("throwing", LinearMap{},
                                         [=](const LinearMap& lower, const LinearMap& upper) {
                                           if (lower == kMarker || upper == kMarker)
                                             throw std::domain_error("marked operand");
                                           return compose_linear_maps(lower, upper);
                                         },
                                         {.is_exact = true});
    for (const std::uint64_t count : {std::uint64_t{8}, kPipelinedCount}) {
      for (const Collective collective : kCombiningCollectives) {
        std::vector<LinearMap> buffer(count, {3, 5});
        if (communicator.rank() == 3) buffer.back() = kMarker;
        const std::vector<LinearMap> original = buffer;
        std::vector<LinearMap> total = original;
        const bool has_two_outputs = collective == Collective::kExclusiveScanWithTotal;
        const bool has_prefix = collective != Collective::kReduce && collective != Collective::kAllReduce;
        const Status status = communicator.run({.collective = collective,
                                                .root = 1,
                                                .count = count,
                                                .input = buffer.data(),
                                                .prefix = has_prefix ? buffer.data() : nullptr,
                                                .total = has_two_outputs ? total.data()
                                                         : has_prefix    ? nullptr
                                                                         : buffer.data(),
                                                .operation = operation.get_view()});
        EXPECT_TRUE(buffer == original && total == original) << "count " << count;
        check_failure(communicator, status, StatusCode::kOperatorFailed, {"marked operand"});
      }
    }
  });
}

TEST_P(Errors, AFailureInOneCommunicatorLeavesADisjointOneWorking) {
  run_job([](Communicator& world) {
    const int color = world.rank() % 2;
    Communicator part = world.split(color).value();
    const Status status = run_checked_call(part, {.count = color == 0 && part.rank() == 1 ? 9U : 8U});
    EXPECT_EQ(status.code(), color == 0 ? StatusCode::kMismatch : StatusCode::kOk);
    print_record(describe_status(world.barrier()));
    if (color == 0) part.recover().throw_if_failed();
    expect_success(part, {});
  });
}

}  // namespace
}  // namespace rankscan::test
