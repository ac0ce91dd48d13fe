#include "replay/csv/row_converter.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_relation.hpp"
#include "replay/schema/value_comparison.hpp"
#include "replay/schema/vocabulary.hpp"
#include "replay/schema/zone_name.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr std::size_t kMinBlockRowCount = 8;

// A column that is only named like "Timestamp" may have the time of the report, and not that of the event.
bool has_undeclared_time_beside_date(const ColumnBinding& binding, const Schema& schema) {
  const std::size_t column = binding.get_column(Role::kTime);
  if (column == kNoColumn || binding.get_column(Role::kDate) == kNoColumn || schema.declares_role(Role::kTime)) {
    return false;
  }
  const std::optional<DocumentedName> name = find_documented_name(binding.columns[column].name);
  return name && name->is_general;
}

// The account is null in a file that lacks the ignored account column.
bool has_netted_accounts(const ColumnBinding& binding, const Schema& schema) {
  return binding.netted_account_column != kNoColumn ||
         (binding.get_columns(Role::kAccount).empty() && std::ranges::any_of(schema.columns, is_ignored_account));
}

bool has_time_column(const ColumnBinding& binding) {
  return !binding.get_columns(Role::kTime).empty() || !binding.get_columns(Role::kDate).empty();
}

// A writer spells a number or a date in a directory's name in its own way. Distinct names must be equal.
bool matches_path_value(std::string_view field, std::string_view value, const BoundColumn& column,
                        const Schema& schema) {
  const ValueRelation relation = compare_field(field, value, column, schema);
  return relation == ValueRelation::kEqual || (relation == ValueRelation::kSimilar &&
                                               !(schema.symbol_case == SymbolCase::kDistinct &&
                                                 column.declaration.roles.intersects({Role::kSymbol, Role::kAccount})));
}

// The roles whose only valid values for an event of `kind` are null and 0.
RoleSet get_unused_roles(EventKind kind) {
  RoleSet roles;
  if (kind == EventKind::kTrade) return roles;
  roles.insert(Role::kFee);
  if (kind == EventKind::kSplit || kind == EventKind::kFeeSettlement) roles.insert(Role::kPrice);
  if (kind != EventKind::kSplit && kind != EventKind::kDividend) roles.insert(Role::kQuantity);
  return roles;
}

}  // namespace

RowConverter::RowConverter(const FileLayout& layout, const Schema& schema, BookDictionary& books)
    : layout_(layout),
      binding_(layout.binding),
      schema_(schema),
      books_(books),
      codes_(binding_, schema),
      keys_(binding_, schema),
      references_(binding_, schema),
      times_(layout.times),
      default_zone_(layout.named_zone),
      nets_accounts_(has_netted_accounts(binding_, schema)),
      needs_event_check_(!binding_.get_columns(Role::kReference).empty() || binding_.get_columns(Role::kSide).empty() ||
                         !binding_.superseded_columns.empty()),
      columns_(layout, schema, codes_, books, default_zone_) {
  if (has_undeclared_time_beside_date(binding_, schema)) {
    dates_.emplace(layout.times);
  }
}

void RowConverter::convert_chunk(std::string_view text, ParseState& state, RowBatch& batch) {
  batch.clear_rows();
  batch.kept_columns.resize(binding_.kept_columns.size());
  batch.first_line = state.line;
  // Both counts follow the share of accepted rows, so that a file that has few wastes little on the blocks.
  std::size_t block_row_count = kMinBlockRowCount;
  std::size_t single_row_count = 1;
  while (!text.empty()) {
    const std::uint64_t first_line = state.line;
    const std::uint64_t earlier_count = accepted_row_count_;
    convert_block(text, block_row_count, state, batch);
    const std::uint64_t accepted_count = accepted_row_count_ - earlier_count;
    if (accepted_count == 0 || state.line - first_line < block_row_count) {
      convert_rows(text, single_row_count, state, batch);
    }
    single_row_count = accepted_count == 0 ? std::min(2 * single_row_count, kMaxBlockRowCount) : 1;
    block_row_count = std::clamp<std::size_t>(4 * accepted_count, kMinBlockRowCount, kMaxBlockRowCount);
  }
  state.summary.row_count += batch.get_row_count();
}

