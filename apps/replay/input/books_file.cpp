#include "replay/input/books_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <functional>
#include <iterator>
#include <unordered_set>

#include "replay/csv/table.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/input/text.hpp"
#include "replay/migration/legacy_books.hpp"
#include "replay/reconciliation/amendment_history.hpp"
#include "replay/schema/time_relation.hpp"
#include "replay/schema/time_text.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// In the order of a closing file.
enum Column : std::size_t {
  kAccountColumn,
  kSymbolColumn,
  kPositionColumn,
  kCashColumn,
  kFeesColumn,
  kCurrencyColumn,
  kLastTimeColumn,
  kLastPositionTimeColumn,
  kLastEventColumn,
  kLastTradeColumn,
  kReversalsColumn,
  kBookCountColumn,  // Last, so that a file that ends within a row has a wrong count.
  kColumnCount
};
constexpr std::array<std::string_view, kColumnCount> kColumnNames{
    "account",    "symbol",     "position",  "cash",      "fees", "currency", "last_time", "last_position_time",
    "last_event", "last_trade", "reversals", "book_count"};
constexpr std::string_view kHashPrefix = "0x";        // A spreadsheet keeps it as text.
constexpr std::string_view kZonePrefix = "[zone 0x";  // Of EventTime::zone_hash, after a time.
constexpr std::string_view kUnknownHistoryText = "unknown";

std::string format_header(Column first, Column last) {
  return fmt::format("{}\n", fmt::join(kColumnNames.begin() + first, kColumnNames.begin() + last + 1, ","));
}

// Returns kColumnCount for another name.
std::size_t find_column(std::string_view name) {
  if (name.find('%') != std::string_view::npos) return kColumnCount;
  if (equals_ignoring_case(name, "ccy")) return kCurrencyColumn;
  return std::ranges::find(kColumnNames, normalize_name(name), normalize_name) - kColumnNames.begin();
}

// Returns the number of columns after the names if `text` begins with the header of a closing file, and otherwise 0.
std::size_t count_closing_values(std::string_view text) {
  if (text.starts_with("account,")) text.remove_prefix(text.find(',') + 1);
  // The first is that of the releases before 0.4.0, and the second that of 0.4.0. A refusal of a reversal advises
  // adding last_trade to the latter.
  const std::string common_names = "symbol,position,cash,fees,currency,last_time,last_position_time,last_event,";
  for (const std::string& header : {format_header(kSymbolColumn, kFeesColumn), common_names + "book_count\n",
                                    common_names + "book_count,last_trade\n", common_names + "last_trade,book_count\n",
                                    format_header(kSymbolColumn, kBookCountColumn)}) {
    if (text.starts_with(header)) return std::ranges::count(header, ',');
  }
  return 0;
}

std::string format_hash(std::uint64_t hash) { return hash == 0 ? "" : fmt::format("{}{:016x}", kHashPrefix, hash); }

std::string format_trade_hash(std::uint64_t hash) {
  return hash == kUnknownTradeHash ? std::string(kUnknownHistoryText) : format_hash(hash);
}

// A zone whose offset is unknown is compared by the hash of its name.
std::string format_book_time(const EventTime& time) {
  if (time == kUnknownHistoryMark) return std::string(kUnknownHistoryText);
  return format_time(time) + (time.zone_hash == 0 ? "" : fmt::format("{}{:04x}]", kZonePrefix, time.zone_hash));
}

std::optional<EventTime> parse_book_time(std::string_view text, std::optional<DateLayout> date_layout) {
  const std::size_t zone_offset = text.find(kZonePrefix);
  std::optional<EventTime> time =
      TimeParser({.date_layouts = date_layout ? get_layout_bit(*date_layout) : kAllDateLayouts})
          .parse_fields({.time = text.substr(0, zone_offset)});
  if (!time || zone_offset == std::string_view::npos) return time;
  text.remove_prefix(zone_offset + kZonePrefix.size());
  const auto [end, error] = std::from_chars(text.begin(), text.end(), time->zone_hash, 16);
  return time->has_value() && error == std::errc() && std::string_view(end, text.end()) == "]" ? time : std::nullopt;
}

