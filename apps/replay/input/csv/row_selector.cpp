#include "replay/input/csv/row_selector.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "replay/input/csv/book_reader.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/side.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxCachedValueCount = 16;
constexpr std::size_t kMaxRemarkBytes = 24;  // A longer remark is a phrase.

// Whether the quantity of a row with this status is an execution that no other row repeats.
bool is_final_quantity(RowStatus status, QuantityKind kind) {
  return (status == RowStatus::kEnded && kind == QuantityKind::kCumulative) ||
         (status == RowStatus::kPartlyExecuted && kind == QuantityKind::kExecution);
}

bool has_quantity(const CsvRow& row, const CsvColumns& columns) {
  return has_nonzero_digit(get_field(row, columns.fields[kQuantityColumn]));
}

// Only an order that ends keeps its executions. A cancelled trade does not, and a rejected order has none.
bool may_be_void_trade(const CsvRow& row, const CsvColumns& columns, std::size_t field, RowStatus status) {
  return status == RowStatus::kEnded && columns.quantity_kind == QuantityKind::kCumulative &&
         has_quantity(row, columns) &&
         (columns.has_trade_ids || NamePattern{"CANCEL CANCELLATION REJECTED"}.matches_name(get_field(row, field)));
}

// Other events change a book without a quantity.
bool is_order(const CsvRow& row, const CsvColumns& columns) {
  const Side* const side = find_side(get_field(row, columns.fields[kSideColumn]), columns.side_values);
  return columns.fields[kSideColumn] == kNoField || (side != nullptr && side->kind == EventKind::kTrade);
}

// Whether the value in `field` can show that a split or a dividend is not meant to count. Such an event has no value
// where a trade has one, and its own word for the status "Filled".
bool may_deselect_other_event(const CsvRow& row, const CsvColumns& columns, std::size_t field) {
  const std::string_view value = get_field(row, field);
  if (is_null_value(value)) {
    return false;
  }
  return std::ranges::count(columns.status_fields, field) == 0 || is_order(row, columns) ||
         NamePattern{"EXPIRED", "PENDING"}.matches_name(value) || parse_row_mark(value).change != RowChange::kNone;
}

bool has_identifier(const CsvRow& row, const CsvColumns& columns) {
  return std::ranges::any_of(columns.id_fields, [&](const IdField& id) { return !get_field(row, id.field).empty(); });
}

constexpr WordList kUnitWords{"NEW OLD SHARE SHARES UNIT UNITS"};
constexpr WordList kOldWords{"OLD HELD EXISTING"};
constexpr WordList kMonths{
    "JAN JANUARY FEB FEBRUARY MAR MARCH APR APRIL MAY JUN JUNE JUL JULY AUG AUGUST SEP SEPT SEPTEMBER OCT OCTOBER "
    "NOV NOVEMBER DEC DECEMBER"};
constexpr double kMaxDayOfMonth = 31;
constexpr std::string_view kDigits = "0123456789";
constexpr std::string_view kNumberJoiners = ":/-";
constexpr std::string_view kNumberCharacters = "0123456789.,:/-";

std::string_view trim_to_digits(std::string_view text) {
  text = text.substr(0, text.find_last_of(kDigits) + 1);
  return text.substr(std::min(text.find_first_of(kDigits), text.size()));
}

// A ratio has one, and a date two.
std::ptrdiff_t count_joiners(std::string_view numbers) {
  return std::ranges::count_if(numbers,
                               [](char character) { return kNumberJoiners.find(character) != std::string_view::npos; });
}

// Returns 0 for a date, a year or a security identifier.
std::array<double, 2> parse_share_count(std::string_view number) {
  constexpr std::size_t kMinIdentifierLength = 8;
  const bool is_count = number.find_first_of(".,") == number.find_last_of(".,") &&
                        std::min(number.find_first_of(".,"), number.size()) < kMinIdentifierLength &&
                        !(number.size() == 4 && number > "2000" && number < "2100");
  return is_count ? estimate_magnitudes(number) : std::array<double, 2>{};
}

// Whether the upper-case `text` ends as "split of Mar 14" does. In "14 Mar 3", the day precedes the month.
bool ends_with_day_of_month(std::string_view text) {
  const std::vector<std::string> words = split_words(text);
  return words.size() >= 2 && kMonths.contains_word(words.end()[-2]) &&
         estimate_magnitude(words.back()) <= kMaxDayOfMonth &&
         (words.size() == 2 || !is_digit(words.end()[-3].front()));
}

