// Finds the pieces of a cell file that fail their checksums. An empty file with its stem then marks it as damaged, so
// that each later inspection verifies it, and counts only its intact pieces as copies.
#pragma once

#include <map>
#include <string>

#include "base/bytes.hpp"
#include "input/partition_set.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::input {

using DamagedPieces = std::map<std::uint64_t, PartitionSet>;  // By the offset of their fragment.

// Reads the fragments that `index` lists from the device. What that cannot read is damaged. It skips those that an
// earlier call has read, up to `verified_offset`, unless an append may have rewritten their last page. It then advances
// that offset.
[[nodiscard]] DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem,
                                                Bytes index, std::uint64_t& verified_offset);
// The same for all fragments that the index file of `stem` lists.
[[nodiscard]] DamagedPieces find_damaged_pieces(const storage::Directory& directory, const std::string& stem);
// Returns false if the file was marked already, or if the directory is read-only.
bool mark_file_as_damaged(const storage::Directory& directory, const std::string& stem);

}  // namespace rankscan::input