// Only the names, which come first, can contain a comma.
bool has_closing_numbers(std::string_view line, std::size_t value_count) {
  for (std::size_t column = kSymbolColumn + value_count; column >= kPositionColumn; --column) {
    const std::size_t comma = line.rfind(',');
    if (comma == std::string_view::npos) return false;
    if (column <= kFeesColumn) {
      const std::string_view value = line.substr(comma + 1);
      const int decimals = kStateDecimals[column - kPositionColumn];
      if (format_decimal(parse_decimal<Int128>(value, decimals).value, decimals) != value) return false;
    }
    line = line.substr(0, comma);
  }
  return true;
}

std::string read_text(const std::filesystem::path& path) {
  constexpr std::size_t kChunkBytes = 1 << 16;
  InputStream stream(path);
  std::string text;
  for (std::size_t count = kChunkBytes; count == kChunkBytes;) {
    if (text.size() > kMaxBooksFileBytes) {
      throw InputError(fmt::format("the file has more than {} MiB", kMaxBooksFileBytes >> 20U));
    }
    const std::size_t offset = text.size();
    text.resize(offset + kChunkBytes);
    count = stream.read_next(std::as_writable_bytes(std::span(text).subspan(offset)));
    text.resize(offset + count);
  }
  return text;
}

// As "#N/A" and "1.23457E+11" are.
bool is_spreadsheet_artifact(std::string_view name) {
  return name.starts_with('#') ||
         (name.find("E+") != std::string_view::npos && is_digit(name.front()) && is_digit(name.back()) &&
          name.find_first_not_of("0123456789.,E+") == std::string_view::npos);
}

// A date or a time is none. A minus may be the first or last character, or the sign of an exponent.
bool looks_like_position(std::string_view value) {
  const std::size_t exponent = value.find_last_of("eE");
  if (exponent != std::string_view::npos && exponent + 1 < value.size() &&
      value.find_first_not_of("+-0123456789", exponent + 1) == std::string_view::npos) {
    value = value.substr(0, exponent);
  } else if (value.ends_with('-')) {
    value.remove_suffix(1);
  }
  return looks_like_number(value) && value.find_first_of("-/:", 1) == std::string_view::npos;
}

// Passes the index and the text of each field of `line`, whatever its delimiter is.
template <typename Visitor>
void visit_values(std::string_view line, const Visitor& visit_value) {
  for (std::size_t begin = 0, end = 0, field = 0; begin <= line.size(); begin = end + 1, ++field) {
    end = std::min(line.find_first_of(",;\t|", begin), line.size());
    visit_value(field, trim_field(line.substr(begin, end - begin)));
  }
}

class BookTableParser {
 public:
  BookTableParser(const Table& table, const BooksFileOptions& options, bool is_closing_file)
      : table_(table), options_(options), is_closing_file_(is_closing_file) {
    std::vector<std::string> unknown_columns;
    for (std::size_t field = 0; field < table.header.fields.size(); ++field) {
      const std::string& name = table.header.fields[field];
      const auto has_value = [&](const TableRow& row) { return !row.fields[field].empty(); };
      if (std::ranges::count(options.ignored_columns, normalize_name(name), normalize_name) != 0 ||
          (name.empty() && std::ranges::none_of(table.rows, has_value))) {
        continue;
      }
      if (const std::size_t column = find_column(name); column == kColumnCount) {
        unknown_columns.push_back(quote_value(name));
      } else if (std::exchange(fields_[column], field)) {
        throw_header_error(fmt::format("has two columns named {}", quote_value(kColumnNames[column])));
      }
    }
    for (const Column column : {kSymbolColumn, kPositionColumn}) {
      if (!fields_[column])
        throw_header_error(fmt::format("has no column named {}", quote_value(kColumnNames[column])));
    }
    if (!unknown_columns.empty()) {
      throw_header_error(fmt::format(
          "has the unknown columns {}. Rename or remove each, or pass --ignore-opening-column NAME if it changes "
          "nothing about a book, which a side or a client does",
          fmt::join(unknown_columns, ", ")));
    }
    check_title();
    if (!has_book_count()) check_footer();
  }

  [[nodiscard]] bool has_book_count() const { return fields_[kBookCountColumn].has_value(); }
  [[nodiscard]] bool has_hashes() const { return fields_[kLastEventColumn].has_value(); }

