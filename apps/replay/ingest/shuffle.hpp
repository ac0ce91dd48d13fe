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

// A channel has a step for each group of consecutive tasks, so that a reader holds only a part of its partition.
class ShuffleShape {
 public:
  ShuffleShape(std::vector<std::size_t> partition_counts, std::size_t task_count);

  [[nodiscard]] std::size_t get_partition_count(std::size_t channel) const { return partition_counts_[channel]; }
  [[nodiscard]] std::uint64_t get_group_count() const noexcept { return group_count_; }
  [[nodiscard]] std::uint64_t find_group(std::size_t task_index) const noexcept {
    return task_index * group_count_ / task_count_;
  }

  [[nodiscard]] std::uint64_t get_step_count() const noexcept { return partition_counts_.size() * group_count_; }
  [[nodiscard]] std::uint64_t get_set_partition_count() const noexcept { return set_partition_count_; }
  [[nodiscard]] std::uint64_t get_step(std::size_t channel, std::uint64_t group) const noexcept {
    return channel * group_count_ + group;
  }
  // Each channel is spread over all hosts. Channels with equal counts have their partitions on the same ones.
  [[nodiscard]] std::uint64_t get_set_partition(std::size_t channel, std::size_t partition) const {
    return partition * set_partition_count_ / partition_counts_[channel];
  }

 private:
  std::vector<std::size_t> partition_counts_;
  std::size_t task_count_;
  std::uint64_t group_count_;
  std::uint64_t set_partition_count_;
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

  void append_bytes(std::size_t channel, std::size_t partition, Bytes bytes) {
    writer_.append(shape_.get_step(channel, group_), shape_.get_set_partition(channel, partition), bytes);
  }
  template <typename Record>
  void append_record(std::size_t channel, std::size_t partition, const Record& record) {
    append_bytes(channel, partition, encode_fields(record));
  }
  // To the partition that Record::get_partition_key() selects.
  template <typename Record>
  void send_record(std::size_t channel, const Record& record) {
    append_record(channel, record.get_partition_key() % get_partition_count(channel), record);
  }

 private:
  const ShuffleShape& shape_;
  DataSetWriter& writer_;
  std::uint64_t group_;
};

// Removes its files when it is destroyed. The const methods are thread-safe, and only tasks call those that read.
class Shuffle {
 public:
  Shuffle(ShuffleShape shape, DataSet data) : shape_(std::move(shape)), data_(std::move(data)) {}
  Shuffle(Shuffle&& other) noexcept : shape_(std::move(other.shape_)), data_(std::exchange(other.data_, {})) {}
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
    visit_bytes(channel, partition, context, [&](Bytes bytes) {
      while (!bytes.empty()) visit(take_intermediate<Record>(bytes));
    });
  }

 private:
  ShuffleShape shape_;
  std::optional<DataSet> data_;
};

}  // namespace rankscan::replay
