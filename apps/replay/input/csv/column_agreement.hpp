// Checks that the unused columns that could be the side, the quantity or the price say the same as those that were
// taken.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

class ColumnAgreement {
 public:
  // `columns` outlives this object.
  explicit ColumnAgreement(const CsvColumns& columns);

  // Throws InputError.
  void check_trade(const CsvRow& row, const Event& trade);
  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept { return revision_; }

 private:
  struct SideColumn {
    std::size_t field = 0;
    std::array<std::optional<std::string>, 2> values;  // Of the purchases, and of the sales.
  };

  [[nodiscard]] bool agrees_with_sign(SideColumn& column, std::string_view value, bool is_sale);

  const CsvColumns& columns_;
  std::vector<SideColumn> side_columns_;
  std::size_t revision_ = 0;
};

}  // namespace rankscan::replay