// Whether the first phrase such as "3-for-2" in `text` states another ratio.
bool states_other_ratio(std::string text, std::int64_t ratio) {
  constexpr std::string_view kSeparatorBytes = " -_/()[]\u00a0\u2011\u2013";
  std::ranges::transform(text, text.begin(), to_upper);
  for (std::size_t index = text.find("FOR"); index != std::string::npos; index = text.find("FOR", index + 1)) {
    std::string_view before = std::string_view(text).substr(0, index);
    const bool follows_space = before.ends_with(' ');
    before = before.substr(0, before.find_last_not_of(kSeparatorBytes) + 1);
    std::string_view after = std::string_view(text).substr(index + 3);
    after.remove_prefix(std::min(after.find_first_not_of(kSeparatorBytes), after.size()));
    const std::string_view left = trim_to_digits(before.substr(before.find_last_not_of(kNumberCharacters) + 1));
    const std::string_view right = trim_to_digits(after.substr(0, after.find_first_not_of(kNumberCharacters)));
    const bool has_date = follows_space && (count_joiners(left) == 2 || count_joiners(right) == 2);
    const auto new_counts = parse_share_count(left.substr(left.find_last_of(kNumberJoiners) + 1));
    const auto old_counts = parse_share_count(right.substr(0, right.find_first_of(kNumberJoiners)));
    // As in "10:1 for 100 shares".
    const bool follows_ratio =
        count_joiners(left) == 1 && parse_share_count(left.substr(0, left.find_first_of(kNumberJoiners)))[0] ==
                                        new_counts[0] * static_cast<double>(ratio);
    // "March 1 for 50" and "March 3 for 2" may be ratios, and so may two numbers of which one is the row's quantity.
    const bool follows_day = follows_space && new_counts[0] != 1 && old_counts[0] > kMaxDayOfMonth &&
                             new_counts[0] != static_cast<double>(ratio) &&
                             old_counts[0] != static_cast<double>(ratio) && ends_with_day_of_month(before);
    if (new_counts[0] != 0 && old_counts[0] != 0 && is_digit(before.back()) && !has_date && !follows_day &&
        !(follows_space && follows_ratio)) {
      const bool may_be_additional = before.ends_with(fmt::format("RECEIVED {}", left));
      return std::ranges::none_of(old_counts, [&](double old_count) {
        const double total = old_count * static_cast<double>(ratio);
        return std::ranges::count(new_counts, total) > 0 ||
               (may_be_additional && std::ranges::count(new_counts, total - old_count) > 0);
      });
    }
  }
  return false;
}

// The numbers in `text` other than dates, years and security identifiers.
std::vector<std::string_view> find_counts(std::string_view text) {
  std::vector<std::string_view> counts;
  for (std::size_t begin = text.find_first_of(kDigits); begin != std::string_view::npos;
       begin = text.find_first_of(kDigits)) {
    const std::string_view number =
        trim_to_digits(text.substr(begin, text.find_first_not_of(kNumberCharacters, begin) - begin));
    if (count_joiners(number) < 2 && (count_joiners(number) == 1 || parse_share_count(number)[0] != 0)) {
      counts.push_back(number);
    }
    text.remove_prefix(begin + number.size());
  }
  return counts;
}

// Whether the words after the first count, and those after the second, suggest that the old units come first.
bool begins_with_old_units(std::span<const std::string> first_words, std::span<const std::string> second_words) {
  second_words = second_words.first(std::min<std::size_t>(second_words.size(), 2));
  if (WordList{"NEW"}.contains_any(first_words) || kOldWords.contains_any(second_words)) {
    return false;
  }
  // "New ISIN" does not describe the count.
  const bool ends_with_new_units =
      !second_words.empty() && second_words.front() == "NEW" && kUnitWords.contains_word(second_words.back());
  return kOldWords.contains_any(first_words) || WordList{"EXCHANGED"}.contains_any(first_words) ||
         (ends_with_new_units && kUnitWords.contains_any(first_words));
}

bool ends_with_quantifier(std::span<const std::string> words) {
  return !words.empty() && WordList{"EVERY EACH"}.contains_word(words.back());
}

// Whether the words `before`, `between` and `after` two counts leave no doubt that the old units come first, as in
// "1 old share for 10 new" and "Each 1 share exchanged for 10 shares".
bool is_certain_old_for_new(std::span<const std::string> before, std::span<const std::string> between,
                            std::span<const std::string> after) {
  const auto is_neutral = [](const std::string& word) {
    return WordList{"SHARE SHARES UNIT UNITS EXCHANGED FOR"}.contains_word(word);
  };
  const bool ends_with_new_units = !after.empty() && after.front() == "NEW";
  return (between.front() == "OLD" && ends_with_new_units) ||
         (ends_with_quantifier(before) && std::ranges::all_of(between, is_neutral) &&
          (ends_with_new_units || std::ranges::all_of(after, is_neutral)));
}

// Two successive counts of a description.
struct CountPair {
  std::array<double, 2> terms{};
  std::vector<std::string> before;  // All words before the first count.
  std::vector<std::string> between;
  std::vector<std::string> after;  // Up to the next count.

  [[nodiscard]] std::span<const std::string> get_words_before_for() const {
    return {between.begin(), std::ranges::find(between, "FOR")};
  }
  [[nodiscard]] bool may_be_old_for_new() const { return begins_with_old_units(get_words_before_for(), after); }
  [[nodiscard]] bool is_old_for_new() const { return is_certain_old_for_new(before, between, after); }
};

