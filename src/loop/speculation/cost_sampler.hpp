// Measures what a block costs in this lane's scans, on the first applications after the start of each batch.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "context/batch_chain.hpp"
#include "loop/block/block_operator.hpp"
#include "rankscan/batch.hpp"

namespace rankscan::loop {

class CostSampler {
 public:
  CostSampler(const BlockOperator& operation, const ElementFormat& format) : operation_(operation), format_(format) {}

  void request_sample() noexcept {
    needs_sample_ = true;
    block_count_ = duration_ns_ = 0;
  }
  [[nodiscard]] bool needs_sample() const noexcept { return needs_sample_; }
  // BlockOperator::combine_block, with the measurements.
  void combine_block(const std::byte* lower, const std::byte* upper, std::byte* result);
  void measure_carry(const std::byte* carry);
  [[nodiscard]] detail::ElementCosts get_costs() const noexcept { return costs_; }

 private:
  std::uint8_t measure_encoding(const std::byte* block);

  const BlockOperator& operation_;
  const ElementFormat& format_;
  bool needs_sample_ = false;
  std::uint64_t block_count_ = 0;  // Of the current sample.
  std::uint64_t duration_ns_ = 0;
  detail::ElementCosts costs_;
  std::array<detail::ElementCosts, 4> samples_{};  // A ring.
  std::size_t sample_count_ = 0;
  AlignedBuffer encoding_;
};

}  // namespace rankscan::loop
