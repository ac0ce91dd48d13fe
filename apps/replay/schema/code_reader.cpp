#include "replay/schema/code_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/value_comparison.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// A filtered column may have any number of values. These limits admit the accounts or symbols of all books.
constexpr std::size_t kMaxCachedValueCount = 80'000;
constexpr std::size_t kMaxCachedBytes = 8 << 20;
static_assert(kMaxCachedValueCount > kMaxBookCount);
constexpr RoleSet kCodedRoles{Role::kSide, Role::kAction};
// A filter on one of these, or on a key scope, usually omits a trade together with its amendments.
constexpr RoleSet kBookRoles{Role::kSymbol, Role::kAccount, Role::kCurrency};

// The meaning of a value as flags, so that those of a row combine by a bitwise or: a bit for each EventKind, one for
// a sale, one for each RowAction but kBook, and the following.
constexpr unsigned kSaleBit = 7;
constexpr unsigned kFirstActionBit = 8;
constexpr std::uint32_t kSideFlags = 0xFF;
constexpr std::uint32_t kActionFlags = 0xFF00;
constexpr std::uint32_t kExcludedFlag = 1 << 16;
constexpr std::uint32_t kNotSelectedFlag = 1 << 17;
constexpr std::uint32_t kUnknownFlag = 1 << 18;
static_assert(static_cast<unsigned>(kLastEventKind) < kSaleBit && EventKind::kTrade == EventKind{});

// `flags` has at most one side and one action.
inline RowMeaning decode_meaning(std::uint32_t flags) {
  RowMeaning meaning;
  if ((flags & kSideFlags) != 0) {
    const std::uint32_t sale_flag = flags >> kSaleBit & 1;
    meaning.side = {static_cast<EventKind>(std::countr_zero(flags | sale_flag)), sale_flag != 0};
  }
  if ((flags & kActionFlags) != 0) {
    meaning.action = static_cast<RowAction>(std::countr_zero(flags >> kFirstActionBit));
  }
  return meaning;
}

// kBook and an absent side are neutral. Returns false if the two contradict each other.
bool merge_meaning(RowMeaning& total, const RowMeaning& part) {
  const bool is_consistent =
      (!total.side || !part.side || total.side == part.side) &&
      (total.action == RowAction::kBook || part.action == RowAction::kBook || total.action == part.action);
  total.side = part.side ? part.side : total.side;
  total.action = part.action == RowAction::kBook ? total.action : part.action;
  return is_consistent;
}

const Code* find_declared_code(std::string_view value, const std::vector<Code>& codes) {
  const auto matches = [&](const Code& code) { return is_same_code(value, code.value); };
  if (const auto code = std::ranges::find(codes, value, &Code::value); code != codes.end()) {
    return &*code;
  }
  return std::ranges::count_if(codes, matches) == 1 ? &*std::ranges::find_if(codes, matches) : nullptr;
}

bool matches_filter(std::string_view value, const BoundColumn& column, const Schema& schema, bool is_excluding) {
  return std::ranges::any_of(column.filters, [&](const RowFilter& filter) {
    return filter.is_excluding == is_excluding && is_equal_field(value, filter.value, column, schema);
  });
}

std::optional<RowMeaning> find_single_meaning(std::string_view value, const BoundColumn& column, const Schema& schema) {
  const bool is_side = column.has_role(Role::kSide);
  for (const Code& code : schema.side_codes) {
    if (is_side && equals_in_any_case(value, code.value)) {
      return RowMeaning{code.side};
    }
  }
  const bool is_null = is_null_value(value, schema.null_markers);
  if (const std::vector<Code>& codes = column.declaration.codes; !codes.empty()) {
    const Code* code = find_declared_code(value, codes);
    code = code == nullptr && is_null ? find_declared_code("", codes) : code;
    if (code != nullptr) {
      return RowMeaning{code->side, code->action.value_or(RowAction::kBook)};
    }
    return is_null && !column.has_role(Role::kAction) ? std::optional(RowMeaning{}) : std::nullopt;
  }
  if (const std::optional<SideMeaning> side = is_side ? find_documented_side(value) : std::nullopt; side || is_null) {
    return RowMeaning{side};
  }
  if (!column.has_role(Role::kAction)) {
    return std::nullopt;
  }
  if (const std::optional<RowAction> action = find_documented_action(value, column.name)) {
    return RowMeaning{.action = *action};
  }
  return matches_filter(value, column, schema, false) ? std::optional(RowMeaning{}) : std::nullopt;
}