  // Whether the file's `last_line` is a book, and may end with a column that is read.
  [[nodiscard]] bool ends_with_value(std::uint64_t last_line) const {
    const std::vector<std::string>& names = table_.header.fields;
    const std::size_t field_count =
        std::find_if_not(names.rbegin(), names.rend(), std::mem_fn(&std::string::empty)).base() - names.begin();
    return !table_.rows.empty() && table_.rows.back().line == last_line &&
           std::ranges::count(fields_, std::optional(field_count - 1)) > 0;
  }

  [[nodiscard]] std::vector<BookRow> parse_books(std::optional<char> decimal_separator) const {
    if (table_.rows.size() > kMaxBookCount) throw InputError(fmt::format("it has more than {} books", kMaxBookCount));
    if (has_book_count() && table_.rows.empty()) {
      throw InputError("it has a book_count column but no row, so it is truncated");
    }
    std::vector<std::size_t> number_fields;
    std::vector<int> decimals;
    for (std::size_t index = 0; index < kStateSize; ++index) {
      if (!fields_[kPositionColumn + index]) continue;
      number_fields.push_back(*fields_[kPositionColumn + index]);
      decimals.push_back(kStateDecimals[index]);
    }
    const auto numbers = parse_table_numbers(table_, number_fields, decimals, decimal_separator);
    std::vector<BookRow> books;
    std::unordered_set<std::string> names;
    for (const TableRow& row : table_.rows) {
      try {
        BookRow book{parse_name(row)};
        if (!books.empty() && has_account(book) != has_account(books.front())) {
          throw InputError("some rows have an account and others have none");
        }
        if (!names.insert(book.name).second) {
          throw InputError(fmt::format("{} is in an earlier row too", describe_book(split_book_name(book.name))));
        }
        check_book_count(row);
        parse_values(row, std::span(numbers).subspan(books.size() * number_fields.size()), book);
        book.last_time = parse_optional_time(row, kLastTimeColumn);
        book.last_position_event_time = parse_position_time(row, book.last_time);
        book.last_event_hash = parse_hash(row, kLastEventColumn, get_value(row, kLastEventColumn));
        book.last_trade_hash = parse_trade_hash(row, book.last_event_hash);
        if (!fields_[kLastTradeColumn] && book.last_event_hash != 0) assume_final_settlement(book);
        book.reversal_ids = parse_reversal_ids(row);
        books.push_back(std::move(book));
      } catch (const InputError& error) {
        throw InputError(fmt::format("line {}: {}", row.line, error.what()));
      }
    }
    return books;
  }

 private:
  static bool has_account(const BookRow& book) { return !split_book_name(book.name).account.empty(); }

  [[nodiscard]] std::string_view get_field(const TableRow& row, std::size_t column) const {
    return fields_[column] ? std::string_view(row.fields[*fields_[column]]) : std::string_view();
  }

  // Empty if the field is null. A replay may have written any name.
  [[nodiscard]] std::string_view get_value(const TableRow& row, Column column) const {
    const std::string_view field = get_field(row, column);
    const bool is_name = column <= kSymbolColumn;
    if (is_name && (is_closing_file_ || has_book_count())) return field;
    return is_null_value(field, is_closing_file_ ? std::span<const std::string>() : options_.null_markers, is_name)
               ? ""
               : field;
  }

  [[noreturn]] void throw_header_error(std::string_view predicate) const {
    throw InputError(fmt::format("line {}: the header {}. The known columns are {}", table_.header.line, predicate,
                                 fmt::join(kColumnNames, ", ")));
  }

  [[noreturn]] void throw_value_error(const TableRow& row, std::size_t column, std::string_view expected) const {
    throw InputError(
        fmt::format("{} {} is not {}", kColumnNames[column], quote_value(get_field(row, column)), expected));
  }

  // A line above the header must not be a book, or the header of another table.
  void check_title() const {
    for (const std::string& line : table_.title_lines) {
      visit_values(line, [&](std::size_t field, std::string_view value) {
        const bool is_position = field == fields_[kPositionColumn] && looks_like_position(value);
        if (value.size() < line.size() && (is_position || find_column(value) == kPositionColumn)) {
          throw InputError(
              fmt::format("the line {} precedes the header in line {}, but may be a part of a table of books",
                          quote_value(line), table_.header.line));
        }
      });
    }
  }