// Whether the words alone make the counts a ratio, as in "2 new for 3". A greater number may be a symbol or an account.
// If `is_ratio_stated` elsewhere, a bare second count may be anything, as in "2:1, 1000 shares for 50 USD".
bool has_ratio_words(const CountPair& pair, bool is_ratio_stated) {
  constexpr double kMaxBareTerm = 100;
  const bool has_quantifier = ends_with_quantifier(pair.between);
  return kUnitWords.contains_word(pair.between.front()) &&
         pair.between.size() == pair.get_words_before_for().size() + (has_quantifier ? 2 : 1) &&
         (has_quantifier ||
          (!is_ratio_stated && pair.terms[1] <= kMaxBareTerm && pair.terms[1] == std::floor(pair.terms[1])) ||
          (!pair.after.empty() &&
           (kUnitWords.contains_word(pair.after.front()) || kOldWords.contains_word(pair.after.front()))));
}

// Whether the counts are a fraction in lowest terms of which `ratio` is the greater term.
bool is_fraction_of_ratio(const CountPair& pair, std::int64_t ratio) {
  const auto [low, high] = std::ranges::minmax(pair.terms);
  return high == static_cast<double>(ratio) && low == std::floor(low) && std::gcd(std::llround(low), ratio) == 1;
}

// The new units may be all of them, or the additional ones. A suggested order suffices for a refusal. Only a certain
// one prevents it, except for a position as in "100 shares exchanged for 1000".
bool confirms_ratio(const CountPair& pair, std::int64_t ratio) {
  const auto [first, second] = pair.terms;
  const auto is_multiple = [](double product, double count, std::int64_t factor) {
    return std::abs(product - count * static_cast<double>(factor)) < product * 1e-12;
  };
  if (!pair.may_be_old_for_new() && !pair.is_old_for_new()) {
    return is_multiple(first, second, ratio) || is_multiple(first, second, ratio - 1);
  }
  return is_multiple(second, first, ratio) &&
         (pair.is_old_for_new() || ratio == 1 || (first != 1 && !ends_with_quantifier(pair.between)));
}

// Whether the second count of `pair`, with which `text` ends, belongs to a date.
bool ends_with_date(std::string_view text, const CountPair& pair) {
  return ends_with_day_of_month(text) || (!pair.after.empty() && kMonths.contains_word(pair.after.front()) &&
                                          WordList{"ON OF"}.contains_word(pair.between.back()));
}

// Whether the `counts` of one text state `ratio` as in "2:1", "2 for 1" or "2 to 1".
bool states_plain_ratio(std::span<const std::string_view> counts, std::int64_t ratio) {
  const std::string term = std::to_string(ratio);
  const auto is_ratio = [&](std::string_view first, std::string_view second) {
    const std::vector<std::string> words = split_words({first.end(), second.begin()});
    return first == term && second == "1" && words.size() == 1 && WordList{"FOR TO"}.contains_any(words);
  };
  return std::ranges::count(counts, term + ":1") > 0 || std::ranges::adjacent_find(counts, is_ratio) != counts.end();
}

// Reads "Exchange 500 shares of ACME for 1000" as "500 shares exchanged for 1000". Another verb, as in "Exchange: 50
// shares received for 500", may give the opposite order.
bool confirms_ratio_as_exchange(CountPair pair, std::int64_t ratio) {
  const std::span<const std::string> words = pair.get_words_before_for();
  const bool may_have_verb = words.size() > 1 && (words[1] != "OF" || words.back().ends_with("ED"));
  pair.between.insert(std::ranges::find(pair.between, "FOR"), "EXCHANGED");
  return pair.before.size() == 1 && WordList{"EXCHANGE EXCHANGED"}.contains_any(pair.before) && !may_have_verb &&
         confirms_ratio(pair, ratio);
}