void RowConverter::convert_block(std::string_view& text, std::size_t max_row_count, ParseState& state,
                                 RowBatch& batch) {
  const std::size_t row_count = columns_.convert_block(text, max_row_count, state);
  const BlockValues<int>& is_rejected = columns_.get_block().is_rejected;
  const BlockValues<std::uint32_t>& books = columns_.get_results().books;
  const bool is_incomplete =
      columns_.omits_values() || needs_event_check_ || dates_ || !binding_.get_columns(Role::kSequence).empty();
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::size_t first_row = row;
    const std::uint64_t first_line = state.line;
    if (TableShape::expects_data_row(state)) {
      for (; row < row_count && !is_rejected[row] &&
             ((!is_incomplete && books[row] != TextIndex::kAbsent) || complete_block_row(row, state, batch));
           ++row)
        ++state.line;
    }
    if (row > first_row) columns_.append_rows(first_row, row, first_line, batch);
    accepted_row_count_ += row - first_row;
    if (row < row_count) {
      const std::size_t offset = columns_.get_row_offset(row);
      std::string_view row_text = text.substr(offset, columns_.get_row_offset(row + 1) - offset);
      convert_rows(row_text, 1, state, batch);
    }
  }
  text.remove_prefix(row_count == 0 ? 0 : columns_.get_row_offset(row_count));
}

bool RowConverter::complete_block_row(std::size_t row, ParseState& state, RowBatch& batch) try {
  const FieldBlock& block = columns_.get_block();
  BlockResults& results = columns_.get_results();
  block.copy_row(row, fields_);
  if (columns_.omits_values()) {
    RowMeaning meaning;
    if (results.side_signs[row] != 0) meaning.side = {EventKind::kTrade, results.side_signs[row] < 0};
    RowValues values;
    ValueReader(fields_, layout_, schema_, state, values).read_values(meaning);
    values.event.book = results.books[row];
    results.events[row] = values.event;
    results.currencies[row] = values.currency;
  }
  if (results.books[row] == TextIndex::kAbsent) {
    results.events[row].book = books_.read_book(fields_, binding_, batch.new_book_names);
  }
  results.sequence_numbers[row] = read_sequence_number();
  check_booked_row(results.times[row], results.keys.get_key(row));
  return true;
} catch (const InputError&) {
  return false;
}

void RowConverter::check_booked_row(const EventTime& time, std::string_view key) {
  if (dates_) check_date(time);
  if (needs_event_check_) check_new_event(key);
}

void RowConverter::convert_rows(std::string_view& text, std::size_t max_row_count, ParseState& state, RowBatch& batch) {
  Tokenizer tokenizer(text, layout_.dialect, state.line);
  bool is_data_row = false;
  bool has_event = false;
  std::size_t field_count = 0;  // As written.
  try {
    for (; max_row_count > 0 && tokenizer.read_row(fields_); --max_row_count) {
      state.line = tokenizer.get_line();
      is_data_row = layout_.shape.is_data_row(fields_, tokenizer.get_row_text(), state);
      if (is_data_row) {
        field_count = fields_.size();
        has_event = convert_or_skip_row(tokenizer.get_row_text(), state, batch);
      }
    }
  } catch (const InputError& error) {
    throw_line_error(tokenizer.get_line(), error.what());
  }
  // A closing quote or a trailing delimiter ends the last value as a line end does.
  if (is_data_row && tokenizer.get_offset() > text.size() && !schema_.allows_missing_line_end &&
      !tokenizer.get_row_text().ends_with('"') && field_count <= layout_.shape.names.size() &&
      may_hide_truncation(field_count - 1, has_event ? &batch.events.back() : nullptr)) {
    state.summary.unterminated_column = binding_.columns[field_count - 1].name;
  }
  state.line = tokenizer.get_next_line();
  text.remove_prefix(std::min(tokenizer.get_offset(), text.size()));
}