// A spreadsheet writes "001001" as "1001", which the filter would then miss.
void check_filter_spelling(std::string_view value, const BoundColumn& column, const Schema& schema) {
  for (const RowFilter& filter : column.filters) {
    if (compare_field(value, filter.value, column, schema) == ValueRelation::kSimilar) {
      throw InputError(
          fmt::format("column {0} is {1}, which may be another spelling of the filter's {2}; pass --where or "
                      "--where-not for {1} too",
                      quote_value(column.name), quote_value(value), quote_value(filter.value)));
    }
  }
}

std::string quote_assignment(std::string_view name, std::string_view value) {
  return quote_value(fmt::format("{}={}", name, value));
}

[[noreturn]] void throw_unknown_value(std::string_view value, const BoundColumn& column) {
  const std::string subject = fmt::format("{} in column {}", quote_value(value), quote_value(column.name));
  if (!column.has_name && column.declaration.roles.empty()) {
    throw InputError(
        fmt::format("column {0} has no name, but the value {1}; quote values that contain the delimiter, "
                    "or pass --ignore-column {0}",
                    column.name, quote_value(value)));
  }
  if (!column.declaration.codes.empty() || column.declaration.allowed_values) {
    throw InputError(fmt::format("{} is not among the {} that the schema lists; find out what it means, and declare it",
                                 subject, column.declaration.codes.empty() ? "values" : "codes"));
  }
  const std::string advice = fmt::format(
      "Pass --where-not {} if such rows change no book, or declare the codes with `rankscan schema FILE` and --schema",
      quote_assignment(column.name, value));
  if (column.has_role(Role::kSide)) {
    throw InputError(fmt::format(
        "the side {} is not one of buy, sell, financing, dividend, split, fee-settlement and close-out; if it is a "
        "trade, pass --side-value {} or --side-value {}. {}",
        subject, quote_assignment(value, "buy"), quote_assignment(value, "sell"), advice));
  }
  throw InputError(
      fmt::format("{} does not say whether the row books, cancels or corrects a trade. {}", subject, advice));
}

[[noreturn]] void throw_unknown_omission(std::string_view value, const BoundColumn& column) {
  throw InputError(fmt::format(
      "--where would omit a row whose unknown value {} in column {} may cancel or correct a trade; pass --where-not {} "
      "if it does not{}, or declare the codes with `rankscan schema FILE` and --schema",
      quote_value(value), quote_value(column.name), quote_assignment(column.name, value),
      column.declaration.roles.empty() ? ", add --ignore-column if no value of the column does" : ""));
}

}  // namespace

std::optional<RowMeaning> find_code_meaning(std::string_view value, const BoundColumn& column, const Schema& schema) {
  const char separator = column.declaration.code_separator;
  RowMeaning total;
  for (bool has_next = true; has_next;) {
    const std::string_view code = separator == '\0' ? value : value.substr(0, value.find(separator));
    has_next = code.size() < value.size();
    value.remove_prefix(std::min(code.size() + 1, value.size()));
    const std::optional<RowMeaning> part = find_single_meaning(trim_field(code), column, schema);
    if (!part || !merge_meaning(total, *part)) {
      return std::nullopt;
    }
  }
  return total;
}

