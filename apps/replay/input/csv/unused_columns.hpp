// Decides from their names and their first values how the columns that enter no event are checked.
#pragma once

#include <cstddef>
#include <span>

#include "replay/input/csv/csv_columns.hpp"

namespace rankscan::replay {

// Adds each of `unused_fields` to the lists of `columns` for amounts, rivals, statuses, types and remarks that it fits.
void classify_unused_columns(CsvColumns& columns, std::span<const CsvFields> sample_rows,
                             std::span<const std::size_t> unused_fields, const CsvOptions& options);

}  // namespace rankscan::replay