inline bool RowConverter::convert_or_skip_row(std::string_view row_text, ParseState& state, RowBatch& batch) {
  try {
    if (convert_row(row_text, state, batch)) [[likely]] {
      return true;
    }
  } catch (const InputError&) {
    layout_.shape.check_is_no_header(fields_);
    throw;
  }
  layout_.shape.check_is_no_header(fields_);
  ++state.summary.skipped_row_count;
  return false;
}

// Nothing is appended before the last check, so the columns of `batch` always have one size.
bool RowConverter::convert_row(std::string_view row_text, ParseState& state, RowBatch& batch) {
  if (fields_.size() >= layout_.shape.names.size()) check_repeated_path_values();
  if (!schema_.filters.empty() && fields_.size() <= layout_.shape.names.size() &&
      codes_.is_excluded(fields_, fields_.size() == layout_.shape.names.size())) {
    if (batch.collects_omitted_keys && fields_.size() == layout_.shape.names.size()) {
      fields_.insert(fields_.end(), layout_.path_values.begin(), layout_.path_values.end());
      add_skipped_key(batch);
    }
    return false;
  }
  layout_.shape.check_data_row(fields_, row_text, state);
  for (const std::string& value : layout_.path_values) {
    fields_.emplace_back(value);
  }
  RowMeaning meaning;
  codes_.read_meaning(fields_, meaning);
  if (batch.collects_omitted_keys && !removes_trade(meaning.hidden)) [[unlikely]] {
    if (meaning.is_omitted) add_omitted_key(meaning, batch);
    if (meaning.is_omitted || meaning.action == RowAction::kSkip) add_skipped_key(batch);
  }
  if (meaning.action == RowAction::kSkip) {
    return false;
  }
  if (meaning.hidden != HiddenAmendment::kNone) [[unlikely]] {
    return append_hidden_amendment(meaning, state, batch);
  }
  RowValues values;
  ValueReader(fields_, layout_, schema_, state, values).read_values(meaning);
  const bool has_book =
      meaning.action != RowAction::kCancel || (!meaning.is_omitted && books_.has_book(fields_, binding_));
  values.event.book = has_book ? books_.read_book(fields_, binding_, batch.new_book_names) : 0;
  EventTime time;
  if (has_time_column(binding_)) {
    read_time(time);
  }
  const std::int64_t sequence_number = read_sequence_number();
  const std::string_view key = meaning.is_omitted ? std::string_view() : keys_.read_key(fields_, Role::kKey);
  if (meaning.action == RowAction::kBook) {
    check_booked_row(time, key);
    if (nets_accounts_ && depends_on_position(values.event)) [[unlikely]] {
      const std::size_t column = binding_.netted_account_column;
      const std::string_view account = column == kNoColumn ? "" : fields_[column];
      record_netted_account(is_null_name(account, schema_.null_markers) ? "" : account, state.summary.netted_account);
    }
  } else {
    batch.amendments.push_back(read_amendment(meaning, values, has_book));
    batch.amendments.back().row = static_cast<std::uint32_t>(batch.get_row_count());
  }
  append_row(values, meaning.action, key, time, sequence_number, state, batch);
  return true;
}

std::optional<bool> RowConverter::read_omitted_side(const RowMeaning& meaning) const {
  const bool is_opposite = removes_trade(meaning.hidden) && schema_.has_opposite_cancellations;
  if (meaning.side) return meaning.side->is_sale != is_opposite;
  if (!schema_.has_signed_quantities && !binding_.get_columns(Role::kSide).empty()) return std::nullopt;
  const Int128 quantity = parse_number(get_value(Role::kQuantity), kQuantityDecimals, '.').value;
  return quantity == 0 ? std::nullopt : std::optional((quantity < 0) != is_opposite);
}