// Whether `text` has two counts with any words and "for" between them, as in "1 new share for every 10 held", that
// state another ratio.
bool states_other_ratio_in_words(std::string_view text, std::int64_t ratio) {
  const std::vector<std::string_view> counts = find_counts(text);
  const bool is_ratio_stated = states_plain_ratio(counts, ratio);
  for (std::size_t index = 1; index < counts.size(); ++index) {
    const std::string_view first = counts[index - 1];
    const std::string_view second = counts[index];
    CountPair pair{{parse_share_count(first)[0], parse_share_count(second)[0]},
                   split_words({text.begin(), first.begin()}),
                   split_words({first.end(), second.begin()}),
                   split_words({second.end(), index + 1 < counts.size() ? counts[index + 1].begin() : text.end()})};
    const std::span<const std::string> first_words = pair.get_words_before_for();
    // As in "10 for 1 share split for 10 shares".
    const bool ends_earlier_ratio = index > 1 && !pair.before.empty() && pair.before.back() == "FOR" &&
                                    WordList{"SPLIT"}.contains_any(first_words) &&
                                    !ends_with_day_of_month({text.begin(), counts[index - 2].end()}) &&
                                    split_words({counts[index - 2].end(), first.begin()}).size() == 1;
    if (first_words.size() == pair.between.size() || count_joiners(first) + count_joiners(second) > 0 ||
        ends_earlier_ratio || ends_with_date({text.begin(), second.end()}, pair)) {
      continue;
    }
    // As in "10 to 1 split for 10 shares", "Q1 split for 10 shares" and "Mar 3 booked for 10 shares".
    const bool may_be_label = (first.begin() != text.begin() && is_letter(first.begin()[-1])) ||
                              ends_with_day_of_month({text.begin(), first.end()});
    const bool has_unit_words =
        kUnitWords.contains_any(first_words) || WordList{"EVERY EACH"}.contains_any(pair.between);
    const bool precedes_label = (second.end() != text.end() && is_letter(*second.end())) ||
                                (!pair.after.empty() && kMonths.contains_word(pair.after.front()));
    // As in "10:1 split, 5 new for 50", where the stated ratio may be that of a reverse split.
    const bool is_inverse = pair.terms[1] == pair.terms[0] * static_cast<double>(ratio);
    const bool is_ratio = is_fraction_of_ratio(pair, ratio) ? has_unit_words || !(may_be_label || counts.size() > 2)
                                                            : has_ratio_words(pair, is_ratio_stated && !is_inverse) &&
                                                                  !may_be_label && !precedes_label;
    if (is_ratio && !confirms_ratio(pair, ratio) && !confirms_ratio_as_exchange(pair, ratio)) {
      pair.terms = {parse_share_count(first)[1], parse_share_count(second)[1]};  // Under a decimal comma.
      if (!confirms_ratio(pair, ratio)) {
        return true;
      }
    }
  }
  return false;
}

// As "Reverse split" and "3-for-2" do.
bool contradicts_split(std::string_view column_name, std::string_view text, std::int64_t ratio) {
  if (looks_like_number(text) && has_nonzero_digit(text) &&
      NamePattern{"RATIO", "SPLITRATIO SPLITFACTOR"}.matches_name(column_name)) {
    const std::size_t colon = text.find_first_of(":/-", 1);
    const double divisor = colon == std::string_view::npos ? 1 : estimate_magnitudes(text.substr(colon + 1))[0];
    return std::ranges::count(estimate_magnitudes(text.substr(0, colon)), divisor * static_cast<double>(ratio)) == 0;
  }
  return states_other_ratio(std::string(text), ratio) || states_other_ratio_in_words(text, ratio) ||
         NamePattern{"REVERSE", "REVERSESPLIT REVERSESTOCKSPLIT REVSPLIT CONSOLIDATION"}.matches_name(text);
}

std::string describe_field(const CsvRow& row, const CsvColumns& columns, std::size_t field) {
  return fmt::format("column {} is {}", quote_value(columns.names[field]), quote_value(get_field(row, field)));
}

// Removes what a spreadsheet or a data frame changes in a number such as "001001". Empty for any other text.
std::string_view get_significant_digits(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of("'0"), text.size()));
  text.remove_suffix(text.ends_with(".0") ? 2 : 0);
  return std::ranges::all_of(text, is_digit) ? text : "";
}

// For a row that has none of the values of `filter`.
void check_filter_spelling(const CsvRow& row, const CsvColumns& columns, const FieldFilter& filter) {
  const std::string_view text = get_field(row, filter.field);
  const std::string_view digits = get_significant_digits(text);
  for (const auto* const values : {&filter.included_values, &filter.excluded_values}) {
    const auto value = digits.empty() ? values->end() : std::ranges::find(*values, digits, get_significant_digits);
    if (value != values->end()) {
      throw_row_error(row,
                      "{}, which may be another spelling of the filter's {}; pass {} to --where to keep such rows, or "
                      "to --where-not to skip them",
                      describe_field(row, columns, filter.field), quote_value(*value),
                      quote_filter(columns.names[filter.field], text));
    }
  }
}

[[noreturn]] void throw_changed_trade(const CsvRow& row, const CsvColumns& columns, std::size_t field) {
  throw_row_error(row,
                  "{}, so the row may cancel or replace another row; keep only the trades that stand, with their final "
                  "values and without that mark",
                  describe_field(row, columns, field));
}

}  // namespace

RowSelector::RowSelector(const CsvColumns& columns) : columns_(columns) {
  const auto add_column = [&](std::size_t field, ColumnKind kind) {
    const auto filter = std::ranges::find(columns.filters, field, &FieldFilter::field);
    const bool is_selected = filter != columns.filters.end() && !filter->included_values.empty();
    mark_columns_.push_back({field, kind, is_selected, std::ranges::count(columns.row_type_fields, field) > 0,
                             kind == ColumnKind::kRemark ? find_flag_change(columns.names[field]) : RowChange::kNone});
    mark_columns_.back().is_description =
        kind == ColumnKind::kRemark && NamePattern{"", "DESC"}.matches_name(columns.names[field]);
    has_selected_message_types_ = has_selected_message_types_ || (is_selected && kind == ColumnKind::kMessageType);
  };
  for (const std::size_t field : columns.type_fields) {
    add_column(field, ColumnKind::kType);
  }
  for (const std::size_t field : columns.status_fields) {
    add_column(field, NamePattern{"", "TYPE"}.matches_name(columns.names[field]) ? ColumnKind::kMessageType
                                                                                 : ColumnKind::kState);
  }
  for (const std::size_t field : columns.remark_fields) {
    add_column(field, ColumnKind::kRemark);
  }
}

