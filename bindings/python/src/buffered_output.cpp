#include "buffered_output.hpp"

#include <stdexcept>

#include "arrays.hpp"

namespace rankscan::python {

void BufferedStepOutput::open(std::size_t partition_count, bool is_vectorized, bool is_stored) {
  partitions_.resize(partition_count);
  for (std::vector<std::byte>& bytes : partitions_) bytes.clear();
  digest_ = 0;
  is_vectorized_ = is_vectorized;
  is_stored_ = is_stored;
  is_open_ = true;
}

void BufferedStepOutput::flush(StepOutput& target) const {
  if (!partitions_[0].empty()) target.append_bytes(partitions_[0]);
  target.add_to_digest(digest_);
}

void BufferedStepOutput::flush_range(RangeOutput& target) const {
  flush(target);
  for (std::size_t index = 1; index < partitions_.size(); ++index) {
    target.select_partition(index);
    if (!partitions_[index].empty()) target.append_bytes(partitions_[index]);
  }
}

bool BufferedStepOutput::is_stored() const {
  check_open();
  return is_stored_;
}

void BufferedStepOutput::append_bytes(std::span<const std::byte> bytes) {
  check_open();
  if (is_vectorized_) throw std::invalid_argument("a vectorized step must append its output with append_partitions");
  append_to_partition(0, bytes);
}

void BufferedStepOutput::append_partitions(std::span<const std::byte> bytes, std::span<const std::size_t> offsets) {
  check_open();
  if (offsets.size() != partitions_.size() + 1) {
    throw_invalid_argument("offsets has {} elements; expected {}, one more than the call has partitions",
                           offsets.size(), partitions_.size() + 1);
  }
  for (std::size_t index = 0; index < partitions_.size(); ++index) {
    append_to_partition(index, bytes.subspan(offsets[index], offsets[index + 1] - offsets[index]));
  }
}

void BufferedStepOutput::add_to_digest(std::uint64_t value) {
  check_open();
  digest_ += value;
}

void BufferedStepOutput::check_open() const {
  if (!is_open_) throw std::runtime_error("a StepOutput can be used only during the call of apply that received it");
}

void BufferedStepOutput::append_to_partition(std::size_t index, std::span<const std::byte> bytes) {
  if (is_stored_) partitions_[index].insert(partitions_[index].end(), bytes.begin(), bytes.end());
}

}  // namespace rankscan::python
