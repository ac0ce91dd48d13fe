#include "storage/format/part_writer.hpp"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "system/process_info.hpp"

namespace rankscan::storage {
namespace {

// A partition's new steps and its restored earlier steps arrive interleaved, and each sequence has its own file.
constexpr std::size_t kMaxOpenPartCount = 4;
// For the partitions of one file of kCombined. Catalogs and readers keep an entry for each of its blocks.
constexpr std::uint64_t kMaxCombinedBytes = std::uint64_t{64} << 20U;

// The open files take at most a quarter of the descriptors.
std::size_t get_max_open_partition_count() {
  static const auto count =
      std::min<std::size_t>(PartWriter::kMaxOpenPartitionCount, get_descriptor_limit() / 4 / kMaxOpenPartCount);
  return count;
}

FileStatus read_part_status(const Directory& directory, const std::string& name) try {
  return directory.read_status(name).value_or(FileStatus());
} catch (const std::system_error& error) {
  if (!is_file_damaged(error)) throw;
  return {};
}

}  // namespace

void PartWriter::append_block(BlockBuffer& block, std::uint32_t partition, std::uint32_t partition_count) {
  RANKSCAN_ASSERT(!block.get_steps().is_empty() && partition < partition_count);
  PartName name{.partition = partition, .kind = PartKind::kCombined};
  const PartitionKey combined_key{partition_count, name.get_partitions().first_partition};
  const bool is_combined = settings_.combines_partitions &&
                           (combined_bytes_[combined_key] += block.get_encoded_bytes()) <= kMaxCombinedBytes;
  if (!is_combined) name.kind = kind_;
  OpenPart& part = select_part(is_combined ? combined_parts_[combined_key] : parts_[{partition_count, partition}], name,
                               block.get_steps().begin);
  const bool keeps_file_open =
      name.kind == PartKind::kOutput && partition - parts_.begin()->first.second < get_max_open_partition_count();
  if (settings_.uses_direct_io && !is_combined && (!keeps_file_open || part.status.byte_count == 0))
    part.file->request_direct_io();
  const BlockHeader header{.group_host_count = static_cast<std::uint16_t>(settings_.run.group_host_count),
                           .run_id = settings_.run.run_id,
                           .partition = partition,
                           .partition_count = partition_count};
  const std::uint64_t byte_count = part.status.byte_count + block.get_encoded_bytes();
  part.file->append(block.encode_block(header, part.status.byte_count));
  if (!keeps_file_open) part.file.reset();
  part.status = read_part_status(directory_, part.name);
  part.status.byte_count = byte_count;
  part.end_steps[part.get_index(partition)] = block.get_steps().end;
  part.is_synced = false;
}

void PartWriter::sync_files() {
  for (auto* const parts_by_key : {&combined_parts_, &parts_}) {
    for (auto& [key, parts] : *parts_by_key) {
      for (OpenPart& part : parts) sync_part(part);
      std::erase_if(parts, [this](const OpenPart& part) { return !check_part(part); });
    }
  }
}

PartWriter::OpenPart& PartWriter::select_part(OpenParts& parts, PartName name, std::uint64_t first_step) {
  const auto get_end_step = [&](const OpenPart& open) { return open.end_steps[open.get_index(name.partition)]; };
  std::ranges::sort(parts, std::greater(), get_end_step);
  const auto part = std::ranges::find_if(parts, [&](const OpenPart& open) { return get_end_step(open) <= first_step; });
  if (part != parts.end()) {
    const bool is_usable = check_part(*part);
    if (is_usable && !part->file) part->file = directory_.reopen_file(part->name);
    if (is_usable && part->file) return *part;
    parts.erase(part);
  }
  if (parts.size() == kMaxOpenPartCount) {
    sync_part(parts.back());
    parts.pop_back();
  }
  return parts.emplace_back(create_part(name));
}

PartWriter::OpenPart PartWriter::create_part(PartName name) {
  OpenPart part;
  part.end_steps.resize(name.get_partitions().get_length());
  while (!part.file) {
    const bool is_first =
        name.kind == PartKind::kOutput && settings_.is_new_run && created_partitions_.insert(name.partition).second;
    name.generation = is_first ? 0 : generate_part_generation();
    part.name = format_part_name(name);
    part.file = directory_.create_file(part.name);
  }
  return part;
}

bool PartWriter::check_part(const OpenPart& part) {
  const FileStatus status = read_part_status(directory_, part.name);
  if (status != part.status) has_foreign_change_ = true;
  return status.byte_count == part.status.byte_count;
}

void PartWriter::sync_part(OpenPart& part) {
  if (kind_ != PartKind::kOutput || std::exchange(part.is_synced, true)) return;
  if (part.file) return part.file->sync();
  if (std::optional<DirectoryFile> file = directory_.reopen_file(part.name)) file->sync();
}

}  // namespace rankscan::storage