CodeReader::CodeReader(const ColumnBinding& binding, const Schema& schema) : binding_(binding), schema_(schema) {
  for (std::size_t index = 0; index < binding.columns.size(); ++index) {
    const BoundColumn& column = binding.columns[index];
    if (column.declaration.roles.intersects(kCodedRoles) || column.declaration.allowed_values ||
        !column.filters.empty() || column.declaration.roles.empty()) {
      columns_.push_back({index});
    }
    if (column.declaration.allowed_values) allowed_values_.emplace(&column, *column.declaration.allowed_values);
  }
}

bool CodeReader::is_excluded(std::span<const std::string_view> fields, bool is_complete) const {
  return std::ranges::any_of(columns_, [&](const CodedColumn& column) {
    const BoundColumn& bound = binding_.columns[column.index];
    if (column.index >= fields.size() || bound.filters.empty() || (is_complete && may_omit_amendment(bound))) {
      return false;
    }
    const std::uint32_t flags = column.flags.find(fields[column.index]);
    return flags != TextIndex::kAbsent ? (flags & kExcludedFlag) != 0
                                       : matches_filter(fields[column.index], bound, schema_, true);
  });
}

// Whether a filter on `column` may omit an amendment, but neither its trade nor all rows with its action.
bool CodeReader::may_omit_amendment(const BoundColumn& column) const {
  const RoleSet roles = column.declaration.roles;
  return !binding_.get_columns(Role::kKey).empty() && !roles.empty() && !roles.intersects(kCodedRoles) &&
         !roles.intersects({Role::kKey, Role::kReference}) &&
         (roles.intersects(kBookRoles) || !roles.contains(Role::kKeyScope));
}

RowMeaning CodeReader::describe_omitted_row(const RowMeaning& meaning, bool is_book_omitted) const {
  if (meaning.action == RowAction::kBook || meaning.action == RowAction::kSkip) {
    return {.side = meaning.side, .action = RowAction::kSkip, .is_omitted = meaning.action == RowAction::kBook};
  }
  // Only a declared key lets a correction move its trade into another book.
  const HiddenAmendment hidden = meaning.action == RowAction::kCancel    ? HiddenAmendment::kCancellation
                                 : meaning.action == RowAction::kReverse ? HiddenAmendment::kReversal
                                 : !is_book_omitted                      ? HiddenAmendment::kCorrection
                                 : schema_.has_global_keys()             ? HiddenAmendment::kNone
                                                                         : HiddenAmendment::kBookCorrection;
  return {meaning.side, RowAction::kCancel, true, hidden};
}

CodeReader::ValueMeaning CodeReader::find_value_meaning(std::string_view value, const BoundColumn& column) const {
  ValueMeaning result;
  if (matches_filter(value, column, schema_, true)) {
    result.selection = Selection::kExcluded;
  } else if (!matches_filter(value, column, schema_, false)) {
    check_filter_spelling(value, column, schema_);
    const bool has_including_filter = !std::ranges::all_of(column.filters, &RowFilter::is_excluding);
    result.selection = has_including_filter ? Selection::kNotSelected : Selection::kSelected;
  }
  if (column.declaration.roles.intersects(kCodedRoles)) {
    const std::optional<RowMeaning> meaning = find_code_meaning(value, column, schema_);
    result.is_known = meaning.has_value();
    result.meaning = meaning.value_or(RowMeaning{});
  } else if (column.declaration.roles.empty()) {
    result.is_known = column.filters.empty() ? value.empty() : result.selection != Selection::kNotSelected;
    // The filter alone says what the column means, so a documented cancellation in it is one.
    result.meaning.action = find_documented_action(value, column.name).value_or(RowAction::kBook);
  }
  if (const auto allowed = allowed_values_.find(&column); allowed != allowed_values_.end()) {
    const CodeSet& codes = allowed->second;
    result.is_known = result.is_known &&
                      (codes.has_code(value) || (is_null_value(value, schema_.null_markers) && codes.has_code("")));
  }
  return result;
}

bool CodeReader::is_coded_column(std::size_t column_index) const {
  return std::ranges::count(columns_, column_index, &CodedColumn::index) > 0;
}

