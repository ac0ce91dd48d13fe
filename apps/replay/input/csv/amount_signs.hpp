// Learns how a file signs its amounts. An amount with another sign reveals a reversal or a payment by a short position.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <tuple>
#include <vector>

#include "replay/input/csv/csv_columns.hpp"
#include "replay/input/csv/csv_row.hpp"
#include "replay/input/csv/symbol_table.hpp"
#include "replay/input/event.hpp"

namespace rankscan::replay {

// `amount_index` is an index into CsvColumns::amount_fields.
class AmountSigns {
 public:
  enum Payment : std::uint8_t { kPurchase, kSale, kDividendReceived, kDividendPaid, kPaymentCount };
  // Whether each payment is negative.
  struct Convention : std::array<std::optional<bool>, kPaymentCount> {
    static auto get_fields(auto& self) {
      return std::tie(self[kPurchase], self[kSale], self[kDividendReceived], self[kDividendPaid]);
    }
  };
  struct Conventions {
    std::vector<Convention> directions;
    std::vector<Convention> written_signs;  // Of each column. All debits may have a minus sign, but not only some.

    static auto get_fields(auto& self) { return std::tie(self.directions, self.written_signs); }
  };

  // `columns` outlives this object.
  explicit AmountSigns(const CsvColumns& columns);

  // Whether the sign is comparable, and no earlier event of the same kind and direction has had it.
  [[nodiscard]] bool has_new_sign(const CsvRow& row, const Event& event, std::size_t amount_index) const;
  // Requires has_new_sign. Throws InputError if the sign contradicts the event or the earlier signs.
  void add_sign(const CsvRow& row, const Event& event, std::size_t amount_index);

  [[nodiscard]] bool is_negative(const CsvRow& row, std::size_t amount_index) const;
  // Whether each amount column has the sign of the change in cash, as its purchases show.
  [[nodiscard]] std::vector<bool> find_signed_columns() const;

  [[nodiscard]] const Conventions& get_conventions() const noexcept { return conventions_; }
  // `conventions` are those of an earlier file with the same amount columns.
  void set_conventions(const Conventions& conventions) { conventions_ = conventions; }

  // As RowParser::get_revision.
  [[nodiscard]] std::size_t get_revision() const noexcept { return revision_; }

 private:
  struct AmountColumn {
    bool is_debit = false;             // Its amounts are negative without a sign.
    std::size_t convention_index = 0;  // The columns "Debit" and "Credit" share one convention.
  };

  [[nodiscard]] static std::optional<Payment> classify_payment(const Event& event);
  [[nodiscard]] bool is_double_entry(const CsvRow& row, std::size_t amount_index) const;
  [[nodiscard]] bool has_new_direction(const CsvRow& row, Payment payment, std::size_t amount_index) const;
  [[nodiscard]] bool has_written_sign(const CsvRow& row, std::size_t amount_index) const;

  const CsvColumns& columns_;
  std::vector<AmountColumn> amount_columns_;
  Conventions conventions_;
  std::size_t revision_ = 0;
};

// Files with one header and the same amount fields come from one source, and sign their amounts alike.
struct SourceConventions {
  CsvFields column_names;
  std::vector<std::uint64_t> amount_fields;
  AmountSigns::Conventions conventions;

  static auto get_fields(auto& self) { return std::tie(self.column_names, self.amount_fields, self.conventions); }
};

// Adds the signs of a converted file to those of the earlier files of its source. Throws InputError if they conflict.
void merge_conventions(AmountSigns::Conventions& conventions, const AmountSigns::Conventions& other);

// The sign of a financing amount depends on the position, so it is compared only within a book. Throws InputError.
void check_financing_signs(const CsvRow& row, const CsvColumns& columns, const Event& event, SymbolTable& symbols);

}  // namespace rankscan::replay
