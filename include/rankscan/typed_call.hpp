// Builds a Call from typed ranges.
#pragma once

#include <memory>
#include <ranges>
#include <span>
#include <type_traits>
#include <utility>

#include "rankscan/call.hpp"

namespace rankscan {

template <typename T>
struct CallOptions {
  Commit commit = Commit::kBlocking;
  std::span<const T> initial;  // See Call::initial. Empty for none.

  CallOptions() = default;
  CallOptions(Commit commit_mode, std::span<const T> initial_value = {})  // NOLINT(google-explicit-constructor)
      : commit(commit_mode), initial(initial_value) {}
};

// Options whose initial value is a temporary. Only blocking calls accept them.
template <typename T>
struct TemporaryCallOptions : CallOptions<T> {
  using CallOptions<T>::CallOptions;
};

// Returns the options of a call whose result starts from `initial`.
template <std::ranges::contiguous_range Range>
auto with_initial(Range&& initial, Commit commit = Commit::kBlocking) {
  using T = std::ranges::range_value_t<Range>;
  return std::conditional_t<std::ranges::borrowed_range<Range>, CallOptions<T>, TemporaryCallOptions<T>>(commit,
                                                                                                         initial);
}

namespace detail {

template <typename Operation>
using Input = std::span<const typename Operation::ElementType>;
template <typename Operation>
using Output = std::span<typename Operation::ElementType>;
template <typename Operation>
using Options = CallOptions<typename Operation::ElementType>;

// A request reads its input and initial value after start_* has returned, so these types refuse temporaries.
template <typename T>
struct BorrowedSpan : std::span<const T> {
  BorrowedSpan() = default;
  template <std::contiguous_iterator Iterator, typename EndOrCount>
  BorrowedSpan(Iterator first, EndOrCount end_or_count) : std::span<const T>(first, end_or_count) {}
  template <std::convertible_to<std::span<const T>> Range>
  requires std::is_lvalue_reference_v<Range> || std::ranges::borrowed_range<Range>
  // NOLINTNEXTLINE(bugprone-forwarding-reference-overload): it copies a BorrowedSpan correctly too.
  BorrowedSpan(Range&& range) : std::span<const T>(range) {}
};

template <typename T>
struct BorrowedCallOptions : CallOptions<T> {
  BorrowedCallOptions() = default;
  BorrowedCallOptions(Commit commit_mode, BorrowedSpan<T> initial_value = {})
      : CallOptions<T>(commit_mode, initial_value) {}
  BorrowedCallOptions(const CallOptions<T>& options) : CallOptions<T>(options) {}
  BorrowedCallOptions(const TemporaryCallOptions<T>& options) = delete;
};

template <typename Operation>
using RequestInput = BorrowedSpan<typename Operation::ElementType>;
template <typename Operation>
using RequestOptions = BorrowedCallOptions<typename Operation::ElementType>;

// An empty output becomes a null pointer, which the engine accepts only where that output is optional.
template <typename Operation>
Call make_call(Collective collective, Input<Operation> input, Output<Operation> prefix, Output<Operation> total,
               const Operation& operation, const Options<Operation>& options, int root = 0) noexcept {
  const auto has_other_size = [&](auto range) { return !range.empty() && range.size() != input.size(); };
  const auto get_address = [](auto range) { return range.empty() ? nullptr : range.data(); };
  const bool is_invalid = has_other_size(prefix) || has_other_size(total) || has_other_size(options.initial);
  return {.collective = collective,
          .commit = options.commit,
          .root = root,
          .count = input.size(),
          .input = input.data(),
          .prefix = get_address(prefix),
          .total = get_address(total),
          .initial = get_address(options.initial),
          .operation = operation.get_view(),
          .argument_error = is_invalid ? "an output or the initial value differs in size from the input" : nullptr};
}

template <Element T>
OperatorView describe_element() noexcept {
  return {.element_bytes = sizeof(T), .element_alignment = alignof(T), .element_type = get_type_info<T>()};
}

template <typename Range>
using InputLike = std::span<const std::ranges::range_value_t<Range>>;
template <typename Range>
using OutputLike = std::span<std::ranges::range_value_t<Range>>;
using Counts = std::span<const std::uint64_t>;
using RequestCounts = BorrowedSpan<std::uint64_t>;

template <typename T>
Call make_exchange(Collective collective, std::type_identity_t<std::span<const T>> input, std::span<T> output, int root,
                   Counts send_counts, Counts receive_counts) noexcept {
  return {.collective = collective,
          .root = root,
          .count = input.size(),
          .input = input.data(),
          .total = output.data(),
          .operation = describe_element<T>(),
          .output_count = output.size(),
          .send_counts = send_counts,
          .receive_counts = receive_counts};
}

template <std::ranges::contiguous_range Range>
Call make_broadcast(Range& buffer, int root, Commit commit) noexcept {
  return {.collective = Collective::kBroadcast,
          .commit = commit,
          .root = root,
          .count = std::ranges::size(buffer),
          .input = std::ranges::data(buffer),
          .total = std::ranges::data(buffer),
          .operation = describe_element<std::ranges::range_value_t<Range>>()};
}

}  // namespace detail
}  // namespace rankscan
