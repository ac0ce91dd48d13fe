#include "replay/schema/book_dictionary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

enum PartKind : std::uint32_t { kAccountPart, kSymbolPart, kLastPart, kPartKindCount };

// No part follows an absent prefix: its tags are the greatest, which would take 10^9 prefixes.
std::uint32_t make_tag(std::uint32_t prefix, PartKind kind) { return prefix * kPartKindCount + kind; }

// Passes the column and the kind of each part of a book's name. kNoColumn stands for Schema::symbol.
template <typename Visitor>
void visit_parts(const ColumnBinding& binding, const Visitor& visit_part) {
  const std::vector<std::size_t>& symbol_columns = binding.get_columns(Role::kSymbol);
  for (const std::size_t column : binding.get_columns(Role::kAccount)) visit_part(column, kAccountPart);
  for (std::size_t index = 0; index + 1 < symbol_columns.size(); ++index)
    visit_part(symbol_columns[index], kSymbolPart);
  visit_part(symbol_columns.empty() ? kNoColumn : symbol_columns.back(), kLastPart);
}

constexpr auto kSpreadsheetErrors =
    std::to_array<std::string_view>({"#N/A", "#REF!", "#VALUE!", "#NAME?", "#NULL!", "#NUM!", "#DIV/0!", "#ERROR!"});

void check_name_part(std::string_view value, const BoundColumn& column) {
  const char* problem = nullptr;
  if (!is_printable_utf8(value)) {
    problem = is_valid_utf8(value) ? "has a control or invisible character; remove it"
                                   : "is not printable UTF-8; save the file as CSV in UTF-8";
  } else if (is_rounded_number(value) || std::ranges::count(kSpreadsheetErrors, value) > 0) {
    problem = "is a spreadsheet's error or rounded number, which may stand for several books; write it in full";
  } else if (std::ranges::count(value, '"') % 2 != 0) {
    problem = "has an unmatched quote; remove it";
  }
  if (problem != nullptr) {
    throw InputError(fmt::format("{} in column {} {}", quote_value(value), quote_value(column.name), problem));
  }
}

// What a share has in the columns of an option's terms. Its expiry may be the time in force of its order.
bool is_absent_term(std::string_view value, const BoundColumn& column) {
  constexpr auto kTimesInForce = std::to_array<std::string_view>({"DAY", "GTC", "IOC", "FOK"});
  return value.find_first_not_of("0.,") == std::string_view::npos ||
         (normalize_name(column.name).starts_with("EXPIR") &&
          (is_null_value(value, {}) || std::ranges::count(kTimesInForce, normalize_name(value)) > 0));
}

}  // namespace

std::string BookDictionary::join_parts(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                       Role role) const {
  std::string name;
  for (const std::size_t index : binding.get_columns(role)) {
    const std::string_view value = fields[index];
    check_name_part(value, binding.columns[index]);
    const bool is_null = is_null_name(value, schema_.null_markers);
    if (name.empty() && is_null) {
      throw InputError(fmt::format("the {} in column {} is {}; every row needs one", get_role_name(role),
                                   quote_value(binding.columns[index].name),
                                   value.empty() ? "empty" : quote_value(value)));
    }
    if (name.empty() || !(is_null || (role == Role::kSymbol && is_absent_term(value, binding.columns[index])))) {
      name.append(name.empty() ? "" : " ").append(value);
    }
  }
  return name;
}

std::string BookDictionary::normalize_text(std::string name) const {
  if (!is_ascii(name) && is_printable_utf8(name)) name = compose_unicode(name);
  if (schema_.symbol_case == SymbolCase::kUpper) convert_name_to_upper(name);
  return name;
}

std::string BookDictionary::read_name_part(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                           Role role) const {
  const std::size_t column = binding.get_column(role);
  if (column == kNoColumn) return role == Role::kSymbol ? normalize_text(schema_.symbol) : "";
  return is_null_name(fields[column], schema_.null_markers) ? "" : normalize_text(join_parts(fields, binding, role));
}

std::uint32_t BookDictionary::read_book(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                        std::vector<std::string>& new_names) {
  std::uint32_t prefix = 0;
  visit_parts(binding, [&](std::size_t column, PartKind kind) {
    const std::string_view part = column == kNoColumn ? schema_.symbol : fields[column];
    const std::uint32_t tag = make_tag(prefix, kind);
    if (prefix = parts_.find(part, tag); prefix == TextIndex::kAbsent) [[unlikely]] {
      prefix = kind == kLastPart ? add_book(fields, binding, new_names) : ++prefix_count_;
      parts_.insert(part, tag, prefix);
    }
  });
  return prefix;
}

void BookDictionary::find_books(const FieldBlock& block, const ColumnBinding& binding,
                                BlockValues<std::uint32_t>& books) const noexcept {
  const std::span<std::uint32_t> prefixes = std::span(books).first(block.row_count);
  std::ranges::fill(prefixes, 0);
  visit_parts(binding, [&](std::size_t column, PartKind kind) {
    for (std::uint32_t& prefix : prefixes) prefix = make_tag(prefix, kind);
    if (column != kNoColumn) return parts_.find_column(block.columns[column], prefixes);
    for (std::uint32_t& tag : prefixes) tag = parts_.find(schema_.symbol, tag);
  });
}

std::uint32_t BookDictionary::add_book(std::span<const std::string_view> fields, const ColumnBinding& binding,
                                       std::vector<std::string>& new_names) {
  const std::string account = join_parts(fields, binding, Role::kAccount);
  const std::string symbol =
      binding.get_columns(Role::kSymbol).empty() ? schema_.symbol : join_parts(fields, binding, Role::kSymbol);
  std::string name;
  join_book_name({normalize_text(account), normalize_text(symbol)}, name);
  if (!is_valid_book_name(split_book_name(name))) {
    throw InputError(fmt::format("{} is longer than {} bytes, or is not printable UTF-8",
                                 describe_book({account, symbol}), kMaxSymbolBytes));
  }
  new_names.push_back(std::move(name));
  return book_count_++;
}

bool BookDictionary::has_book(std::span<const std::string_view> fields, const ColumnBinding& binding) const {
  const auto has_name = [&](Role role) {
    return binding.get_column(role) == kNoColumn ||
           !is_null_name(fields[binding.get_column(role)], schema_.null_markers);
  };
  return has_name(Role::kSymbol) && has_name(Role::kAccount);
}

}  // namespace rankscan::replay
