// The canonical tree of a rounding operator whose vector is too long for one application inside a call. The calls only
// copy vectors between ranks, and each rank applies the operator itself, so is_element_wise is not needed.
#pragma once

#include <cstddef>

#include "loop/block/block_operator.hpp"
#include "rankscan/communicator.hpp"
#include "storage/partition_map.hpp"

namespace rankscan::loop {

// Collective, in at most 2·log2(p) + 2 calls. Replaces `vector`, the input, with the rank's exclusive prefix; on rank 0
// it is unspecified. Both buffers have `element_count` aligned elements. `operation` must not throw. Throws Error if a
// call fails.
void scan_whole_vectors(Communicator& communicator, const OperatorView& operation, std::size_t element_count,
                        std::byte* vector, std::byte* total);

// The same for blocks of nodes, in at most log2(partition count) + 3 calls. Replaces `block` with the nodes of all
// lower ranks, and writes those of all ranks to `total`. It sets has_operator_failed in the header of `total`, on some
// rank, if the operator throws. The nodes are undefined if any rank's header of `total` has a flag of failure.
void scan_tree_nodes(Communicator& communicator, const BlockOperator& operation, const PartitionMap& map,
                     std::byte* block, std::byte* total);

}  // namespace rankscan::loop
