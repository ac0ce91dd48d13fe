// A temporary data set that carries records from the tasks of one stage to those of a later one. It has a channel for
// each kind of record, and each channel has its own partitions. A partition's records are in the order of their tasks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "rankscan/data_set.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {

struct ShuffleSize {
  std::vector<std::size_t> partition_counts;  // By channel.
  // An estimate of what one partition can get with the worst input, or 0 if that is at most the size of a block.
  std::uint64_t max_partition_bytes = 0;
};

// The set has a step for each group of consecutive tasks, so that a reader holds only a part of a large partition.
class ShuffleShape {
 public:
  ShuffleShape(ShuffleSize size, std::size_t task_count);

  [[nodiscard]] std::size_t get_partition_count(std::size_t channel) const { return partition_counts_[channel]; }
  [[nodiscard]] std::uint64_t get_group_count() const noexcept { return group_count_; }
  [[nodiscard]] std::uint64_t find_group(std::size_t task_index) const noexcept {
    return task_index * group_count_ / task_count_;
  }

  [[nodiscard]] std::uint64_t get_set_partition_count() const noexcept {
    return max_partition_count_ * partition_counts_.size();
  }
  // Each channel is spread over all hosts. Those of equal counts have their partitions next to each other.
  [[nodiscard]] std::uint64_t get_set_partition(std::size_t channel, std::size_t partition) const {
    return partition * max_partition_count_ / partition_counts_[channel] * partition_counts_.size() + channel;
  }

 private:
  std::vector<std::size_t> partition_counts_;
  std::size_t task_count_;
  std::uint64_t group_count_;
  std::uint64_t max_partition_count_;
};

class ShuffleWriter {
 public:
  ShuffleWriter(const ShuffleShape& shape, DataSetWriter& writer)
      : shape_(shape), writer_(writer), group_(shape.find_group(get_task_index())) {}

  [[nodiscard]] const TaskContext& get_context() const noexcept { return writer_.get_context(); }
  [[nodiscard]] std::size_t get_task_index() const noexcept { return get_context().task_index; }
  [[nodiscard]] std::size_t get_partition_count(std::size_t channel) const {
    return shape_.get_partition_count(channel);
  }

  // A channel takes either bytes or records.
  void append_bytes(std::size_t channel, std::size_t partition, Bytes bytes) {
    writer_.append(group_, shape_.get_set_partition(channel, partition), bytes);
  }
  template <typename Record>
  void append_record(std::size_t channel, std::size_t partition, const Record& record) {
    PendingRecords& pending = find_pending_records(channel, partition);
    pending.writer.write(record);
    if (++pending.record_count % kPendingRecordCount == 0) append_frame(channel, partition, FrameSize::kFull);
  }
  // To the partition that Record::get_partition_key() selects.
  template <typename Record>
  void send_record(std::size_t channel, const Record& record) {
    append_record(channel, record.get_partition_key() % get_partition_count(channel), record);
  }
  void flush_records();

 private:
  // An allocation and a call for each record would cost more than its encoding.
  static constexpr std::size_t kPendingRecordCount = 32;
  enum class FrameSize : std::uint8_t { kAny, kFull };  // With kFull, too few records remain pending.
  struct PendingRecords {
    std::vector<std::byte> bytes;  // Of the records before those of `writer`.
    FieldWriter writer;
    std::size_t record_count = 0;
  };

  PendingRecords& find_pending_records(std::size_t channel, std::size_t partition);
  void append_frame(std::size_t channel, std::size_t partition, FrameSize size);

  const ShuffleShape& shape_;
  DataSetWriter& writer_;
  std::uint64_t group_;
  std::vector<std::vector<PendingRecords>> pending_records_;  // By channel and partition.
};

// The const methods are thread-safe, and only tasks call those that read.
class Shuffle {
 public:
  // It has no data if its stage and those that read it have been loaded from a checkpoint. The destructor removes a
  // temporary one.
  Shuffle(ShuffleShape shape, std::optional<DataSet> data, bool is_temporary)
      : shape_(std::move(shape)), data_(std::move(data)), is_temporary_(is_temporary) {}
  Shuffle(Shuffle&& other) noexcept
      : shape_(std::move(other.shape_)), data_(std::exchange(other.data_, {})), is_temporary_(other.is_temporary_) {}
  Shuffle& operator=(Shuffle&&) = delete;
  ~Shuffle();

  [[nodiscard]] std::size_t get_partition_count(std::size_t channel) const {
    return shape_.get_partition_count(channel);
  }
  // By partition. It may outlive this object, but is then not called.
  [[nodiscard]] std::function<TaskLocality(std::size_t)> make_locality(std::size_t channel) const;

  // Passes the bytes of a partition in pieces, each of which has all bytes of some tasks.
  void visit_bytes(std::size_t channel, std::size_t partition, const TaskContext& context,
                   const std::function<void(Bytes)>& visit) const;
  [[nodiscard]] std::vector<std::byte> read_bytes(std::size_t channel, std::size_t partition,
                                                  const TaskContext& context) const;
  template <typename Record, typename Visitor>
  void visit_records(std::size_t channel, std::size_t partition, const TaskContext& context,
                     const Visitor& visit) const {
    visit_bytes(channel, partition, context, [&](Bytes frames) {
      while (!frames.empty()) {
        const std::vector<std::byte> records = take_frame(frames);
        for (Bytes bytes = records; !bytes.empty();) visit(take_intermediate<Record>(bytes));
      }
    });
  }

 private:
  ShuffleShape shape_;
  std::optional<DataSet> data_;
  bool is_temporary_;
};

}  // namespace rankscan::replay