RowMark RowSelector::parse_mark(std::string_view text, const MarkColumn& column) const {
  if (column.flag_change != RowChange::kNone) {
    return is_flag_set(text) ? RowMark{.status = RowStatus::kEnded, .change = column.flag_change} : RowMark{};
  }
  const std::string& name = columns_.names[column.field];
  if ((text == "G" || text == "H") && NamePattern{"EXECTYPE"}.matches_name(name)) {
    return parse_row_mark(text == "G" ? "Trade Correct" : "Trade Cancel");
  }
  if (column.kind == ColumnKind::kType && looks_like_number(text) && kTransactionCodeNames.matches_name(name)) {
    return parse_row_mark(has_nonzero_digit(text) ? "Trade Correct" : "New");
  }
  // A trade stands although its settlement has failed.
  if (column.kind == ColumnKind::kRemark && equals_ignoring_case(text, "failed") &&
      NamePattern{"", "SETTL"}.matches_name(name)) {
    return {};
  }
  RowMark mark = parse_row_mark(text);
  if (column.kind == ColumnKind::kRemark && !column.is_row_type && !mark.is_only_change) {
    // In a column such as "Funding", a word such as "Transfer" describes the trade.
    const bool may_name_event =
        mark.names_other_event && mark.is_known_type && !NamePattern{"", "FUND ETF"}.matches_name(text) &&
        (kDescriptiveNames.matches_name(name) || NamePattern{"", "DIV SPLIT"}.matches_name(text));
    return {.level = mark.level, .names_other_event = may_name_event};
  }
  return mark;
}

RowMark RowSelector::read_mark(const CsvRow& row, MarkColumn& column) const {
  std::string_view text = get_field(row, column.field);
  if (column.kind == ColumnKind::kRemark && !column.is_row_type && column.flag_change == RowChange::kNone) {
    if (const std::string_view mark_word = find_mark_in_remark(text); !mark_word.empty()) {
      text = mark_word;
    } else if (text.empty() || text.size() > kMaxRemarkBytes || std::ranges::any_of(text, is_digit)) {
      return {};
    }
  }
  for (const auto& [value, mark] : column.cached_marks) {
    if (value == text) {
      return mark;
    }
  }
  const RowMark mark = parse_mark(text, column);
  if (column.cached_marks.size() < kMaxCachedValueCount) {
    column.cached_marks.emplace_back(text, mark);
  }
  return mark;
}

// A row that is omitted for its value in such a field cannot cancel a row that is kept.
bool RowSelector::identifies_book(const CsvRow& row, std::size_t field) const {
  const auto is_among = [&](const std::vector<std::size_t>& fields) { return std::ranges::count(fields, field) > 0; };
  const std::string_view value = get_field(row, field);
  if (field != columns_.fields[kSymbolColumn] && is_null_value(value)) {  // "NA" is a ticker.
    return false;
  }
  if (is_among(columns_.extra_symbol_fields) || is_among(columns_.contract_fields)) {
    return !is_placeholder(columns_.names[field], value);
  }
  return !value.empty() && (field == columns_.fields[kSymbolColumn] || field == columns_.account_field ||
                            is_among(columns_.owner_fields) || is_among(columns_.currency_fields));
}

FilterResult RowSelector::apply_filters(const CsvRow& row) {
  std::size_t omitting_field = kNoField;
  bool has_omitted_value = false;
  for (const FieldFilter& filter : columns_.filters) {
    const auto is_equal = [text = get_field(row, filter.field)](std::string_view value) {
      return text.empty() ? is_empty_field(value) : equals_ignoring_case(text, value);
    };
    if (std::ranges::any_of(filter.excluded_values, is_equal)) {
      return FilterResult::kOmitted;
    }
    if (std::ranges::any_of(filter.included_values, is_equal)) {
      continue;
    }
    check_filter_spelling(row, columns_, filter);
    if (!filter.included_values.empty()) {
      if (identifies_book(row, filter.field)) {
        return FilterResult::kOmitted;
      }
      has_omitted_value = has_omitted_value || may_deselect_other_event(row, columns_, filter.field);
      // Another filter that omits the row shows that its execution is not meant to count.
      if (omitting_field == kNoField || std::ranges::count(columns_.status_fields, filter.field) == 0) {
        omitting_field = filter.field;
      }
    }
  }
  if (omitting_field == kNoField) {
    return FilterResult::kKept;
  }
  const std::string_view side_text = get_field(row, columns_.fields[kSideColumn]);
  if (const Side* const side = has_omitted_value ? nullptr : find_side(side_text, columns_.side_values);
      side != nullptr && side->kind != EventKind::kTrade) {
    const std::string_view value = get_field(row, omitting_field);
    throw_row_error(row,
                    "column {0} is {3}, so --where omits this {1}; add --where {2} to keep such rows, or --where-not "
                    "{2} if they change none of the selected books",
                    quote_value(columns_.names[omitting_field]), quote_value(side_text),
                    quote_filter(columns_.names[omitting_field], value), value.empty() ? "empty" : quote_value(value));
  }
  check_may_be_omitted(row, omitting_field);
  const bool is_cancelled = columns_.quantity_kind == QuantityKind::kUnspecified && has_quantity(row, columns_) &&
                            std::ranges::any_of(mark_columns_, [&](MarkColumn& column) {
                              return column.is_status() && read_mark(row, column).change == RowChange::kOrderOrTrade;
                            });
  return is_cancelled ? FilterResult::kCancelledOrder : FilterResult::kOmitted;
}

