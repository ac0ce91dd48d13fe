// Overlapping batches, whose inputs and results stay in shared memory.
#include <gmock/gmock.h>

#include <cstring>
#include <deque>

#include "collectives/checked_call.hpp"
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

constexpr int kRankCount = 6;

class Batches : public LayoutTest {
 protected:
  static Records run_job(const std::function<void(Communicator&)>& body) {
    return run_on_ranks("-n 6 --timeout 20s " + GetParam(), body);
  }
};
INSTANTIATE_TEST_SUITE_P(Layouts, Batches, ::testing::ValuesIn(list_layouts()), make_layout_name);

LinearMap make_element(int rank, std::uint64_t batch_index, std::uint64_t index) {
  return {2 * (rank + index) + 3, batch_index + 7 * rank};
}

Request start_checked_batch(Communicator& world, std::uint64_t batch_index, std::uint64_t count, int concurrency) {
  return world.start_batch({get_compose_view(), count, concurrency}, [&](std::span<std::byte> input) {
    ASSERT_EQ(input.size(), count * sizeof(LinearMap));
    for (std::uint64_t index = 0; index < count; ++index) {
      new (&input[index * sizeof(LinearMap)]) LinearMap(make_element(world.rank(), batch_index, index));
    }
  });
}

void expect_fold(std::span<const LinearMap> actual, int rank_end, std::uint64_t batch_index, std::uint64_t count) {
  ASSERT_EQ(actual.size(), count);
  for (std::uint64_t index = 0; index < count; ++index) {
    LinearMap expected;
    for (int rank = 0; rank < rank_end; ++rank) {
      expected = compose_linear_maps(expected, make_element(rank, batch_index, index));
    }
    ASSERT_EQ(actual[index], expected) << "element " << index << " of batch " << batch_index;
  }
}

TEST_P(Batches, OverlappingBatchesAreExactAndCommitEachOtherWithoutBarriers) {
  run_job([](Communicator& world) {
    const std::uint64_t max_count = world.find_max_batch_count({get_compose_view()});
    const std::vector<std::uint64_t> counts{1, 700, 3, max_count, 1, 1, 5000, 2, 300, 300, 8, 1};
    for (int concurrency = 1; concurrency <= kMaxBatchConcurrency; ++concurrency) {
      world.reset_statistics();
      std::vector<Request> requests;
      for (int index = 0; index < std::ssize(counts) + concurrency; ++index) {
        if (const int oldest = index - concurrency; oldest >= 0) {
          const Provisional value = requests[oldest].wait_provisional();
          if (oldest >= concurrency) requests[oldest - concurrency].wait().throw_if_failed();
          expect_fold(value.get_prefix<LinearMap>(), world.rank(), oldest, counts[oldest]);
          expect_fold(value.get_total<LinearMap>(), kRankCount, oldest, counts[oldest]);
        }
        if (index < std::ssize(counts))
          requests.push_back(start_checked_batch(world, index, counts[index], concurrency));
      }
      EXPECT_EQ(world.get_statistics().barriers, 0U);
      for (Request& request : requests) request.wait().throw_if_failed();
      EXPECT_EQ(world.get_statistics().barriers, 1U);
    }
  });
}

TEST_P(Batches, ARankStartsSeveralBatchesBeforeAnotherRankStartsOne) {
  run_job([](Communicator& world) {
    Communicator control = world.split(0).value();
    if (world.rank() == 1) control.barrier().throw_if_failed();
    std::array<Request, 3> requests;
    for (Request& request : requests) request = start_checked_batch(world, 0, 10, 3);
    if (world.rank() != 1) control.barrier().throw_if_failed();
    for (Request& request : requests) expect_fold(request.wait_provisional().get_total<LinearMap>(), kRankCount, 0, 10);
  });
}

TEST_P(Batches, AValueArrivesAlthoughARankStartsTheNextBatchOnlyAfterIt) {
  run_job([](Communicator& world) {
    constexpr std::uint64_t kCount = 4000;
    Communicator control = world.split(0).value();
    std::array<Request, 2> requests{start_checked_batch(world, 0, kCount, 2)};
    if (world.rank() != 1) requests[1] = start_checked_batch(world, 1, kCount, 2);
    expect_fold(requests[0].wait_provisional().get_total<LinearMap>(), kRankCount, 0, kCount);
    control.barrier().throw_if_failed();
    if (world.rank() == 1) requests[1] = start_checked_batch(world, 1, kCount, 2);
    requests[1].wait().throw_if_failed();
  });
}

