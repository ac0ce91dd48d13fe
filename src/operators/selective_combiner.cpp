#include "operators/selective_combiner.hpp"

#include <algorithm>
#include <chrono>
#include <cstring>

namespace rankscan::operators {
namespace {

// A selection that does not pay is repeated so rarely that it costs the reciprocal of this.
constexpr std::uint64_t kRetryFactor = 64;
constexpr std::uint64_t kMaxUntimedCount = 4096;

// Timings are integers, because floating-point arithmetic would raise the flag that the check of `is_exact` reads.
constexpr std::uint64_t kPicosecondsPerNanosecond = 1000;

// Reading the clock, and comparing, gathering and scattering the elements.
std::uint64_t estimate_selection_ps(std::size_t count, std::size_t element_bytes) {
  return 200'000 + count * (8'000 + 100 * element_bytes);
}

// An exception is left to the combination of the whole vectors.
bool try_combine_pairs(const OperatorView& operation, PairCombiner& pairs) {
  try {
    pairs.combine_pairs(operation);
    return true;
  } catch (...) {
    return false;
  }
}

}  // namespace

bool have_equal_bits(const OperatorView& operation, const void* first, const void* second) noexcept {
  if (operation.value_mask == nullptr) return std::memcmp(first, second, operation.element_bytes) == 0;
  std::byte difference{};
  for (std::size_t offset = 0; offset < operation.element_bytes; ++offset) {
    difference |= (static_cast<const std::byte*>(first)[offset] ^ static_cast<const std::byte*>(second)[offset]) &
                  static_cast<const std::byte*>(operation.value_mask)[offset];
  }
  return difference == std::byte{};
}

std::int64_t SelectiveCombiner::read_steady_clock() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

void SelectiveCombiner::combine_with_timing(const OperatorView& operation, const Combination& vectors) {
  if (!can_select(operation) || vectors.count == 0) {
    untimed_count_ = can_select(operation) ? 0 : UINT32_MAX;
    combine_all(operation, vectors);
    return;
  }
  const std::uint64_t selection_ps = estimate_selection_ps(vectors.count, operation.element_bytes);
  const auto get_elapsed_ps = [this, start_ns = clock_()] { return (clock_() - start_ns) * kPicosecondsPerNanosecond; };
  if (sample_count_ < kSampleCount) {
    combine_all(operation, vectors);
    const std::uint64_t sample_ps = get_elapsed_ps() / vectors.count;
    application_ps_ = sample_count_ == 0 ? sample_ps : std::min(application_ps_, sample_ps);
    ++sample_count_;
    if (application_ps_ * vectors.count > 2 * selection_ps) return;
  } else {
    const std::size_t application_count = combine_selected(operation, vectors);
    const std::uint64_t elapsed_ps = get_elapsed_ps();
    // The operator may have become cheaper since it was timed.
    if (application_count > 0) application_ps_ = std::min(application_ps_, elapsed_ps / application_count);
    if (elapsed_ps < application_ps_ * vectors.count) return;
  }
  untimed_count_ = static_cast<std::uint32_t>(
      std::min(kRetryFactor * selection_ps / (application_ps_ * vectors.count + 1), kMaxUntimedCount));
  // For a very costly operator the selection is negligible, and new timings would waste more.
  if (untimed_count_ < kSampleCount) {
    untimed_count_ = 0;
  } else {
    sample_count_ = 0;
  }
}

void SelectiveCombiner::select_operator(const OperatorView& operation) {
  const std::span identity(static_cast<const std::byte*>(operation.identity),
                           operation.identity == nullptr ? 0 : operation.element_bytes);
  if (identity_.function != operation.apply || identity_.context != operation.context ||
      !std::ranges::equal(identity_.bytes, identity)) {
    identity_ = {operation.apply, operation.context, {identity.begin(), identity.end()}};
  }
}

bool SelectiveCombiner::check_identities(const OperatorView& operation, const std::byte* lower, const std::byte* upper,
                                         std::size_t count) {
  select_operator(operation);
  if (operation.identity == nullptr || !identity_.is_neutral) return false;
  const std::size_t element_bytes = operation.element_bytes;
  std::vector<IdentityCheck>& checks = pending_checks_[kUpper];
  checks.clear();
  pairs_.clear_pairs();
  check_results_.resize(count * element_bytes);
  for (std::size_t offset = 0; offset < count * element_bytes; offset += element_bytes) {
    if (upper != nullptr && !have_equal_bits(operation, upper + offset, operation.identity)) continue;
    if (have_equal_bits(operation, lower + offset, operation.identity) && check_idempotence(operation)) continue;
    std::byte* const result = &check_results_[checks.size() * element_bytes];
    pairs_.add_pair(lower + offset, identity_.bytes.data(), result);
    checks.push_back({result, lower + offset});
  }
  // An unknown `upper` probably has about as many identities as `lower`.
  if (upper == nullptr && 2 * checks.size() >= count) return false;
  if (!try_combine_pairs(operation, pairs_)) return false;
  identity_.is_neutral = std::ranges::all_of(
      checks, [&](const IdentityCheck& check) { return have_equal_bits(operation, check.result, check.expected); });
  return identity_.is_neutral;
}

