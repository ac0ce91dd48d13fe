#include "bench/workload.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <functional>
#include <vector>

namespace rankscan::bench {
namespace {

constexpr int kRankCount = 5;
constexpr int kIterationCount = 4;

// Changes the outputs of one rank in one iteration before the workload reads them.
using Corruption = std::function<void(int rank, int iteration, std::byte* prefix, std::byte* total)>;

// Runs exclusive scans with a total in one process, and returns whether the workload accepts their results.
bool is_loop_accepted(OperatorKind kind, std::uint64_t count, const Corruption& corrupt,
                      bool is_order_swapped = false) {
  const ElementModel model = get_element_model(kind);
  const OperatorView& operation = model.operation;
  const WorkloadShape shape{Collective::kExclusiveScanWithTotal, kRankCount, 0, count};
  std::vector<Workload> workloads;
  workloads.reserve(kRankCount);
  for (int rank = 0; rank < kRankCount; ++rank) {
    workloads.emplace_back(model, shape, rank);
  }
  std::vector<ElementBuffer> prefixes(kRankCount + 1, ElementBuffer(count, operation.element_bytes));
  std::vector<ElementBuffer> totals;
  for (int iteration = 0; iteration < kIterationCount; ++iteration) {
    for (std::uint64_t index = 0; index < count; ++index) {
      std::memcpy(prefixes[0].data() + index * operation.element_bytes, operation.identity, operation.element_bytes);
    }
    for (int rank = 0; rank < kRankCount; ++rank) {
      const std::byte* lower = prefixes[rank].data();
      const std::byte* upper = workloads[rank].get_input();
      operation.apply(operation.context, is_order_swapped ? upper : lower, is_order_swapped ? lower : upper,
                      prefixes[rank + 1].data(), count);
    }
    totals.assign(kRankCount, prefixes.back());
    for (int rank = 0; rank < kRankCount; ++rank) {
      corrupt(rank, iteration, prefixes[rank].data(), totals[rank].data());
      workloads[rank].consume_results(prefixes[rank].data(), totals[rank].data());
    }
  }
  std::uint64_t difference = 0;
  for (int rank = 0; rank < kRankCount; ++rank) {
    const Checksums checksums = workloads[rank].compute_checksums(prefixes[rank].data(), totals[rank].data());
    difference += checksums.actual - checksums.expected;
  }
  return difference == 0;
}

void keep_outputs(int /*rank*/, int /*iteration*/, std::byte* /*prefix*/, std::byte* /*total*/) {}

Corruption flip_bit(int target_rank, int target_iteration, bool is_total, std::size_t offset) {
  return [=](int rank, int iteration, std::byte* prefix, std::byte* total) {
    if (rank == target_rank && iteration == target_iteration) {
      (is_total ? total : prefix)[offset] ^= std::byte{0x80};
    }
  };
}

TEST(Workload, AcceptsTheResultsOfEveryOperator) {
  for (const auto& [name, kind] : get_operator_names()) {
    for (const std::uint64_t count : {1, 8, 64, 65, 301}) {
      EXPECT_TRUE(is_loop_accepted(kind, count, keep_outputs)) << name << ", count " << count;
    }
  }
}

TEST(Workload, RejectsSwappedOperands) {
  EXPECT_FALSE(is_loop_accepted(OperatorKind::kAffine, 1, keep_outputs, true));
  EXPECT_FALSE(is_loop_accepted(OperatorKind::kRoundingAffine, 1, keep_outputs, true));
}

TEST(Workload, RejectsOneFlippedBitInAnyByteRankAndIteration) {
  constexpr std::uint64_t kCount = 2;
  const std::size_t vector_bytes = kCount * get_element_model(OperatorKind::kAffine).operation.element_bytes;
  for (int index = 0; index < kRankCount * kIterationCount * 2; ++index) {
    for (std::size_t offset = 0; offset < vector_bytes; ++offset) {
      const Corruption corruption = flip_bit(index / 2 % kRankCount, index / 2 / kRankCount, index % 2 == 0, offset);
      ASSERT_FALSE(is_loop_accepted(OperatorKind::kAffine, kCount, corruption)) << index << ", offset " << offset;
    }
  }
}

TEST(Workload, RejectsAnErrorInAnyElementOfTheLastLongVector) {
  constexpr std::uint64_t kCount = 200;
  for (std::size_t index = 0; index < kCount; ++index) {
    const Corruption corruption = flip_bit(3, kIterationCount - 1, false, index * sizeof(std::uint64_t));
    ASSERT_FALSE(is_loop_accepted(OperatorKind::kSum, kCount, corruption)) << "element " << index;
  }
}

TEST(Workload, RejectsTheResultOfThePreviousCall) {
  std::uint64_t previous_total = 0;
  EXPECT_FALSE(is_loop_accepted(OperatorKind::kSum, 1, [&](int rank, int iteration, std::byte*, std::byte* total) {
    if (rank == 2 && iteration == 1) {
      std::memcpy(&previous_total, total, sizeof previous_total);
    } else if (rank == 2 && iteration == 2) {
      std::memcpy(total, &previous_total, sizeof previous_total);
    }
  }));
}

}  // namespace
}  // namespace rankscan::bench
