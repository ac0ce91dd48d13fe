#include "storage/part_set.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

// Bounds what a restarted rank has to copy.
constexpr std::uint64_t kMaxUnsyncedBytes = std::uint64_t{64} << 20U;

}  // namespace

PartSet::PartSet(const Directory& directory, PartKind kind, std::uint32_t rank, std::uint32_t rank_count)
    : directory_(directory), kind_(kind), rank_(rank), rank_count_(rank_count) {}

bool PartSet::open(const Manifest& manifest, const PartGenerations& generations, bool uses_direct_io) {
  next_generation_ = generations.next;
  has_dropped_steps_ = false;
  if (std::exchange(is_open_, true)) return false;
  manifest_ = manifest;
  uses_direct_io_ = uses_direct_io;
  inherit_own_files(generations.stored);
  return true;
}

bool PartSet::has_own_files() const noexcept {
  return std::ranges::any_of(parts_, [&](const auto& entry) { return entry.second.rank == rank_; });
}

void PartSet::inherit_own_files(const std::vector<std::uint64_t>& generations) {
  std::vector<std::pair<std::string, std::vector<StoredBlock>>> unsynced_files;
  for (const std::uint64_t generation : generations) {
    const std::string name = format_part_name({rank_, generation, kind_});
    std::vector<StoredBlock> blocks = inherit_file(name, rank_);
    if (!blocks.empty() && parts_.at(name).rank_count == rank_count_)
      unsynced_files.emplace_back(name, std::move(blocks));
  }
  for (const auto& [name, blocks] : unsynced_files) {
    PartReader reader(directory_, name);
    copy_blocks(reader, blocks);
  }
  if (unsynced_bytes_ > 0) sync_files();
}

std::vector<StoredBlock> PartSet::inherit_file(const std::string& name, std::uint32_t rank) {
  PartReader reader(directory_, name);
  if (!reader.get_status()) return {};
  // A sync marker proves an fsync of the file that its writer created, and this may be a copy.
  const bool is_intact = directory_.flush_file(name);
  return scan_file(reader, parts_[name] = {.rank = rank}, !is_intact);
}

std::vector<StoredBlock> PartSet::scan_file(PartReader& reader, Part& part, bool verifies_extents) const {
  part = {.rank = part.rank, .status = reader.get_status().value_or(FileStatus()), .is_verified = verifies_extents};
  const std::uint64_t version_1_step_count = manifest_.version_1_parts.value_or(Version1Parts()).durable_step_count;
  std::vector<StoredBlock> unsynced_blocks;
  std::map<std::uint32_t, StepSet> unsynced_steps;
  while (const std::optional<StoredBlock> block = reader.read_next_block()) {
    const BlockHeader& header = block->header;
    if (!block->belongs_to(manifest_) || (header.rank != part.rank && kind_ != PartKind::kRecomputed)) break;
    if (header.version == 1 && header.first_step >= version_1_step_count) break;
    part.rank_count = header.rank_count;
    if (verifies_extents) {
      std::uint64_t step = header.first_step;
      for (const Extent& extent : reader.read_index(*block)) {
        if (reader.verify_extent(*block, extent)) unsynced_steps[header.rank].insert({step, step + 1});
        ++step;
      }
    } else if (header.step_count > 0) {
      unsynced_steps[header.rank].insert(block->get_steps());
    }
    unsynced_blocks.push_back(*block);
    if (header.step_count == 0 || header.version == 1) {
      for (const auto& [rank, steps] : unsynced_steps) part.steps[rank].insert(steps);
      unsynced_steps.clear();
      unsynced_blocks.clear();
    }
  }
  unsynced_blocks.erase(std::ranges::find(unsynced_blocks, true, &StoredBlock::follows_corruption),
                        unsynced_blocks.end());
  return unsynced_blocks;
}

void PartSet::copy_blocks(PartReader& reader, const std::vector<StoredBlock>& blocks) {
  BlockBuffer buffer;
  for (const StoredBlock& block : blocks) {
    if (get_steps(block.header.rank).contains(block.get_steps())) continue;
    buffer.reset(block.header.first_step);
    for (Extent extent : reader.read_index(block)) {
      for (auto chunk = reader.read_chunk(extent); !chunk.empty(); chunk = reader.read_chunk(extent)) {
        std::ranges::copy(chunk, buffer.extend_extent(chunk.size()).begin());
      }
      if (extent.byte_count != 0 || compute_checksum(buffer.get_open_extent()) != extent.checksum) return;
      buffer.close_extent();
    }
    if (buffer.get_steps() != block.get_steps()) return;
    append_block(buffer, block.header.rank);
    // If the disk fills up, the next process keeps about half of this copy, and does not repeat all of it.
    if (2 * unsynced_bytes_ >= current_part_->status.byte_count) sync_files();
  }
}

void PartSet::create_file() {
  for (std::uint64_t generation = next_generation_; !file_; ++generation) {
    const std::string name = format_part_name({rank_, generation, kind_});
    std::optional<File> file = directory_.create_file(name);
    if (!file) continue;
    file_ = std::make_unique<File>(std::move(*file));
    if (uses_direct_io_) file_->request_direct_io();
    const FileStatus status{.inode = directory_.read_status(name).value_or(FileStatus()).inode};
    current_part_ = &(parts_[name] = {rank_, rank_count_, status});
    directory_.sync();
  }
}

