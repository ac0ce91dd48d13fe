#include "replay/migration/legacy_shards.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/input_error.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_events.hpp"
#include "replay/migration/legacy_tables.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

constexpr FormatPrefix kLatestManifestFormat{{'\x89', 'R', 'S', 'M', 'A', 'N', '\r', '\n'}, 7};
constexpr FormatPrefix kShardFormat{{'\x89', 'R', 'S', 'S', 'H', 'D', '\r', '\n'}, 1};
constexpr std::uint32_t kMaxShardCount = 1 << 20;
constexpr std::uint32_t kMaxCopyCount = 16;
constexpr std::uint64_t kMaxBufferedEventCount = 2 << 20;  // Of a reader.
constexpr std::uint64_t kMaxChunkEventCount = 4096;

// The symbol table, the time table (from version 2), the trailer (3) and the row table (5) follow it.
struct LegacyManifestHeader {
  FormatPrefix format;
  std::uint32_t symbol_table_bytes = 0;
  ShardLayout layout;
  std::uint64_t fingerprint = 0;
  std::uint32_t host_count = 1;
  std::uint32_t host = 0;
  std::uint64_t symbol_table_checksum = 0;
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(LegacyManifestHeader) == 72);

struct ManifestTrailer {
  std::uint64_t copy_count = 0;
  std::uint64_t checksum = 0;  // Of copy_count.
};

// Zeros follow it up to kEventOffset.
struct LegacyShardHeader {
  FormatPrefix format;
  std::uint32_t shard = 0;
  ShardLayout layout;
  std::uint64_t input_id = 0;
  std::uint64_t checksum_seed = 0;
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(LegacyShardHeader) == 64);
constexpr std::uint64_t kEventOffset = 4096;

BlockList open_amount_file(const std::filesystem::path& path, const BlockDigest& digest) {
  if (!path_exists(path)) {
    throw InputError(
        fmt::format("{} is missing; copy it together with the shards, or convert the input again", path.string()));
  }
  auto file = std::make_shared<File>(File::open_for_reading(path));
  check_file_size(*file, digest.byte_count);
  return {std::move(file), 0, digest};
}

// Ranks divide a step as steps divide the events, so this partition's "steps" are the parts of one step.
Partition divide_step(std::uint64_t step_length, std::uint64_t part_count) { return {step_length, part_count}; }

std::uint64_t get_part_length(std::uint64_t step_length, std::uint64_t part_count, std::uint64_t part) {
  const Partition parts = divide_step(step_length, part_count);
  return parts.get_step_begin(part + 1) - parts.get_step_begin(part);
}

void check_shard_identity(const File& file, const LegacyShardHeader& header, const ShardManifest& manifest,
                          std::uint32_t shard) {
  const LegacyShardHeader expected{kShardFormat, shard, manifest.layout, get_input_id(manifest.summary)};
  const auto describe_shard = [](const LegacyShardHeader& value) {
    return fmt::format("shard {} of {} for {} events in {} steps, of input {:016x}", value.shard,
                       value.layout.shard_count, value.layout.event_count, value.layout.step_count, value.input_id);
  };
  if (header.shard != shard || header.layout != expected.layout || header.input_id != expected.input_id) {
    throw InputError(fmt::format("{} is a foreign shard: it is {}, but the manifest needs {}", file.get_name(),
                                 describe_shard(header), describe_shard(expected)));
  }
}

File open_shard_file(const std::filesystem::path& path, const ShardManifest& manifest) try {
  return File::open_for_reading(path);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  throw InputError(fmt::format(
      "the shard {} is missing; the directory was written for --ranks {} --steps {}{}", path.string(),
      manifest.layout.shard_count, manifest.layout.step_count,
      manifest.host_count > 1 ? fmt::format(" --nodes {} --node-rank {}", manifest.host_count, manifest.host) : ""));
}

}  // namespace

// A step has one of two lengths, and so has a shard's part of it.
std::uint64_t ShardLayout::count_events_before(std::uint64_t step, std::uint32_t shard) const noexcept {
  const std::uint64_t short_length = event_count / step_count;
  const std::uint64_t long_step_count = get_partition().get_step_begin(step) - step * short_length;
  return (step - long_step_count) * get_part_length(short_length, shard_count, shard) +
         long_step_count * get_part_length(short_length + 1, shard_count, shard);
}

