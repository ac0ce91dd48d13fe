#include "replay/csv/column_converter.hpp"

#include <algorithm>
#include <numeric>

#include "replay/schema/number_column.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay::csv {
namespace {

constexpr std::size_t kMaxCurrencyCount = 4096;

bool has_dependent_values(const ColumnBinding& binding, const Schema& schema) {
  const auto has_role = [&](Role role) { return !binding.get_columns(role).empty(); };
  return has_role(Role::kMultiplier) || has_role(Role::kFee) || has_role(Role::kAmount) ||
         binding.get_columns(Role::kCurrency).size() > 1 || schema.multiplier != kPriceScale;
}

// The bit of a quantity's sign, from -1 to 1, beside a side's.
constexpr unsigned get_signs_bit(int side_sign, int quantity_sign) { return 1U << (3 * side_sign + quantity_sign + 4); }

// The signs for which ValueReader::read_trade() neither fails nor changes `state`.
unsigned get_known_signs(const ParseState& state, bool needs_side) {
  unsigned bits = get_signs_bit(1, 0) | get_signs_bit(1, 1) | get_signs_bit(-1, 0);
  bits |= state.get_line(Convention::kPositiveSales) != 0 ? get_signs_bit(-1, 1) : 0;
  bits |= state.get_line(Convention::kNegativeSales) != 0 ? get_signs_bit(-1, -1) : 0;
  if (!needs_side) {
    bits |= get_signs_bit(0, 0) | get_signs_bit(0, 1) | (state.has_negative_quantity ? get_signs_bit(0, -1) : 0);
  }
  return bits;
}

}  // namespace

ColumnConverter::ColumnConverter(const FileLayout& layout, const Schema& schema, const CodeReader& codes,
                                 const BookDictionary& books, std::string_view default_zone)
    : layout_(layout),
      binding_(layout.binding),
      schema_(schema),
      codes_(codes),
      books_(books),
      omits_values_(has_dependent_values(binding_, schema)),
      keys_(binding_, schema),
      times_(layout.times, binding_, default_zone) {
  for (const std::string& value : layout.path_values) {
    path_offsets_.push_back(static_cast<std::uint32_t>((path_text_.append(value) += '/').size()));
  }
  for (const auto& [column, value] : layout.repeated_path_values) path_spellings_.push_back(value);
  path_text_.append(kPaddingBytes, '\0');
  block_.columns.resize(binding_.columns.size());
  const std::size_t field_count = layout.shape.names.size();
  for (std::size_t column = 0; column < binding_.columns.size(); ++column) {
    if (column >= field_count) {
      block_.columns[column] = {path_text_.data(), &path_offsets_[column - field_count], 0};
    } else if (column == 0 || binding_.is_column_read(column)) {
      loaded_columns_.push_back(column);
    }
    if (!schema.null_markers.empty() &&
        binding_.columns[column].declaration.roles.intersects(
            {Role::kQuantity, Role::kPrice, Role::kDate, Role::kTime, Role::kZone, Role::kKey, Role::kKeyScope})) {
      nullable_columns_.push_back(column);
    }
  }
}

std::size_t ColumnConverter::convert_block(std::string_view text, std::size_t max_row_count, const ParseState& state) {
  const bool has_trailing_delimiter = state.get_line(Convention::kTrailingDelimiter) != 0;
  if (!has_trailing_delimiter && state.get_line(Convention::kNoTrailingDelimiter) == 0) return 0;
  const std::size_t field_count = layout_.shape.names.size() + (has_trailing_delimiter ? 1 : 0);
  block_.row_count = field_count < 2 ? 0 : index_.index_rows(text, layout_.dialect, field_count, max_row_count);
  if (block_.row_count == 0) return 0;
  load_fields(has_trailing_delimiter, state);
  codes_.read_trade_sides(block_, results_.side_signs);
  books_.find_books(block_, binding_, results_.books);
  if (!omits_values_) {
    read_events(state);
    if (const std::size_t column = binding_.get_column(Role::kCurrency); column != kNoColumn) read_currencies(column);
  }
  if (times_.has_columns()) times_.read_times(block_, results_.times);
  if (!binding_.get_columns(Role::kKey).empty()) keys_.read_keys(block_, results_.keys);
  return block_.row_count;
}

void ColumnConverter::load_fields(bool has_trailing_delimiter, const ParseState& state) {
  block_.is_rejected.fill(false);
  if (has_trailing_delimiter) {
    block_.reject_rows(index_.get_column(layout_.shape.names.size()),
                       [](std::string_view field) { return !field.empty(); });
  }
  for (const std::size_t column : loaded_columns_) block_.columns[column] = index_.get_column(column);
  for (const std::size_t column : nullable_columns_) {
    block_.reject_rows(block_.columns[column],
                       [&](std::string_view field) { return std::ranges::count(schema_.null_markers, field) > 0; });
  }
  for (std::size_t index = 0; index < path_spellings_.size(); ++index) {
    block_.reject_rows(block_.columns[layout_.repeated_path_values[index].first],
                       [&](std::string_view field) { return !is_path_spelling(index, field); });
  }
  layout_.shape.reject_special_rows(block_, state);
}