void RowSelector::check_may_be_omitted(const CsvRow& row, std::size_t filter_field) {
  const auto quote_row_filter = [&] {
    return quote_filter(columns_.names[filter_field], get_field(row, filter_field));
  };
  for (MarkColumn& column : mark_columns_) {
    const RowMark mark = read_mark(row, column);
    const bool is_filter_column = column.field == filter_field && column.kind != ColumnKind::kRemark;
    const bool is_final = is_final_quantity(mark.status, columns_.quantity_kind) && has_quantity(row, columns_);
    const bool is_cancellation = mark.status == RowStatus::kTradeCancellation;
    if (is_filter_column && !is_cancellation &&
        (mark.change == RowChange::kTrade || may_be_void_trade(row, columns_, column.field, mark.status))) {
      throw_changed_trade(row, columns_, column.field);
    }
    if (is_filter_column && (is_cancellation || is_final)) {
      throw_row_error(row, "{}, which --where omits, but the row {}; add --where {}",
                      describe_field(row, columns_, column.field),
                      is_cancellation ? "cancels a trade" : "has an executed quantity", quote_row_filter());
    }
    if (is_filter_column && mark.is_partial && has_quantity(row, columns_)) {
      throw_row_error(
          row,
          "{}, which --where omits, but the row has executions; write it with its executed quantity and the "
          "status of a fill, or remove it if a later row of its order includes them",
          describe_field(row, columns_, column.field));
    }
    // The state of a row without an identifier is that of an order, unless OmittedOrderChecker finds an equal trade.
    const bool may_change_trade =
        mark.change == RowChange::kOrderOrTrade && has_quantity(row, columns_) &&
        (is_final ? may_be_void_trade(row, columns_, column.field, mark.status)
                  : column.kind == ColumnKind::kType || columns_.quantity_kind == QuantityKind::kExecution ||
                        has_identifier(row, columns_));
    const bool may_be_reversal = column.is_row_type && !mark.is_known_type && has_quantity(row, columns_) &&
                                 is_order(row, columns_) && has_identifier(row, columns_);
    if (mark.change == RowChange::kTrade || may_change_trade || may_be_reversal) {
      throw_row_error(
          row,
          "{}, so the row may cancel or replace another row, but --where omits it; keep only the trades that "
          "stand. Only --where-not can skip rows that change no trade of the other rows",
          describe_field(row, columns_, column.field));
    }
  }
}

RowMeaning RowSelector::classify_row(const CsvRow& row) {
  // The other statuses of a cancellation describe its order.
  bool has_cancelled_status = false;
  for (MarkColumn& column : mark_columns_) {
    if (column.kind == ColumnKind::kRemark || read_mark(row, column).status != RowStatus::kTradeCancellation) {
      continue;
    }
    // "Bust" is also a past participle.
    if (column.kind != ColumnKind::kState && !NamePattern{"BUST"}.matches_name(get_field(row, column.field))) {
      return RowMeaning::kCancellation;
    }
    has_cancelled_status = true;
  }
  if (has_cancelled_status) {
    return RowMeaning::kCancelledStatus;
  }
  for (MarkColumn& column : mark_columns_) {
    const RowMark mark = read_mark(row, column);
    if (column.is_status() ? mark.status == RowStatus::kExecuted : mark.change == RowChange::kNone) {
      continue;
    }
    if (mark.change == RowChange::kTrade || may_be_void_trade(row, columns_, column.field, mark.status)) {
      throw_changed_trade(row, columns_, column.field);
    }
    if (columns_.quantity_kind != QuantityKind::kUnspecified && !has_quantity(row, columns_) &&
        is_order(row, columns_)) {
      return RowMeaning::kUnexecutedOrder;
    }
    if (column.kind != ColumnKind::kType && is_final_quantity(mark.status, columns_.quantity_kind)) {
      continue;
    }
    if (!column.is_status()) {
      throw_changed_trade(row, columns_, column.field);
    }
    const bool is_state_of_order = has_selected_message_types_ && mark.change == RowChange::kNone;
    if (!column.is_selected && !is_state_of_order) {
      throw_unknown_execution(row, column.field, mark.status);
    }
  }
  return RowMeaning::kEvent;
}