ShardLocation ShardLayout::locate_events(EventRange range) const noexcept {
  const Partition partition = get_partition();
  const std::uint64_t step = partition.find_step(range.begin);
  const std::uint64_t step_begin = partition.get_step_begin(step);
  const Partition parts = divide_step(partition.get_step_begin(step + 1) - step_begin, shard_count);
  const auto shard = static_cast<std::uint32_t>(parts.find_step(range.begin - step_begin));
  const std::uint64_t part_begin = step_begin + parts.get_step_begin(shard);
  const std::uint64_t part_end = step_begin + parts.get_step_begin(shard + 1);
  const std::uint64_t begin = count_events_before(step, shard) + (range.begin - part_begin);
  return {shard, {begin, begin + (std::min(range.end, part_end) - range.begin)}};
}

bool is_shard_file(std::string_view start) noexcept {
  const auto has_magic = [&](const FormatPrefix& format) {
    return start.starts_with({format.magic.data(), format.magic.size()});
  };
  return has_magic(kShardFormat) || has_magic(kLatestManifestFormat);
}

std::filesystem::path get_shard_path(const std::filesystem::path& directory, std::uint32_t shard) {
  return directory / fmt::format("shard-{:05}", shard);
}

std::filesystem::path get_manifest_path(const std::filesystem::path& directory) { return directory / "manifest"; }

ShardManifest read_manifest_file(const std::filesystem::path& path, const std::filesystem::path& directory) {
  const auto file = std::make_shared<File>(File::open_for_reading(path));
  const std::uint32_t version = read_format_version(*file, kLatestManifestFormat);
  const auto header = read_header<LegacyManifestHeader>(*file);
  const ShardLayout& layout = header.layout;
  if (layout.event_count > kMaxEventCount || layout.step_count - 1 >= kMaxStepCount ||
      layout.shard_count - 1 >= kMaxShardCount || header.host_count > layout.shard_count ||
      header.host >= header.host_count) {
    throw_corrupt(*file, "a count in the header is out of range");
  }
  EventSummary summary{
      header.layout.event_count, header.fingerprint,
      read_legacy_symbols(*file, sizeof(header), header.symbol_table_bytes, header.symbol_table_checksum)};
  auto metadata = std::make_shared<LegacyMetadata>(file, summary);
  std::uint64_t offset = sizeof(header) + header.symbol_table_bytes;
  if (version >= 2) offset = metadata->load_time_table(offset, version);
  if (version >= 3) {
    ManifestTrailer trailer;
    read_exactly(*file, offset, std::as_writable_bytes(std::span(&trailer, 1)));
    if (trailer.checksum != hash_object(trailer.copy_count) || trailer.copy_count > kMaxCopyCount) {
      throw_corrupt(*file, "the copy count is invalid");
    }
    offset += sizeof(trailer);
  }
  if (version >= 5)
    offset = metadata->locate_row_table(offset, std::bind_front(open_amount_file, directory / "amounts"));
  check_file_size(*file, offset);
  return {layout, header.host_count, header.host, std::move(summary), std::move(metadata)};
}

std::unique_ptr<EventFile> open_shard(const std::filesystem::path& directory, const ShardManifest& manifest,
                                      std::uint32_t shard) {
  auto file = std::make_shared<File>(open_shard_file(get_shard_path(directory, shard), manifest));
  std::ignore = read_format_version(*file, kShardFormat);
  const auto header = read_header<LegacyShardHeader>(*file);
  check_shard_identity(*file, header, manifest, shard);
  check_file_size(*file, kEventOffset + manifest.layout.count_events(shard) * sizeof(CanonicalEvent));
  return std::make_unique<LegacyEventArray>(std::move(file), kEventOffset, header.checksum_seed,
                                            manifest.summary.book_names.size());
}

ShardReader::ShardReader(const std::filesystem::path& directory)
    : directory_(directory), manifest_(read_manifest_file(get_manifest_path(directory), directory)) {}

std::span<const Event> ShardReader::read_valid_range(EventRange range) {
  const ShardLayout& layout = manifest_.layout;
  const auto [shard, shard_range] = layout.locate_events(range);
  EventBuffer& buffer = buffers_[shard];
  if (!buffer.contains_event(shard_range.begin)) {
    const std::uint64_t chunk_event_count = std::min(kMaxBufferedEventCount / layout.shard_count, kMaxChunkEventCount);
    buffer.load_events(
        *open_shard(directory_, manifest_, shard),
        {shard_range.begin, std::min(shard_range.begin + chunk_event_count, layout.count_events(shard))});
  }
  return buffer.get_events(shard_range);
}

}  // namespace rankscan::replay
