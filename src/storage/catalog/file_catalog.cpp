#include "storage/catalog/file_catalog.hpp"

#include <algorithm>
#include <utility>

#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

// A single block can exceed it.
constexpr std::uint64_t kMaxSegmentBytes = std::uint64_t{2} << 20U;
// In one turn a file gets about this much of its oldest segments read.
constexpr std::uint64_t kTurnBytes = 4 * kMaxSegmentBytes;
// With a longer backlog its newest segment is read too. Otherwise the next loss would repeat all steps since then.
constexpr std::uint64_t kMaxOrderedBytes = 16 * kMaxSegmentBytes;

Segment make_segment(const StoredBlock& block) {
  return {.partition_count = block.header.partition_count,
          .partition = block.header.partition,
          .steps = block.get_steps(),
          .begin_offset = block.file_offset,
          .end_offset = block.get_end_offset(),
          .is_version_1 = block.header.version == 1};
}

// A segment that ends within synced_bytes never grows beyond it, so that it stays durable.
void append_segment(std::vector<Segment>& segments, const Segment& segment, std::uint64_t synced_bytes) {
  Segment* const last = segments.empty() ? nullptr : &segments.back();
  if (last == nullptr || last->partition_count != segment.partition_count || last->partition != segment.partition ||
      last->steps.end != segment.steps.begin || last->is_verified != segment.is_verified ||
      (last->end_offset <= synced_bytes && synced_bytes < segment.end_offset) ||
      segment.end_offset - last->begin_offset > kMaxSegmentBytes) {
    segments.push_back(segment);
    return;
  }
  last->steps.end = segment.steps.end;
  last->end_offset = segment.end_offset;
  last->checksum += segment.checksum;
}

}  // namespace

void FileCatalog::configure(Manifest manifest, std::function<bool(std::uint32_t)> includes_partition) {
  if (manifest.run_id != manifest_.run_id) clear();
  manifest_ = std::move(manifest);
  includes_partition_ = std::move(includes_partition);
  for (auto& [name, file] : files_) {
    file.may_hide_error = true;
    const auto first_later = std::ranges::find_if(
        file.segments, [step = file.synced_step](const Segment& segment) { return segment.steps.end > step; });
    if (first_later != file.segments.end()) file.synced_bytes = std::min(file.synced_bytes, first_later->begin_offset);
  }
}

void FileCatalog::scan_files(const Scan& scan) {
  for (bool has_work = true; has_work && !scan.is_cancelled();) {
    has_work = false;
    update_names();
    if (scan.depth >= ScanDepth::kSync && !files_.empty() && !std::exchange(are_names_synced_, true)) directory_.sync();
    for (auto& [name, file] : files_) {
      if (scan.is_cancelled()) break;
      has_work = scan_file(name, file, scan) || has_work;
    }
    if (scan.consumer != nullptr) has_work = scan.consumer->end_pass() || has_work;
  }
}

void FileCatalog::update_names() {
  std::map<std::string, CatalogFile> files;
  for (std::string& name : directory_.list_files()) {
    const std::optional<PartName> part = parse_part_name(name);
    if (!part || !includes_partition_(part->partition)) continue;
    if (auto node = files_.extract(name)) {
      files.insert(std::move(node));
    } else {
      files.try_emplace(std::move(name));
      are_names_synced_ = false;
    }
  }
  files_ = std::move(files);
}

bool FileCatalog::scan_file(const std::string& name, CatalogFile& file, const Scan& scan) {
  PartReader reader(directory_, name);
  reader.bypass_page_cache(read_buffer_);
  const FileStatus status = reader.get_status().value_or(FileStatus());
  const bool has_same_size = status.byte_count == file.status.byte_count;
  // An append updates the change time before the size.
  if (status.inode != file.status.inode || status.byte_count < file.status.byte_count ||
      (scan.depth == ScanDepth::kSyncQuiescent && has_same_size && status != file.status)) {
    file = {};
  }
  if (status.byte_count != file.status.byte_count) {
    const bool is_new_file = std::exchange(file.status, status).byte_count == 0;
    const std::uint64_t new_bytes = status.byte_count - file.listed_bytes;
    if (scan.depth != ScanDepth::kList && new_bytes <= kMaxSegmentBytes && !file.is_foreign)
      reader.prefetch(file.listed_bytes, new_bytes);
    list_blocks(reader, file);
    if (is_new_file && scan.depth == ScanDepth::kList) verify_tail(reader, file, scan.step);
  }
  if (scan.depth == ScanDepth::kList) return false;
  const auto is_unsynced = [&](const Segment& segment) {
    return segment.end_offset > file.synced_bytes && segment.steps.begin < scan.step;
  };
  if (scan.depth >= ScanDepth::kSync && std::ranges::any_of(file.segments, is_unsynced)) {
    if (!directory_.flush_file(name)) {
      file = {};  // The device may have lost blocks that it had returned.
      return true;
    }
    if (std::exchange(file.may_hide_error, false)) {
      for (Segment& segment : file.segments) segment.is_verified &= segment.end_offset <= file.synced_bytes;
    }
    file.synced_bytes = file.listed_bytes;
  }
  if (scan.depth >= ScanDepth::kSync) file.synced_step = scan.depth == ScanDepth::kSync ? scan.step : UINT64_MAX;
  return read_segments(reader, file, scan);
}

