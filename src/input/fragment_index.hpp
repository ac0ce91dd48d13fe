// An index file lists the fragments of the cell file with the same stem. It grows by batches, and a batch is appended
// only once its fragments are stored, so that no reader ever scans a cell file.
#pragma once

#include <functional>
#include <vector>

#include "input/fragment.hpp"

namespace rankscan::input {

struct IndexEntry {
  FragmentHeader header;
  std::uint64_t offset = 0;  // Of the header, in the cell file.
};

// Fragments that are not synchronised count only until the machine restarts.
[[nodiscard]] std::vector<std::byte> encode_index_batch(std::span<const IndexEntry> entries, bool is_synchronised);
// Passes the entries that count to `visit`, up to the first incomplete or damaged batch, or until it returns false.
void decode_index(Bytes bytes, const std::function<bool(const IndexEntry&)>& visit);

}  // namespace rankscan::input
