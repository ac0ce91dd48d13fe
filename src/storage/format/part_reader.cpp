#include "storage/format/part_reader.hpp"

#include <algorithm>
#include <cstring>
#include <system_error>
#include <utility>

#include "storage/format/checksum.hpp"
#include "storage/migration/version_1.hpp"

namespace rankscan::storage {

static_assert(sizeof(Version1ExtentHeader) == sizeof(BlockHeader));

namespace {

// A shorter read takes less time from the page cache than a request to the device.
constexpr std::size_t kMinDirectReadBytes = std::size_t{32} << 10U;

// Does nothing if the file is damaged. One error can be transient, and would cause a needless recomputation.
template <typename Operation>
void run_unless_damaged(const Operation& operation) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    try {
      return operation();
    } catch (const std::system_error& error) {
      if (!is_file_damaged(error)) throw;
    }
  }
}

}  // namespace

std::uint64_t StoredBlock::get_end_offset() const noexcept {
  return file_offset + (header.version == 1 ? sizeof(header) + header.payload_bytes
                                            : get_block_bytes(header.payload_bytes, header.step_count));
}

std::uint64_t StoredBlock::compute_extent_checksum(std::span<const std::byte> extent) const noexcept {
  return header.version == 1 ? sum_version_1_checksums(extent, first_record_index) : compute_checksum(extent);
}

bool StoredBlock::belongs_to(const Manifest& manifest) const noexcept {
  const bool has_run_id =
      header.version == kFormatVersion
          ? header.run_id == manifest.run_id
          : manifest.version_1_parts && header.run_id == manifest.version_1_parts->identity_checksum;
  return has_run_id && header.group_host_count == manifest.group_host_count &&
         header.partition < header.partition_count && header.first_step <= manifest.step_count &&
         header.step_count <= manifest.step_count - header.first_step;
}

PartReader::PartReader(const Directory& directory, std::string name, std::size_t buffer_bytes, bool keeps_file_open)
    : directory_(&directory), name_(std::move(name)), buffer_bytes_(buffer_bytes), keeps_file_open_(keeps_file_open) {
  if (const std::optional<PartName> part = parse_part_name(name_)) partitions_ = part->get_partitions();
  try {
    file_ = directory.open_file(name_);  // On NFS, only an open replaces a cached size with the server's.
  } catch (const std::system_error&) {
    file_.reset();  // The first read meets the error again, and a caller may need only the size.
  }
  run_unless_damaged([&] { status_ = directory.read_status(name_); });
  if (!keeps_file_open_) file_.reset();
  file_bytes_ = status_ ? status_->byte_count : 0;
}

std::size_t PartReader::read_file(std::uint64_t offset, std::span<std::byte> bytes) {
  std::size_t byte_count = 0;
  run_unless_damaged([&] {
    if (!file_ && !device_reader_) file_ = directory_->open_file(name_);
    if (file_) byte_count = file_->read_at(offset, bytes);
    if (device_reader_) byte_count = device_reader_->read_at(offset, bytes);
  });
  if (!keeps_file_open_) file_.reset();
  return byte_count;
}

void PartReader::prefetch(std::uint64_t offset, std::size_t byte_count) {
  if (device_reader_) run_unless_damaged([&] { device_reader_->prefetch(offset, byte_count); });
}

void PartReader::select_blocks(std::uint64_t begin_offset, std::uint64_t end_offset, bool is_version_1) {
  if (is_version_1 && !version_1_header_) read_version_1_header();
  next_block_offset_ = begin_offset;
  end_offset_ = end_offset;
}

std::optional<StoredBlock> PartReader::read_next_block() {
  if (next_block_offset_ >= end_offset_) return std::nullopt;
  if (version_1_header_) return read_version_1_block();
  StoredBlock block;
  for (; next_block_offset_ < std::min(file_bytes_, end_offset_); next_block_offset_ += kBlockAlignment) {
    BlockHeader& header = block.header;
    block.file_offset = next_block_offset_;
    if (read_file(block.file_offset, std::as_writable_bytes(std::span(&header, 1))) == sizeof(header) &&
        header.is_valid(block.file_offset) && header.partition >= partitions_.first_partition &&
        header.partition < partitions_.end_partition) {
      next_block_offset_ += get_block_bytes(header.payload_bytes, header.step_count);
      return block;
    }
    if (block.file_offset == 0 && read_version_1_header()) return read_version_1_block();
  }
  return std::nullopt;
}

bool PartReader::read_version_1_header() {
  Version1PartHeader header;
  if (read_file(0, std::as_writable_bytes(std::span(&header, 1))) != sizeof(header) || !header.is_valid()) {
    return false;
  }
  version_1_header_ = BlockHeader{.version = 1,
                                  .step_count = 1,
                                  .run_id = Version1Run{header.identity}.get_parts().identity_checksum,
                                  .partition = static_cast<std::uint32_t>(header.rank),
                                  .partition_count = static_cast<std::uint32_t>(header.identity.back())};
  next_block_offset_ = sizeof(header);
  return true;
}

std::optional<StoredBlock> PartReader::read_version_1_block() {
  Version1ExtentHeader header;
  Extent header_extent{next_block_offset_, sizeof(header)};
  const std::span<const std::byte> bytes = read_chunk(header_extent);
  if (!version_1_header_ || bytes.size() != sizeof(header)) return std::nullopt;
  std::memcpy(&header, bytes.data(), sizeof(header));
  if (!has_valid_checksum(header) || header.record_count > file_bytes_ / kVersion1RecordBytes) return std::nullopt;
  StoredBlock block{
      .header = *version_1_header_, .file_offset = next_block_offset_, .first_record_index = header.first_record_index};
  block.header.first_step = header.step;
  block.header.payload_bytes = header.record_count * kVersion1RecordBytes;
  block.header.index_checksum = header.records_checksum;
  next_block_offset_ += sizeof(header) + block.header.payload_bytes;
  return block;
}

