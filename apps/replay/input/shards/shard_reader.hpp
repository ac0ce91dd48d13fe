// Random access to the events in a directory of shards. A rank reads its shard sequentially, in large requests.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/input/event_stream.hpp"
#include "replay/input/shards/shard_buffer.hpp"
#include "replay/input/shards/shard_format.hpp"

namespace rankscan::replay {

class ShardReader final : public EventReader {
 public:
  // Reads the manifest. A shard's header and size are checked when it is opened, and each event when it is read.
  explicit ShardReader(const std::filesystem::path& directory) : ShardReader(directory, read_manifest(directory)) {}
  ShardReader(std::filesystem::path directory, ShardManifest manifest);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return manifest_.summary; }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return manifest_.layout.step_count;
  }
  [[nodiscard]] EventAnnotations read_annotations(EventRange range) override;
  void prepare_reads(const ReadPlan& plan) override;

  [[nodiscard]] const ShardManifest& get_manifest() const noexcept { return manifest_; }
  // Returns why the shard cannot be opened: it is missing, foreign or of the wrong size.
  [[nodiscard]] std::optional<std::string> find_shard_error(std::uint32_t index) const;
  // One such message for each unusable shard that the directory should have.
  [[nodiscard]] std::vector<std::string> list_shard_errors() const;

  // The parts of prepare_reads and read_events, for a reader that gets some shards elsewhere.
  // set_plan returns the shards of `plan`, and does not check them.
  std::vector<std::uint32_t> set_plan(const ReadPlan& plan);
  [[nodiscard]] std::span<const Event> read_located_events(const ShardLocation& location);
  // The largest chunks, up to `max_chunk_event_count`, with which the plan's memory lets the shard be read ahead.
  [[nodiscard]] ShardBufferSizes choose_read_ahead_sizes(std::uint32_t index,
                                                         std::uint64_t max_chunk_event_count) const;

 private:
  struct ReadPattern {
    std::uint64_t shard_count = 1;               // That are read in turns.
    std::uint64_t max_buffered_event_count = 0;  // Of each of them.
    bool is_sequential = true;                   // If false, the events that follow a request are probably not needed.
    bool is_read_once = false;  // The buffers can hold all events between their fold and their application.
  };

  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] const StoredMetadata* get_stored_metadata() const noexcept override { return manifest_.metadata.get(); }
  [[nodiscard]] EventAnnotations load_annotations(std::uint32_t index, EventRange range);
  [[nodiscard]] std::unique_ptr<ShardBuffer> make_buffer(std::uint32_t index) const;

  std::filesystem::path directory_;
  ShardManifest manifest_;
  ReadPattern pattern_;
  EventRange planned_events_{0, manifest_.layout.event_count};  // Of all ranks, in the planned steps.
  std::unordered_map<std::uint32_t, std::unique_ptr<ShardBuffer>> buffers_;
  std::unordered_map<std::uint32_t, AnnotationBuffer> annotation_buffers_;
  std::optional<std::uint64_t> annotation_id_;  // Of the manifest, once annotations have been read.
};

}  // namespace rankscan::replay
