#include "storage/catalog/directory_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <stdexcept>

#include "storage/format/checkpoint_file.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/migration/version_1.hpp"

namespace rankscan::storage {
namespace {

constexpr std::string_view kUnusedMarkerName = "unused";

bool has_last_checkpoint(const Directory& directory, const Manifest& manifest) {
  const std::optional<Checkpoint> checkpoint =
      find_checkpoint(directory, manifest.run_id, manifest.step_count).checkpoint;
  return checkpoint && checkpoint->step == manifest.step_count;
}

// A host that loses its ranks during the commit can have the record without the last checkpoint.
bool has_complete_commit(const Directory& directory) {
  const auto is_commit_name = [](const std::string& name) { return parse_commit_name(name).has_value(); };
  if (std::ranges::none_of(directory.list_files(), is_commit_name)) return false;
  const std::optional<Manifest> manifest = read_manifest(directory);
  return !manifest || has_last_checkpoint(directory, *manifest);
}

// Returns the checksums of `ranges`, from the intact extents of their file. A replaced process may have extended it.
std::vector<std::uint64_t> hash_ranges(PartReader reader, const Manifest& manifest,
                                       std::span<const CommittedRange> ranges) {
  DeviceBuffer buffer;
  reader.bypass_page_cache(buffer);
  std::vector<std::uint64_t> checksums(ranges.size());
  while (const std::optional<StoredBlock> block = reader.read_next_block()) {
    if (!block->belongs_to(manifest)) continue;
    const auto range = std::ranges::find_if(ranges, [&](const CommittedRange& candidate) {
      return candidate.partition == block->header.partition &&
             candidate.partition_count == block->header.partition_count &&
             candidate.first_step <= block->get_steps().begin && block->get_steps().end <= candidate.end_step;
    });
    if (range == ranges.end()) continue;
    std::uint64_t step = block->header.first_step;
    for (const Extent& extent : reader.read_index(*block)) {
      if (reader.verify_extent(*block, extent)) checksums[range - ranges.begin()] += hash_extent(step, extent);
      ++step;
    }
  }
  return checksums;
}

}  // namespace

void flush_stored_files(const Directory& directory, bool includes_output) {
  for (const std::string& name : directory.list_files()) {
    if (name == kManifestName || name == kVersion1CheckpointName ||
        parse_checkpoint_name(name, CheckpointKind::kSnapshot) || (includes_output && parse_part_name(name))) {
      run_if_permitted([&] { directory.flush_file(name); });
    }
  }
}

void update_unused_marker(const Directory& directory, bool has_ranks) {
  if (!has_ranks && !has_complete_commit(directory)) {
    // A slow fsync would delay the host's exit, and the loss of the marker costs only a needless report.
    directory.create_temporary();
    static_cast<void>(directory.create_file(kUnusedMarkerName));
  } else if (directory.read_status(kUnusedMarkerName)) {
    directory.remove_file(kUnusedMarkerName);
  }
}

bool is_unused_directory(const Directory& directory) {
  return directory.read_status(kUnusedMarkerName) && !has_complete_commit(directory);
}

std::size_t check_committed_directory(const Directory& directory) {
  flush_stored_files(directory, false);
  const std::optional<Manifest> manifest = read_manifest(directory);
  if (!manifest) throw std::runtime_error(directory.get_path(kManifestName) + " is missing");
  const std::optional<CommitRecord> record = find_commit_record(directory, manifest->run_id);
  if (!record || !has_last_checkpoint(directory, *manifest)) {
    throw std::runtime_error(fmt::format("{} has no intact {}; resume the run to write it", directory.get_path(),
                                         record ? "checkpoint of the last step" : "commit record"));
  }
  std::map<std::uint64_t, std::string> names;  // By file id.
  for (const std::string& name : directory.list_files()) names[hash_text(name)] = name;
  std::map<std::uint64_t, std::vector<CommittedRange>> ranges_by_file;
  for (const CommittedRange& range : record->ranges) {
    if (range.directory_index == record->directory_index) ranges_by_file[range.file_id].push_back(range);
  }
  std::size_t range_count = 0;
  for (const auto& [file_id, ranges] : ranges_by_file) {
    const bool has_file = names.contains(file_id);
    const std::vector<std::uint64_t> checksums =
        has_file ? hash_ranges({directory, names[file_id]}, *manifest, ranges) : std::vector<std::uint64_t>();
    for (std::size_t index = 0; index < ranges.size(); ++index, ++range_count) {
      if (has_file && checksums[index] == ranges[index].checksum) continue;
      throw std::runtime_error(
          fmt::format("the output of partition {} in steps {} to {} is {} {}; resume the run to restore it",
                      ranges[index].partition, ranges[index].first_step, ranges[index].end_step - 1,
                      has_file ? "truncated or corrupt in" : "missing from",
                      has_file ? directory.get_path(names[file_id]) : directory.get_path()));
    }
  }
  return range_count;
}

}  // namespace rankscan::storage
