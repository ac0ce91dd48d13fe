// Reads the numbers of a block of rows.
#pragma once

#include <cstddef>
#include <cstdint>

#include "replay/schema/field_block.hpp"

namespace rankscan::replay {

// Gives each of the first `row_count` rows the result of parse_plain_number.
void parse_plain_numbers(FieldColumn fields, std::size_t row_count, char separator,
                         BlockValues<std::int64_t>& numbers) noexcept;

}  // namespace rankscan::replay