  // A footer must not be a book that lacks fields or has another delimiter.
  void check_footer() const {
    for (const TableRow& row : table_.footer_rows) {
      const std::string text = fmt::format("{}", fmt::join(row.fields, ","));
      const std::string_view line = std::string_view(text).substr(0, text.find_last_not_of(',') + 1);
      bool has_number = looks_like_position(line.substr(line.rfind(' ') + 1)) && !line.starts_with("Page ");
      visit_values(line,
                   [&](std::size_t /*field*/, std::string_view value) { has_number |= looks_like_position(value); });
      if (has_number) {
        throw InputError(
            fmt::format("line {}: {} may be a footer, or a book without all {} fields; remove or correct it", row.line,
                        quote_value(line), table_.header.fields.size()));
      }
    }
  }

  [[nodiscard]] std::string parse_name(const TableRow& row) const {
    const std::string account = unescape_csv_text(get_value(row, kAccountColumn));
    const std::string symbol = unescape_csv_text(get_value(row, kSymbolColumn));
    if (!is_valid_book_name({account, symbol})) {
      throw InputError(fmt::format("{} is empty, is not printable UTF-8, or has more than {} bytes",
                                   describe_book({account, symbol}), kMaxSymbolBytes));
    }
    std::string name;
    join_book_name({account, symbol}, name);
    if (options_.symbol_case == SymbolCase::kUpper) convert_name_to_upper(name);
    return name;
  }

  void check_book_count(const TableRow& row) const {
    if (has_book_count() && get_field(row, kBookCountColumn) != std::to_string(table_.rows.size())) {
      throw InputError(fmt::format(
          "book_count is {}, but the file has {} rows, so it is truncated or a row was removed or added; if that was "
          "intended, correct book_count in every row",
          quote_value(get_field(row, kBookCountColumn)), table_.rows.size()));
    }
  }

  // `numbers` begins with those of the row.
  void parse_values(const TableRow& row, std::span<const std::optional<TableNumber>> numbers, BookRow& book) const {
    const std::string_view code = get_value(row, kCurrencyColumn);
    std::optional<Currency> currency = code.empty() ? Currency() : parse_currency(code);
    if (!currency) throw_value_error(row, kCurrencyColumn, "a currency");
    auto number = numbers.begin();
    for (std::size_t index = 0; index < kStateSize; ++index) {
      if (!fields_[kPositionColumn + index]) continue;
      if (!*number) throw_value_error(row, kPositionColumn + index, "a decimal number");
      if (index == kPosition && !(*number)->currency.empty())
        throw_value_error(row, kPositionColumn, "a number of units");
      book.state[index] = (*number)->value;
      currency = merge_currencies(*currency, (*number++)->currency);
      if (!currency) throw_value_error(row, kPositionColumn + index, "in the currency of the row");
    }
    book.currency = currency->get_text();
  }

  [[nodiscard]] EventTime parse_optional_time(const TableRow& row, Column column) const {
    const std::optional<EventTime> time = parse_book_time(get_value(row, column), options_.date_layout);
    if (!time) throw_value_error(row, column, "a date or a time");
    return *time;
  }

  // Without the column, any event of the book may have used its position.
  [[nodiscard]] EventTime parse_position_time(const TableRow& row, const EventTime& last_time) const {
    if (fields_[kLastPositionTimeColumn] && get_field(row, kLastPositionTimeColumn) != kUnknownHistoryText) {
      return parse_optional_time(row, kLastPositionTimeColumn);
    }
    return has_date(last_time) ? last_time : kUnknownHistoryMark;
  }

  // `text` is the field of `column`, or a part of it.
  [[nodiscard]] std::uint64_t parse_hash(const TableRow& row, Column column, std::string_view text) const {
    std::uint64_t hash = 0;
    if (!text.empty() && (!text.starts_with(kHashPrefix) || text.size() != kHashPrefix.size() + 16 ||
                          std::from_chars(&text[kHashPrefix.size()], text.end(), hash, 16).ptr != text.end())) {
      throw_value_error(row, column, "0x and 16 hexadecimal digits");
    }
    return hash;
  }

