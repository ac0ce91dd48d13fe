#include "replay/ingest/shuffle.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "replay/ingest/stage_runner.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kGroupBytes = std::uint64_t{256} << 20U;
constexpr std::uint64_t kMaxGroupCount = 64;
constexpr std::size_t kMinCompressedFrameBytes = 512;
// Long frames compress better and faster, but each partition has a pending one.
constexpr std::size_t kMaxFrameBytes = 64 << 10;
constexpr std::size_t kPendingChannelBytes = 16 << 20;

}  // namespace

ShuffleShape::ShuffleShape(ShuffleSize size, std::size_t task_count)
    : partition_counts_(std::move(size.partition_counts)),
      task_count_(task_count),
      group_count_(std::min<std::uint64_t>({task_count, size.max_partition_bytes / kGroupBytes + 1, kMaxGroupCount})),
      max_partition_count_(std::ranges::max(partition_counts_)) {
  RANKSCAN_ASSERT(task_count > 0 && std::ranges::min(partition_counts_) > 0);
}

ShuffleWriter::PendingRecords& ShuffleWriter::find_pending_records(std::size_t channel, std::size_t partition) {
  pending_records_.resize(std::max(pending_records_.size(), channel + 1));
  pending_records_[channel].resize(get_partition_count(channel));
  return pending_records_[channel][partition];
}

void ShuffleWriter::append_frame(std::size_t channel, std::size_t partition, FrameSize size) {
  PendingRecords& pending = pending_records_[channel][partition];
  const std::vector<std::byte> latest_bytes = std::exchange(pending.writer, {}).take_bytes();
  pending.bytes.insert(pending.bytes.end(), latest_bytes.begin(), latest_bytes.end());
  const std::size_t full_bytes = std::min(kPendingChannelBytes / get_partition_count(channel), kMaxFrameBytes);
  if (size == FrameSize::kFull && pending.bytes.size() < full_bytes) return;
  append_bytes(channel, partition, encode_frame(std::exchange(pending, {}).bytes, kMinCompressedFrameBytes));
}

void ShuffleWriter::flush_records() {
  for (std::size_t channel = 0; channel < pending_records_.size(); ++channel) {
    for (std::size_t partition = 0; partition < pending_records_[channel].size(); ++partition) {
      if (pending_records_[channel][partition].record_count > 0) append_frame(channel, partition, FrameSize::kAny);
    }
  }
}

Shuffle::~Shuffle() {
  try {
    if (data_ && is_temporary_) data_->remove();
  } catch (const std::exception&) {
    return;  // The removal of the scratch directory follows.
  }
}

std::function<TaskLocality(std::size_t)> Shuffle::make_locality(std::size_t channel) const {
  if (!data_) return {};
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
    reader.release_steps_before(group);
    if (const Bytes cell = reader.read(group, shape_.get_set_partition(channel, partition)); !cell.empty()) visit(cell);
  }
}

std::vector<std::byte> Shuffle::read_bytes(std::size_t channel, std::size_t partition,
                                           const TaskContext& context) const {
  std::vector<std::byte> bytes;
  visit_bytes(channel, partition, context, [&](Bytes cell) { bytes.insert(bytes.end(), cell.begin(), cell.end()); });
  return bytes;
}

}  // namespace rankscan::replay
