// A call's entry of shared memory depends on its concurrency, so ranks that make different calls may use different
// ones.
#include <gmock/gmock.h>

#include <memory>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using BatchMismatch = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, BatchMismatch, ::testing::ValuesIn(list_layouts()), make_layout_name);

Request start_identity_batch(Communicator& world, int concurrency) {
  return world.start_batch({get_compose_view(), 1, concurrency}, [](std::span<std::byte> input) {
    std::construct_at(reinterpret_cast<LinearMap*>(input.data()));
  });
}

// After `matching_count` batches, rank 3 starts one with `deviating_concurrency`, or a barrier if that is 0.
Status run_mismatched_calls(Communicator& world, int matching_count, int deviating_concurrency) {
  constexpr int kConcurrency = 2;
  std::vector<Request> requests(matching_count);
  for (Request& request : requests) request = start_identity_batch(world, kConcurrency);
  const int concurrency = world.rank() == 3 ? deviating_concurrency : kConcurrency;
  return concurrency == 0 ? world.barrier() : start_identity_batch(world, concurrency).wait();
}

TEST_P(BatchMismatch, IsReportedAfterAnyNumberOfOverlappingBatches) {
  const auto body = [](Communicator& world) {
    for (int matching_count = 1; matching_count <= 5; ++matching_count) {
      for (const int deviating_concurrency : {0, 1, 4}) {
        const Status status = run_mismatched_calls(world, matching_count, deviating_concurrency);
        ASSERT_EQ(status.code(), StatusCode::kMismatch) << "after " << matching_count << ": " << status.message();
        EXPECT_THAT(status.message(), ::testing::HasSubstr("on rank 3"));
        print_record(describe_status(status));
        world.recover().throw_if_failed();
      }
    }
  };
  expect_equal_records(run_on_ranks("-n 6 --timeout 20s " + GetParam(), body), 6);
}

}  // namespace
}  // namespace rankscan::test