  // Only release 0.4.0 wrote last_event without last_trade.
  [[nodiscard]] std::uint64_t parse_trade_hash(const TableRow& row, std::uint64_t last_event_hash) const {
    const bool is_unknown =
        fields_[kLastTradeColumn] ? get_field(row, kLastTradeColumn) == kUnknownHistoryText : last_event_hash != 0;
    return is_unknown ? kUnknownTradeHash : parse_hash(row, kLastTradeColumn, get_value(row, kLastTradeColumn));
  }

  [[nodiscard]] std::vector<std::uint64_t> parse_reversal_ids(const TableRow& row) const {
    std::vector<std::uint64_t> ids;
    for (std::string_view text = get_value(row, kReversalsColumn); !text.empty();) {
      const std::string_view word = text.substr(0, text.find(' '));
      text.remove_prefix(std::min(word.size() + 1, text.size()));
      if (const std::uint64_t id = parse_hash(row, kReversalsColumn, word); id != 0) add_reversal_ids(ids, {&id, 1});
    }
    return ids;
  }

  const Table& table_;
  const BooksFileOptions& options_;
  bool is_closing_file_;
  std::array<std::optional<std::size_t>, kColumnCount> fields_;
};

// Without a count, nothing states that such a row is a book.
std::optional<std::size_t> find_ambiguous_row(std::span<const BookRow> books) {
  const auto is_ambiguous = [](std::string_view part) {
    return is_total_label(part) || is_subtotal_label(part) || is_spreadsheet_artifact(part);
  };
  for (std::size_t row = 0; row < books.size(); ++row) {
    const BookName name = split_book_name(books[row].name);
    if (is_ambiguous(name.account) || is_ambiguous(name.symbol)) return row;
  }
  return std::nullopt;
}

// Without what a transfer or an editor adds: a byte-order mark, and carriage returns.
std::string remove_text_marks(std::string_view text) {
  std::string result;
  for (std::size_t index = text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0; index < text.size(); ++index) {
    if (text[index] != '\r') {
      result += text[index];
    } else if (!text.substr(index).starts_with("\r\n")) {
      result += '\n';
    }
  }
  return result;
}

// For a file that may be a closing file, with decimal points, or be written with the decimal commas of the trade files.
std::vector<BookRow> parse_with_either_separator(const BookTableParser& parser) {
  const auto try_parse = [&](char separator) -> std::optional<std::vector<BookRow>> {
    try {
      return parser.parse_books(separator);
    } catch (const InputError&) {
      return std::nullopt;
    }
  };
  std::optional<std::vector<BookRow>> with_point = try_parse('.');
  if (!with_point) return parser.parse_books(',');
  if (try_parse(',').value_or(*with_point) != *with_point) {
    throw InputError(
        "its numbers may have the decimal point of a closing file, or the separators of --decimal-separator comma; "
        "write them without grouped digits, and append a 0 to one with decimals");
  }
  return std::move(*with_point);
}

std::vector<BookRow> parse_books_text(std::string_view text, const BooksFileOptions& options) {
  const std::optional<Table> table =
      parse_table(text, [](std::string_view name) { return find_column(name) != kColumnCount; });
  if (!table) {
    throw InputError(fmt::format("{}; expected the columns [account,]symbol,position[,cash][,fees]",
                                 text.empty() ? "the file is empty" : "no header was found"));
  }
  const bool has_marks = text.starts_with(kByteOrderMark) || text.find('\r') != std::string_view::npos;
  const std::string unmarked_text = has_marks ? remove_text_marks(text) : "";
  const std::string_view plain_text = has_marks ? unmarked_text : text;
  const bool is_closing_file = is_closing_text(plain_text);
  const BookTableParser parser(*table, options, is_closing_file);
  const bool is_counted_closing_file = is_closing_file && parser.has_book_count();
  const bool may_have_points =
      options.decimal_separator == ',' && table->delimiter == ',' && (is_closing_file || parser.has_hashes());
  std::vector<BookRow> books = is_counted_closing_file ? parser.parse_books('.')
                               : may_have_points
                                   ? parse_with_either_separator(parser)
                                   : parser.parse_books(is_closing_file ? '.' : options.decimal_separator);
  // The first digit of a count can fit the rows before it. A quote or a delimiter ends a value as a line end does.
  if (!plain_text.ends_with('\n') &&
      (count_closing_values(plain_text) > kStateSize ||
       (!options.allows_missing_line_end && !text.ends_with('"') && !text.ends_with(table->delimiter) &&
        parser.ends_with_value(std::ranges::count(plain_text, '\n') + 1)))) {
    throw InputError("its last line has no line end, so it may be truncated; copy it again, or add the line end");
  }
  if (parser.has_book_count()) return books;
  if (const auto row = is_closing_file ? find_edited_legacy_row(books) : find_ambiguous_row(books)) {
    throw InputError(fmt::format(
        "line {}: {} may be a total, a comment, or a spreadsheet's error or rounded number; remove or correct the row, "
        "or state that all rows are books by adding a column book_count with the value {}",
        table->rows[*row].line, describe_book(split_book_name(books[*row].name)), books.size()));
  }
  return books;
}

}  // namespace

