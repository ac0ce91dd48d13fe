#include "input/cell_verification.hpp"

#include "input/fragment_index.hpp"
#include "input/set_file_name.hpp"
#include "storage/io/device_reader.hpp"

namespace rankscan::input {
namespace {

constexpr std::size_t kWindowBytes = std::size_t{8} << 20U;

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

DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem) {
  const std::optional<std::vector<std::byte>> index = directory.read_file(stem + std::string(kIndexFileSuffix));
  DamagedPieces damaged;
  if (!index) return damaged;
  storage::DeviceBuffer buffer;
  storage::DeviceReader reader(directory, stem + std::string(kCellFileSuffix), buffer);
  decode_index(*index, [&](const IndexEntry& entry) {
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

bool mark_file_as_damaged(const storage::Directory& directory, const std::string& stem) try {
  return directory.create_file(stem + std::string(kDamageMarkerSuffix)).has_value();
} catch (const std::system_error& error) {
  if (!storage::is_write_forbidden(error)) throw;
  return false;
}

}  // namespace rankscan::input