void ColumnConverter::read_events(const ParseState& state) {
  const unsigned known_signs =
      get_known_signs(state, !binding_.get_columns(Role::kSide).empty() && !schema_.has_signed_quantities);
  BlockValues<std::int64_t> quantities;  // Not initialized, like the next.
  BlockValues<std::int64_t> prices;
  const auto parse_column = [&](Role role, BlockValues<std::int64_t>& values) {
    const std::size_t column = binding_.get_column(role);
    parse_plain_numbers(block_.columns[column], block_.row_count,
                        layout_.get_number_syntax(column).get_confirmed_separator(state), values);
  };
  parse_column(Role::kQuantity, quantities);
  parse_column(Role::kPrice, prices);
  for (std::size_t row = 0, row_count = block_.row_count; row < row_count; ++row) {
    const std::int64_t quantity = quantities[row];
    const std::int64_t price = prices[row];
    const int side_sign = results_.side_signs[row];
    const int quantity_sign = int{quantity > 0} - int{quantity < 0};
    if (quantity == kNoPlainNumber || price == kNoPlainNumber ||
        (known_signs & get_signs_bit(side_sign, quantity_sign)) == 0) [[unlikely]] {
      block_.is_rejected[row] = true;
      continue;
    }
    Event& event = results_.events[row];
    event.quantity = side_sign == 0 ? quantity : quantity * quantity_sign * side_sign;
    event.price = price;
    event.book = results_.books[row];
  }
}

void ColumnConverter::read_currencies(std::size_t column) {
  const FieldColumn fields = block_.columns[column];
  BlockValues<std::uint32_t> indices{};
  currency_indices_.find_column(fields, std::span(indices).first(block_.row_count));
  for (std::size_t row = 0; row < block_.row_count; ++row) {
    std::uint32_t index = indices[row] != TextIndex::kAbsent ? indices[row] : currency_indices_.find(fields[row]);
    if (index == TextIndex::kAbsent) [[unlikely]] {
      const std::optional<Currency> currency =
          is_null_value(fields[row], schema_.null_markers) ? Currency() : parse_currency(fields[row]);
      if (!currency || currencies_.size() == kMaxCurrencyCount) {
        block_.is_rejected[row] = true;
        continue;
      }
      index = static_cast<std::uint32_t>(currencies_.size());
      currencies_.push_back(*currency);
      currency_indices_.insert(fields[row], 0, index);
    }
    results_.currencies[row] = currencies_[index];
  }
}

void ColumnConverter::append_rows(std::size_t begin, std::size_t end, std::uint64_t line, RowBatch& batch) const {
  const std::size_t earlier_count = batch.get_row_count();
  const std::size_t row_count = end - begin;
  const auto append_values = [&](auto& target, const auto& values) {
    target.insert(target.end(), values.begin() + begin, values.begin() + end);
  };
  append_values(batch.events, results_.events);
  batch.actions.resize(earlier_count + row_count, RowAction::kBook);
  batch.line_offsets.resize(earlier_count + row_count);
  std::iota(batch.line_offsets.begin() + static_cast<std::ptrdiff_t>(earlier_count), batch.line_offsets.end(),
            static_cast<std::uint32_t>(line - batch.first_line));
  if (!binding_.get_columns(Role::kKey).empty()) {
    batch.keys.append_values(results_.keys.bytes, std::span(results_.keys.offsets).subspan(begin, row_count + 1));
  }
  if (times_.has_columns()) append_values(batch.times, results_.times);
  if (!binding_.get_columns(Role::kSequence).empty()) append_values(batch.sequence_numbers, results_.sequence_numbers);
  const bool may_have_currencies = omits_values_ || !binding_.get_columns(Role::kCurrency).empty();
  if (!batch.currencies.empty() ||
      (may_have_currencies &&
       !std::ranges::all_of(std::span(results_.currencies).subspan(begin, row_count), &Currency::empty))) {
    batch.currencies.resize(earlier_count);
    append_values(batch.currencies, results_.currencies);
  }
  for (std::size_t index = 0; index < binding_.kept_columns.size(); ++index) {
    const std::size_t column = binding_.kept_columns[index];
    for (std::size_t row = begin; row < end; ++row) {
      batch.kept_columns[index].push_back(column == kNoColumn ? "" : block_.columns[column][row]);
    }
  }
}

}  // namespace rankscan::replay::csv
