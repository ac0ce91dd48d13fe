// The modes that read a trade file. replay/csv/parquet_protocol.hpp describes their arguments and their output.
#pragma once

#include <span>

namespace rankscan::parquet_helper {

// `arguments` follow the mode's name.
void describe_input_file(std::span<char*> arguments);
void read_input_file(std::span<char*> arguments);

}  // namespace rankscan::parquet_helper
