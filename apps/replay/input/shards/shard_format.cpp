#include "replay/input/shards/shard_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "base/copy_placement.hpp"
#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/input_tables.hpp"
#include "replay/input/input_error.hpp"
#include "replay/migration/legacy_shards.hpp"

namespace rankscan::replay {
namespace {

// The tables of input_tables.hpp follow it.
struct ManifestHeader {
  FormatPrefix format{kManifestMagic, kShardFormatVersion};
  ShardSelection selection;
  ShardLayout layout;
  std::uint64_t fingerprint = 0;
  std::uint64_t file_bytes = 0;
  std::uint64_t header_checksum = 0;
};
static_assert(sizeof(ManifestHeader) == 72);

ShardManifest read_current_manifest(const std::shared_ptr<File>& file) {
  const auto header = read_header<ManifestHeader>(*file);
  check_file_size(*file, header.file_bytes);
  InputTables tables = open_input_tables(file, sizeof(header), header.fingerprint);
  return {header.layout,
          header.selection,
          {header.layout.event_count, header.fingerprint, std::move(tables.book_names)},
          std::move(tables.metadata)};
}

bool has_current_version(const File& shard_file) {
  return read_format_version(shard_file, ShardHeader().format) == kShardFormatVersion;
}

// Ranks divide a step as steps divide the events, so this partition's "steps" are the parts of one step.
Partition divide_step(std::uint64_t step_length, std::uint64_t part_count) { return {step_length, part_count}; }

std::uint64_t get_part_length(std::uint64_t step_length, std::uint64_t part_count, std::uint64_t part) {
  const Partition parts = divide_step(step_length, part_count);
  return parts.get_step_begin(part + 1) - parts.get_step_begin(part);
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

EventRange ShardLayout::find_shard_range(EventRange range, std::uint32_t shard) const noexcept {
  if (range.begin >= range.end) return {};
  const Partition partition = get_partition();
  return {count_events_before(partition.find_step(range.begin), shard),
          count_events_before(partition.find_step(range.end - 1) + 1, shard)};
}

std::vector<std::uint32_t> ShardLayout::list_rank_shards(std::uint64_t rank_count, std::uint64_t rank) const {
  std::vector<std::uint32_t> shards;
  for (const std::uint64_t step_length : {event_count / step_count, (event_count + step_count - 1) / step_count}) {
    const Partition rank_parts = divide_step(step_length, rank_count);
    const Partition shard_parts = divide_step(step_length, shard_count);
    for (std::uint64_t index = rank_parts.get_step_begin(rank); index < rank_parts.get_step_begin(rank + 1);
         index = shard_parts.get_step_begin(shards.back() + 1)) {
      shards.push_back(static_cast<std::uint32_t>(shard_parts.find_step(index)));
    }
  }
  if (rank_count == shard_count) {
    shards.push_back(static_cast<std::uint32_t>(rank));  // Even if it has no events.
  }
  std::sort(shards.begin(), shards.end());
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
  return shards;
}

std::vector<int> ShardSelection::list_hosts(std::uint64_t shard_count, std::uint32_t shard) const {
  return list_default_copy_hosts(static_cast<int>(shard_count), static_cast<int>(host_count), static_cast<int>(shard),
                                 static_cast<int>(copy_count));
}

std::vector<std::uint32_t> ShardSelection::list_shards(std::uint64_t shard_count) const {
  std::vector<std::uint32_t> shards;
  for (std::uint32_t shard = 0; shard < shard_count; ++shard) {
    if (std::ranges::count(list_hosts(shard_count, shard), static_cast<int>(host)) != 0) {
      shards.push_back(shard);
    }
  }
  return shards;
}

bool is_shard_file(std::string_view start) noexcept {
  return start.starts_with({kShardMagic.data(), kShardMagic.size()}) ||
         start.starts_with({kManifestMagic.data(), kManifestMagic.size()});
}

std::filesystem::path get_shard_path(const std::filesystem::path& directory, std::uint32_t shard) {
  return directory / fmt::format("shard-{:05}", shard);
}

std::filesystem::path get_manifest_path(const std::filesystem::path& directory) { return directory / "manifest"; }

std::uint64_t get_annotation_id(const InputMetadata& metadata) {
  // Each host may have the source files under another path.
  const std::uint64_t hash = hash_bytes(encode_fields(metadata.key_column_names), metadata.source_files.size());
  return hash_bytes(encode_fields(metadata.kept_column_names), hash);
}

void check_annotation_id(const File& file, std::uint64_t annotation_id) {
  if (has_current_version(file) && read_header<ShardHeader>(file).annotation_id != annotation_id) {
    throw InputError(
        fmt::format("{} was converted from other files or with other key or kept columns than its "
                    "manifest; copy or convert it again",
                    file.get_name()));
  }
}

void check_shard_identity(const File& file, const ShardIdentity& identity, const ShardManifest& manifest,
                          std::uint32_t shard) {
  const ShardIdentity expected{shard, manifest.layout, get_input_id(manifest.summary)};
  const auto describe_shard = [](const ShardIdentity& value) {
    return fmt::format("shard {} of {} for {} events in {} steps, of input {:016x}", value.shard,
                       value.layout.shard_count, value.layout.event_count, value.layout.step_count, value.input_id);
  };
  if (identity != expected) {
    throw InputError(fmt::format("{} is a foreign shard: it is {}, but the manifest needs {}", file.get_name(),
                                 describe_shard(identity), describe_shard(expected)));
  }
}

std::unique_ptr<EventFile> open_shard_file(std::shared_ptr<File> file, const ShardManifest& manifest,
                                           std::uint32_t shard) {
  if (!has_current_version(*file)) return open_legacy_shard(std::move(file), manifest, shard);
  const auto header = read_header<ShardHeader>(*file);
  check_shard_identity(*file, {header.shard, header.layout, header.input_id}, manifest, shard);
  check_segment_layout(*file, header.segments);
  if (header.segments.event_count != manifest.layout.count_events(shard)) {
    throw_corrupt(*file, "its event count contradicts its steps");
  }
  check_file_size(*file, header.segments.get_end_offset());
  return std::make_unique<SegmentFile>(std::move(file), header.segments, manifest.summary.book_names.size());
}

std::unique_ptr<EventFile> open_shard(const std::filesystem::path& directory, const ShardManifest& manifest,
                                      std::uint32_t shard) {
  const std::filesystem::path path = get_shard_path(directory, shard);
  try {
    return open_shard_file(std::make_shared<File>(File::open_for_reading(path)), manifest, shard);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_such_file_or_directory) {
      throw;
    }
  }
  const ShardSelection& selection = manifest.selection;
  throw InputError(fmt::format("the shard {} is missing; the directory was written for --ranks {} --steps {}{}",
                               path.string(), manifest.layout.shard_count, manifest.layout.step_count,
                               selection.is_host_share()
                                   ? fmt::format(" --nodes {} --node-rank {}", selection.host_count, selection.host)
                                   : ""));
}

void write_manifest(const std::filesystem::path& directory, const ShardManifest& manifest,
                    const InputMetadata& metadata) {
  File file = File::create_new(get_manifest_path(directory));
  ManifestHeader header{
      .selection = manifest.selection, .layout = manifest.layout, .fingerprint = manifest.summary.fingerprint};
  header.file_bytes = write_input_tables(file, sizeof(header), header.fingerprint, metadata);
  write_header(file, header);
  file.sync();
  sync_parent_directory(get_manifest_path(directory));
}

ShardManifest read_manifest(const std::filesystem::path& directory) {
  if (!std::filesystem::exists(get_manifest_path(directory))) {
    throw InputError(
        fmt::format("{} has no manifest, so it is not a complete directory of shards; write one with `rankscan convert "
                    "--ranks`, or list the trade files themselves",
                    directory.string()));
  }
  return read_manifest_file(get_manifest_path(directory), directory);
}

ShardManifest read_manifest_file(const std::filesystem::path& path, const std::filesystem::path& directory) {
  const auto file = std::make_shared<File>(File::open_for_reading(path));
  ShardManifest manifest = read_format_version(*file, ManifestHeader().format) == kShardFormatVersion
                               ? read_current_manifest(file)
                               : read_legacy_manifest(file, directory);
  const ShardLayout& layout = manifest.layout;
  const ShardSelection& selection = manifest.selection;
  if (layout.event_count > kMaxEventCount || layout.step_count - 1 >= kMaxStepCount ||
      layout.shard_count - 1 >= kMaxShardCount || selection.host_count > layout.shard_count ||
      selection.host >= selection.host_count ||
      selection.copy_count - 1 >= std::min(selection.host_count, kMaxCopyCount)) {
    throw_corrupt(*file, "a count in the header is out of range");
  }
  return manifest;
}

}  // namespace rankscan::replay
