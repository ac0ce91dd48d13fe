#include "input/cell_verification.hpp"

#include "input/fragment_index.hpp"
#include "input/set_file_name.hpp"

namespace rankscan::input {

DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem) {
  const std::optional<std::vector<std::byte>> index = directory.read_file(stem + std::string(kIndexFileSuffix));
  const std::optional<storage::DirectoryFile> file = directory.open_file(stem + std::string(kCellFileSuffix));
  DamagedPieces damaged;
  if (!index || !file) return damaged;
  std::vector<std::byte> buffer;
  decode_index(*index, [&](const IndexEntry& entry) {
    buffer.resize(std::max<std::size_t>(buffer.size(), entry.header.count_encoded_bytes()));
    const std::span bytes = std::span(buffer).first(entry.header.count_encoded_bytes());
    bool is_read = false;
    try {
      is_read = file->read_at(entry.offset, bytes) == bytes.size();
    } catch (const std::system_error& error) {
      if (!storage::is_file_damaged(error)) throw;
    }
    const FragmentView fragment{entry.header, bytes};
    const PartitionRange partitions = entry.header.range.partitions;
    for (std::uint64_t partition = partitions.begin; partition < partitions.end; ++partition) {
      if (!is_read || !fragment.get_piece(partition)) damaged[entry.offset].insert({partition, partition + 1});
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
