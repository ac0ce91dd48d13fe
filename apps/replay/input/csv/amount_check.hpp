// Compares a trade with the amount that its row states, which reveals a contract multiplier that has no column.
#pragma once

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// Throws InputError if no amount of `row` is near quantity times price, and one is a multiple or a decimal fraction of
// it that the row's fees and exchange rates do not explain.
void check_trade_amount(const CsvRow& row, const CsvColumns& columns, const Event& trade);

}  // namespace rankscan::replay
