// Chooses among the columns of dates and times those that tell when a trade happened.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"

namespace rankscan::replay {

// Returns kNoField if there are no `candidates`.
[[nodiscard]] std::size_t select_time_field(const CsvFields& names, std::span<const CsvFields> sample_rows,
                                            std::span<const std::size_t> candidates);

// Those of `candidates` that give the time of a row without a value in `selected_field`, which is one of them.
[[nodiscard]] std::vector<std::size_t> find_fallback_fields(const CsvColumns& columns,
                                                            std::span<const CsvFields> sample_rows,
                                                            std::size_t selected_field,
                                                            std::vector<std::size_t> candidates);

// Whether `time_field` has dates of its own, which would be read in place of the more credible `date_field`.
[[nodiscard]] bool hides_date(const CsvFields& names, std::span<const CsvFields> sample_rows, std::size_t time_field,
                              std::size_t date_field);

}  // namespace rankscan::replay
