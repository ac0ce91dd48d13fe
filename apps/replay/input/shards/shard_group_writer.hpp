// Writes some of the shards of a directory on one thread. Throws InputError or std::system_error.
#pragma once

#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>

#include "replay/input/shards/shard_format.hpp"

namespace rankscan::replay {

// Only a descriptor that was open during a write is sure to report its write-back error. The file therefore stays open
// until it is synchronised or, if there are too few descriptors for that, is synchronised after each write.
class ShardFileWriter {
 public:
  // The process writes `total_shard_count` shards at once, which share its memory and descriptors.
  ShardFileWriter(const std::filesystem::path& directory, const ShardLayout& layout, std::uint32_t shard,
                  std::size_t total_shard_count);
  ShardFileWriter(const ShardFileWriter&) = delete;
  ShardFileWriter& operator=(const ShardFileWriter&) = delete;

  [[nodiscard]] std::uint32_t get_shard() const noexcept { return header_.shard; }
  void append_events(const EventBatch& batch, EventRange rows);
  void complete_file(std::uint64_t input_id, std::uint64_t annotation_id);
  void sync_file() const;

 private:
  void write_file(const std::function<void(File&)>& write);
  void encode_pending_events();

  std::filesystem::path path_;
  ShardHeader header_;
  std::optional<File> file_;
  std::size_t segment_event_count_;
  SegmentWriter segments_;
  EventBatch pending_;  // Less than a segment.
};

// Distributes events, in ascending order, over its shards.
class ShardGroupWriter {
 public:
  // `shards` are ascending and not empty. `total_shard_count` includes those of concurrent writers.
  ShardGroupWriter(const std::filesystem::path& directory, const ShardLayout& layout,
                   std::span<const std::uint32_t> shards, std::size_t total_shard_count);

  // Events of other shards are skipped, and need not be passed.
  void append_batch(const EventBatch& batch);
  // Reads only the events of its shards, those of consecutive shards with one request.
  void copy_events(EventReader& reader);
  // Writes the headers, and synchronises the files.
  void finish(std::uint64_t input_id, std::uint64_t annotation_id);

 private:
  void advance_part();

  Partition partition_;
  std::deque<ShardFileWriter> writers_;
  std::uint64_t step_ = 0;
  std::size_t writer_index_ = 0;
  EventRange part_;  // What that writer lacks of that step.
};

}  // namespace rankscan::replay
