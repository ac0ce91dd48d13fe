// The keys or the kept column of one run. docs/reference/stored-formats.md specifies the encoding.
#pragma once

#include <cstddef>

#include "replay/input/binary/packed_column.hpp"
#include "replay/input/text_pattern.hpp"

namespace rankscan::replay {

// `column` is empty or has the `rows`, which are from 1 to kMaxPackedValueCount.
void write_texts(const TextColumn& column, EventRange rows, PackedWriter& writer);
void write_texts(const TextValues& values, EventRange rows, PackedWriter& writer);
// Appends `row_count` values to `column`, which is empty or has `column_row_count` values, as append_annotations does.
void read_texts(PackedReader& reader, std::size_t row_count, TextColumn& column, std::size_t column_row_count);

}  // namespace rankscan::replay
