// An operator's operands have the documented alignment in every plan, also where a vector is cut into slices.
#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

// Its size is no divisor of the alignment.
struct Polynomial {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;
  std::uint64_t rank_count = 0;

  bool operator==(const Polynomial&) const = default;
};

Polynomial compose_polynomials(const Polynomial& lower, const Polynomial& upper) {
  return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset, lower.rank_count + upper.rank_count};
}

Polynomial make_input(std::uint64_t rank, std::uint64_t index) {
  return {2 * (rank + index) + 3, rank * rank + index, 1};
}

void check_scan_with_total(Communicator& communicator, std::size_t element_count) {
  std::uint64_t misaligned_count = 0;
  const auto compose_vectors = [&](std::span<const Polynomial> lower, std::span<const Polynomial> upper,
                                   std::span<Polynomial> result) noexcept {
    for (const Polynomial* vector : {lower.data(), upper.data(), &std::as_const(result.front())}) {
      misaligned_count += reinterpret_cast<std::uintptr_t>(vector) % 64 != 0 ? 1 : 0;
    }
    std::ranges::transform(lower, upper, result.begin(), &compose_polynomials);
  };
  const auto operation =
      make_operator("compose", Polynomial{}, compose_vectors, {.is_exact = true, .is_element_wise = true});
  std::vector<Polynomial> input(element_count);
  std::vector<Polynomial> expected_prefix(element_count);
  std::vector<Polynomial> expected_total(element_count);
  for (std::size_t index = 0; index < element_count; ++index) {
    input[index] = make_input(communicator.rank(), index);
    for (int rank = 0; rank < communicator.size(); ++rank) {
      if (rank == communicator.rank()) expected_prefix[index] = expected_total[index];
      expected_total[index] = compose_polynomials(expected_total[index], make_input(rank, index));
    }
  }
  // The plan can change once the first calls have measured the operator.
  for (int call_index = 0; call_index < 6; ++call_index) {
    std::vector<Polynomial> prefix(element_count);
    std::vector<Polynomial> total(element_count);
    communicator.exclusive_scan_with_total(input, prefix, total, operation).throw_if_failed();
    EXPECT_TRUE(prefix == expected_prefix && total == expected_total) << element_count << " elements";
  }
  EXPECT_EQ(misaligned_count, 0U) << element_count << " elements";
}

using Alignment = LayoutTest;

TEST_P(Alignment, OperandsOfSlicesAreAligned) {
  run_on_ranks("-n 8 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    for (const std::size_t element_count : {5, 2'669, 50'003}) check_scan_with_total(communicator, element_count);
  });
}

INSTANTIATE_TEST_SUITE_P(Layouts, Alignment,
                         ::testing::Values("", "--virtual-nodes 4", "--virtual-nodes 4 --algorithm sliced-tree"),
                         make_layout_name);

}  // namespace
}  // namespace rankscan::test