// A filter is advised only where it cannot drop an execution that the file shows.
void RowSelector::throw_unknown_execution(const CsvRow& row, std::size_t field, RowStatus status) const {
  const std::string description = describe_field(row, columns_, field);
  if (columns_.quantity_kind == QuantityKind::kCumulative) {
    throw_row_error(row,
                    "{}, so a later row of the same order may include this executed quantity again; keep only the last "
                    "row of each order, and then pass --ignore-column {}",
                    description, quote_value(columns_.names[field]));
  }
  if (status == RowStatus::kEnded) {
    if (columns_.is_id_unique || columns_.quantity_kind == QuantityKind::kExecution) {
      throw_changed_trade(row, columns_, field);
    }
    throw_row_error(row,
                    "{}, so the row may be an order that was executed in part; select the executed quantity with "
                    "--quantity-column. Pass --where-not {} only if such rows executed nothing and cancel no other row",
                    description, quote_filter(columns_.names[field], get_field(row, field)));
  }
  std::vector<std::string> filters;
  for (const MarkColumn& column : mark_columns_) {
    if (column.field == field || (column.kind == ColumnKind::kMessageType && !column.is_selected)) {
      filters.push_back(fmt::format("--where {}", quote_filter(columns_.names[column.field], "VALUE")));
    }
  }
  throw_row_error(row,
                  "{}, so the row may be an order that was not executed in full; select every value that means an "
                  "execution of the row's quantity with {}",
                  description, fmt::join(filters, " or "));
}

void RowSelector::check_event(const CsvRow& row, const Event& event, SymbolTable& symbols) {
  for (MarkColumn& column : mark_columns_) {
    if (event.kind == EventKind::kTrade && !(column.is_description && is_company_name(row, event, column, symbols))) {
      check_detail_level(row, column);
    }
    check_corporate_action(row, event, column);
    if (column.kind == ColumnKind::kType || column.is_row_type) {
      const RowMark mark = read_mark(row, column);
      check_side_of_type(row, event, column, mark);
      check_unknown_type(row, event, column, mark, symbols);
      check_order_stage(row, event, column, mark);
    } else if (column.kind == ColumnKind::kRemark && columns_.fields[kSideColumn] == kNoField && !column.is_selected) {
      check_remark_names_no_other_event(row, event, column, symbols);
    }
  }
  // A column may be the date only by its values, and "1.5 for 1" has the three numbers of one.
  if (event.kind != EventKind::kTrade && columns_.date_field != kNoField) {
    check_corporate_action(row, event, {.field = columns_.date_field});
  }
}

// A longer description with a word such as "dividend" names a fund if every trade of its book has that word.
void RowSelector::check_remark_names_no_other_event(const CsvRow& row, const Event& event, MarkColumn& column,
                                                    SymbolTable& symbols) const {
  const std::string& name = columns_.names[column.field];
  const auto get_event_word = [&] {
    return NamePattern{"", "DIVIDEND SPLIT"}.matches_name(get_field(row, column.field)) ? "event" : "-";
  };
  if (read_mark(row, column).names_other_event ||
      (column.is_description &&
       symbols.record_property(event.book, BookProperty::kType, name + "\nevent", get_event_word()))) {
    throw_row_error(
        row,
        "column {0} names another event than a trade in this row or an earlier one of its book, but without "
        "a side column every row is a trade; add a column \"side\" with the event of each row, or pass "
        "--ignore-column {0} if all rows are trades",
        quote_value(name));
  }
}

// "Total" names a company if it describes every trade of its book, and a subtotal otherwise.
bool RowSelector::is_company_name(const CsvRow& row, const Event& event, const MarkColumn& column,
                                  SymbolTable& symbols) const {
  const bool is_total = equals_ignoring_case(get_field(row, column.field), "total");
  const std::string& name = columns_.names[column.field];
  if (symbols.record_property(event.book, BookProperty::kType, name, is_total ? "total" : "-")) {
    throw_row_error(
        row,
        "column {0} is \"Total\" in only some trades of the book, so the file may list its trades at two levels of "
        "detail; remove the rows of subtotals, or pass --ignore-column {0} if it is the name of a company",
        quote_value(name));
  }
  return is_total && !is_total_label(get_field(row, columns_.fields[kSymbolColumn]));
}

// A log of orders has a row for the order, and further rows for its executions. An option expires at price 0.
void RowSelector::check_order_stage(const CsvRow& row, const Event& event, MarkColumn& column,
                                    const RowMark& mark) const {
  if (column.is_selected || event.kind != EventKind::kTrade || event.price == 0) {
    return;
  }
  column.has_execution_stage = column.has_execution_stage || mark.stage == OrderStage::kExecution;
  if (mark.stage == OrderStage::kOrder && column.order_stage_value.empty()) {
    column.order_stage_value = get_field(row, column.field);
  }
  if (column.has_execution_stage && !column.order_stage_value.empty()) {
    const std::string& name = columns_.names[column.field];
    throw_row_error(
        row,
        "column {} is {} in some rows and names an execution in others, so the file may list orders beside "
        "their executions; select every value that means an execution of the row's quantity with --where {}",
        quote_value(name), quote_value(column.order_stage_value), quote_filter(name, "VALUE"));
  }
}

