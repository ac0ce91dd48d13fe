#include "replay/input/csv_header.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <vector>

#include "replay/input/csv_tokenizer.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/side.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";

struct ColumnNames {
  std::string_view name;
  std::string CsvOptions::*option;
  // Normalised, between spaces. The second list has names that may mean something else, as "amount" and "type" do
  // beside "quantity" and "side"; it is used only if nothing matches the first.
  std::array<std::string_view, 2> aliases;
};

constexpr std::array<ColumnNames, kColumnCount> kColumnNames{{
    {"symbol",
     &CsvOptions::symbol_column,
     {" SYMBOL SYM TICKER TICKERSYMBOL TRADINGSYMBOL ",
      " INSTRUMENT SECURITY PRODUCT PRODUCTID PAIR MARKET ISIN BOOK "}},
    {"side", &CsvOptions::side_column, {" SIDE BUYSELL BS TRADESIDE ", " DIRECTION ACTION TYPE TRADETYPE EVENT "}},
    {"quantity",
     &CsvOptions::quantity_column,
     {" QUANTITY QTY SHARES UNITS TRADEQUANTITY TRADEQTY LASTQTY FILLQTY ", " SIZE AMOUNT VOLUME VOL "}},
    {"price", &CsvOptions::price_column, {" PRICE PX UNITPRICE TRADEPRICE EXECUTIONPRICE LASTPX FILLPRICE ", " RATE "}},
}};

// A row read as a header.
struct Candidate {
  CsvHeader header;
  std::vector<std::string> fields;
  std::array<std::vector<std::size_t>, kColumnCount> matches;  // Field indices.
  std::size_t matched_column_count = 0;
};

std::vector<std::size_t> match_column(const std::vector<std::string>& fields, const ColumnNames& names,
                                      const CsvOptions& options) {
  const std::string& mapped_name = options.*names.option;
  std::vector<std::size_t> matches;
  for (std::size_t tier = 0; tier < names.aliases.size() && matches.empty(); ++tier) {
    for (std::size_t index = 0; index < fields.size(); ++index) {
      const bool is_match = mapped_name.empty() ? names.aliases[tier].find(' ' + normalize_name(fields[index]) + ' ') !=
                                                      std::string_view::npos
                                                : equals_ignoring_case(fields[index], mapped_name);
      if (is_match) {
        matches.push_back(index);
      }
    }
  }
  return matches;
}

// The first row of `text`, or no fields if it is malformed, as a title may be.
std::vector<std::string> read_first_row(std::string_view text, char delimiter) {
  std::vector<std::string> fields;
  CsvTokenizer tokenizer(delimiter, 1, [&](const CsvRow& row) { fields.assign(row.fields.begin(), row.fields.end()); });
  try {
    tokenizer.parse_text(text);
    tokenizer.finish();
  } catch (const InputError&) {
    fields.clear();
  }
  return fields;
}

// The text before the first line break outside quotes.
std::string_view get_first_record(std::string_view text) {
  bool is_quoted = false;
  const auto* const end = std::ranges::find_if(text, [&](char character) {
    is_quoted = is_quoted != (character == '"');
    return !is_quoted && (character == '\r' || character == '\n');
  });
  return {text.begin(), end};
}

Candidate make_candidate(std::string_view text, const CsvHeader& header, const CsvOptions& options) {
  Candidate candidate{header, read_first_row(get_first_record(text.substr(header.offset)), header.delimiter)};
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    candidate.matches[column] = match_column(candidate.fields, kColumnNames[column], options);
    candidate.matched_column_count += candidate.matches[column].empty() ? 0 : 1;
  }
  return candidate;
}

CsvHeader resolve_columns(const Candidate& candidate, const CsvOptions& options) {
  CsvHeader header = candidate.header;
  for (std::size_t column = 0; column < kColumnCount; ++column) {
    const std::vector<std::size_t>& matches = candidate.matches[column];
    const std::string_view name = kColumnNames[column].name;
    const std::string& mapped_name = options.*kColumnNames[column].option;
    if (matches.empty()) {
      throw InputError(fmt::format("line {}: the header {} has no column named {}; select one with --{}-column NAME",
                                   header.line, quote_value(fmt::format("{}", fmt::join(candidate.fields, ", "))),
                                   quote_value(mapped_name.empty() ? name : mapped_name), name));
    }
    if (matches.size() > 1) {
      throw InputError(fmt::format("line {0}: both {1} and {2} could be the {3}; rename one, or use --{3}-column NAME",
                                   header.line, quote_value(candidate.fields[matches[0]]),
                                   quote_value(candidate.fields[matches[1]]), name));
    }
    if (std::count(header.field_indices.begin(), header.field_indices.begin() + column, matches[0]) != 0) {
      throw InputError(fmt::format("line {}: column {} is selected twice; select another with --{}-column NAME",
                                   header.line, quote_value(candidate.fields[matches[0]]), name));
    }
    header.field_indices[column] = matches[0];
  }
  return header;
}

std::size_t find_next_line(std::string_view text, std::size_t offset) {
  const std::size_t end = std::min(text.find_first_of("\r\n", offset), text.size());
  return end + (text.substr(end).starts_with("\r\n") ? 2 : 1);
}

// Sorting or reversing a file moves its header down. The events above it must not be skipped as a title.
void check_no_event_precedes(std::string_view text, const CsvHeader& header) {
  const std::size_t side_index = header.field_indices[kSideColumn];
  const std::size_t last_index = std::ranges::max(header.field_indices);
  std::size_t offset = 0;
  for (std::uint64_t line = 1; line < header.line; ++line, offset = find_next_line(text, offset)) {
    const std::string_view record = get_first_record(text.substr(offset));
    const std::vector<std::string> fields = read_first_row(record, header.delimiter);
    if (fields.size() > last_index && find_side(fields[side_index]) != nullptr) {
      throw InputError(fmt::format("line {}: the event {} precedes the header in line {}; move the header above it",
                                   line, quote_value(record), header.line));
    }
  }
}

}  // namespace

CsvHeader find_csv_header(std::string_view text, const CsvOptions& options) {
  Candidate best;
  std::size_t offset = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  for (std::uint64_t line = 1;
       line <= kMaxHeaderLine && offset < text.size() && best.matched_column_count < kColumnCount; ++line) {
    for (const char delimiter : kDelimiters) {
      Candidate candidate = make_candidate(text, {.delimiter = delimiter, .offset = offset, .line = line}, options);
      if (candidate.matched_column_count > best.matched_column_count) {
        best = std::move(candidate);
      }
    }
    offset = find_next_line(text, offset);
  }
  if (best.matched_column_count == 0) {
    throw InputError(fmt::format(
        "no header in the first {} lines; expected UTF-8 text with the columns symbol, side, quantity and price, or "
        "those that --symbol-column, --side-column, --quantity-column and --price-column select",
        kMaxHeaderLine));
  }
  const CsvHeader header = resolve_columns(best, options);
  check_no_event_precedes(text, header);
  return header;
}

}  // namespace rankscan::replay
