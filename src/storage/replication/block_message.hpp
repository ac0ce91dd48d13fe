// The form in which a block travels to another node: its header, with the checksum for file offset 0, and for each step
// two varints and the extent's bytes. The varints are the sizes of the extent's start and of the input cell that ends
// it. The index and the padding are omitted, and so can the cells be. The receiver rebuilds all of them, and the
// header's checksum of the index shows whether it has the sender's bytes.
#pragma once

#include <functional>

#include "base/bytes.hpp"
#include "storage/format/block_buffer.hpp"
#include "storage/format/part_reader.hpp"

namespace rankscan::storage {

// Returns this host's copy of a cell of the loop's input, which is valid until the next call, or nullopt.
using LocalCellReader = std::function<std::optional<Bytes>(std::uint64_t step, std::uint32_t partition)>;

// Appends `block` in the current format, with `run_id`. Appends nothing if it cannot be read again.
void append_block_message(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents,
                          std::uint64_t run_id, bool omits_input, std::vector<std::byte>& message);

struct ReceivedBlock {
  BlockHeader header;
  bool is_intact = false;  // Otherwise the extents are corrupt, or a cell is missing or differs from the sender's.
};

// Moves the first block of `message` into `block`. `read_cell` is null unless the message omits the input. Returns
// nullopt unless the header is intact, and has steps of a valid partition.
[[nodiscard]] std::optional<ReceivedBlock> take_block_message(Bytes& message, const LocalCellReader* read_cell,
                                                              BlockBuffer& block);

}  // namespace rankscan::storage
