#include "storage/migration/version_1.hpp"

#include <fmt/core.h>

#include <stdexcept>

#include "storage/catalog/directory_validator.hpp"
#include "storage/format/part_format.hpp"

namespace rankscan::storage {
namespace {

struct CheckpointHeader {
  std::array<char, 8> magic = kCheckpointMagic;
  std::uint64_t version = 1;
  Version1Identity identity{};
  std::uint64_t step = 0;
};

}  // namespace

std::uint64_t sum_version_1_checksums(std::span<const std::byte> records, std::uint64_t first_record_index) noexcept {
  std::uint64_t sum = 0;
  for (; records.size() >= kVersion1RecordBytes; records = records.subspan(kVersion1RecordBytes))
    sum += compute_checksum(records.first(kVersion1RecordBytes), first_record_index++);
  return sum;
}

std::optional<Version1Run> read_version_1_run(const Directory& directory) {
  if (const std::optional<std::vector<std::byte>> content = directory.read_file(kVersion1CheckpointName)) {
    CheckpointHeader header;
    std::optional<Checkpoint> checkpoint = decode_checkpoint_with_header(*content, header);
    if (!checkpoint) {
      throw std::runtime_error(fmt::format("{} is not a valid checkpoint. Delete it and resume the run to recompute it",
                                           directory.get_path(kVersion1CheckpointName)));
    }
    return Version1Run{header.identity, std::move(checkpoint)};
  }
  for (const std::string& name : directory.list_files()) {
    const std::optional<DirectoryFile> file = parse_part_name(name) ? directory.open_file(name) : std::nullopt;
    Version1PartHeader header;
    if (file && file->read_at(0, std::as_writable_bytes(std::span(&header, 1))) == sizeof(header) &&
        header.is_valid()) {
      return Version1Run{header.identity};
    }
  }
  return std::nullopt;
}

void migrate_version_1_run(const Directory& directory, const Version1Run& run, Manifest manifest) {
  manifest.version_1_parts = run.get_parts();
  manifest.needs_commit_record = false;
  // An earlier release may have migrated the other directories of the run.
  manifest.run_id = manifest.identity_id;
  check_files_belong_to_run(directory, directory.list_files(), manifest);
  if (run.checkpoint)
    CheckpointWriter(directory, manifest.run_id, manifest.step_count).ensure_checkpoint(*run.checkpoint);
  publish_manifest(directory, manifest);
}

}  // namespace rankscan::storage