// Hashes the fields without validating them, because each omitted trade needs it.
std::uint64_t RowConverter::hash_omitted_scope(bool is_sale) const {
  std::uint64_t hash = is_sale ? 1 : 0;
  for (const Role role : {Role::kAccount, Role::kSymbol}) {
    for (const std::size_t column : binding_.get_columns(role)) {
      std::string field(fields_[column]);
      if (schema_.symbol_case == SymbolCase::kUpper) convert_name_to_upper(field);
      if (!field.empty()) hash = hash_bytes(std::as_bytes(std::span(field)), hash);
    }
  }
  return hash;
}

// The row has no time, and no key of its own. Only the key join reads it.
bool RowConverter::append_hidden_amendment(const RowMeaning& meaning, ParseState& state, RowBatch& batch) {
  std::string key(references_.read_key(fields_, Role::kReference));
  if (key.empty()) key = references_.read_key(fields_, Role::kKey);
  if (key.empty()) return false;
  const std::optional<bool> is_sale = read_omitted_side(meaning);
  Amendment amendment{.row = static_cast<std::uint32_t>(batch.get_row_count()),
                      .referenced_key = std::move(key),
                      .has_book = false,
                      .has_side = is_sale.has_value(),
                      .has_quantity = false,
                      .has_price = false,
                      .is_omitted = true,
                      .hidden = meaning.hidden,
                      .is_sale = is_sale.value_or(false),
                      .scope_hash = hash_omitted_scope(is_sale.value_or(false))};
  Event event;
  try {
    if (books_.has_book(fields_, binding_)) {
      amendment.account = books_.read_name_part(fields_, binding_, Role::kAccount);
      amendment.symbol = books_.read_name_part(fields_, binding_, Role::kSymbol);
    }
    if (meaning.hidden == HiddenAmendment::kCorrection) {
      ParseState unused_state{};  // An omitted row sets no convention of its file.
      RowValues values;
      ValueReader(fields_, layout_, schema_, unused_state, values).read_values({meaning.side, RowAction::kCorrect});
      event = values.event;
      amendment.has_quantity = amendment.has_price = true;
    }
  } catch (const InputError&) {
    amendment.symbol.clear();  // An omitted row may have invalid values. It then matches no book and no correction.
  }
  batch.amendments.push_back(std::move(amendment));
  append_row({.event = event}, RowAction::kCancel, "", {}, kNoSequenceNumber, state, batch);
  ++state.summary.skipped_row_count;
  ++state.summary.hidden_row_count;
  return true;
}

// A directory `name=value` states that value for all its rows, also if their file has the column.
inline void RowConverter::check_repeated_path_values() {
  for (std::size_t index = 0; index < layout_.repeated_path_values.size(); ++index) {
    const auto& [column, value] = layout_.repeated_path_values[index];
    const std::string_view field = fields_[column];
    if (columns_.is_path_spelling(index, field)) continue;
    if (!is_null_name(field, schema_.null_markers) &&
        !matches_path_value(field, value, binding_.columns[column], schema_)) {
      throw InputError(fmt::format(
          "column {} is {}, but the name of the file's directory gives it the value {}; move the file, or rename "
          "the directory",
          quote_value(binding_.columns[column].name), quote_value(field), quote_value(value)));
    }
    columns_.set_path_spelling(index, field);
  }
}