bool CodeReader::is_prefix_of_other_code(std::string_view value, std::size_t column_index) const {
  const BoundColumn& column = binding_.columns[column_index];
  const ColumnDeclaration& declaration = column.declaration;
  const bool accepts_any_value =
      !declaration.roles.empty() && !declaration.roles.intersects(kCodedRoles) && !declaration.allowed_values;
  if (accepts_any_value || declaration.code_separator != '\0') return true;

  std::vector<std::string> completions = complete_documented_codes(value);
  const auto add_completion = [&](const std::string& code) {
    if (code.size() > value.size() && equals_ignoring_case(code.substr(0, value.size()), value)) {
      completions.push_back(code);
    }
  };
  std::ranges::for_each(declaration.codes, add_completion, &Code::value);
  std::ranges::for_each(schema_.side_codes, add_completion, &Code::value);
  std::ranges::for_each(column.filters, add_completion, &RowFilter::value);
  std::ranges::for_each(schema_.null_markers, add_completion);
  if (declaration.allowed_values) std::ranges::for_each(*declaration.allowed_values, add_completion);

  const ValueMeaning written = find_value_meaning(value, column);
  return std::ranges::any_of(completions, [&](std::string_view completion) {
    const ValueMeaning other = find_value_meaning(completion, column);
    return (other.is_known || other.selection == Selection::kExcluded) &&
           (other.selection != written.selection || other.meaning != written.meaning);
  });
}

std::uint32_t CodeReader::add_value(CodedColumn& column, std::string_view value) {
  const ValueMeaning part = find_value_meaning(value, binding_.columns[column.index]);
  const std::optional<SideMeaning>& side = part.meaning.side;
  const std::uint32_t flags =
      (side ? 1U << (side->is_sale ? kSaleBit : static_cast<unsigned>(side->kind)) : 0) |
      (part.meaning.action != RowAction::kBook ? 1U << (kFirstActionBit + static_cast<unsigned>(part.meaning.action))
                                               : 0) |
      (part.selection == Selection::kExcluded ? kExcludedFlag : 0) |
      (part.selection == Selection::kNotSelected ? kNotSelectedFlag : 0) | (part.is_known ? 0 : kUnknownFlag);
  ++lookup_count_;
  if (column.flags.size() < kMaxCachedValueCount && column.cached_bytes + value.size() <= kMaxCachedBytes) {
    column.cached_bytes += value.size();
    column.flags.insert(value, 0, flags);
  }
  return flags;
}

void CodeReader::read_meaning(std::span<const std::string_view> fields, RowMeaning& meaning) {
  std::uint32_t flags = 0;
  for (CodedColumn& column : columns_) {
    const std::uint32_t cached_flags = column.flags.find(fields[column.index]);
    column.row_flags = cached_flags != TextIndex::kAbsent ? cached_flags : add_value(column, fields[column.index]);
    flags |= column.row_flags;
  }
  const std::uint32_t sides = flags & kSideFlags;
  const std::uint32_t others = flags & ~kSideFlags;
  if (((sides & (sides - 1)) | (others & (others - 1)) | (others & ~kActionFlags)) != 0) [[unlikely]] {
    meaning = resolve_skipped_row(fields);
  } else {
    meaning = decode_meaning(flags);
  }
}

void CodeReader::read_trade_sides(FieldBlock& block, BlockValues<int>& signs) const noexcept {
  constexpr std::uint32_t kPurchaseFlag = 1;
  constexpr std::uint32_t kSaleFlag = 1 << kSaleBit;
  static_assert(TextIndex::kAbsent == UINT32_MAX, "an absent value has all flags");
  const std::size_t row_count = block.row_count;
  BlockValues<std::uint32_t> flags{};
  for (const CodedColumn& column : columns_) {
    BlockValues<std::uint32_t> column_flags{};
    column.flags.find_column(block.columns[column.index], std::span(column_flags).first(row_count));
    for (std::size_t row = 0; row < row_count; ++row) flags[row] |= column_flags[row];
  }
  for (std::size_t row = 0; row < row_count; ++row) {
    signs[row] = int{flags[row] == kPurchaseFlag} - int{flags[row] == kSaleFlag};
    block.is_rejected[row] |= static_cast<int>(signs[row] == 0) & static_cast<int>(flags[row] != 0);
  }
}

