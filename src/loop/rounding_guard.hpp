// Checks `is_exact` in a loop whose elements may hold floating-point numbers. An application that rounds counts as an
// exception, so its step runs rank after rank, where all states are compared. See journal/loop-false-exactness.md.
#pragma once

#include <cstddef>
#include <stdexcept>

#include "base/rounding_detector.hpp"
#include "operators/selective_combiner.hpp"
#include "rankscan/operator.hpp"

namespace rankscan::loop {

// The operator has written its result.
class RoundingError final : public std::runtime_error {
 public:
  RoundingError() : std::runtime_error("an operator with is_exact has rounded") {}
};

class RoundingGuard {
 public:
  // Allows rounding for its lifetime.
  class Suspension {
   public:
    explicit Suspension(RoundingGuard& guard) noexcept : guard_(guard) { guard_.is_suspended_ = true; }
    Suspension(const Suspension&) = delete;
    Suspension& operator=(const Suspension&) = delete;
    ~Suspension() { guard_.is_suspended_ = false; }

   private:
    RoundingGuard& guard_;
  };

  explicit RoundingGuard(const OperatorView& operation) noexcept : operation_(operation) {}
  RoundingGuard(const RoundingGuard&) = delete;
  RoundingGuard& operator=(const RoundingGuard&) = delete;

  [[nodiscard]] bool is_enabled() const noexcept { return operation_.is_exact && operation_.is_equal != nullptr; }
  [[nodiscard]] const OperatorView& get_unguarded_view() const noexcept { return operation_; }
  // If is_enabled(), its function also throws RoundingError.
  [[nodiscard]] OperatorView get_view() const noexcept {
    OperatorView view = operation_;
    if (is_enabled()) {
      view.apply = &apply_operator;
      view.context = this;
      view.can_fail = true;
    }
    return view;
  }

 private:
  static void apply_operator(const void* context, const void* lower, const void* upper, void* result,
                             std::size_t count) {
    const auto& self = *static_cast<const RoundingGuard*>(context);
    RoundingDetector detector;
    detector.clear_flag();
    self.operation_.apply(self.operation_.context, lower, upper, result, count);
    if (!self.is_suspended_ && RoundingDetector::has_rounded() &&
        self.rounds_without_identities(detector, lower, upper, result, count))
      throw RoundingError();
  }

  // Each process decides by its own timings whether it omits an application to an exact identity, and all must get the
  // same exception. So this repeats the other applications alone.
  bool rounds_without_identities(RoundingDetector& detector, const void* lower, const void* upper, void* result,
                                 std::size_t count) const {
    if (!operation_.has_exact_identity || !operation_.is_element_wise || operation_.identity == nullptr) return true;
    operators::PairCombiner pairs;
    for (std::size_t offset = 0; offset < count * operation_.element_bytes; offset += operation_.element_bytes) {
      const std::byte* const lower_element = static_cast<const std::byte*>(lower) + offset;
      const std::byte* const upper_element = static_cast<const std::byte*>(upper) + offset;
      if (!operators::have_equal_bits(operation_, lower_element, operation_.identity) &&
          !operators::have_equal_bits(operation_, upper_element, operation_.identity)) {
        pairs.add_pair(lower_element, upper_element, static_cast<std::byte*>(result) + offset);
      }
    }
    if (pairs.get_pair_count() == count) return true;
    detector.clear_flag();
    pairs.combine_pairs(operation_);
    return RoundingDetector::has_rounded();
  }

  OperatorView operation_;
  bool is_suspended_ = false;
};

}  // namespace rankscan::loop
