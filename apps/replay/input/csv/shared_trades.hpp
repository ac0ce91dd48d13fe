// Finds an identified row that two files of an input share, whatever their formats, their lengths and the forms of
// their dates.
#pragma once

#include "replay/input/csv/identifier_table.hpp"

namespace rankscan::replay {

// Throws InputError for such a row. Two CSV files are compared only if `compares_csv_files`.
void check_no_shared_trade(const IdentifierTable& table, bool compares_csv_files);

}  // namespace rankscan::replay
