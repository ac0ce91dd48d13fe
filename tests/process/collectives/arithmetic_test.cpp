// Reproducible rounding, alignment, and 64-bit counts.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <numeric>
#include <random>
#include <regex>
#include <thread>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::test {
namespace {

using Arithmetic = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, Arithmetic, ::testing::ValuesIn(list_layouts()), make_layout_name);

// Each sum depends on its parenthesisation: 1e16 + 1 rounds to 1e16. Element i starts the sequence at its term i.
std::vector<double> make_cancelling_input(int rank) {
  constexpr std::array kTerms{1e16, 1.0, -1e16, 1.0};
  std::vector<double> input(kTerms.size());
  std::ranges::rotate_copy(kTerms, kTerms.begin() + rank % 4, input.begin());
  return input;
}

// Records the bits of the total and then of the prefix, which must not change with the ranks' delays or a recovery.
void record_rounded_sums(Communicator& communicator) {
  const auto sum = make_sum_operator<double>();
  const std::vector<double> input = make_cancelling_input(communicator.rank());
  std::mt19937 random(communicator.rank());
  std::vector<std::string> first_results;
  for (int repetition = 0; repetition < 20; ++repetition) {
    if (repetition == 10) {
      communicator.recover().throw_if_failed();
      restore_mark(communicator);
    }
    std::this_thread::sleep_for(std::chrono::microseconds(random() % 500));
    std::array<std::vector<double>, 3> outputs{input, input, input};
    communicator.all_reduce(input, outputs[0], sum).throw_if_failed();
    communicator.exclusive_scan_with_total(input, outputs[1], outputs[2], sum).throw_if_failed();
    const std::vector results{fmt::format("{:a} {:a}", fmt::join(outputs[0], " "), fmt::join(outputs[2], " ")),
                              fmt::format("{:a}", fmt::join(outputs[1], " "))};
    if (repetition == 0) first_results = results;
    EXPECT_EQ(results, first_results) << "repetition " << repetition;
  }
  std::ranges::for_each(first_results, print_record);
}

TEST_P(Arithmetic, RoundedSumsHaveTheSameBitsInEveryRunAndTotalsOnEveryRank) {
  const std::string launch = "-n 7 --timeout 20s " + GetParam();
  const Records records = run_on_ranks(launch, record_rounded_sums);
  ASSERT_EQ(records.size(), 7U);
  for (const auto& [rank, results] : records) {
    EXPECT_EQ(results.at(0), records.at(0).at(0)) << "totals of rank " << rank;
  }
  EXPECT_EQ(run_on_ranks(launch, record_rounded_sums), records);
}

// The counts share one plan, and each is repeated in both entries of shared memory after the calibration has ended.
TEST_P(Arithmetic, RepeatedBuiltinCallsFollowTheirCountsAndInputs) {
  run_on_ranks("-n 3 --timeout 20s " + GetParam(), [](Communicator& communicator) {
    const auto rank = static_cast<std::uint64_t>(communicator.rank());
    for (std::uint64_t call = 0; call < 60; ++call) {
      std::vector<std::uint64_t> input(17 + call / 3 % 4);
      std::iota(input.begin(), input.end(), call + 100 * rank);
      std::vector<std::uint64_t> prefix(input.size());
      std::vector<std::uint64_t> total(input.size());
      communicator.exclusive_scan_with_total(input, prefix, total, make_sum_operator<std::uint64_t>())
          .throw_if_failed();
      for (std::uint64_t index = 0; index < input.size(); ++index) {
        ASSERT_EQ(prefix[index], rank * (call + index) + 50 * rank * (rank - 1)) << "call " << call;
        ASSERT_EQ(total[index], 3 * (call + index) + 300) << "call " << call;
      }
    }
  });
}

// The terms have many magnitudes, so that nearly every addition rounds.
double make_term(int rank, std::size_t index) {
  return std::ldexp(1.0 / static_cast<double>(3 + index % 101 + rank), static_cast<int>((index + 1) * rank % 7));
}

// The definition of the canonical tree: split off the last aligned power-of-two block, or halve the only one.
// NOLINTNEXTLINE(misc-no-recursion): the depth is logarithmic.
double compute_canonical_sum(int first_rank, int end_rank, std::size_t index) {
  const int size = end_rank - first_rank;
  if (size <= 1) return size == 0 ? 0 : make_term(first_rank, index);
  const int middle = end_rank - std::min(size & -size, size / 2);
  return compute_canonical_sum(first_rank, middle, index) + compute_canonical_sum(middle, end_rank, index);
}

