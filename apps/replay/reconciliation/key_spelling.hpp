// Finds a trade that two exports both have, but with its key in two spellings.
#pragma once

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/row_spool.hpp"

namespace rankscan::replay {

// Reports a row with the event of an earlier row, a time that may be the same, and a key that differs only
// - in a null part, such as a missing venue; or
// - in letter case, leading zeros, punctuation or an exponent, if the rows are in two files.
void check_key_spellings(RowSpool& spool, EarliestError& errors);

}  // namespace rankscan::replay
