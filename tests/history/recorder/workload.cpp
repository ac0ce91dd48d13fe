#include "workload.hpp"

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <csignal>

#include "clock.hpp"

namespace rankscan::history {
namespace {

constexpr std::int64_t kLeaderFaultWindowNs = 20'000'000;
constexpr std::uint64_t kChecksumMultiplier = 0x9e3779b97f4a7c15;
constexpr std::uint64_t kPipelinedCount = 40'001;

template <typename Number>
struct Map {
  Number factor = 1;
  Number offset = 0;
};

// Written by a signal handler.
std::atomic<int> armed_signal = 0;             // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)
std::atomic<std::int64_t> armed_until_ns = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

void raise_armed_signal() noexcept {
  const int signal = armed_signal.exchange(0);
  if (signal != 0 && get_time_ns() < armed_until_ns) std::raise(signal);
}

template <typename Number>
auto make_composition(const char* name) {
  using Maps = std::span<const Map<Number>>;
  const auto compose = [](Maps lower, Maps upper, std::span<Map<Number>> result) noexcept {
    for (std::size_t index = 0; index < result.size(); ++index) {
      result[index] = {upper[index].factor * lower[index].factor,
                       upper[index].factor * lower[index].offset + upper[index].offset};
      if (index == 0) raise_armed_signal();
    }
  };
  return make_operator<Map<Number>>(name, {}, compose,
                                    {.is_exact = std::is_integral_v<Number>, .is_element_wise = true});
}

// Returns a number from 0.5 to 1.5 that uses the whole mantissa.
double convert_to_double(std::uint64_t bits) { return 0.5 + static_cast<double>(bits >> 11U) * 0x1p-53; }

}  // namespace

std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30U)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27U)) * 0x94d049bb133111eb;
  return value ^ (value >> 31U);
}

CallShape choose_shape(std::uint64_t case_index, int rank_count) {
  constexpr std::array kCollectives{Collective::kExclusiveScan, Collective::kExclusiveScanWithTotal,
                                    Collective::kInclusiveScan, Collective::kReduce,
                                    Collective::kAllReduce,     Collective::kBroadcast,
                                    Collective::kBarrier,       Collective::kExclusiveScanWithTotal};
  constexpr std::array<std::uint64_t, 7> kCounts{1, 3, 8, 64, 64, 512, 1500};
  constexpr std::uint64_t kPipelinedPeriod = 24;
  CallShape shape{.case_index = case_index};
  std::uint64_t state = shape.case_index;
  const auto draw = [&](std::uint64_t limit) { return (state = mix_bits(state + kChecksumMultiplier)) % limit; };
  shape.collective = kCollectives.at(draw(kCollectives.size()));
  shape.arithmetic =
      draw(3) == 0 && shape.collective != Collective::kBroadcast ? Arithmetic::kRounding : Arithmetic::kExact;
  shape.commit = draw(2) == 0 ? Commit::kDeferred : Commit::kBlocking;
  shape.count = draw(kPipelinedPeriod) == 0 ? kPipelinedCount : kCounts.at(draw(kCounts.size()));
  shape.root = static_cast<int>(draw(rank_count));
  shape.is_in_place = draw(4) == 0;
  if (shape.collective == Collective::kBarrier) shape.count = 0;
  if (shape.collective != Collective::kReduce && shape.collective != Collective::kBroadcast) shape.root = 0;
  return shape;
}

std::vector<CallShape> choose_group_shapes(std::uint64_t step, int rank_count) {
  constexpr std::uint64_t kMaxGroupSize = 6;
  constexpr std::uint64_t kMaxCount = 64;
  const std::uint64_t group_index = step % kCaseCount;
  // Inclusive scans are fused separately, so a group has only those or none.
  const bool is_inclusive = group_index % 5 == 0;
  std::vector<CallShape> shapes;
  for (std::uint64_t index = 0; index < 2 + mix_bits(group_index) % (kMaxGroupSize - 1); ++index) {
    CallShape shape = choose_shape((2 + index) * kCaseCount + group_index, rank_count);
    if (is_inclusive || shape.collective == Collective::kInclusiveScan) {
      shape.collective = is_inclusive ? Collective::kInclusiveScan : Collective::kAllReduce;
      shape.count = std::max<std::uint64_t>(shape.count, 1);
      shape.root = 0;
    }
    shape.count = std::min(shape.count, kMaxCount);
    shapes.push_back(shape);
  }
  return shapes;
}

CallShape choose_batch_shape(std::uint64_t step, int rank_count) {
  constexpr std::uint64_t kMaxCount = 8000;
  const CallShape shape = choose_shape(kCaseCount + step % kCaseCount, rank_count);
  return {.case_index = shape.case_index,
          .collective = Collective::kExclusiveScanWithTotal,
          .arithmetic = shape.arithmetic,
          .commit = Commit::kDeferred,
          .count = std::clamp<std::uint64_t>(shape.count, 1, kMaxCount)};
}

OperatorView get_operator(Arithmetic arithmetic) {
  using Pair = std::array<std::uint64_t, kElementWords>;
  static const auto exact = make_composition<std::uint64_t>("exact");
  static const auto rounding = make_composition<double>("rounding");
  static const auto minimum =
      make_operator<Pair>("minimum", {UINT64_MAX, UINT64_MAX},
                          [](const Pair& lower, const Pair& upper) noexcept {
                            return Pair{std::min(lower[0], upper[0]), std::min(lower[1], upper[1])};
                          },
                          {.is_exact = true});
  if (arithmetic == Arithmetic::kMinimum) return minimum.get_view();
  return arithmetic == Arithmetic::kExact ? exact.get_view() : rounding.get_view();
}

Words make_input(Arithmetic arithmetic, std::uint64_t count, std::uint64_t identity, int rank) {
  const bool is_exact = arithmetic == Arithmetic::kExact;
  const std::uint64_t factor = mix_bits(mix_bits(identity + 1) + rank + 1) | 1U;
  const std::uint64_t offset = mix_bits(factor);
  const std::uint64_t stride = mix_bits(offset);
  const auto encode = [&](std::uint64_t bits) {
    return is_exact ? bits : std::bit_cast<std::uint64_t>(convert_to_double(bits));
  };
  Words words(count * kElementWords);
  for (std::uint64_t index = 0; index < count; ++index) {
    words[kElementWords * index] = encode(factor);
    words[kElementWords * index + 1] = encode(offset + index * stride);
  }
  return words;
}

std::uint64_t compute_checksum(std::span<const std::uint64_t> words) {
  std::uint64_t checksum = 0;
  for (std::uint64_t index = 0; index < words.size(); ++index) {
    checksum += (mix_bits(index + 1) | 1U) * words[index];
  }
  return checksum;
}

void install_leader_fault_handlers() {
  const auto arm_signal = [](int signal) {
    armed_until_ns = get_time_ns() + kLeaderFaultWindowNs;
    armed_signal = signal == SIGUSR1 ? SIGKILL : SIGSTOP;
  };
  std::signal(SIGUSR1, arm_signal);
  std::signal(SIGUSR2, arm_signal);
}

}  // namespace rankscan::history
