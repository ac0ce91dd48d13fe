// The comparisons and refusals of rows that the sorts of the key join share.
#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <tuple>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

inline constexpr const char* kAmbiguousKeyMessage =
    "the {row} refers to the key {key}, which several rows have (the first is {earlier})";
inline constexpr const char* kReinstatementAdvice =
    R"(. If the feed amends a trade by cancelling it and reporting it again, declare "reinstate_cancelled": true)";

// A correction or a cancellation has a key of its own if that differs from its reference.
[[nodiscard]] inline bool defines_key(const Row& row) {
  return !row.key.empty() && row.key != row.amendment.referenced_key;
}

[[nodiscard]] inline auto get_compared_values(const Row& row) {
  const Event& event = row.event;
  return std::tie(row.action, event.book, event.kind, event.quantity, event.price, event.fee_kind, event.declared_fee,
                  row.amendment.referenced_key);
}

// A time or a currency that only one row states is no difference.
[[nodiscard]] inline bool has_equal_values(const Row& left, const Row& right) {
  return get_compared_values(left) == get_compared_values(right) && merge_currencies(left.currency, right.currency) &&
         (!left.time.has_value() || !right.time.has_value() ||
          compare_times(left.time, right.time) == TimeRelation::kEqual);
}

class JoinRefusals {
 public:
  // Both outlive the object.
  JoinRefusals(const InputLayout& layout, EarliestError& error) noexcept : layout_(layout), error_(error) {}

  // `format` may have the named fields {key}, {row} and {earlier}.
  template <typename... Arguments>
  void refuse_row(const Row& row, const std::string& key, const Row* earlier_row, std::string_view format,
                  const Arguments&... arguments) {
    error_.report_error(row.index, [&] {
      return fmt::format(
          "{}: {}", layout_.describe_row(row.source),
          fmt::format(fmt::runtime(format), arguments..., fmt::arg("key", quote_key(key)),
                      fmt::arg("row", row.action == RowAction::kCorrect ? "correction" : "cancellation"),
                      fmt::arg("earlier", earlier_row ? layout_.describe_row(earlier_row->source) : "")));
    });
  }

  // Returns whether `row` may be skipped.
  bool check_repetition(const Row& row, const Row& first, const char* advice = "") {
    if (!has_equal_values(row, first)) {
      refuse_row(
          row, row.key, &first,
          "the key {key} repeats that of an earlier row ({earlier}) with other values. If a key is unique only "
          "within a day or a venue, declare that column as a part of it; if the row is a correction, declare its "
          "action (see `rankscan schema`); if both rows apply, pass --duplicates keep{}",
          advice);
    } else if (layout_.schema.duplicate_policy == DuplicatePolicy::kRefuse) {
      refuse_row(row, row.key, &first,
                 "the key {key} repeats that of an earlier row ({earlier}); pass --duplicates skip to apply the row "
                 "once, or --duplicates keep if both rows apply{}",
                 advice);
    } else {
      return true;
    }
    return false;
  }

 private:
  const InputLayout& layout_;
  EarliestError& error_;
};

}  // namespace rankscan::replay
