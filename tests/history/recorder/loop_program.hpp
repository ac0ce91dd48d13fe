// The pure functions of the loop recorder. loop_model.py computes the expected states from the same formulas.
#pragma once

#include <array>
#include <bit>
#include <numeric>

#include "workload.hpp"

namespace rankscan::history {

using LoopElement = std::array<std::uint64_t, kElementWords>;
// The offsets of the first and the last element, and the checksum of all elements but the first.
using StateDescription = std::array<std::uint64_t, 3>;
// The step, the rank, the parameters, and the StateDescription of the elements that the rank touches.
using StepRecord = std::array<std::uint64_t, 6>;

inline StateDescription describe_state(std::span<const std::byte> state) {
  const std::span words(reinterpret_cast<const std::uint64_t*>(state.data()), state.size() / sizeof(std::uint64_t));
  return {words[1], words.back(), compute_checksum(words.subspan(kElementWords))};
}

// Element 0 does not depend on the parameters, and the others do. A Vector is a span or a SparseView.
struct LoopProgram {
  using ElementType = LoopElement;

  static constexpr std::uint64_t kDenseElementCount = 64;
  static constexpr std::uint64_t kSparseElementCount = 1024;
  static constexpr std::uint64_t kTouchedElementCount = 4;
  static constexpr std::uint64_t kParameterCount = 4;
  static constexpr std::uint64_t kPhaseStepCount = 200;
  // In each phase, one in this many steps takes its parameters from the carry. The others have the parameters 0.
  static constexpr std::array<std::uint64_t, 7> kDependencePeriods{1000, 100, 10, 1000, 1000, 30, 1};

  Arithmetic arithmetic = Arithmetic::kExact;
  bool is_in_place = false;  // Only with Arithmetic::kExact.
  bool is_sparse = false;    // Only with is_in_place.

  [[nodiscard]] OperatorView get_view() const { return get_operator(arithmetic); }
  [[nodiscard]] std::uint64_t get_element_count() const { return is_sparse ? kSparseElementCount : kDenseElementCount; }

  [[nodiscard]] std::uint64_t get_parameters(std::uint64_t step, std::span<const LoopElement> carry) const {
    const std::uint64_t phase = step / kPhaseStepCount;
    if (mix_bits(step) % kDependencePeriods.at(phase % kDependencePeriods.size()) != 0) return 0;
    const std::uint64_t offset = (phase % 2 == 0 ? carry.back() : carry.front())[1];
    return (arithmetic == Arithmetic::kExact ? mix_bits(offset)
                                             : static_cast<std::uint64_t>(std::bit_cast<double>(offset))) %
           kParameterCount;
  }

  template <typename Vector>
  void fold_input(int rank, std::uint64_t step, std::uint64_t parameters, Vector vector) const {
    const Words indices = list_touched_indices(rank, step, parameters);
    Words input = make_input(arithmetic, 1, step * kParameterCount, rank);
    std::ranges::copy(make_input(arithmetic, indices.size() - 1, step * kParameterCount + parameters, rank),
                      std::back_inserter(input));
    for (std::size_t position = 0; position < indices.size(); ++position) {
      const std::uint64_t factor = input[kElementWords * position];
      const std::uint64_t offset = input[kElementWords * position + 1];
      LoopElement& element = vector[indices[position]];
      element =
          is_in_place ? LoopElement{factor * element[0], factor * element[1] + offset} : LoopElement{factor, offset};
    }
  }

  template <typename Vector>
  [[nodiscard]] StepRecord apply_step(int rank, std::uint64_t step, std::uint64_t parameters, Vector state) const {
    std::vector<LoopElement> elements;
    for (const std::uint64_t index : list_touched_indices(rank, step, parameters)) elements.push_back(state[index]);
    const auto [first_offset, last_offset, checksum] = describe_state(std::as_bytes(std::span(elements)));
    if (is_in_place) fold_input(rank, step, parameters, state);
    return {step, static_cast<std::uint64_t>(rank), parameters, first_offset, last_offset, checksum};
  }

  // The first is 0. The others of a sparse vector favor the last elements, so that ranks share some, and can repeat.
  [[nodiscard]] Words list_touched_indices(int rank, std::uint64_t step, std::uint64_t parameters) const {
    constexpr std::uint64_t kShiftCount = std::bit_width(kSparseElementCount);
    Words indices(is_sparse ? kTouchedElementCount : kDenseElementCount);
    std::iota(indices.begin(), indices.end(), 0);
    std::uint64_t bits = mix_bits(step * kParameterCount + parameters) + static_cast<std::uint64_t>(rank);
    for (std::size_t position = 1; is_sparse && position < indices.size(); ++position) {
      bits = mix_bits(bits + 1);
      indices[position] = kSparseElementCount - 1 - (bits % (kSparseElementCount - 1) >> (bits >> 32U) % kShiftCount);
    }
    return indices;
  }
};

}  // namespace rankscan::history
