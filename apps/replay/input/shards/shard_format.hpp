// A directory of shards: a manifest, and for each rank one file with that rank's events of all steps, in order.
// docs/shards.md specifies the format. The functions throw InputError or std::system_error.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/binary/file_section.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

inline constexpr std::array<char, 8> kManifestMagic{'\x89', 'R', 'S', 'M', 'A', 'N', '\r', '\n'};
inline constexpr std::array<char, 8> kShardMagic{'\x89', 'R', 'S', 'S', 'H', 'D', '\r', '\n'};
inline constexpr std::uint32_t kShardFormatVersion = 1;
// Version 2 added the time table, version 3 the copy count, version 4 the properties of the books, version 5 the
// row table, version 6 the row lists, and version 7 the identifier columns.
inline constexpr std::uint32_t kManifestFormatVersion = 7;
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
  FileSection row_table;  // Its location in the manifest that was read.
};

// Zeros follow the header up to this offset, and then the events of the shard, as StoredEvent.
inline constexpr std::uint64_t kShardHeaderBytes = 4096;
static_assert(kShardHeaderBytes % kDirectIoAlignment == 0);

// Rounds the index of a shard's event down to one at which a direct read can begin.
constexpr std::uint64_t align_event_index(std::uint64_t index) noexcept {
  constexpr std::uint64_t kAlignedEventCount = 512;
  static_assert(kAlignedEventCount * sizeof(StoredEvent) % kDirectIoAlignment == 0);
  return index / kAlignedEventCount * kAlignedEventCount;
}

struct ShardHeader {
  std::array<char, 8> magic = kShardMagic;
  std::uint32_t version = kShardFormatVersion;
  std::uint32_t shard = 0;
  ShardLayout layout;
  std::uint64_t input_id = 0;  // See get_input_id.
  // Of the first event's checksum. It is random, so events that an interrupted copy left of another file are invalid.
  std::uint64_t checksum_seed = 0;
  std::uint64_t header_checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(ShardHeader) == 64);

// Whether a file that begins with `start` is a shard or a manifest.
[[nodiscard]] bool is_shard_file(std::string_view start) noexcept;
[[nodiscard]] std::filesystem::path get_shard_path(const std::filesystem::path& directory, std::uint32_t shard);
[[nodiscard]] std::filesystem::path get_manifest_path(const std::filesystem::path& directory);
[[nodiscard]] std::filesystem::path get_row_list_path(const std::filesystem::path& directory, RowListKind kind);

// Sets the checksum of `header`, and writes it.
void write_shard_header(File& file, ShardHeader header);
// Returns the header, after checking that `file` is `shard` of the input of `manifest`, and has the right size.
[[nodiscard]] ShardHeader read_shard_header(const File& file, const ShardManifest& manifest, std::uint32_t shard);

struct OpenShard {
  File file;
  std::uint64_t checksum_seed = 0;

  [[nodiscard]] EventArray get_events(const ShardManifest& manifest) const noexcept {
    return {file, kShardHeaderBytes, checksum_seed, manifest.summary.book_names.size()};
  }
};

// Makes the checks of read_shard_header.
[[nodiscard]] OpenShard open_shard(const std::filesystem::path& directory, const ShardManifest& manifest,
                                   std::uint32_t shard);

// Creates the manifest and synchronises it, which completes the directory.
void write_manifest(const std::filesystem::path& directory, const ShardManifest& manifest,
                    std::span<const std::byte> row_table);
[[nodiscard]] ShardManifest read_manifest(const std::filesystem::path& directory);
[[nodiscard]] ShardManifest read_manifest_file(const std::filesystem::path& path);

}  // namespace rankscan::replay
