// Combines two vectors, and applies a costly element-wise operator only to the elements whose result is not known.
// A result is known if an earlier application had the same operands, or if an operand is an identity that is declared
// or proven to be neutral. Otherwise `identity` may be any value, and the operator may normalize or refuse operands.
//
// Finding those elements costs more than a cheap operator, so the combiner times both methods and uses the faster.
// They give the same bits.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "operators/pair_combiner.hpp"
#include "rankscan/operator.hpp"

namespace rankscan::operators {

// Compares the bytes of two elements, except for the padding that operation.value_mask declares.
[[nodiscard]] bool have_equal_bits(const OperatorView& operation, const void* first, const void* second) noexcept;

// The arguments of OperatorView::apply.
struct Combination {
  const std::byte* lower = nullptr;
  const std::byte* upper = nullptr;
  std::byte* result = nullptr;
  std::size_t count = 0;
  // Optional: previous_result is lower·previous_upper. Neither overlaps `result`.
  const std::byte* previous_upper = nullptr;
  const std::byte* previous_result = nullptr;
  // `lower` is a product whose last factor has passed prove_neutral_identities with `upper`.
  bool has_neutral_identities = false;
  // Optional: it takes the role of `lower` in previous_result.
  const std::byte* previous_lower = nullptr;
};

// It learns the properties of one operator, and starts again when it gets another.
class SelectiveCombiner {
 public:
  // Returns nanoseconds since any fixed time.
  using Clock = std::function<std::int64_t()>;

  explicit SelectiveCombiner(Clock clock = &read_steady_clock) : clock_(std::move(clock)) {}

  [[nodiscard]] static bool can_select(const OperatorView& operation) noexcept {
    return operation.is_element_wise && !operation.is_builtin;
  }

  // Throws what the operator throws for the whole vectors.
  void combine_vectors(const OperatorView& operation, const Combination& vectors) {
    if (untimed_count_ == 0) {
      combine_with_timing(operation, vectors);
      return;
    }
    --untimed_count_;
    combine_all(operation, vectors);
  }

  // True if lower·upper has the bits of `lower` wherever `upper` has the identity. An exact operator is associative, so
  // that then holds for every product that ends with `lower`. A null `upper` stands for any vector. The result is also
  // false if the proof would cost more than it saves.
  [[nodiscard]] bool prove_neutral_identities(const OperatorView& operation, const std::byte* lower,
                                              const std::byte* upper, std::size_t count) {
    return untimed_count_ == 0 && sample_count_ == kSampleCount && operation.is_exact &&
           !operation.has_exact_identity && check_identities(operation, lower, upper, count);
  }
  // Call it if the operator may have changed although its function, its context's address and its identity have not.
  void reset_idempotence() noexcept { identity_.is_idempotent.reset(); }

 private:
  // The minimum of several timings excludes page faults and preemptions.
  static constexpr std::uint32_t kSampleCount = 3;

  enum IdentityOperand : std::uint8_t { kLower, kUpper };

  struct IdentityCheck {
    const std::byte* result;
    const std::byte* expected;
  };

  struct IdentityState {
    OperatorView::Function function = nullptr;
    const void* context = nullptr;
    std::vector<std::byte> bytes{};
    bool is_neutral = true;
    std::optional<bool> is_idempotent{};  // Whether identity·identity is the identity.
    // By IdentityOperand. The operator is still applied to the first identities, as a test of has_exact_identity.
    std::array<std::uint8_t, 2> remaining_check_counts{16, 16};
  };

  static std::int64_t read_steady_clock();
  static void combine_all(const OperatorView& operation, const Combination& vectors) {
    operation.apply(operation.context, vectors.lower, vectors.upper, vectors.result, vectors.count);
  }
  void combine_with_timing(const OperatorView& operation, const Combination& vectors);
  void select_operator(const OperatorView& operation);
  bool check_identities(const OperatorView& operation, const std::byte* lower, const std::byte* upper,
                        std::size_t count);
  bool check_idempotence(const OperatorView& operation);
  // Both return the number of applications.
  std::size_t combine_selected(const OperatorView& operation, const Combination& vectors);
  std::size_t combine_range(const OperatorView& operation, const Combination& vectors, std::size_t begin,
                            std::size_t end);
  const std::byte* find_known_result(const OperatorView& operation, const Combination& vectors, std::size_t offset);

  std::uint32_t untimed_count_ = 0;   // The next combinations that use combine_all, and do not read the clock.
  std::uint32_t sample_count_ = 0;    // The timings of combine_all since then.
  std::uint64_t application_ps_ = 0;  // Their minimum, for one element.
  IdentityState identity_;
  std::array<std::vector<IdentityCheck>, 2> pending_checks_;
  std::vector<std::byte> check_results_;
  PairCombiner pairs_;
  Clock clock_;
};

}  // namespace rankscan::operators
