// Reads a part file of either format version with bounded memory. An unreadable sector counts as corruption.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "storage/format/part_format.hpp"
#include "storage/format/step_set.hpp"
#include "storage/io/device_reader.hpp"

namespace rankscan::storage {

struct Extent {
  std::uint64_t file_offset = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
  std::uint64_t input_bytes = 0;  // See IndexEntry.
};

// A block whose header is intact. In format version 1 each step is a block.
struct StoredBlock {
  BlockHeader header;
  std::uint64_t file_offset = 0;
  std::uint64_t first_record_index = 0;  // In format version 1, where it seeds the checksum.

  [[nodiscard]] StepRange get_steps() const noexcept {
    return {header.first_step, header.first_step + header.step_count};
  }
  [[nodiscard]] std::uint64_t get_end_offset() const noexcept;
  [[nodiscard]] std::uint64_t compute_extent_checksum(std::span<const std::byte> extent) const noexcept;
  // `payload` has the bytes of all extents.
  [[nodiscard]] std::span<const std::byte> select_extent(std::span<const std::byte> payload,
                                                         const Extent& extent) const noexcept {
    return payload.subspan(extent.file_offset - file_offset - sizeof(header), extent.byte_count);
  }
  [[nodiscard]] bool belongs_to(const Manifest& manifest) const noexcept;
};

class PartReader {
 public:
  static constexpr std::size_t kReadAheadBytes = std::size_t{256} << 10U;

  // A file that is missing or cannot be looked up has no blocks. An extent is read twice if it exceeds buffer_bytes, a
  // multiple of kBlockAlignment. Unless keeps_file_open is set, the reader holds no descriptor between reads.
  PartReader(const Directory& directory, std::string name, std::size_t buffer_bytes = kReadAheadBytes,
             bool keeps_file_open = true);

  [[nodiscard]] std::string get_path() const { return directory_->get_path(name_); }
  // As of the construction. The reader ignores what is appended later.
  [[nodiscard]] const std::optional<FileStatus>& get_status() const noexcept { return status_; }
  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return file_bytes_; }

  // Lets all later reads come from the device. prefetch() then reads a range with one request.
  void bypass_page_cache(DeviceBuffer& buffer) {
    file_.reset();
    device_reader_.emplace(*directory_, name_, buffer);
  }
  void prefetch(std::uint64_t offset, std::size_t byte_count);
  // Later extents are read ahead only up to end_offset, and long reads do not fill the page cache.
  void limit_read_ahead(std::uint64_t end_offset) noexcept { read_ahead_end_ = end_offset; }
  // Continues with the blocks that begin between two file offsets.
  void select_blocks(std::uint64_t begin_offset, std::uint64_t end_offset, bool is_version_1 = false);

  // Returns nullopt at the end of the file. Another partition's block, as from a misdirected write, is corruption.
  [[nodiscard]] std::optional<StoredBlock> read_next_block();
  // Returns an extent for each of the block's steps, or none if its index is corrupt.
  [[nodiscard]] std::vector<Extent> read_index(const StoredBlock& block);
  // The same, but none unless all are intact.
  [[nodiscard]] std::vector<Extent> read_intact_extents(const StoredBlock& block);
  [[nodiscard]] bool verify_extent(const StoredBlock& block, Extent extent);
  // Returns the bytes of all extents if the latest request to the device has included them, and otherwise nothing. They
  // are valid until the next read. Short extents cost more in read_chunk() than in their checksums.
  [[nodiscard]] std::span<const std::byte> find_payload(const StoredBlock& block) const;
  // Returns the next bytes of `extent` and removes them from it. They are valid until the next call of any method, and
  // empty only if the extent is empty or unreadable.
  [[nodiscard]] std::span<const std::byte> read_chunk(Extent& extent);

 private:
  std::size_t read_file(std::uint64_t offset, std::span<std::byte> bytes);
  std::span<const std::byte> read_buffered(std::uint64_t offset, std::size_t byte_count);
  // Fills buffered_bytes_ with at least the given range, or leaves it empty.
  void read_directly(std::uint64_t offset, std::size_t byte_count);
  bool read_version_1_header();
  std::optional<StoredBlock> read_version_1_block();

  const Directory* directory_;
  std::string name_;
  PartitionGroup partitions_{0, UINT32_MAX};  // Those that the name allows.
  std::size_t buffer_bytes_;
  bool keeps_file_open_;
  std::optional<FileStatus> status_;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t end_offset_ = UINT64_MAX;
  std::optional<DirectoryFile> file_;
  std::optional<DeviceReader> device_reader_;
  std::optional<std::uint64_t> read_ahead_end_;
  DeviceBuffer buffer_;
  std::span<const std::byte> buffered_bytes_;
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t next_block_offset_ = 0;
  std::optional<BlockHeader> version_1_header_;  // Its run_id is the checksum of the file's identity.
};

}  // namespace rankscan::storage
