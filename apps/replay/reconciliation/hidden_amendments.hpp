// Finds the amendments that a filter omits, although they may be meant for a trade that the filter keeps.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "replay/reconciliation/input_layout.hpp"
#include "replay/reconciliation/row.hpp"

namespace rankscan::replay {

struct HiddenConflict {
  std::string referenced_key;
  std::uint64_t row_index = 0;
  SourceRow source{};        // Of the amendment.
  SourceRow trade_source{};  // Of the kept trade or correction that it may name.
  HiddenAmendment hidden = HiddenAmendment::kNone;
  // Set if the amendment states another book than that trade. It is then no conflict if an omitted row defines the key
  // in this scope.
  std::optional<std::uint64_t> scope_hash{};
  // The kept row follows it. With a scope_hash it is a reversal, and a conflict only if an omitted row defines the key.
  bool precedes_trade = false;

  static auto get_fields(auto& self) {
    return std::tie(self.referenced_key, self.row_index, self.source, self.trade_source, self.hidden, self.scope_hash,
                    self.precedes_trade);
  }
};

[[nodiscard]] std::string describe_conflict(const InputLayout& layout, const HiddenConflict& conflict);

class HiddenAmendmentCheck {
 public:
  explicit HiddenAmendmentCheck(const InputLayout& layout) noexcept
      : layout_(layout), has_global_keys_(layout.schema.has_global_keys()) {}

  // Takes the rows that have one key, or refer to it, in their order. A trade counts as `row_count` trades.
  void add_row(const Row& row, bool is_reference, std::uint32_t row_count);
  // After the last row.
  [[nodiscard]] std::vector<HiddenConflict> list_conflicts() const;

 private:
  // A book's name, and whether the trade is a sale. A declared key has a single scope.
  using Scope = std::pair<std::string, bool>;
  // The name of the book, the quantity, the price and the fee.
  using Values = std::tuple<std::string, std::int64_t, std::int64_t, std::int64_t>;

  struct KeptTrades {
    SourceRow source;                 // Of the last one.
    std::int64_t standing_count = 0;  // Of those that are not cancelled.
    std::optional<HiddenConflict> removal;
    // A feed may report a correction on several channels, so a hidden one may repeat a kept one.
    std::set<Values> kept_corrections;
    std::map<Values, HiddenConflict> hidden_corrections;
    std::optional<Values> last_kept_correction;
    std::optional<Values> last_hidden_correction;  // Unless a kept one follows it.
  };

  void add_kept_row(const Row& row, bool is_reference, std::uint32_t row_count);
  void add_hidden_row(const Row& row);
  [[nodiscard]] Scope make_scope(const std::string& book_name, bool is_sale) const;

  const InputLayout& layout_;
  bool has_global_keys_;
  std::map<Scope, KeptTrades> trades_;
  // With Schema::reinstates_cancelled_trades: the hidden cancellations of omitted trades, and those that a kept row
  // follows.
  std::map<Scope, HiddenConflict> omitted_removals_;
  std::vector<HiddenConflict> reinstatements_;
  std::array<std::optional<SourceRow>, 2> last_sources_;  // Of the kept purchases and sales.
  // Those with a scope_hash, each with its side if it states one.
  std::vector<std::pair<HiddenConflict, std::optional<bool>>> other_book_rows_;
};

}  // namespace rankscan::replay