inline void RowConverter::append_row(const RowValues& values, RowAction action, std::string_view key,
                                     const EventTime& time, std::int64_t sequence_number, const ParseState& state,
                                     RowBatch& batch) const {
  const auto row = static_cast<std::uint32_t>(batch.get_row_count());
  batch.events.push_back(values.event);
  batch.actions.push_back(action);
  batch.line_offsets.push_back(static_cast<std::uint32_t>(state.line - batch.first_line));
  if (!binding_.get_columns(Role::kKey).empty()) {
    batch.keys.push_back(key);
  }
  if (has_time_column(binding_)) {
    batch.times.push_back(time);
  }
  if (!binding_.get_columns(Role::kSequence).empty()) {
    batch.sequence_numbers.push_back(sequence_number);
  }
  if (!values.currency.empty() || !batch.currencies.empty()) {
    batch.currencies.resize(row);
    batch.currencies.push_back(values.currency);
  }
  if (values.payment && action == RowAction::kBook) {
    batch.position_payments.push_back({row, *values.payment});
  }
  for (std::size_t index = 0; index < binding_.kept_columns.size(); ++index) {
    const std::size_t column = binding_.kept_columns[index];
    batch.kept_columns[index].push_back(column == kNoColumn ? "" : fields_[column]);
  }
}

// A correction defines a key if it has one of its own.
void RowConverter::add_omitted_key(const RowMeaning& meaning, RowBatch& batch) try {
  const std::string_view key = keys_.read_key(fields_, Role::kKey);
  const bool is_trade = meaning.action == RowAction::kSkip;
  const std::string_view reference = is_trade ? "" : references_.read_key(fields_, Role::kReference);
  if (!is_trade && (reference.empty() || reference == key)) return;
  batch.omitted_keys.push_back(key);
  if (schema_.has_global_keys()) return;
  batch.omitted_keys.push_back(make_scoped_key(key, hash_omitted_scope(read_omitted_side(meaning).value_or(false))));
} catch (const InputError&) {
  return;  // An omitted row may have any values, and no valid reference names such a key.
}

void RowConverter::add_skipped_key(RowBatch& batch) try {
  // A feed may announce a reversal, or copy it, in a row that a filter omits.
  for (const std::size_t column : binding_.get_columns(Role::kAction)) {
    const std::optional<RowMeaning> meaning = find_code_meaning(fields_[column], binding_.columns[column], schema_);
    if (meaning && (meaning->action == RowAction::kCancel || meaning->action == RowAction::kReverse)) return;
  }
  batch.omitted_keys.push_back(make_skipped_key(keys_.read_key(fields_, Role::kKey), hash_book_of_key()));
} catch (const InputError&) {
  return;
}

// Empty if the file has no such column, or the value is null.
[[gnu::always_inline]] inline std::string_view RowConverter::get_value(Role role) const {
  const std::size_t column = binding_.get_column(role);
  return column == kNoColumn || is_null_value(fields_[column], schema_.null_markers) ? "" : fields_[column];
}

inline void RowConverter::read_time(EventTime& time) {
  const TimeFields fields{get_value(Role::kDate), get_value(Role::kTime),
                          default_zone_.empty() ? get_value(Role::kZone) : default_zone_};
  if (!times_.parse_like_previous(fields, time)) {
    time = read_other_time(fields);
  }
}

EventTime RowConverter::read_other_time(const TimeFields& fields) {
  if (const std::optional<EventTime> time = times_.parse_fields(fields)) {
    return *time;
  }
  if (layout_.times.has_typed_dates && is_instant_after_midnight(fields.date)) {
    throw InputError(fmt::format(
        "column {} has instants such as {}, whose date depends on a zone; cast it to DATE, or pass --ignore-column",
        quote_value(binding_.columns[binding_.get_column(Role::kDate)].name), quote_value(fields.date)));
  }
  std::vector<std::string> parts;
  for (const Role role : {Role::kDate, Role::kTime, Role::kZone}) {
    if (!get_value(role).empty()) {
      parts.push_back(fmt::format("{} in column {}", quote_value(get_value(role)),
                                  quote_value(binding_.columns[binding_.get_column(role)].name)));
    }
  }
  throw InputError(
      fmt::format("{} is not a valid time in a known form and in this file's date order; write it as in 2031-03-14 "
                  "16:00:00, declare the column's \"format\" in a --schema, or pass --ignore-column",
                  fmt::join(parts, " with ")));
}