std::vector<BookRow> read_books_file(const std::filesystem::path& path, const BooksFileOptions& options) {
  try {
    return parse_books_text(read_text(path), options);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

void assume_final_settlement(BookRow& book) noexcept {
  if (book.last_position_event_time == kUntimedEventMark) return;
  // After a late batch, that release's last time precedes the events of the earlier ones.
  EventTime& time = book.last_position_event_time;
  const TimeRelation relation = !has_date(book.last_time) ? TimeRelation::kUnknown
                                : has_date(time)          ? compare_times(time, book.last_time)
                                                          : TimeRelation::kEarlier;
  if (relation == TimeRelation::kUnknown) {
    time = kUnknownHistoryMark;
  } else if (relation == TimeRelation::kEarlier || (relation == TimeRelation::kEqual && !time.is_date())) {
    time = book.last_time;
  }
}

void adopt_composed_names(std::span<BookRow> books, std::span<const std::string> input_names) {
  std::unordered_set<std::string_view> unmatched_names(input_names.begin(), input_names.end());
  std::vector<BookRow*> unmatched_books;
  for (BookRow& book : books) {
    if (unmatched_names.erase(book.name) == 0 && !is_ascii(book.name)) unmatched_books.push_back(&book);
  }
  for (BookRow* const book : unmatched_books) {
    if (std::string name = compose_unicode(book->name); unmatched_names.erase(name) != 0) book->name = std::move(name);
  }
}

// A file without books has no book_count, which tells it from one that has lost all its rows.
std::string format_books_file(std::span<const BookRow> books) {
  if (books.empty()) return format_header(kSymbolColumn, kFeesColumn);
  const bool has_accounts = !split_book_name(books.front().name).account.empty();
  std::string text = format_header(has_accounts ? kAccountColumn : kSymbolColumn, kBookCountColumn);
  for (const BookRow& book : books) {
    const BookName name = split_book_name(book.name);
    if (has_accounts) text += format_csv_text(name.account) + ',';
    text += format_csv_text(name.symbol);
    for (std::size_t index = 0; index < kStateSize; ++index) {
      text += ',';
      append_decimal(text, book.state[index], kStateDecimals[index]);
    }
    std::vector<std::string> reversal_ids;
    std::ranges::transform(book.reversal_ids, std::back_inserter(reversal_ids), format_hash);
    fmt::format_to(std::back_inserter(text), ",{},{},{},{},{},{},{}\n", book.currency, format_book_time(book.last_time),
                   format_book_time(book.last_position_event_time), format_hash(book.last_event_hash),
                   format_trade_hash(book.last_trade_hash), fmt::join(reversal_ids, " "), books.size());
  }
  return text;
}

bool is_closing_text(std::string_view text) {
  const std::size_t value_count = count_closing_values(text);
  if (value_count == 0 || !text.ends_with('\n')) return false;
  for (std::size_t begin = text.find('\n') + 1; begin < text.size();) {
    const std::size_t end = text.find('\n', begin);
    if (!has_closing_numbers(text.substr(begin, end - begin), value_count)) return false;
    begin = end + 1;
  }
  return true;
}

}  // namespace rankscan::replay
