#include "loop/verification/promise_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <string_view>
#include <tuple>

#include "base/aligned_buffer.hpp"
#include "loop/exception_status.hpp"
#include "loop/verification/element_hasher.hpp"
#include "operators/pair_combiner.hpp"
#include "rankscan/builtin_operators.hpp"
#include "storage/padding_hint.hpp"

namespace rankscan::loop {
namespace {

class PromiseCheck {
 public:
  PromiseCheck(Communicator& communicator, const OperatorView& operation, StepProgram& program,
               PartitionRunner& partitions, std::uint64_t step, std::span<const std::byte> carry)
      : communicator_(communicator),
        operation_(operation),
        program_(program),
        partitions_(partitions),
        step_(step),
        byte_count_(carry.size()),
        element_count_(byte_count_ / operation.element_bytes),
        hasher_(operation, program.get_traits()),
        carry_(copy_vector(carry.data())),
        input_(make_identity_vector()) {}

  StepFailure find_first_failure() {
    const Status fold_status = catch_exception([&] {
      parameters_ = program_.get_parameters(step_, get_span(carry_), nullptr);
      fold_partitions();
    });
    if (reduce_or(!fold_status.ok())) return {};
    const AlignedBuffer prefix = scan_inputs();
    AlignedBuffer state = copy_vector(carry_.get());
    const bool has_prefix = partitions_.get_map().get_first_partition(communicator_.rank()) > 0;
    const bool has_state =
        !has_prefix || catch_exception([&] { state = combine_vectors(carry_.get(), prefix.get()); }).ok();
    if (reduce_or(has_thrown_ || !has_state)) {
      check_rank_after_rank();
    } else {
      std::ignore = catch_exception(
          [&] { check_partitions(std::move(state), has_prefix ? copy_vector(prefix.get()) : nullptr); });
    }
    const auto select_earlier = [](const StepFailure& lower, const StepFailure& upper) noexcept {
      return select_earlier_failure(lower, upper);
    };
    communicator_
        .all_reduce({&failure_, 1}, {&failure_, 1},
                    make_operator("earliest-failure", StepFailure{}, select_earlier, {.is_exact = true}))
        .throw_if_failed();
    return failure_;
  }

 private:
  [[nodiscard]] std::span<std::byte> get_span(const AlignedBuffer& vector) const { return {vector.get(), byte_count_}; }

  [[nodiscard]] AlignedBuffer allocate_vector() const {
    return allocate_aligned(byte_count_, std::max(operators::kOperandAlignment, operation_.element_alignment));
  }

  [[nodiscard]] AlignedBuffer copy_vector(const std::byte* source, std::size_t first_byte = 0) const {
    AlignedBuffer copy = allocate_vector();
    std::copy(source + first_byte, source + byte_count_, copy.get());
    return copy;
  }

  [[nodiscard]] AlignedBuffer make_identity_vector() const {
    AlignedBuffer vector = allocate_vector();
    const auto* const identity = static_cast<const std::byte*>(operation_.identity);
    for (std::size_t offset = 0; offset < byte_count_; ++offset) {
      vector.get()[offset] = identity != nullptr ? identity[offset % operation_.element_bytes] : std::byte{};
    }
    return vector;
  }

  [[nodiscard]] AlignedBuffer combine_vectors(const std::byte* lower, const std::byte* upper) const {
    AlignedBuffer result = allocate_vector();
    operation_.apply(operation_.context, lower, upper, result.get(), element_count_);
    return result;
  }

  // An exception must not fail the communicator, so it only sets has_thrown_ on the rank that has applied the operator.
  AlignedBuffer scan_inputs() {
    OperatorView view = operation_;
    view.is_equal = nullptr;
    view.has_exact_identity = false;
    view.is_element_wise = view.is_element_wise && byte_count_ > kMaxSegmentBytes;
    view.can_fail = true;  // So that no application follows the call's return.
    view.context = this;
    view.apply = [](const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
      const auto& self = *static_cast<const PromiseCheck*>(context);
      if (catch_exception([&] { self.operation_.apply(self.operation_.context, lower, upper, result, count); }).ok())
        return;
      self.has_thrown_ = true;
      std::copy_n(static_cast<const std::byte*>(lower), count * self.operation_.element_bytes,
                  static_cast<std::byte*>(result));
    };
    AlignedBuffer prefix = allocate_vector();
    communicator_
        .run({.collective = Collective::kExclusiveScan,
              .count = element_count_,
              .input = input_.get(),
              .prefix = prefix.get(),
              .operation = view})
        .throw_if_failed();
    return prefix;
  }

  bool reduce_or(bool value) {
    std::uint8_t flag = value ? 1 : 0;
    communicator_.all_reduce({&flag, 1}, {&flag, 1}, make_max_operator<std::uint8_t>()).throw_if_failed();
    return flag != 0;
  }

  // For a step whose partial results throw. It takes two calls for each rank up to the first counterexample.
  void check_rank_after_rank() {
    AlignedBuffer state = copy_vector(carry_.get());
    for (int rank = 0; rank < communicator_.size(); ++rank) {
      const bool has_successor =
          rank != communicator_.rank() ||
          catch_exception([&] { state = check_partitions(copy_vector(state.get()), nullptr); }).ok();
      if (reduce_or(!has_successor || failure_.has_failed())) return;
      communicator_.broadcast(get_span(state), rank).throw_if_failed();
    }
  }

  void fold_partition(std::uint32_t index) {
    index_ = index;
    input_ = make_identity_vector();
    program_.fold(partitions_.make_context(step_, index, StepPhase::kFold), parameters_.get(), get_span(input_));
  }

