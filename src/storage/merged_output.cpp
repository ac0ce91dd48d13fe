#include "storage/merged_output.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <set>
#include <stdexcept>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/local_output.hpp"
#include "system/process_info.hpp"

namespace rankscan::storage {
namespace {

// The limit for the buffers of all files together, unless there are so many that each gets the minimum.
constexpr std::size_t kTotalBufferBytes = std::size_t{64} << 20U;

// Leaves half of the descriptors to the program.
std::size_t get_max_open_file_count() { return get_descriptor_limit() / 2; }

std::string describe_directories(std::span<const Directory> directories) {
  return directories.size() == 1 ? directories.front().get_path()
                                 : fmt::format("the {} directories", directories.size());
}

void merge_manifest(Manifest manifest, Manifest& merged) {
  if (std::tie(manifest.metadata_version, manifest.metadata) > std::tie(merged.metadata_version, merged.metadata)) {
    merged.metadata = std::move(manifest.metadata);
    merged.metadata_version = manifest.metadata_version;
  }
  merged.needs_commit_record = merged.needs_commit_record && manifest.needs_commit_record;
  if (manifest.version_1_parts) merged.version_1_parts = manifest.version_1_parts;
}

// It also sets run.is_finished.
void read_latest_checkpoint(std::span<const Directory> directories, SavedRun& run) {
  std::map<std::uint64_t, std::string> corrupt_paths;  // By step.
  bool is_committed = !run.manifest.needs_commit_record;
  visit_readable_directories(directories, [&](const Directory& directory) {
    if (run.other_attempt_indices.contains(&directory - directories.data())) return;
    CheckpointSearch search = find_checkpoint(directory, run.manifest.run_id, run.manifest.step_count);
    if (!search.corrupt_name.empty()) corrupt_paths[search.corrupt_step] = directory.get_path(search.corrupt_name);
    if (search.checkpoint && (!run.checkpoint || search.checkpoint->step > run.checkpoint->step)) {
      run.checkpoint = std::move(search.checkpoint);
    }
    is_committed = is_committed || find_commit_record(directory, run.manifest.run_id);
  });
  run.is_finished = is_committed && run.checkpoint && run.checkpoint->step == run.manifest.step_count;
  if (!corrupt_paths.empty() && (!run.checkpoint || corrupt_paths.rbegin()->first > run.checkpoint->step)) {
    throw std::runtime_error(
        fmt::format("{} is not a valid checkpoint; resume the run to recompute it", corrupt_paths.rbegin()->second));
  }
}

// An incomplete attempt would let a reader of the local output omit what the directories have of the others.
SavedRun select_attempt(std::span<const Directory> directories, std::vector<SavedRun> runs) {
  const auto get_progress = [](const SavedRun& run) {
    return std::pair(run.is_finished, run.checkpoint ? run.checkpoint->step : 0);
  };
  std::ranges::stable_sort(runs, std::greater(), get_progress);
  for (SavedRun& run : runs) {
    if (run.checkpoint && has_all_output(directories, run.manifest, run.checkpoint->step)) return std::move(run);
  }
  throw std::runtime_error(fmt::format(
      "{} have {} attempts at the run, which other host counts or releases have started, and none is complete; add "
      "the other directories of one attempt, or resume the run with these",
      describe_directories(directories), runs.size()));
}

}  // namespace

void visit_readable_directories(std::span<const Directory> directories,
                                const std::function<void(const Directory&)>& visit) {
  std::size_t failure_count = 0;
  for (const Directory& directory : directories) {
    try {
      visit(directory);
    } catch (const std::system_error&) {
      if (++failure_count == directories.size()) throw;
    }
  }
}

std::optional<SavedRun> read_saved_run(std::span<const Directory> directories) {
  std::optional<Manifest> first_manifest;
  std::map<RunStart::BlockKey, SavedRun> attempts;
  std::map<std::ptrdiff_t, RunStart::BlockKey> keys_by_index;
  std::exception_ptr first_error;
  for (const Directory& directory : directories) {
    std::optional<Manifest> manifest;
    try {
      manifest = read_manifest(directory);
    } catch (const std::runtime_error&) {
      // Every other file carries the run's id, so any intact manifest serves all directories.
      if (!first_error) first_error = std::current_exception();
    }
    if (!manifest) continue;
    if (!first_manifest) first_manifest = manifest;
    check_same_run(*manifest, *first_manifest, directory.get_path());
    if (!manifest->has_program_identity())
      check_same_start(manifest->get_start(), first_manifest->get_start(), *manifest, directory.get_path());
    // A manifest does not tell which parameters identity_id omits, so the later directories are compared with all of
    // them.
    RunIdentity& compared = first_manifest->added_identity;
    if (compared.size() < manifest->identity.size()) compared = manifest->identity;
    const RunStart::BlockKey key = keys_by_index[&directory - directories.data()] =
        manifest->get_start().get_block_key();
    if (!attempts.contains(key)) attempts.emplace(key, SavedRun{*manifest});
    merge_manifest(std::move(*manifest), attempts.at(key).manifest);
  }
  if (attempts.empty() && first_error) std::rethrow_exception(first_error);
  if (attempts.empty()) return std::nullopt;
  std::vector<SavedRun> runs;
  for (auto& [key, run] : attempts) {
    for (const auto& [index, other_key] : keys_by_index) {
      if (other_key != key) run.other_attempt_indices.insert(index);
    }
    read_latest_checkpoint(directories, runs.emplace_back(std::move(run)));
  }
  return runs.size() == 1 ? std::move(runs.front()) : select_attempt(directories, std::move(runs));
}

void check_readable_run(const std::optional<SavedRun>& run, std::span<const Directory> directories,
                        bool allows_partial) {
  if (!run || !run->checkpoint) {
    throw std::runtime_error(fmt::format("there is no {} in {}, so no output is saved",
                                         run ? "checkpoint" : kManifestName, describe_directories(directories)));
  }
  if (!run->is_finished && !allows_partial) {
    const std::string reason =
        run->checkpoint->step < run->manifest.step_count
            ? fmt::format("the run is unfinished; {} of its {} steps are saved", run->checkpoint->step,
                          run->manifest.step_count)
            : fmt::format("the run has no intact commit record in {}", describe_directories(directories));
    throw std::runtime_error(reason + ". Resume it, or read the saved steps with allows_partial (--partial)");
  }
}

MergedOutput::MergedOutput(std::vector<Directory> directories, std::optional<SavedRun> run, bool allows_partial,
                           std::vector<OutputRange> ranges)
    : directories_(std::move(directories)), ranges_(std::move(ranges)) {
  check_readable_run(run, directories_, allows_partial);
  RANKSCAN_ASSERT(run && run->checkpoint);
  checkpoint_ = std::move(*run->checkpoint);
  manifest_ = std::move(run->manifest);
  // After the checkpoint was read, so that the files of a running job are at least as recent.
  open_parts();
}

void MergedOutput::open_parts() {
  const bool selects_partitions = std::ranges::count(ranges_, 0U, &OutputRange::partition_count) == 0;
  std::set<std::uint32_t> partitions;
  for (const OutputRange& range : ranges_) partitions.insert(range.partitions.begin(), range.partitions.end());
  const auto is_any_selected = [&](PartitionGroup group) {
    return !selects_partitions ||
           partitions.lower_bound(group.first_partition) != partitions.lower_bound(group.end_partition);
  };
  visit_readable_directories(directories_, [&](const Directory& directory) {
    for (std::string& name : directory.list_files()) {
      const std::optional<PartName> part = parse_part_name(name);
      if (part && is_any_selected(part->get_partitions())) files_.emplace_back(std::move(name), &directory);
    }
  });
  std::ranges::sort(files_);
  buffer_bytes_ =
      std::max(std::bit_floor(kTotalBufferBytes / std::max<std::size_t>(files_.size(), 1)), kBlockAlignment);
  // Many threads may each read a range.
  const bool reads_to_end = ranges_.size() == 1 && !selects_partitions && ranges_.front().end_step == UINT64_MAX;
  const std::size_t max_open_file_count = reads_to_end ? get_max_open_file_count() : 0;
  for (std::size_t index = 0; index < files_.size(); ++index) {
    const auto add_file = [&] {
      if (parse_part_name(files_[index].first).value_or(PartName()).get_partitions().get_length() > 1)
        return add_segments(index, is_any_selected);
      PartCursor cursor(make_reader(index, index < max_open_file_count));
      // Such a range is a part of the output that one thread reads once, such as a file of an export.
      if (selects_partitions && ranges_.size() == 1) cursor.end_step = ranges_.front().end_step;
      if (const std::optional<StoredBlock> block = cursor.block; block && block->belongs_to(manifest_)) {
        PartitionFiles& parts = layouts_[block->header.partition_count][block->header.partition];
        parts.cursors.push_back(std::move(cursor));
        ++parts.part_file_count;
      }
    };
    if (!run_if_permitted(add_file)) forbidden_path_ = files_[index].second->get_path(files_[index].first);
  }
  for (auto& [partition_count, layout] : layouts_) {
    for (auto& [partition, parts] : layout) {
      std::ranges::sort(parts.later_segments, std::greater(),
                        [](const Segment& segment) { return segment.steps.begin; });
    }
  }
}

PartReader MergedOutput::make_reader(std::size_t file_index, bool keeps_file_open) const {
  return {*files_[file_index].second, files_[file_index].first, buffer_bytes_, keeps_file_open};
}

void MergedOutput::add_segments(std::size_t file_index, const std::function<bool(PartitionGroup)>& is_selected) {
  PartReader reader = make_reader(file_index, true);
  while (const std::optional<StoredBlock> block = reader.read_next_block()) {
    const BlockHeader& header = block->header;
    if (header.step_count == 0 || !block->belongs_to(manifest_) ||
        !is_selected({header.partition, header.partition + 1}))
      continue;
    std::vector<Segment>& segments = layouts_[header.partition_count][header.partition].later_segments;
    if (segments.empty() || segments.back().file_index != file_index ||
        segments.back().end_offset != block->file_offset || segments.back().steps.end > header.first_step) {
      segments.push_back({.file_index = file_index, .begin_offset = block->file_offset, .steps = block->get_steps()});
    }
    segments.back().end_offset = block->file_offset + get_block_bytes(header.payload_bytes, header.step_count);
    segments.back().steps.end = block->get_steps().end;
  }
}

FoundExtent MergedOutput::find_current_extent(PartitionFiles& parts, bool must_be_intact) {
  std::vector<PartCursor>& cursors = parts.cursors;
  for (auto& segments = parts.later_segments; !segments.empty() && segments.back().steps.begin <= step_;
       segments.pop_back()) {
    if (segments.back().steps.end <= step_) continue;
    const auto first_segment = cursors.begin() + static_cast<std::ptrdiff_t>(parts.part_file_count);
    std::for_each(first_segment, cursors.end(), [&](PartCursor& cursor) { cursor.advance_to_step(manifest_, step_); });
    cursors.erase(std::remove_if(first_segment, cursors.end(), [](const PartCursor& cursor) { return !cursor.block; }),
                  cursors.end());
    PartReader reader = make_reader(segments.back().file_index, false);
    reader.select_blocks(segments.back().begin_offset, segments.back().end_offset);
    reader.limit_read_ahead(segments.back().end_offset);
    cursors.emplace_back(std::move(reader));
  }
  return find_extent(cursors, manifest_, step_, must_be_intact);
}

std::uint32_t MergedOutput::count_present_partitions(Layout& layout, bool verifies_extents) {
  std::uint32_t count = 0;
  for (auto& [partition, parts] : layout) {
    if (partition != count || find_current_extent(parts, verifies_extents).reader == nullptr) break;
    ++count;
  }
  return count;
}

void MergedOutput::select_layout() {
  // All of a step comes from one layout. With only one candidate, its extents are checked as they are read.
  std::vector<std::uint32_t> candidates;
  candidates.reserve(layouts_.size());
  for (const auto& entry : layouts_) candidates.push_back(entry.first);
  std::pair<std::uint32_t, std::uint32_t> furthest_gap{0, 0};  // A partition and its partition count.
  for (const bool verifies_extents : {false, true}) {
    if (candidates.size() <= 1) break;
    std::erase_if(candidates, [&](std::uint32_t partition_count) {
      const std::uint32_t present_count = count_present_partitions(layouts_[partition_count], verifies_extents);
      if (present_count < partition_count) furthest_gap = std::max(furthest_gap, {present_count, partition_count});
      return present_count < partition_count;
    });
  }
  if (candidates.empty()) throw_missing_extent(furthest_gap.second, furthest_gap.first);
  partition_count_ = candidates.front();
  partitions_.resize(partition_count_);
  std::iota(partitions_.begin(), partitions_.end(), 0);
}

bool MergedOutput::advance_to_next_step() {
  for (step_ = next_step_; step_ >= selection_end_step_; step_ = selection_end_step_) {
    next_step_ = step_;
    if (step_ >= checkpoint_.step) return false;
    selection_end_step_ = checkpoint_.step;
    partitions_.clear();
    for (const OutputRange& range : ranges_) {
      if (range.end_step <= step_) continue;
      selection_end_step_ = std::min(selection_end_step_, range.first_step > step_ ? range.first_step : range.end_step);
      if (range.first_step > step_) continue;
      partition_count_ = range.partition_count;
      partitions_.insert(partitions_.end(), range.partitions.begin(), range.partitions.end());
      if (partition_count_ != 0) continue;
      select_layout();
      selection_end_step_ = step_ + 1;
      break;
    }
    if (!std::ranges::is_sorted(partitions_)) std::ranges::sort(partitions_);
    if (!partitions_.empty()) break;
  }
  next_step_ = step_ + 1;
  next_partition_index_ = 0;
  return true;
}

bool MergedOutput::advance_to_unread_bytes() {
  while (unread_.extent.byte_count == 0) {
    if (next_partition_index_ >= partitions_.size() && !advance_to_next_step()) return false;
    partition_ = partitions_[next_partition_index_++];
    Layout& layout = layouts_[partition_count_];
    const auto files = layout.find(partition_);
    if (files == layout.end()) throw_missing_extent(partition_count_, partition_);
    partition_files_ = &files->second;
    unread_ = find_current_extent(*partition_files_, false);
    if (unread_.reader == nullptr) throw_missing_extent(partition_count_, partition_);
    is_extent_verified_ = false;
    is_extent_begun_ = false;
  }
  return true;
}

void MergedOutput::verify_extent() {
  const std::uint64_t unread_bytes = unread_.extent.byte_count;
  unread_ = find_current_extent(*partition_files_, true);
  if (unread_.reader == nullptr || (is_extent_begun_ && unread_.extent.byte_count < unread_bytes))
    throw_missing_extent(partition_count_, partition_);
  if (is_extent_begun_) {
    unread_.extent.file_offset += unread_.extent.byte_count - unread_bytes;
    unread_.extent.byte_count = unread_bytes;
  }
  is_extent_verified_ = true;
}

std::size_t MergedOutput::read(std::span<std::byte> buffer) {
  std::size_t read_bytes = 0;
  while (read_bytes < buffer.size() && advance_to_unread_bytes()) {
    if (!is_extent_verified_) verify_extent();
    Extent request{unread_.extent.file_offset,
                   std::min<std::uint64_t>(unread_.extent.byte_count, buffer.size() - read_bytes)};
    const std::span<const std::byte> chunk = unread_.reader->read_chunk(request);
    if (chunk.empty()) throw_missing_extent(partition_count_, partition_);
    std::copy_n(chunk.data(), chunk.size(), buffer.subspan(read_bytes).data());
    unread_.extent.file_offset += chunk.size();
    unread_.extent.byte_count -= chunk.size();
    read_bytes += chunk.size();
  }
  return read_bytes;
}

std::optional<OutputExtent> MergedOutput::read_extent() {
  if (!advance_to_unread_bytes()) return std::nullopt;
  if (!is_extent_verified_) verify_extent();
  extent_buffer_.resize(unread_.extent.byte_count);
  read(extent_buffer_);
  return OutputExtent{step_, partition_, extent_buffer_};
}

std::uint64_t MergedOutput::skip(std::uint64_t byte_count) {
  std::uint64_t skipped_bytes = 0;
  while (skipped_bytes < byte_count && advance_to_unread_bytes()) {
    const std::uint64_t chunk_bytes = std::min(unread_.extent.byte_count, byte_count - skipped_bytes);
    unread_.extent.file_offset += chunk_bytes;
    unread_.extent.byte_count -= chunk_bytes;
    skipped_bytes += chunk_bytes;
    is_extent_begun_ = true;
  }
  return skipped_bytes;
}

void MergedOutput::throw_missing_extent(std::uint32_t partition_count, std::uint32_t partition) const {
  const std::string advice = forbidden_path_.empty()
                                 ? "name the directories of all hosts, or resume the run to recompute it"
                                 : fmt::format("cannot open {}: Permission denied", forbidden_path_);
  const auto layout = layouts_.find(partition_count);
  if (layout == layouts_.end() || !layout->second.contains(partition)) {
    throw std::runtime_error(fmt::format("{} is missing from {}; {}", format_part_name({.partition = partition}),
                                         describe_directories(directories_), advice));
  }
  std::string paths;
  for (const PartCursor& part : layout->second.at(partition).cursors) {
    if (part.block && part.block->header.first_step <= step_) {
      throw std::runtime_error(
          fmt::format("{} is truncated or corrupt in step {}, in the block at byte {}; resume the run to recompute it",
                      part.reader.get_path(), step_, part.block->file_offset));
    }
    paths += (paths.empty() ? "" : ", ") + part.reader.get_path();
  }
  throw std::runtime_error(fmt::format("the output of rank {} in step {} is missing from {}; {}", partition, step_,
                                       paths.empty() ? describe_directories(directories_) : paths, advice));
}

}  // namespace rankscan::storage