bool FileCatalog::is_usable(const StoredBlock& block) const {
  // Earlier versions wrote blocks without steps. Version 1 did not confirm the steps after its checkpoint.
  return block.header.step_count > 0 && block.header.partition_count <= kMaxPartitionCount &&
         block.belongs_to(manifest_) &&
         (block.header.version != 1 ||
          block.header.first_step < manifest_.version_1_parts.value_or(Version1Parts()).durable_step_count);
}

void FileCatalog::list_blocks(PartReader& reader, CatalogFile& file) const {
  const bool is_version_1 = !file.segments.empty() && file.segments.front().is_version_1;
  reader.select_blocks(file.listed_bytes, file.status.byte_count, is_version_1);
  while (!file.is_foreign) {
    const std::optional<StoredBlock> block = reader.read_next_block();
    if (!block || block->get_end_offset() > file.status.byte_count) return;
    file.listed_bytes = block->get_end_offset();
    file.is_foreign = !block->belongs_to(manifest_);
    if (is_usable(*block)) append_segment(file.segments, make_segment(*block), file.synced_bytes);
  }
}

void FileCatalog::verify_tail(PartReader& reader, CatalogFile& file, std::uint64_t first_step) const {
  for (const Segment& segment : std::exchange(file.segments, {})) {
    if (segment.steps.end > first_step) {
      read_segment(reader, segment, nullptr, file);
    } else {
      file.segments.push_back(segment);
    }
  }
}

bool FileCatalog::read_segments(PartReader& reader, CatalogFile& file, const Scan& scan) const {
  const auto needs_read = [&](const Segment& segment) {
    return (!segment.is_verified && !scan.reads_only_for_consumer) ||
           (scan.consumer != nullptr && scan.consumer->needs_segment(segment));
  };
  std::uint64_t backlog_bytes = 0;
  for (const Segment& segment : file.segments)
    backlog_bytes += needs_read(segment) ? segment.end_offset - segment.begin_offset : 0;
  if (backlog_bytes == 0) return false;
  const std::vector<Segment> segments = std::exchange(file.segments, {});
  const Segment* const urgent_segment = backlog_bytes > kMaxOrderedBytes ? &segments.back() : nullptr;
  std::uint64_t read_bytes = 0;
  bool has_work = false;
  for (const Segment& segment : segments) {
    if (!needs_read(segment)) {
      append_segment(file.segments, segment, file.synced_bytes);
    } else if ((read_bytes < kTurnBytes || &segment == urgent_segment) && !scan.is_cancelled()) {
      read_bytes += segment.end_offset - segment.begin_offset;
      read_segment(reader, segment, scan.consumer, file);
    } else {
      file.segments.push_back(segment);
      has_work = has_work || segment.steps.begin < scan.step;
    }
  }
  return has_work;
}

void FileCatalog::read_segment(PartReader& reader, const Segment& segment, BlockConsumer* consumer,
                               CatalogFile& file) const {
  reader.select_blocks(segment.begin_offset, segment.end_offset, segment.is_version_1);
  reader.prefetch(segment.begin_offset, std::min(segment.end_offset - segment.begin_offset, kMaxSegmentBytes));
  while (const std::optional<StoredBlock> block = reader.read_next_block()) {
    if (!is_usable(*block)) continue;
    const std::vector<Extent> extents = reader.read_intact_extents(*block);
    if (extents.empty()) continue;
    Segment intact = make_segment(*block);
    intact.is_verified = true;
    for (std::size_t index = 0; index < extents.size(); ++index)
      intact.checksum += hash_extent(intact.steps.begin + index, extents[index]);
    append_segment(file.segments, intact, file.synced_bytes);
    if (consumer != nullptr) consumer->add_block(reader, *block, extents);
  }
}

std::vector<CommittedRange> FileCatalog::list_ranges(bool is_only_durable) const {
  std::vector<CommittedRange> ranges;
  for (const auto& [name, file] : files_) {
    const std::uint64_t file_id = hash_text(name);
    std::map<std::pair<std::uint32_t, std::uint32_t>, std::size_t> latest_indices;  // In `ranges`, by partition.
    for (const Segment& segment : file.segments) {
      if (is_only_durable && (!segment.is_verified || segment.end_offset > file.synced_bytes)) continue;
      const auto [latest, is_new] = latest_indices.try_emplace({segment.partition_count, segment.partition});
      if (is_new || ranges[latest->second].end_step != segment.steps.begin) {
        latest->second = ranges.size();
        ranges.push_back({0, segment.partition_count, segment.partition, segment.steps.begin, 0, file_id});
      }
      ranges[latest->second].end_step = segment.steps.end;
      ranges[latest->second].checksum += segment.checksum;
    }
  }
  return ranges;
}

}  // namespace rankscan::storage
