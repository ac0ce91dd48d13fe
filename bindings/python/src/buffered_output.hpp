// rankscan.StepOutput. It collects a call's output, so that the loop's own may wait for the disk without the GIL.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "rankscan/step_program.hpp"

namespace rankscan::python {

class BufferedStepOutput {
 public:
  // A vectorized call must name the partition of all bytes, even if it has only one. It would otherwise work with one
  // partition for each rank, and fail on fewer ranks.
  void open(std::size_t partition_count, bool is_vectorized, bool is_stored);
  void close() noexcept { is_open_ = false; }
  // These two do not require the GIL. The first is for a call with one partition.
  void flush(StepOutput& target) const;
  void flush_range(RangeOutput& target) const;

  // These throw outside the call.
  [[nodiscard]] bool is_stored() const;
  void append_bytes(std::span<const std::byte> bytes);
  void append_partitions(std::span<const std::byte> bytes, std::span<const std::size_t> offsets);
  void add_to_digest(std::uint64_t value);

 private:
  void check_open() const;
  void append_to_partition(std::size_t index, std::span<const std::byte> bytes);

  std::vector<std::vector<std::byte>> partitions_;
  std::uint64_t digest_ = 0;
  bool is_vectorized_ = false;
  bool is_stored_ = false;
  bool is_open_ = false;
};

}  // namespace rankscan::python