// The operator is a pure function, so one application settles this, even if it rounds. Call it only for operands that
// are both the identity: the operator need not accept that value otherwise.
bool SelectiveCombiner::check_idempotence(const OperatorView& operation) {
  if (operation.has_exact_identity) return true;
  if (!identity_.is_idempotent.has_value()) {
    std::vector<std::byte> result(operation.element_bytes);
    PairCombiner pair;
    pair.add_pair(identity_.bytes.data(), identity_.bytes.data(), result.data());
    identity_.is_idempotent =
        try_combine_pairs(operation, pair) && have_equal_bits(operation, result.data(), operation.identity);
  }
  return *identity_.is_idempotent;
}

std::size_t SelectiveCombiner::combine_selected(const OperatorView& operation, const Combination& vectors) {
  select_operator(operation);
  const std::size_t range_count = std::max<std::size_t>(PairCombiner::kCachedBytes / operation.element_bytes, 1);
  std::size_t application_count = 0;
  for (std::size_t begin = 0; begin < vectors.count; begin += range_count) {
    application_count += combine_range(operation, vectors, begin, std::min(begin + range_count, vectors.count));
  }
  return application_count;
}

std::size_t SelectiveCombiner::combine_range(const OperatorView& operation, const Combination& vectors,
                                             std::size_t begin, std::size_t end) {
  const std::size_t element_bytes = operation.element_bytes;
  pairs_.clear_pairs();
  for (auto& checks : pending_checks_) checks.clear();
  for (std::size_t offset = begin * element_bytes; offset < end * element_bytes; offset += element_bytes) {
    if (const std::byte* const known_result = find_known_result(operation, vectors, offset)) {
      copy_element(known_result, vectors.result + offset, element_bytes);
    } else {
      pairs_.add_pair(vectors.lower + offset, vectors.upper + offset, vectors.result + offset);
    }
  }
  const std::size_t application_count = pairs_.get_pair_count();
  if (application_count == vectors.count) {
    combine_all(operation, vectors);
  } else {
    try {
      pairs_.combine_pairs(operation);
    } catch (...) {
      combine_all(operation, vectors);  // The message may name the element's index, which gathering has changed.
      throw;
    }
  }
  for (const IdentityOperand operand : {kLower, kUpper}) {
    for (const IdentityCheck& check : pending_checks_[operand]) {
      identity_.is_neutral = identity_.is_neutral && have_equal_bits(operation, check.result, check.expected);
      if (identity_.remaining_check_counts[operand] > 0) --identity_.remaining_check_counts[operand];
    }
  }
  return application_count;
}

const std::byte* SelectiveCombiner::find_known_result(const OperatorView& operation, const Combination& vectors,
                                                      std::size_t offset) {
  const std::byte* const lower = vectors.lower + offset;
  const std::byte* const upper = vectors.upper + offset;
  if (vectors.previous_upper != nullptr && have_equal_bits(operation, upper, vectors.previous_upper + offset) &&
      (vectors.previous_lower == nullptr || have_equal_bits(operation, lower, vectors.previous_lower + offset))) {
    return vectors.previous_result + offset;
  }
  if (operation.identity == nullptr || !identity_.is_neutral) return nullptr;
  const bool is_lower_identity = have_equal_bits(operation, lower, operation.identity);
  const bool is_upper_identity = have_equal_bits(operation, upper, operation.identity);
  if (!is_lower_identity && !is_upper_identity) return nullptr;
  if (is_upper_identity && vectors.has_neutral_identities) return lower;
  if (is_lower_identity && is_upper_identity) return check_idempotence(operation) ? lower : nullptr;
  if (!operation.has_exact_identity) return nullptr;
  const std::byte* const other = is_upper_identity ? lower : upper;
  const IdentityOperand operand = is_lower_identity ? kLower : kUpper;
  if (identity_.remaining_check_counts[operand] == 0) return other;
  pending_checks_[operand].push_back({vectors.result + offset, other});
  return nullptr;
}

}  // namespace rankscan::operators