void RowSelector::check_side_of_type(const CsvRow& row, const Event& event, const MarkColumn& column,
                                     const RowMark& mark) const {
  if (event.kind == EventKind::kTrade && event.quantity != 0 && mark.direction == (event.quantity < 0 ? 1 : -1) &&
      !columns_.is_side_selected) {
    throw_row_error(row, "{}, but the row would be a {}; select the side with --side-column NAME",
                    describe_field(row, columns_, column.field), event.quantity < 0 ? "sale" : "purchase");
  }
  if (mark.names_other_event && columns_.fields[kSideColumn] == kNoField && !column.is_selected) {
    throw_row_error(row, "{}, but without a side column every row is a trade; pass --side-column {}",
                    describe_field(row, columns_, column.field), quote_value(columns_.names[column.field]));
  }
}

// A book may have only one split or dividend, so no other row shows that its type is harmless.
void RowSelector::check_corporate_action(const CsvRow& row, const Event& event, const MarkColumn& column) const {
  const std::string_view text = get_field(row, column.field);
  const char* advice = nullptr;
  if (event.kind == EventKind::kSplit && contradicts_split(columns_.names[column.field], text, event.quantity)) {
    advice =
        "a split with its quantity as the ratio; write the units that it adds or removes as a buy or sell at price 0";
  } else if (event.kind == EventKind::kDividend) {
    const std::string name = normalize_name(text);
    const bool is_type = column.kind == ColumnKind::kType || column.is_row_type;
    // A description such as "Acme common stock dividend" names the instrument.
    const bool adds_units = name.starts_with("STOCKDIV") || name.starts_with("SCRIPDIV") ||
                            (is_type && WordList{"REINVEST* DRIP SCRIP"}.contains_any(split_words(text)));
    const bool is_received_tax =
        is_type && (event.quantity < 0) == (event.price < 0) &&
        NamePattern{"TAX DIVIDENDTAX FOREIGNTAX", "WITHHOLDING WITHHELD", "NET AFTER NO"}.matches_name(text);
    if (adds_units || is_received_tax) {
      advice = "a payment to the book; write units that are received as a buy, and a tax with a negative price";
    }
  }
  // An account may have a name such as "Stock Dividend Growth".
  if (advice != nullptr && !is_owner_name(columns_.names[column.field])) {
    throw_row_error(row, "{}, so the row may not be {}, or pass --ignore-column {} if the rows are right as they are",
                    describe_field(row, columns_, column.field), advice, quote_value(columns_.names[column.field]));
  }
}

// An unknown type is harmless if all such events of the book have it. A reversal differs from the row that it reverses.
void RowSelector::check_unknown_type(const CsvRow& row, const Event& event, const MarkColumn& column,
                                     const RowMark& mark, SymbolTable& symbols) const {
  if (column.is_selected) {
    return;
  }
  constexpr std::string_view kKnownType = "-";  // No field has this value.
  const std::string& name = columns_.names[column.field];
  const std::string_view value = mark.is_known_type ? kKnownType : get_field(row, column.field);
  std::optional<std::string> earlier_value;
  if (event.kind != EventKind::kTrade) {
    earlier_value = symbols.record_property(event.book, BookProperty::kType,
                                            fmt::format("{}\n{}", name, static_cast<int>(event.kind)), value);
  } else if (value != kKnownType && column.is_row_type) {
    earlier_value = kKnownType;
  } else {
    earlier_value = symbols.record_property(event.book, BookProperty::kType, name, value);
  }
  if (earlier_value) {
    throw_row_error(
        row,
        "column {} is {} in only some rows, and such a row may cancel, replace or repeat another; keep "
        "only the trades that stand or, if each of its values means an event of its own, select them all with "
        "--where {}",
        quote_value(name), quote_value(value == kKnownType ? *earlier_value : value), quote_filter(name, "VALUE"));
  }
}

// Any value that names no other level, and an empty one, marks an execution.
void RowSelector::check_detail_level(const CsvRow& row, MarkColumn& column) const {
  const DetailLevel level = read_mark(row, column).level;
  const std::string_view value = level == DetailLevel::kExecution ? "" : get_field(row, column.field);
  if (!column.first_level_value) {
    column.first_level_value = value;
  }
  if (*column.first_level_value == value) {
    return;
  }
  if (const DetailLevel first_level = parse_row_mark(*column.first_level_value).level; level != first_level) {
    const std::string& name = columns_.names[column.field];
    const std::string_view sum_value = level > first_level ? value : *column.first_level_value;
    throw_row_error(row,
                    "column {} is {} in only some trades, so the file may list its trades at two levels of detail; if "
                    "it does, pass --where-not {}",
                    quote_value(name), quote_value(sum_value), quote_filter(name, sum_value));
  }
}

std::size_t RowSelector::get_revision() const noexcept {
  std::size_t revision = 0;
  for (const MarkColumn& column : mark_columns_) {
    revision += (column.first_level_value ? 1 : 0) + (column.has_execution_stage ? 1 : 0) +
                (column.order_stage_value.empty() ? 0 : 1);
  }
  return revision;
}

}  // namespace rankscan::replay
