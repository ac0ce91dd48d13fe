// Finds rows that may be in two files, where no key can tell: by equal events and times.
#pragma once

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

// Reports a file that begins with the last rows of the previous one, however many, or that is a consecutive part of it,
// or whose books begin with their last rows in it, unless all of those rows have keys.
void check_file_boundaries(const RowSpool& spool, EarliestError& errors);

// Reports a row that equals a row of an earlier file, if the two have no comparable keys and if
// - it has a time, and is a split, a dividend, a financing event or a close-out; or
// - the files have different key columns; or
// - files are expected to overlap, by DuplicatePolicy::kSkip.
// If a column may name owners, and the schema does not declare a single one, it also reports an event that depends
// on the position and equals an earlier one of its book, at any time and in any file.
void check_equal_rows(RowSpool& spool, EarliestError& errors);

}  // namespace rankscan::replay