void PartSet::append_block(BlockBuffer& block, std::uint32_t rank) {
  // A block without steps would be read as a sync marker.
  RANKSCAN_ASSERT(is_open_ && !block.get_steps().is_empty() && block.get_steps().end <= manifest_.step_count);
  RANKSCAN_ASSERT(rank == rank_ || (kind_ == PartKind::kRecomputed && rank < rank_count_));
  if (file_ && kind_ != PartKind::kRecomputed && block.get_steps().begin < current_part_->steps[rank].get_hull().end) {
    sync_files();
    file_.reset();
  }
  create_file();
  write_block(block, rank);
  current_part_->steps[rank].insert(block.get_steps());
  current_part_->is_verified = false;
  unsynced_bytes_ += block.get_encoded_bytes();
  if (unsynced_bytes_ >= kMaxUnsyncedBytes) sync_files();
}

void PartSet::write_block(BlockBuffer& block, std::uint32_t rank) {
  const BlockHeader header{.run_id = manifest_.run_id, .rank = rank, .rank_count = rank_count_};
  const std::span<const std::byte> bytes = block.encode_block(header, current_part_->status.byte_count);
  file_->append(bytes);
  current_part_->status.byte_count += bytes.size();
}

void PartSet::sync_files() {
  if (std::exchange(unsynced_bytes_, 0) > 0) {
    RANKSCAN_ASSERT(file_ != nullptr);
    file_->sync();
    write_block(sync_marker_, rank_);
    file_->sync();
  }
  drop_damaged_files();
}

void PartSet::drop_damaged_files() {
  std::erase_if(parts_, [&](const auto& entry) {
    const Part& part = entry.second;
    const bool is_current = file_ && &part == current_part_;
    const std::optional<FileStatus> status = directory_.read_status(entry.first);
    // The writer of an inherited file may still be alive and append to it.
    const bool is_intact =
        status && status->inode == part.status.inode &&
        (is_current ? status->byte_count == part.status.byte_count : status->byte_count >= part.status.byte_count);
    if (is_current && !is_intact) {
      file_.reset();
      unsynced_bytes_ = 0;
    }
    has_dropped_steps_ = has_dropped_steps_ || (!is_intact && !part.steps.empty());
    return !is_intact;
  });
}

void PartSet::inherit_orphaned_file(PartName part) {
  const std::string name = format_part_name(part);
  if (part.kind == kind_ && !parts_.contains(name)) inherit_file(name, part.rank);
}

void PartSet::verify_files() {
  sync_files();
  for (auto& [name, part] : parts_) {
    if (part.is_verified || part.steps.empty()) continue;
    // Later blocks go to a new file, so that this one is read only once.
    if (&part == current_part_) file_.reset();
    directory_.flush_file(name);
    PartReader reader(directory_, name);
    scan_file(reader, part, true);
  }
}

StepSet PartSet::get_steps(std::uint32_t rank) const {
  StepSet steps;
  for (const auto& [name, part] : parts_) {
    const auto entry = part.steps.find(rank);
    if (entry != part.steps.end() && part.rank_count == rank_count_) steps.insert(entry->second);
  }
  return steps;
}

std::vector<StoredSteps> PartSet::list_stored_steps() const {
  std::map<std::pair<std::uint32_t, std::uint32_t>, StepSet> steps_by_rank;
  for (const auto& [name, part] : parts_) {
    for (const auto& [rank, steps] : part.steps) steps_by_rank[{part.rank_count, rank}].insert(steps);
  }
  std::vector<StoredSteps> entries;
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::size_t> latest_indices;  // In `entries`, by range.
  for (const auto& [key, steps] : steps_by_rank) {
    const auto [rank_count, rank] = key;
    for (const StepRange range : steps.get_ranges()) {
      const auto [latest, is_new] = latest_indices.try_emplace({range.begin, range.end});
      if (is_new || entries[latest->second].rank_count != rank_count || entries[latest->second].end_rank != rank) {
        latest->second = entries.size();
        entries.push_back({rank_count, rank, rank, rank_, range});
      }
      ++entries[latest->second].end_rank;
    }
  }
  return entries;
}

std::vector<std::vector<std::byte>> PartSet::read_extents(std::uint32_t rank, StepRange steps, std::size_t max_bytes) {
  if (cursors_.empty() || cursor_position_ != std::pair(rank, steps.begin)) {
    cursors_.clear();
    for (const auto& [name, part] : parts_) {
      if (part.rank == rank && part.rank_count == rank_count_) cursors_.emplace_back(PartReader(directory_, name));
    }
  }
  std::vector<std::vector<std::byte>> extents;
  std::size_t total_bytes = 0;
  for (std::uint64_t step = steps.begin; step < steps.end && total_bytes <= max_bytes; ++step) {
    cursor_position_ = {rank, step + 1};
    FoundExtent found = find_extent(cursors_, manifest_, step, true);
    total_bytes += found.extent.byte_count;
    std::vector<std::byte>& bytes = extents.emplace_back();
    while (found.reader == nullptr || found.extent.byte_count > 0) {
      const auto chunk =
          found.reader != nullptr ? found.reader->read_chunk(found.extent) : std::span<const std::byte>();
      if (chunk.empty()) return {};
      bytes.insert(bytes.end(), chunk.begin(), chunk.end());
    }
  }
  return extents;
}

}  // namespace rankscan::storage
