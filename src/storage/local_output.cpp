#include "storage/local_output.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

struct DirectoryContent {
  const Directory* directory = nullptr;
  std::optional<CommitRecord> record;
  std::map<std::uint64_t, std::string> part_names{};  // By file id.
};

// Sequence numbers order only the records of one directory. Files are matched by their names, so that they may have
// been copied from several directories into one.
const CommitRecord* select_record(std::span<const DirectoryContent> contents) {
  std::set<std::uint64_t> file_ids;
  for (const DirectoryContent& content : contents) {
    for (const auto& [file_id, name] : content.part_names) file_ids.insert(file_id);
  }
  const CommitRecord* selected = nullptr;
  std::uint64_t max_extent_count = 0;
  for (const DirectoryContent& content : contents) {
    if (!content.record || (selected != nullptr && content.record->ranges == selected->ranges)) continue;
    std::uint64_t extent_count = 0;
    for (const CommittedRange& range : content.record->ranges) {
      if (file_ids.contains(range.file_id)) extent_count += range.end_step - range.first_step;
    }
    if (selected == nullptr ||
        std::tie(extent_count, content.record->ranges) > std::tie(max_extent_count, selected->ranges)) {
      selected = &*content.record;
      max_extent_count = extent_count;
    }
  }
  return selected;
}

// No commit record vouches for the file, so the blocks that add steps are verified.
void add_intact_blocks(const Directory& directory, const std::string& name, const Manifest& manifest,
                       StepsByPartition& stored_steps) {
  PartReader reader(directory, name);
  while (const std::optional<StoredBlock> block = reader.read_next_block()) {
    if (block->header.step_count == 0 || !block->belongs_to(manifest)) continue;
    StepSet& steps = stored_steps[{block->header.partition_count, block->header.partition}];
    if (!steps.contains(block->get_steps()) && !reader.read_intact_extents(*block).empty())
      steps.insert(block->get_steps());
  }
}

}  // namespace

std::optional<LocalOutput> find_local_output(std::span<const Directory> directories, const SavedRun& run) {
  const Manifest& manifest = run.manifest;
  std::vector<DirectoryContent> contents;
  visit_readable_directories(directories, [&](const Directory& directory) {
    DirectoryContent content{&directory, std::nullopt};
    if (!run.other_attempt_indices.contains(&directory - directories.data()))
      content.record = find_commit_record(directory, manifest.run_id);
    for (std::string& name : directory.list_files()) {
      if (parse_part_name(name)) content.part_names.emplace(hash_text(name), std::move(name));
    }
    contents.push_back(std::move(content));
  });
  const CommitRecord* const record = select_record(contents);
  if (record == nullptr) return std::nullopt;

  // The record describes a file only in its own directory. Another one can have an earlier attempt's file of that name.
  using FileKey = std::pair<std::uint64_t, std::uint64_t>;  // The directory's index and the file's id.
  std::set<FileKey> listed_keys;
  for (const CommittedRange& range : record->ranges) listed_keys.emplace(range.directory_index, range.file_id);
  std::map<FileKey, std::uint64_t> file_sizes;  // Of the described files.
  std::vector<std::pair<const Directory*, const std::string*>> other_files;
  for (const DirectoryContent& content : contents) {
    const bool has_record = content.record && content.record->ranges == record->ranges;
    for (const auto& [file_id, name] : content.part_names) {
      const FileKey key{has_record ? content.record->directory_index : 0, file_id};
      if (has_record && listed_keys.contains(key)) {
        file_sizes[key] = std::max(file_sizes[key], PartReader(*content.directory, name).get_byte_count());
      } else {
        other_files.emplace_back(content.directory, &name);
      }
    }
  }

  LocalOutput output{*record};
  std::uint64_t byte_count = 0;
  std::uint64_t extent_count = 0;
  for (const CommittedRange& range : record->ranges) {
    const auto file = file_sizes.find({range.directory_index, range.file_id});
    if (file == file_sizes.end()) continue;
    output.steps[{range.partition_count, range.partition}].insert({range.first_step, range.end_step});
    byte_count += std::exchange(file->second, 0);
    extent_count += range.end_step - range.first_step;
  }
  output.mean_extent_bytes += byte_count / std::max<std::uint64_t>(extent_count, 1);
  for (const auto& file : other_files)
    run_if_permitted([&] { add_intact_blocks(*file.first, *file.second, manifest, output.steps); });
  return output;
}

bool has_all_output(std::span<const Directory> directories, const Manifest& manifest, std::uint64_t end_step) {
  StepsByPartition stored_steps;
  visit_readable_directories(directories, [&](const Directory& directory) {
    for (const std::string& name : directory.list_files()) {
      if (parse_part_name(name)) run_if_permitted([&] { add_intact_blocks(directory, name, manifest, stored_steps); });
    }
  });
  std::map<std::uint32_t, std::pair<std::uint32_t, StepSet>> layouts;  // The partitions found, and their gaps.
  for (const auto& [key, steps] : stored_steps) {
    auto& [found_count, gaps] = layouts[key.first];
    ++found_count;
    gaps.insert(steps.get_complement(end_step));
  }
  StepSet complete_steps;
  for (const auto& [partition_count, layout] : layouts) {
    if (layout.first == partition_count) complete_steps.insert(layout.second.get_complement(end_step));
  }
  return complete_steps.count_steps() == end_step;
}

}  // namespace rankscan::storage