TEST_P(Batches, TheBitsOfARoundingOperatorDependOnNeitherCountNorConcurrency) {
  run_job([](Communicator& world) {
    const auto hash_tree =
        make_operator<std::uint64_t>("tree", 0, [](std::uint64_t lower, std::uint64_t upper) noexcept {
          return std::rotl(lower * 0x9E3779B97F4A7C15U, 23) + 3 * upper;
        });
    const std::array<std::uint64_t, 1> input{world.rank() + 1U};
    std::array<std::uint64_t, 1> prefix{};
    std::array<std::uint64_t, 1> total{};
    world.exclusive_scan_with_total(input, prefix, total, hash_tree).throw_if_failed();
    for (const std::uint64_t count : {1, 17, 40'000}) {
      for (const int concurrency : {1, 2}) {
        Request request = world.start_batch({hash_tree.get_view(), count, concurrency}, [&](std::span<std::byte> slot) {
          std::uninitialized_fill_n(reinterpret_cast<std::uint64_t*>(slot.data()), count, input[0]);
        });
        const Provisional value = request.wait_provisional();
        EXPECT_EQ(std::ranges::count(value.get_prefix<std::uint64_t>(), prefix[0]), count);
        EXPECT_EQ(std::ranges::count(value.get_total<std::uint64_t>(), total[0]), count);
      }
    }
  });
}

TEST_P(Batches, AWriterDoesNotOverwriteTheViewsOfEarlierResults) {
  run_job([](Communicator& world) {
    for (const std::uint64_t count : {8, 1024}) {
      for (int concurrency = 1; concurrency <= kMaxBatchConcurrency; ++concurrency) {
        std::vector<Request> requests(concurrency);
        for (int index = 0; index < concurrency; ++index) {
          requests[index] = start_checked_batch(world, index, count, concurrency);
        }
        std::deque<Provisional> values;
        for (Request& request : requests) values.push_back(request.wait_provisional());
        const InputWriter write_input = [&](std::span<std::byte> input) {
          std::ranges::fill(input, std::byte{0});
          for (int index = 0; index < concurrency; ++index) {
            expect_fold(values[index].get_prefix<LinearMap>(), world.rank(), index, count);
            expect_fold(values[index].get_total<LinearMap>(), kRankCount, index, count);
          }
        };
        requests.push_back(world.start_batch({get_compose_view(), count, concurrency}, write_input));
        for (Request& request : requests) request.wait().throw_if_failed();
      }
    }
  });
}

TEST_P(Batches, AnErrorOnOneRankFailsAllRanksAndSkipsLaterWriters) {
  const auto body = [](Communicator& world) {
    const auto check_failure = [&](const Batch& deviating_batch, StatusCode code, const std::string& message_part) {
      std::deque<Request> requests;
      requests.push_back(start_checked_batch(world, 0, 4, 2));
      const InputWriter write_input = [&](std::span<std::byte> /*input*/) {
        if (code == StatusCode::kOperatorFailed) throw std::domain_error("no input");
      };
      requests.push_back(world.rank() == 3 ? world.start_batch(deviating_batch, write_input)
                                           : start_checked_batch(world, 1, 4, 2));
      for (Request& request : requests) print_record(describe_status(request.wait()));
      const Status status = world.start_batch({get_compose_view(), 1}, [](auto) { ADD_FAILURE(); }).wait();
      EXPECT_EQ(requests.back().wait().code(), code);
      EXPECT_THAT(status.message(), ::testing::HasSubstr(message_part));
      world.recover().throw_if_failed();
    };
    check_failure({get_compose_view(), 4, 2}, StatusCode::kOperatorFailed, "no input");
    check_failure({get_compose_view(), 5, 2}, StatusCode::kMismatch, "count");
    check_failure({get_compose_view(), 4, 3}, StatusCode::kMismatch, "concurrency");
    check_failure({get_compose_view(), 4, 0}, StatusCode::kInvalidArgument, "concurrency");
    check_failure({get_compose_view(), kPipelinedCount, 2}, StatusCode::kInvalidArgument, "70001");
  };
  expect_equal_records(run_job(body), kRankCount);
}

}  // namespace
}  // namespace rankscan::test
