#include "input/cell_verification.hpp"

#include "input/fragment_index.hpp"
#include "input/set_file_name.hpp"
#include "storage/io/device_reader.hpp"

namespace rankscan::input {
namespace {

constexpr std::size_t kWindowBytes = std::size_t{8} << 20U;
constexpr std::uint64_t kMaxPageBytes = std::uint64_t{2} << 20U;  // The page cache writes a huge page as a whole.

// Returns nothing if the file ends before, or if the device cannot read the fragment.
Bytes read_fragment(storage::DeviceReader& reader, const IndexEntry& entry) {
  const std::size_t byte_count = entry.header.count_encoded_bytes();
  for (const std::size_t window_bytes : {std::max(byte_count, kWindowBytes), byte_count}) {
    try {
      if (reader.find_bytes(entry.offset, byte_count).empty()) reader.prefetch(entry.offset, window_bytes);
      break;
    } catch (const std::system_error& error) {
      if (!storage::is_file_damaged(error)) throw;
    }
  }
  return reader.find_bytes(entry.offset, byte_count);
}

}  // namespace

DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem, Bytes index,
                                  std::uint64_t& verified_offset) {
  const std::uint64_t skipped_bytes = verified_offset - verified_offset % kMaxPageBytes;
  DamagedPieces damaged;
  storage::DeviceBuffer buffer;
  storage::DeviceReader reader(directory, stem + std::string(kCellFileSuffix), buffer);
  decode_index(index, [&](const IndexEntry& entry) {
    const std::uint64_t end_offset = entry.offset + entry.header.count_encoded_bytes();
    if (end_offset <= skipped_bytes) return true;
    verified_offset = std::max(verified_offset, end_offset);
    const FragmentView fragment{entry.header, read_fragment(reader, entry)};
    const PartitionRange partitions = entry.header.range.partitions;
    for (std::uint64_t partition = partitions.begin; partition < partitions.end; ++partition) {
      if (fragment.bytes.empty() || !fragment.get_piece(partition))
        damaged[entry.offset].insert({partition, partition + 1});
    }
    return true;
  });
  return damaged;
}

DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem) {
  const std::optional<std::vector<std::byte>> index = directory.read_file(stem + std::string(kIndexFileSuffix));
  std::uint64_t verified_offset = 0;
  return index ? find_damaged_pieces(directory, stem, *index, verified_offset) : DamagedPieces();
}

bool mark_file_as_damaged(const storage::Directory& directory, const std::string& stem) try {
  return directory.create_file(stem + std::string(kDamageMarkerSuffix)).has_value();
} catch (const std::system_error& error) {
  if (!storage::is_write_forbidden(error)) throw;
  return false;
}

}  // namespace rankscan::input
