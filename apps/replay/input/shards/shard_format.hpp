// A directory of shards: a manifest, and for each rank one file with that rank's events of all steps, in order.
// docs/binary-format.md specifies the format. The functions throw InputError or std::system_error.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/segment_file.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

inline constexpr std::array<char, 8> kManifestMagic{'\x89', 'R', 'S', 'M', 'A', 'N', '\r', '\n'};
inline constexpr std::array<char, 8> kShardMagic{'\x89', 'R', 'S', 'S', 'H', 'D', '\r', '\n'};
inline constexpr std::uint32_t kShardFormatVersion = 8;  // Also of the manifest.
inline constexpr std::uint32_t kMaxShardCount = 1 << 20;
inline constexpr std::uint32_t kMaxCopyCount = 16;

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
  // The indices within `shard` of its events in the steps that overlap `range`, which may be empty.
  [[nodiscard]] EventRange find_shard_range(EventRange range, std::uint32_t shard) const noexcept;
  // The shards, ascending, that hold the events of `rank` in a job with the same steps and `rank_count` ranks.
  [[nodiscard]] std::vector<std::uint32_t> list_rank_shards(std::uint64_t rank_count, std::uint64_t rank) const;

  friend bool operator==(const ShardLayout&, const ShardLayout&) = default;
};

// The shards that a directory holds: those of which list_default_copy_hosts gives `host` a copy.
struct ShardSelection {
  std::uint32_t host_count = 1;  // A single host has all shards.
  std::uint32_t host = 0;
  std::uint32_t copy_count = 1;  // At most host_count.

  [[nodiscard]] bool is_host_share() const noexcept { return host_count > 1; }
  [[nodiscard]] std::vector<std::uint32_t> list_shards(std::uint64_t shard_count) const;
  // The hosts that store `shard`.
  [[nodiscard]] std::vector<int> list_hosts(std::uint64_t shard_count, std::uint32_t shard) const;
};

struct ShardManifest {
  ShardLayout layout;
  ShardSelection selection;
  EventSummary summary;
  std::shared_ptr<const StoredMetadata> metadata{};  // Of a manifest that was read.
};

struct ShardIdentity {
  std::uint32_t shard = 0;
  ShardLayout layout;
  std::uint64_t input_id = 0;  // See get_input_id.

  friend bool operator==(const ShardIdentity&, const ShardIdentity&) = default;
};

// A body as in segment_file.hpp follows it.
struct ShardHeader {
  FormatPrefix format{kShardMagic, kShardFormatVersion};
  std::uint32_t shard = 0;
  ShardLayout layout;
  std::uint64_t input_id = 0;
  std::uint64_t annotation_id = 0;  // See get_annotation_id.
  SegmentLayout segments{};
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(ShardHeader) == 96);

// Conversions of equal events have interchangeable shards, but their annotations are comparable only if this is equal.
[[nodiscard]] std::uint64_t get_annotation_id(const InputMetadata& metadata);

// Whether a file that begins with `start` is a shard or a manifest.
[[nodiscard]] bool is_shard_file(std::string_view start) noexcept;
[[nodiscard]] std::filesystem::path get_shard_path(const std::filesystem::path& directory, std::uint32_t shard);
[[nodiscard]] std::filesystem::path get_manifest_path(const std::filesystem::path& directory);

// Fails unless `identity`, which is that of `file`, is `shard` of the input of `manifest`.
void check_shard_identity(const File& file, const ShardIdentity& identity, const ShardManifest& manifest,
                          std::uint32_t shard);
// Both open a shard of any version, after checking its identity and its size.
[[nodiscard]] std::unique_ptr<EventFile> open_shard_file(std::shared_ptr<File> file, const ShardManifest& manifest,
                                                         std::uint32_t shard);
[[nodiscard]] std::unique_ptr<EventFile> open_shard(const std::filesystem::path& directory,
                                                    const ShardManifest& manifest, std::uint32_t shard);
// Fails if `file` is a shard with the annotations of a conversion with another `annotation_id`.
void check_annotation_id(const File& file, std::uint64_t annotation_id);

// Creates the manifest and synchronises it, which completes the directory.
void write_manifest(const std::filesystem::path& directory, const ShardManifest& manifest,
                    const InputMetadata& metadata);
[[nodiscard]] ShardManifest read_manifest(const std::filesystem::path& directory);
// `path` is a copy of the manifest of `directory`.
[[nodiscard]] ShardManifest read_manifest_file(const std::filesystem::path& path,
                                               const std::filesystem::path& directory);

}  // namespace rankscan::replay
