// A directory of shards of release 0.3 or earlier: a manifest of versions 1 to 7, and for each rank one file with that
// rank's events of all steps, in order. The functions throw InputError or std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>
#include <unordered_map>

#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

struct ShardLocation {
  std::uint32_t shard = 0;
  EventRange range;  // Indices within the shard.
};

// Shard r has the events that an even Partition gives to rank r.
struct ShardLayout {
  std::uint64_t event_count = 0;
  std::uint64_t step_count = 1;
  std::uint64_t shard_count = 1;

  [[nodiscard]] Partition get_partition() const noexcept { return {event_count, step_count, shard_count}; }
  // The number of events that `shard` has in the steps before `step`, which may be step_count.
  [[nodiscard]] std::uint64_t count_events_before(std::uint64_t step, std::uint32_t shard) const noexcept;
  [[nodiscard]] std::uint64_t count_events(std::uint32_t shard) const noexcept {
    return count_events_before(step_count, shard);
  }
  // Locates the longest start of the nonempty `range` that is in one step of one shard.
  [[nodiscard]] ShardLocation locate_events(EventRange range) const noexcept;

  friend bool operator==(const ShardLayout&, const ShardLayout&) = default;
};

struct ShardManifest {
  ShardLayout layout;
  std::uint32_t host_count = 1;  // If it is greater, the directory is the share of `host`, and lacks most shards.
  std::uint32_t host = 0;
  EventSummary summary;
  std::shared_ptr<const StoredMetadata> metadata{};
};

// Whether a file that begins with `start` is a shard or a manifest.
[[nodiscard]] bool is_shard_file(std::string_view start) noexcept;
[[nodiscard]] std::filesystem::path get_shard_path(const std::filesystem::path& directory, std::uint32_t shard);
[[nodiscard]] std::filesystem::path get_manifest_path(const std::filesystem::path& directory);

// `path` is the manifest of `directory`, or a copy of it.
[[nodiscard]] ShardManifest read_manifest_file(const std::filesystem::path& path,
                                               const std::filesystem::path& directory);
// Checks that the file is `shard` of the input of `manifest`, and has the right size.
[[nodiscard]] std::unique_ptr<EventFile> open_shard(const std::filesystem::path& directory,
                                                    const ShardManifest& manifest, std::uint32_t shard);

// For ascending reads in one process. A shard is opened and checked whenever a chunk of it is loaded.
class ShardReader final : public EventReader {
 public:
  explicit ShardReader(const std::filesystem::path& directory);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return manifest_.summary; }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return manifest_.layout.step_count;
  }

 private:
  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] const StoredMetadata* get_stored_metadata() const noexcept override { return manifest_.metadata.get(); }

  std::filesystem::path directory_;
  ShardManifest manifest_;
  std::unordered_map<std::uint32_t, EventBuffer> buffers_;  // By shard.
};

}  // namespace rankscan::replay
