#include "protocol/engine/exactness_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kMaxCheckedElementCount = 16;
enum CopyIndex : std::uint8_t { kLower, kUpper, kResult, kInnerResult, kOuterResult, kCopyCount };

void compare_results(const OperatorView& operation, const std::byte* first, const std::byte* second,
                     std::uint64_t element_count) {
  for (std::uint64_t index = 0; index < element_count; ++index) {
    if (operation.is_equal(first + index * operation.element_bytes, second + index * operation.element_bytes)) continue;
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("operator \"{}\" has is_exact = true, but its result depends on the parenthesisation of "
                            "its operands; an operator that rounds needs is_exact = false",
                            operation.name));
  }
}

}  // namespace

std::uint32_t ExactnessCheck::check_application(Step step, const OperatorView& operation,
                                                const Application& application) {
  if (step <= checked_step_) return 0;
  const std::uint64_t count = operation.is_element_wise ? std::min(application.element_count, kMaxCheckedElementCount)
                                                        : application.element_count;
  const std::uint64_t byte_count = count * operation.element_bytes;
  const std::uint64_t stride = round_up(byte_count, std::max(kCacheLineBytes, operation.element_alignment));
  std::byte* memory = copies_.reserve(kCopyCount * stride);
  const auto get_copy = [&](CopyIndex index) { return memory + index * stride; };
  // A copy or a message may have overwritten the slot since.
  const auto is_previous_result = [&](const std::byte* operand) {
    return step == previous_step_ && operand == previous_.result &&
           application.element_count == previous_.element_count &&
           std::memcmp(operand, get_copy(kResult), byte_count) == 0;
  };
  const bool is_left_nested = is_previous_result(application.lower);
  if (!is_left_nested && !is_previous_result(application.upper)) {
    std::memcpy(get_copy(kLower), application.lower, byte_count);
    std::memcpy(get_copy(kUpper), application.upper, byte_count);
    std::memcpy(get_copy(kResult), application.result, byte_count);
    previous_step_ = step;
    previous_ = application;
    return 0;
  }
  checked_step_ = step;
  try {
    if (is_left_nested) {
      operation.apply(operation.context, get_copy(kUpper), application.upper, get_copy(kInnerResult), count);
      operation.apply(operation.context, get_copy(kLower), get_copy(kInnerResult), get_copy(kOuterResult), count);
    } else {
      operation.apply(operation.context, application.lower, get_copy(kLower), get_copy(kInnerResult), count);
      operation.apply(operation.context, get_copy(kInnerResult), get_copy(kUpper), get_copy(kOuterResult), count);
    }
  } catch (...) {
    return 2;  // An overflow in a value that the call does not need is no error.
  }
  compare_results(operation, application.result, get_copy(kOuterResult), count);
  return 2;
}

}  // namespace rankscan::protocol
