// Random access to the events in a directory of shards. A rank reads its shard sequentially, in large requests.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/input/event_buffer.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/shard_format.hpp"

namespace rankscan::replay {

class ShardReader final : public EventReader {
 public:
  // Reads the manifest. A shard's header and size are checked when it is opened, and each event when it is read.
  explicit ShardReader(std::filesystem::path directory);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return manifest_.summary; }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return manifest_.layout.step_count;
  }
  void prepare_reads(const ReadPlan& plan) override;

  // One message for each second copy in the directory that is missing, foreign or of the wrong size.
  [[nodiscard]] std::vector<std::string> check_second_copies() const;

 private:
  struct OpenShard {
    File file;
    std::uint64_t checksum_seed = 0;
  };
  struct Shard {
    std::optional<OpenShard> open_shard;  // Kept for the first few shards only.
    std::vector<EventBuffer> buffers;     // The most recently used is first.
    std::uint64_t loaded_end = 0;         // The greatest so far, like the next.
    std::uint64_t prefetched_end = 0;
  };

  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] OpenShard open_shard(std::uint32_t index) const;
  void set_active_shard_count(std::uint64_t shard_count, std::size_t max_buffer_count);
  void load_events(const ShardLocation& location, Shard& shard, EventBuffer& buffer);

  std::filesystem::path directory_;
  ShardManifest manifest_;
  std::unordered_map<std::uint32_t, Shard> shards_;
  std::size_t open_shard_count_ = 0;
  std::size_t max_buffer_count_ = 1;  // Of each shard.
  std::uint64_t buffer_event_count_ = 1;
  bool is_sequential_ = true;  // If false, the events that follow a request are probably not needed.
};

}  // namespace rankscan::replay