// The row is filtered, or has an unknown or contradictory value. An excluded row may have any values. Any other row
// needs known actions, because an unknown one may cancel a trade.
RowMeaning CodeReader::resolve_skipped_row(std::span<const std::string_view> fields) const {
  constexpr RowMeaning kSkipped{.action = RowAction::kSkip};
  RowMeaning total;
  bool is_row_omitted = false;
  bool is_book_omitted = false;
  std::size_t conflict_index = kNoColumn;
  std::size_t filter_index = kNoColumn;
  std::size_t unknown_index = kNoColumn;
  std::size_t unknown_omitted_index = kNoColumn;
  for (const auto& [index, cached_flags, flags, cached_bytes] : columns_) {
    const BoundColumn& column = binding_.columns[index];
    const bool is_omitted = (flags & kNotSelectedFlag) != 0;
    const bool is_book_column = column.declaration.roles.intersects(kBookRoles);
    if ((flags & kExcludedFlag) != 0 || (is_omitted && (is_book_column || column.has_role(Role::kKeyScope)) &&
                                         !is_null_value(fields[index], schema_.null_markers))) {
      if (!may_omit_amendment(column)) {
        return kSkipped;
      }
      is_row_omitted = true;
      is_book_omitted = is_book_omitted || is_book_column;
    }
    conflict_index = merge_meaning(total, decode_meaning(flags)) ? conflict_index : index;
    filter_index = is_omitted ? index : filter_index;
    unknown_omitted_index = is_omitted && (flags & kUnknownFlag) != 0 ? index : unknown_omitted_index;
    if ((flags & kUnknownFlag) != 0 && (unknown_index == kNoColumn || column.has_role(Role::kAction))) {
      unknown_index = index;
    }
  }
  if (is_row_omitted) {
    return describe_omitted_row(total, is_book_omitted);
  }
  const bool is_skipped = filter_index != kNoColumn || total.action == RowAction::kSkip;
  if (unknown_index != kNoColumn && (!is_skipped || binding_.columns[unknown_index].has_role(Role::kAction))) {
    throw_unknown_value(fields[unknown_index], binding_.columns[unknown_index]);
  }
  if (unknown_omitted_index != kNoColumn) {
    throw_unknown_omission(fields[unknown_omitted_index], binding_.columns[unknown_omitted_index]);
  }
  if (conflict_index != kNoColumn) {
    throw InputError(fmt::format("{} in column {} contradicts the side or the action in another column",
                                 quote_value(fields[conflict_index]),
                                 quote_value(binding_.columns[conflict_index].name)));
  }
  if (filter_index != kNoColumn) {
    check_omission(fields, filter_index, total);
  }
  return kSkipped;
}

// Only an excluding filter can omit a row that changes the rows that remain.
void CodeReader::check_omission(std::span<const std::string_view> fields, std::size_t filter_index,
                                const RowMeaning& meaning) const {
  const bool is_amendment = meaning.action != RowAction::kBook && meaning.action != RowAction::kSkip;
  const bool is_book_event = meaning.action == RowAction::kBook && meaning.side &&
                             meaning.side->kind != EventKind::kTrade &&
                             is_null_value(fields[filter_index], schema_.null_markers);
  if (is_amendment || is_book_event) {
    throw InputError(
        fmt::format("--where would omit {}; pass --where {} to read such rows, or --where-not to skip them",
                    is_amendment ? "a cancellation or correction"
                                 : fmt::format("a {} for its empty field", get_side_name(*meaning.side)),
                    quote_assignment(binding_.columns[filter_index].name, fields[filter_index])));
  }
}

}  // namespace rankscan::replay