// A time with a date of its own overrides the date column, which then no longer shows the order of the rows.
void RowConverter::check_date(const EventTime& time) {
  const std::optional<EventTime> date = dates_ ? dates_->parse_fields({get_value(Role::kDate), "", ""}) : std::nullopt;
  if (!date || !date->has_value() || may_be_on_date(time, *date)) {
    return;
  }
  throw InputError(fmt::format(
      "{0} in column {1} and {2} in column {3} are on different days; pass --time-column {1} if that is the time of "
      "the event, or --ignore-column {1} if it is not",
      quote_value(get_value(Role::kTime)), quote_value(binding_.columns[binding_.get_column(Role::kTime)].name),
      quote_value(get_value(Role::kDate)), quote_value(binding_.columns[binding_.get_column(Role::kDate)].name)));
}

std::int64_t RowConverter::read_sequence_number() const {
  const std::string_view text = get_value(Role::kSequence);
  std::int64_t number = kNoSequenceNumber;
  if (text.empty() || (std::from_chars(text.begin(), text.end(), number).ptr == text.end() && number >= 0)) {
    return number;
  }
  const ParsedNumber parsed = parse_number(text, 0, '.');
  if (parsed.error != DecimalError::kNone || parsed.value < 0 ||
      parsed.value != static_cast<std::int64_t>(parsed.value)) {
    throw InputError(fmt::format("the sequence number {} in column {} is not a non-negative 63-bit integer",
                                 quote_value(text),
                                 quote_value(binding_.columns[binding_.get_column(Role::kSequence)].name)));
  }
  return static_cast<std::int64_t>(parsed.value);
}

Amendment RowConverter::read_amendment(const RowMeaning& meaning, const RowValues& values, bool has_book) {
  const RowAction action = meaning.action;
  Amendment amendment{.referenced_key = std::string(references_.read_key(fields_, Role::kReference)),
                      .has_book = has_book,
                      .has_side = values.has_side,
                      .has_quantity = values.has_quantity,
                      .has_price = values.has_price,
                      .has_fee = values.has_fee,
                      .is_omitted = meaning.is_omitted,
                      .is_sale = values.is_sale,
                      .payment = values.payment,
                      .scope_hash = action == RowAction::kReverse ? hash_book_of_key() : 0};
  if (!has_book && !meaning.is_omitted) {
    amendment.account = books_.read_name_part(fields_, binding_, Role::kAccount);
    amendment.symbol = books_.read_name_part(fields_, binding_, Role::kSymbol);
  }
  if (amendment.referenced_key.empty()) {
    amendment.referenced_key = references_.read_key(fields_, Role::kKey);
  }
  if (amendment.referenced_key.empty() && action != RowAction::kReverse) {
    throw InputError(
        fmt::format("the row would {} a trade, but has no key that names it; declare the key columns with `rankscan "
                    "schema FILE` and --schema, or remove both rows",
                    get_action_name(action)));
  }
  if (!schema_.has_global_keys() && !(has_book && values.has_side && values.has_quantity)) {
    throw InputError(
        "the cancellation lacks the book, the side or the quantity of its trade; if its key alone names one trade, "
        "give that column the role key in a --schema");
  }
  if (const std::string_view text = get_value(Role::kOriginalTime); !text.empty()) {
    const BoundColumn& column = binding_.columns[binding_.get_column(Role::kOriginalTime)];
    if (!original_time_zone_) original_time_zone_ = find_column_zone(column, schema_).text;
    const std::string_view row_zone = default_zone_.empty() ? get_value(Role::kZone) : default_zone_;
    const std::optional<EventTime> time =
        TimeParser({column.declaration.time_format, "", layout_.times.date_layouts})
            .parse_fields({text, "", original_time_zone_->empty() ? row_zone : *original_time_zone_});
    if (!time) {
      throw InputError(fmt::format("{} in column {} is not a valid time", quote_value(text), quote_value(column.name)));
    }
    amendment.original_time = *time;
  }
  return amendment;
}

