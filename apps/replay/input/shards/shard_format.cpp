#include "replay/input/shards/shard_format.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <system_error>

#include "base/copy_placement.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/binary/time_table.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// The symbol table, the time table, the trailer and the row table follow it.
struct ManifestHeader {
  std::array<char, 8> magic = kManifestMagic;
  std::uint32_t version = kManifestFormatVersion;
  std::uint32_t symbol_table_bytes = 0;
  ShardLayout layout;
  std::uint64_t fingerprint = 0;
  std::uint32_t host_count = 1;
  std::uint32_t host = 0;
  std::uint64_t symbol_table_checksum = 0;
  std::uint64_t header_checksum = 0;  // Of the preceding fields.
};
static_assert(sizeof(ManifestHeader) == 72);

struct ManifestTrailer {
  std::uint64_t copy_count = 0;
  std::uint64_t checksum = 0;  // Of copy_count.
};

// Manifests without a trailer were written with this many copies.
constexpr std::uint32_t kVersion2CopyCount = 2;

template <typename Header>
std::uint64_t hash_header(const Header& header) {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, header_checksum)));
}

template <typename Header>
void write_header(File& file, Header header) {
  header.header_checksum = hash_header(header);
  file.write_at(0, std::as_bytes(std::span(&header, 1)));
}

template <typename Header>
Header read_header(const File& file) {
  Header header;
  read_exactly(file, 0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.magic == Header().magic && (header.version == 0 || header.version > Header().version)) {
    throw InputError(fmt::format("{} has format version {}, expected 1 to {}; convert it again", file.get_name(),
                                 header.version, Header().version));
  }
  if (header.magic != Header().magic || header.header_checksum != hash_header(header)) {
    throw_corrupt(file, "the header is invalid");
  }
  return header;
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

std::filesystem::path get_row_list_path(const std::filesystem::path& directory, RowListKind kind) {
  return directory / (kind == kAmountList ? "amounts" : "identifiers");
}

void write_shard_header(File& file, ShardHeader header) { write_header(file, header); }

ShardHeader read_shard_header(const File& file, const ShardManifest& manifest, std::uint32_t shard) {
  const auto header = read_header<ShardHeader>(file);
  const auto describe_shard = [](std::uint32_t index, const ShardLayout& layout, std::uint64_t input_id) {
    return fmt::format("shard {} of {} for {} events in {} steps, of input {:016x}", index, layout.shard_count,
                       layout.event_count, layout.step_count, input_id);
  };
  if (header.shard != shard || header.layout != manifest.layout || header.input_id != get_input_id(manifest.summary)) {
    throw InputError(fmt::format("{} is a foreign shard: it is {}, but the manifest needs {}", file.get_name(),
                                 describe_shard(header.shard, header.layout, header.input_id),
                                 describe_shard(shard, manifest.layout, get_input_id(manifest.summary))));
  }
  check_file_size(file, kShardHeaderBytes + manifest.layout.count_events(shard) * sizeof(StoredEvent));
  return header;
}

OpenShard open_shard(const std::filesystem::path& directory, const ShardManifest& manifest, std::uint32_t shard) {
  const std::filesystem::path path = get_shard_path(directory, shard);
  try {
    File file = File::open_for_reading(path);
    const std::uint64_t checksum_seed = read_shard_header(file, manifest, shard).checksum_seed;
    return {std::move(file), checksum_seed};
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
                    std::span<const std::byte> row_table) {
  const std::string table = encode_book_names(manifest.summary.book_names);
  File file = File::create_new(get_manifest_path(directory));
  file.write_at(sizeof(ManifestHeader), std::as_bytes(std::span(table)));
  file.write_at(sizeof(ManifestHeader) + table.size(), encode_time_table(manifest.summary));
  const std::uint64_t copy_count = manifest.selection.copy_count;
  const ManifestTrailer trailer{copy_count, hash_object(copy_count)};
  file.write_at(file.get_size(), std::as_bytes(std::span(&trailer, 1)));
  write_section(file, file.get_size(), manifest.summary.fingerprint, row_table);
  write_header(file, ManifestHeader{.symbol_table_bytes = static_cast<std::uint32_t>(table.size()),
                                    .layout = manifest.layout,
                                    .fingerprint = manifest.summary.fingerprint,
                                    .host_count = manifest.selection.host_count,
                                    .host = manifest.selection.host,
                                    .symbol_table_checksum = compute_symbol_table_checksum(table)});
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
  return read_manifest_file(get_manifest_path(directory));
}

ShardManifest read_manifest_file(const std::filesystem::path& path) {
  const File file = File::open_for_reading(path);
  const auto header = read_header<ManifestHeader>(file);
  const ShardLayout& layout = header.layout;
  if (layout.event_count > kMaxEventCount || layout.step_count - 1 >= kMaxStepCount ||
      layout.shard_count - 1 >= kMaxShardCount || header.host_count > layout.shard_count ||
      header.host >= header.host_count || header.symbol_table_bytes > kMaxSymbolTableBytes) {
    throw_corrupt(file, "a count in the header is out of range");
  }
  EventSummary summary{
      layout.event_count, header.fingerprint,
      read_symbol_table(file, sizeof(header), header.symbol_table_bytes, header.symbol_table_checksum)};
  std::uint64_t offset = sizeof(header) + header.symbol_table_bytes;
  if (header.version >= 2) {
    offset += read_time_table(file, offset, header.version, summary);
  }
  ManifestTrailer trailer{std::min(kVersion2CopyCount, header.host_count)};
  if (header.version >= 3) {
    read_exactly(file, offset, std::as_writable_bytes(std::span(&trailer, 1)));
    if (trailer.checksum != hash_object(trailer.copy_count) ||
        trailer.copy_count - 1 >= std::min(header.host_count, kMaxCopyCount)) {
      throw_corrupt(file, "the copy count is invalid");
    }
    offset += sizeof(trailer);
  }
  FileSection row_table;
  if (header.version >= 5) {
    row_table = locate_section(file, offset, header.fingerprint);
    offset = row_table.offset + row_table.byte_count;
  }
  check_file_size(file, offset);
  return {layout,
          {header.host_count, header.host, static_cast<std::uint32_t>(trailer.copy_count)},
          std::move(summary),
          row_table};
}

}  // namespace rankscan::replay