  // Leaves the product of this rank's inputs in input_.
  void fold_partitions() {
    AlignedBuffer product = make_identity_vector();
    for (std::uint32_t index = 0; index < partitions_.get_range_length(); ++index) {
      fold_partition(index);
      if (index == 0) {
        product = std::move(input_);
      } else if (!catch_exception([&] { product = combine_vectors(product.get(), input_.get()); }).ok()) {
        has_thrown_ = true;
      }
    }
    input_ = std::move(product);
  }

  // Returns the state after this rank's partitions. `prefix` is optional.
  AlignedBuffer check_partitions(AlignedBuffer state, AlignedBuffer prefix) {
    for (std::uint32_t index = 0; index < partitions_.get_range_length() && !failure_.has_failed(); ++index) {
      if (index > 0 && prefix != nullptr) {
        if (!catch_exception([&] { prefix = combine_vectors(prefix.get(), input_.get()); }).ok()) prefix = nullptr;
      } else if (index == 1 && partitions_.get_map().get_first_partition(communicator_.rank()) == 0) {
        prefix = copy_vector(input_.get());
      }
      fold_partition(index);
      state = check_promises(state, prefix.get());
    }
    return state;
  }

  // Returns state·input, and may overwrite `state`. `prefix` is optional. The operator's promises come first, because
  // the others are stated in terms of it.
  AlignedBuffer check_promises(const AlignedBuffer& state, const std::byte* prefix) {
    AlignedBuffer successor = combine_vectors(state.get(), input_.get());
    if (operation_.is_element_wise) check_element_wise(state.get(), successor.get());
    if (operation_.has_exact_identity && operation_.identity != nullptr) {
      const AlignedBuffer identities = make_identity_vector();
      for (const std::byte* const vector : {state.get(), input_.get()}) {
        constexpr std::string_view kCause =
            "has_exact_identity = true does not hold: x * identity or identity * x differs from x";
        compare_vectors(vector, combine_vectors(vector, identities.get()).get(), kCause);
        compare_vectors(vector, combine_vectors(identities.get(), vector).get(), kCause);
      }
    }
    if (prefix != nullptr) {
      // prefix·input can overflow although no state does.
      std::ignore = catch_exception([&] {
        compare_vectors(
            successor.get(), combine_vectors(carry_.get(), combine_vectors(prefix, input_.get()).get()).get(),
            "is_exact = true does not hold: (carry * prefix) * input differs from carry * (prefix * input)");
      });
    }
    if (!partitions_.is_program_in_place() || failure_.has_failed()) return successor;
    const bool has_step_function = partitions_.get_naming().has_step_function;
    constexpr std::string_view kStepCause =
        "what step makes of the state differs from state * (what it makes of the identity); a decision that depends on "
        "the state belongs in get_parameters";
    const AlignedBuffer folded = copy_vector(state.get());
    program_.fold(partitions_.make_context(step_, index_, StepPhase::kInPlaceFold), parameters_.get(),
                  get_span(folded));
    compare_vectors(successor.get(), folded.get(),
                    has_step_function
                        ? kStepCause
                        : "is_in_place = true does not hold: what fold makes of the state differs from state * input");
    DiscardedOutput output;
    program_.apply(partitions_.make_context(step_, index_, StepPhase::kApply), parameters_.get(), get_span(state),
                   output);
    compare_vectors(successor.get(), state.get(),
                    has_step_function
                        ? kStepCause
                        : "is_in_place = true does not hold: the state that apply leaves differs from state * input");
    return successor;
  }

  // Applies the operator to the first element and to the others separately.
  void check_element_wise(const std::byte* state, const std::byte* successor) {
    if (element_count_ == 1) return;
    const std::size_t element_bytes = operation_.element_bytes;
    const AlignedBuffer result = allocate_vector();
    operation_.apply(operation_.context, copy_vector(state, element_bytes).get(),
                     copy_vector(input_.get(), element_bytes).get(), result.get(), element_count_ - 1);
    std::shift_right(result.get(), result.get() + byte_count_, static_cast<std::ptrdiff_t>(element_bytes));
    operation_.apply(operation_.context, state, input_.get(), result.get(), 1);
    compare_vectors(successor, result.get(),
                    "is_element_wise = true does not hold: state * input changes if the vectors are cut");
  }

  // Keeps the first difference of all comparisons.
  void compare_vectors(const std::byte* expected, const std::byte* actual, std::string_view cause) {
    for (std::size_t index = 0; index < element_count_ && !failure_.has_failed(); ++index) {
      const std::size_t offset = index * operation_.element_bytes;
      if (hasher_.hash_elements(expected + offset, 1) == hasher_.hash_elements(actual + offset, 1)) continue;
      failure_ = make_step_failure(
          step_, StepPhase::kRankVerification, communicator_.rank(),
          {StatusCode::kInvalidArgument,
           fmt::format("element {}: {}, where * is operator \"{}\"; bits count, so -0.0 differs from 0.0{}", index,
                       cause, operation_.name, kPaddingHint)},
          index_);
    }
  }

  Communicator& communicator_;
  const OperatorView& operation_;
  StepProgram& program_;
  PartitionRunner& partitions_;
  std::uint64_t step_;
  std::size_t byte_count_;
  std::size_t element_count_;
  ElementHasher hasher_;
  AlignedBuffer carry_;
  AlignedBuffer input_;
  std::uint32_t index_ = 0;  // Of the partition whose input that is.
  StepProgram::Parameters parameters_;
  mutable bool has_thrown_ = false;
  StepFailure failure_;
};

}  // namespace

StepFailure find_false_promise(Communicator& communicator, const OperatorView& operation, StepProgram& program,
                               PartitionRunner& partitions, std::uint64_t step, std::span<const std::byte> carry) {
  return PromiseCheck(communicator, operation, program, partitions, step, carry).find_first_failure();
}

}  // namespace rankscan::loop