// Refuses a row that is marked as something other than a new event.
void RowConverter::check_new_event(std::string_view key) {
  if (const std::size_t column = binding_.get_column(Role::kReference); column != kNoColumn) {
    const std::string_view reference = references_.read_key(fields_, Role::kReference);
    if (!reference.empty() && reference != key && fields_[column] != "0") {
      throw InputError(
          fmt::format("the row refers to the trade {} in column {}, but no code says that it cancels or corrects it; "
                      "declare the action column with `rankscan schema FILE` and --schema",
                      quote_value(fields_[column]), quote_value(binding_.columns[column].name)));
    }
  }
  for (const auto& [column, role] : binding_.superseded_columns) {
    if (get_value(role).empty() && !is_null_value(fields_[column], schema_.null_markers)) {
      throw InputError(fmt::format(
          "the row has a {} only in column {}, and none in column {}; pass --ignore-column for one of the two",
          get_role_name(role), quote_value(binding_.columns[column].name),
          quote_value(binding_.columns[binding_.get_column(role)].name)));
    }
  }
  // Without a side, nothing else tells a row of totals from a trade.
  if (const std::size_t column = binding_.get_column(Role::kSymbol);
      binding_.get_columns(Role::kSide).empty() && column != kNoColumn &&
      (is_total_label(fields_[column]) || is_subtotal_label(fields_[column]))) {
    throw InputError(fmt::format("the symbol {} looks like a row of totals; pass --where-not {}, or add a side column",
                                 quote_value(fields_[column]),
                                 quote_value(fmt::format("{}={}", binding_.columns[column].name, fields_[column]))));
  }
}

bool RowConverter::may_hide_truncation(std::size_t column_index, const Event* event) const {
  const BoundColumn& column = binding_.columns[column_index];
  const RoleSet roles = column.declaration.roles;
  // A column without a name, a role and a filter is the empty one after a trailing delimiter.
  if (!binding_.is_column_read(column_index) || (!column.has_name && roles.empty() && column.filters.empty())) {
    return false;
  }
  const bool is_coded = codes_.is_coded_column(column_index);
  if (is_coded && codes_.is_prefix_of_other_code(fields_[column_index], column_index)) return true;
  // The missing fields of a short row could make it a correction, which a filter on its book does not skip.
  if (event == nullptr) return !binding_.get_columns(Role::kKey).empty() && fields_.size() < layout_.shape.names.size();
  if (is_coded && roles.is_subset_of({Role::kSide, Role::kAction, Role::kIgnore})) {
    return column_index == binding_.netted_account_column;
  }
  return !roles.is_subset_of(get_unused_roles(event->kind));
}

ParseState make_initial_state(const FileLayout& layout) {
  ParseState state{layout.header_line};
  // A mark before a book's name would make another book, even if all rows have it.
  if (layout.shape.has_header &&
      layout.binding.columns.front().declaration.roles.intersects({Role::kSymbol, Role::kAccount})) {
    state.record_convention(Convention::kNoCommentMark);
  }
  state.line = layout.data_start.line;
  return state;
}

void check_file_end(const FileLayout& layout, const Schema& schema, const ParseState& state) {
  check_separator_is_confirmed(state);
  layout.shape.check_trailer(state);
  if (layout.binding.get_columns(Role::kSide).empty() && !schema.has_signed_quantities &&
      !state.has_negative_quantity && state.summary.row_count > 0) {
    throw InputError(
        "the file has no side column and no negative quantity; pass --side-column, or --signed-quantities if all rows "
        "are purchases");
  }
}

}  // namespace rankscan::replay::csv
