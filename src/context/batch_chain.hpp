// A chained batch also scans across its elements. Each element is one step of a loop, and its carry is the carry
// before the batch, combined with the totals of all earlier elements. Every prefix of the result begins with the
// element's carry, and a short report takes the place of the total.
#pragma once

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace rankscan::detail {

// With kRestrictedPrefixes, BatchChain::restrict_prefixes is applied to each prefix that is sent, and to each lane's.
enum class Chaining : std::uint8_t { kNone, kWholePrefixes, kRestrictedPrefixes };

// The cost of one element of a batch, for the planner. A level encodes the bit width of a value and its three leading
// bits. Level 0 means that the value is unknown.
struct ElementCosts {
  static constexpr int kLevelsPerDoubling = 4;
  static constexpr int kMaxBitWidth = 40;

  std::uint8_t application_level = 0;  // Of one application, in nanoseconds.
  std::uint8_t input_level = 0;        // Of the encoded size of a host's input.
  std::uint8_t carry_level = 0;        // Of the encoded size of the carry.

  [[nodiscard]] static std::uint8_t convert_to_level(std::uint64_t value) noexcept {
    value = std::clamp<std::uint64_t>(value, 1, (std::uint64_t{1} << kMaxBitWidth) - 1);
    const auto exponent = std::bit_width(value) - 1;
    return static_cast<std::uint8_t>(kLevelsPerDoubling * exponent + (kLevelsPerDoubling * value >> exponent));
  }
  // The middle of the level's range.
  [[nodiscard]] static std::uint64_t convert_to_value(std::uint8_t level) noexcept {
    const std::uint64_t sixteenths = 2 * (kLevelsPerDoubling + level % kLevelsPerDoubling) + 1;
    return (sixteenths << std::min(level / kLevelsPerDoubling, kMaxBitWidth)) / 16;
  }
  bool operator==(const ElementCosts&) const = default;
};

// What selects a batch's plan, beside its Batch and its scope. Equal on all ranks.
struct BatchPlanning {
  Chaining chaining = Chaining::kNone;
  ElementCosts costs{};

  bool operator==(const BatchPlanning&) const = default;
};

// The batch is cut into slices of consecutive elements. One rank of the job, the slice's owner, has the totals of a
// slice, and these methods run there while it waits for any call. They must not start or wait for calls. An exception
// fails the batch on all ranks.
class BatchChain {
 public:
  struct Slice {
    std::size_t first_element = 0;
    std::size_t element_count = 0;  // Positive.
    const std::byte* totals = nullptr;
  };

  // Writes one element: the combination of the slice's totals. The batch's operator then combines such summaries.
  virtual void summarize_slice(const Slice& slice, std::byte* summary) = 0;
  // False while the carry before the batch depends on an earlier batch whose values the caller has yet to take.
  [[nodiscard]] virtual bool has_carry() const noexcept = 0;
  // Writes each element's carry and report. `preceding` combines the summaries of the earlier slices, and is null for
  // the first. Called once has_carry() is true, or once the caller waits for this batch or a later call, as in
  // Communicator::fail_call. Without the carry, the reports must say so.
  virtual void resolve_slice(const Slice& slice, const std::byte* preceding, std::byte* carries,
                             std::byte* reports) = 0;
  // Writes the part of each prefix that is needed by the ranks whose inputs `inputs` combines. Runs on any leader.
  virtual void restrict_prefixes(const std::byte* prefixes, const std::byte* inputs, std::byte* results,
                                 std::size_t element_count) const = 0;

 protected:
  ~BatchChain() = default;
};

}  // namespace rankscan::detail
