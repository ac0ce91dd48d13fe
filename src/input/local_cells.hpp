// What a loop's output needs of its input, to complete copies from the cells that their receivers have.
#pragma once

#include "input/data_set_state.hpp"
#include "storage/catalog/input_placement.hpp"
#include "storage/replication/block_message.hpp"

namespace rankscan::input {

// The partitions that each host of the current placement has, or is fetching. Equal on all ranks.
[[nodiscard]] std::vector<storage::InputHost> list_input_hosts(const DataSetState& set);

// The result asks no other host, and is fastest if each partition's steps ascend. It does not keep the set open.
[[nodiscard]] storage::LocalCellReader make_local_cell_reader(const DataSetState& set);

}  // namespace rankscan::input
