#include "replay/migration/legacy_shards.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_events.hpp"
#include "replay/migration/legacy_tables.hpp"

namespace rankscan::replay {
namespace {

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

// Manifests without a trailer were written with this many copies.
constexpr std::uint32_t kVersion2CopyCount = 2;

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
  if (!std::filesystem::exists(path)) {
    throw InputError(
        fmt::format("{} is missing; copy it together with the shards, or convert the input again", path.string()));
  }
  auto file = std::make_shared<File>(File::open_for_reading(path));
  check_file_size(*file, digest.byte_count);
  return {std::move(file), 0, digest};
}

}  // namespace

ShardManifest read_legacy_manifest(const std::shared_ptr<File>& file, const std::filesystem::path& directory) {
  const auto header = read_header<LegacyManifestHeader>(*file);
  const std::uint32_t version = header.format.version;
  EventSummary summary{
      header.layout.event_count, header.fingerprint,
      read_legacy_symbols(*file, sizeof(header), header.symbol_table_bytes, header.symbol_table_checksum)};
  auto metadata = std::make_shared<LegacyMetadata>(file, summary);
  std::uint64_t offset = sizeof(header) + header.symbol_table_bytes;
  if (version >= 2) offset = metadata->load_time_table(offset, version);
  ManifestTrailer trailer{std::min(kVersion2CopyCount, header.host_count)};
  if (version >= 3) {
    read_exactly(*file, offset, std::as_writable_bytes(std::span(&trailer, 1)));
    if (trailer.checksum != hash_object(trailer.copy_count) || trailer.copy_count > kMaxCopyCount) {
      throw_corrupt(*file, "the copy count is invalid");
    }
    offset += sizeof(trailer);
  }
  if (version >= 5)
    offset = metadata->locate_row_table(offset, std::bind_front(open_amount_file, directory / "amounts"));
  check_file_size(*file, offset);
  return {header.layout,
          {header.host_count, header.host, static_cast<std::uint32_t>(trailer.copy_count)},
          std::move(summary),
          std::move(metadata)};
}

std::unique_ptr<EventFile> open_legacy_shard(std::shared_ptr<File> file, const ShardManifest& manifest,
                                             std::uint32_t shard) {
  const auto header = read_header<LegacyShardHeader>(*file);
  check_shard_identity(*file, {header.shard, header.layout, header.input_id}, manifest, shard);
  check_file_size(*file, kEventOffset + manifest.layout.count_events(shard) * sizeof(CanonicalEvent));
  return std::make_unique<LegacyEventArray>(std::move(file), kEventOffset, header.checksum_seed,
                                            manifest.summary.book_names.size());
}

}  // namespace rankscan::replay