TEST(RoundedSums, AreCanonicalAtEveryLengthOnAnyCoresAndHosts) {
  for (const std::string layout : {"--cores 1", "--cores 2", "--cores 13", "--virtual-nodes 2 --cores 2",
                                   "--virtual-nodes 5 --cores 1", "--flat"}) {
    run_on_ranks("-n 13 --timeout 20s " + layout, [](Communicator& communicator) {
      for (const std::size_t count : {8, 130, 832, 20'000, 140'000}) {
        std::vector<double> input(count);
        std::vector<double> prefix(count);
        std::vector<double> total(count);
        for (std::size_t index = 0; index < count; ++index) input[index] = make_term(communicator.rank(), index);
        communicator.exclusive_scan_with_total(input, prefix, total, make_sum_operator<double>()).throw_if_failed();
        for (std::size_t index = 0; index < count; index += 1 + count / 2000) {
          ASSERT_EQ(prefix[index], compute_canonical_sum(0, communicator.rank(), index)) << index << " of " << count;
          ASSERT_EQ(total[index], compute_canonical_sum(0, communicator.size(), index)) << index << " of " << count;
        }
      }
    });
  }
}

TEST_P(Arithmetic, BuiltinOperatorsNeedOnlyElementAlignment) {
  run_on_ranks("-n 3 --timeout 20s " + GetParam(), [](Communicator& communicator) {
    constexpr std::size_t kCount = 37;
    for (const std::size_t offset : {4, 1}) {
      alignas(32) std::array<float, kCount + 4> input{};
      alignas(32) std::array<float, kCount + 4> total{};
      std::iota(input.begin(), input.end(), static_cast<float>(communicator.rank()));
      communicator
          .all_reduce(std::span(input).subspan(offset, kCount), std::span(total).subspan(offset, kCount),
                      make_sum_operator<float>())
          .throw_if_failed();
      for (std::size_t index = 0; index < total.size(); ++index) {
        EXPECT_EQ(total[index], index >= offset && index < offset + kCount ? 3 * index + 3 : 0) << "index " << index;
      }
    }
  });
}

// Appends a decimal digit, so the result spells the order of its operands.
template <std::size_t Alignment>
void check_operand_alignment(Communicator& communicator, std::size_t count) {
  struct alignas(Alignment) Digits {
    std::uint64_t value = 0;
    std::uint64_t power = 1;
  };
  const auto append = make_operator("append", Digits{}, [](const Digits& lower, const Digits& upper) noexcept {
    const volatile std::uintptr_t addresses =
        reinterpret_cast<std::uintptr_t>(&lower) | reinterpret_cast<std::uintptr_t>(&upper);
    const bool is_aligned = addresses % Alignment == 0;
    return Digits{is_aligned ? lower.value * upper.power + upper.value : 0, lower.power * upper.power};
  });
  std::vector<Digits> values(count, {communicator.rank() + 1U, 10});
  communicator.all_reduce(values, values, append).throw_if_failed();
  EXPECT_TRUE(std::ranges::all_of(values, [](const Digits& digits) { return digits.value == 12345; })) << Alignment;
}

TEST_P(Arithmetic, UserOperatorsGetAlignedOperands) {
  run_on_ranks("-n 5 --timeout 20s " + GetParam(), [](Communicator& communicator) {
    check_operand_alignment<64>(communicator, 3);
    check_operand_alignment<64>(communicator, 17'003);
    check_operand_alignment<1024>(communicator, 3);
  });
}

std::uint64_t read_available_memory_bytes() {
  const std::string text = read_file("/proc/meminfo");
  std::smatch match;
  return std::regex_search(text, match, std::regex(R"(MemAvailable: *(\d+) kB)")) ? std::stoull(match[1]) * 1024 : 0;
}

TEST(LongVectors, CountsAbove31BitsGiveExactResults) {
  // Each rank has 2 GiB of values and 2 GiB of staging. The rest is for sanitizers and concurrent tests.
  constexpr std::uint64_t kRequiredBytes = std::uint64_t{16} << 30U;
  if (!is_rank_process() && read_available_memory_bytes() < kRequiredBytes) {
    GTEST_SKIP() << "requires " << kRequiredBytes << " bytes of available memory";
  }
  run_on_ranks("-n 2 --timeout 50s", [](Communicator& communicator) {
    std::vector<std::uint8_t> values((std::size_t{1} << 31U) + 1, communicator.rank() == 0 ? 1 : 2);
    values.back() *= 10;
    communicator.all_reduce(values, values, make_sum_operator<std::uint8_t>()).throw_if_failed();
    EXPECT_EQ(std::ranges::count(values, 3), std::ssize(values) - 1);
    EXPECT_EQ(values.back(), 30);
  });
}

}  // namespace
}  // namespace rankscan::test
