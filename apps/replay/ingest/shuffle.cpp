#include "replay/ingest/shuffle.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "replay/ingest/stage_runner.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxGroupCount = 16;

}  // namespace

ShuffleShape::ShuffleShape(std::vector<std::size_t> partition_counts, std::size_t task_count)
    : partition_counts_(std::move(partition_counts)),
      task_count_(task_count),
      group_count_(std::min(task_count, kMaxGroupCount)),
      set_partition_count_(std::ranges::max(partition_counts_)) {
  RANKSCAN_ASSERT(task_count > 0 && std::ranges::min(partition_counts_) > 0);
}

Shuffle::~Shuffle() {
  try {
    if (data_) data_->remove();
  } catch (const std::exception&) {
    return;  // The removal of the scratch directory follows.
  }
}

std::function<TaskLocality(std::size_t)> Shuffle::make_locality(std::size_t channel) const {
  RANKSCAN_ASSERT(data_.has_value());
  return [shape = shape_, data = *data_, channel](std::size_t partition) {
    return data.is_local(shape.get_set_partition(channel, partition)) ? TaskLocality::kPreferred
                                                                      : TaskLocality::kAvailable;
  };
}

void Shuffle::visit_bytes(std::size_t channel, std::size_t partition, const TaskContext& context,
                          const std::function<void(Bytes)>& visit) const {
  RANKSCAN_ASSERT(data_.has_value());
  DataSetReader reader = data_->make_reader({.stop_token = context.stop_token});
  for (std::uint64_t group = 0; group < shape_.get_group_count(); ++group) {
    check_stop_request(context);
    const std::uint64_t step = shape_.get_step(channel, group);
    reader.release_steps_before(step);
    if (const Bytes cell = reader.read(step, shape_.get_set_partition(channel, partition)); !cell.empty()) visit(cell);
  }
}

std::vector<std::byte> Shuffle::read_bytes(std::size_t channel, std::size_t partition,
                                           const TaskContext& context) const {
  std::vector<std::byte> bytes;
  visit_bytes(channel, partition, context, [&](Bytes cell) { bytes.insert(bytes.end(), cell.begin(), cell.end()); });
  return bytes;
}

}  // namespace rankscan::replay
