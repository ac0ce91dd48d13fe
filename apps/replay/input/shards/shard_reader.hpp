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
  explicit ShardReader(std::filesystem::path directory);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return manifest_.summary; }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return manifest_.layout.step_count;
  }
  void prepare_reads(const ReadPlan& plan) override;

  // Whether the directory was written for one of several hosts.
  [[nodiscard]] bool is_host_share() const noexcept { return manifest_.selection.host_count > 1; }
  // One message for each second copy in the directory that is missing, foreign or of the wrong size.
  [[nodiscard]] std::vector<std::string> check_second_copies() const;

 private:
  struct OpenShard {
    File file;
    std::uint64_t checksum_seed = 0;
  };
  struct ReadPattern {
    std::uint64_t shard_count = 1;               // That are read in turns.
    std::uint64_t max_buffered_event_count = 0;  // Of each of them.
    bool is_sequential = true;                   // If false, the events that follow a request are probably not needed.
    bool is_read_once = false;  // The buffers can hold all events between their fold and their application.
  };

  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] OpenShard open_shard(std::uint32_t index) const;
  [[nodiscard]] std::unique_ptr<ShardBuffer> make_buffer(std::uint32_t index) const;
  void load_events(const OpenShard& shard, EventRange range, EventBuffer& buffer) const;

  std::filesystem::path directory_;
  ShardManifest manifest_;
  ReadPattern pattern_;
  std::unordered_map<std::uint32_t, std::unique_ptr<ShardBuffer>> buffers_;
};

}  // namespace rankscan::replay
