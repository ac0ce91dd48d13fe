// Finds a repeated trade or cancellation that RecentEvents cannot see, whatever the formats of the files, their lengths
// and the forms of their dates.
#pragma once

#include "replay/input/csv/csv_options.hpp"
#include "replay/input/csv/identifier_table.hpp"

namespace rankscan::replay {

// Throws InputError for such a row. RecentEvents has seen the CSV rows within `max_distance` of each other.
// With DuplicatePolicy::kKeep, only cancellations are checked.
void check_no_shared_trade(const IdentifierTable& table, std::uint64_t max_distance, DuplicatePolicy policy);

}  // namespace rankscan::replay
