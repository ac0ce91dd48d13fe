// How many bytes a segment of an exchange carries. All ranks compute the same values.
#pragma once

#include <cstdint>

#include "plan/generators/exchange.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/exchange/segment_format.hpp"

namespace rankscan::protocol {

// The segments that follow the first one. Each carries 1 / segment_count of what a stream has left.
struct SegmentSchedule {
  std::uint64_t segment_count = 0;
  std::uint64_t stride = 0;  // Of the input slots.
};

class SegmentBudget {
 public:
  // Throws Error(kInvalidArgument) if the headers of a segment would exceed a slot or an inbox.
  SegmentBudget(const plan::Topology& topology, const EpochSettings& settings, const plan::Plan& plan);

  // The bytes that every stream may send in a segment, whatever the sizes of the other streams.
  [[nodiscard]] std::uint64_t get_min_quota() const { return min_quota_; }
  [[nodiscard]] std::uint64_t get_first_stride() const;
  [[nodiscard]] SegmentSchedule compute_schedule(const ExchangeSummary& summary) const;

 private:
  std::uint64_t stream_count_;  // Of one source, at most.
  std::uint64_t source_bytes_ = 0;
  std::uint64_t endpoint_bytes_ = 0;
  std::uint64_t min_quota_ = 0;
};

constexpr std::uint64_t divide_rounding_up(std::uint64_t dividend, std::uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace rankscan::protocol