std::vector<Extent> PartReader::read_index(const StoredBlock& block) {
  const BlockHeader& header = block.header;
  std::uint64_t offset = block.file_offset + sizeof(header);
  if (header.version == 1) return {{offset, header.payload_bytes, header.index_checksum}};
  const std::uint64_t index_offset = offset + header.payload_bytes;
  std::vector<IndexEntry> index(header.step_count);
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(index));
  if (read_file(index_offset, bytes) != bytes.size() || compute_checksum(bytes) != header.index_checksum) return {};
  std::vector<Extent> extents;
  extents.reserve(index.size());
  for (const IndexEntry& entry : index) {
    const std::uint64_t byte_count = entry.get_byte_count();
    if (byte_count > index_offset - offset || entry.get_input_bytes() > byte_count) return {};
    extents.push_back({offset, byte_count, entry.get_checksum(), entry.get_input_bytes()});
    offset += byte_count;
  }
  return extents;
}

std::vector<Extent> PartReader::read_intact_extents(const StoredBlock& block) {
  std::vector<Extent> extents = read_index(block);
  const std::span<const std::byte> payload = find_payload(block);
  const auto is_intact = [&](const Extent& extent) {
    return payload.empty() ? verify_extent(block, extent)
                           : compute_checksum(block.select_extent(payload, extent)) == extent.checksum;
  };
  if (!std::ranges::all_of(extents, is_intact)) extents.clear();
  return extents;
}

std::span<const std::byte> PartReader::find_payload(const StoredBlock& block) const {
  if (!device_reader_ || block.header.version != kFormatVersion || block.get_end_offset() > file_bytes_) return {};
  return device_reader_->find_bytes(block.file_offset + sizeof(BlockHeader), block.header.payload_bytes);
}

bool PartReader::verify_extent(const StoredBlock& block, Extent extent) {
  std::uint64_t checksum = 0;
  if (block.header.version == 1) {
    std::uint64_t record_index = block.first_record_index;
    for (auto chunk = read_chunk(extent); !chunk.empty(); chunk = read_chunk(extent)) {
      checksum += sum_version_1_checksums(chunk, record_index);
      record_index += chunk.size() / kVersion1RecordBytes;
    }
  } else if (extent.byte_count <= buffer_bytes_) {
    checksum = compute_checksum(read_chunk(extent));
  } else {
    checksum = compute_stream_checksum([&] { return read_chunk(extent); });
  }
  return extent.byte_count == 0 && checksum == extent.checksum;
}

void PartReader::read_directly(std::uint64_t offset, std::size_t byte_count) try {
  std::optional<DirectoryFile> file = directory_->open_file(name_);
  if (!file || !file->request_direct_io()) return;
  const std::size_t end = offset % kDirectIoAlignment + byte_count;
  const std::span<std::byte> window =
      buffer_.resize((end - 1) / kDirectIoAlignment * kDirectIoAlignment + kDirectIoAlignment);
  if (file->read_at(offset - offset % kDirectIoAlignment, window) >= end)
    buffered_bytes_ = window.subspan(offset % kDirectIoAlignment, byte_count);
} catch (const std::system_error&) {
  return;  // The ordinary read that follows tells damage from other errors.
}

std::span<const std::byte> PartReader::read_buffered(std::uint64_t offset, std::size_t byte_count) {
  if (offset < buffer_offset_ || offset + byte_count > buffer_offset_ + buffered_bytes_.size()) {
    const std::uint64_t end =
        std::min(file_bytes_, std::max(read_ahead_end_.value_or(UINT64_MAX), offset + byte_count));
    const std::size_t request_bytes = std::min(std::clamp(kReadAheadBytes, byte_count, buffer_bytes_), end - offset);
    buffer_offset_ = offset;
    buffered_bytes_ = {};
    if (read_ahead_end_ && request_bytes >= kMinDirectReadBytes) read_directly(offset, request_bytes);
    if (buffered_bytes_.empty()) {
      const std::span<std::byte> buffer = buffer_.resize(request_bytes);
      std::size_t read_bytes = read_file(offset, buffer);
      // An unreadable sector may lie in the read-ahead only.
      if (read_bytes < byte_count) read_bytes = read_file(offset, buffer.first(byte_count));
      buffered_bytes_ = buffer.first(read_bytes);
      if (read_bytes < byte_count) return {};
    }
  }
  return buffered_bytes_.subspan(offset - buffer_offset_, byte_count);
}

std::span<const std::byte> PartReader::read_chunk(Extent& extent) {
  const std::size_t byte_count = std::min<std::uint64_t>(extent.byte_count, buffer_bytes_);
  if (byte_count == 0 || extent.file_offset + byte_count > file_bytes_) return {};
  std::span<const std::byte> chunk;
  if (device_reader_) chunk = device_reader_->find_bytes(extent.file_offset, byte_count);
  if (chunk.empty()) chunk = read_buffered(extent.file_offset, byte_count);
  if (chunk.empty()) return {};
  extent.file_offset += byte_count;
  extent.byte_count -= byte_count;
  return chunk;
}

}  // namespace rankscan::storage
