#include "replay/input/books_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <unordered_set>

#include "replay/csv/table.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/decimal.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/input/text.hpp"
#include "replay/migration/legacy_books.hpp"
#include "replay/schema/time_text.hpp"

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
  kBookCountColumn,  // Last, so that a file that ends within a row has a wrong count.
  kColumnCount
};
constexpr std::array<std::string_view, kColumnCount> kColumnNames{
    "account",  "symbol",    "position",           "cash",       "fees",
    "currency", "last_time", "last_position_time", "last_event", "book_count"};
constexpr std::string_view kHashPrefix = "0x";  // A spreadsheet keeps it as text.

std::string format_header(Column first, Column last) {
  return fmt::format("{}\n", fmt::join(kColumnNames.begin() + first, kColumnNames.begin() + last + 1, ","));
}

// Returns kColumnCount for another name.
std::size_t find_column(std::string_view name) {
  if (equals_ignoring_case(name, "ccy")) return kCurrencyColumn;
  return std::ranges::find(kColumnNames, normalize_name(name), normalize_name) - kColumnNames.begin();
}

// Returns the last column if `text` begins with the header of a closing file. Earlier releases end it with the fees.
std::optional<Column> parse_closing_header(std::string_view text) {
  for (const Column first : {kAccountColumn, kSymbolColumn}) {
    for (const Column last : {kFeesColumn, kBookCountColumn}) {
      if (text.starts_with(format_header(first, last))) return last;
    }
  }
  return std::nullopt;
}

// Only the names, which come first, can contain a comma.
bool has_closing_numbers(std::string_view line, Column last_column) {
  for (std::size_t column = last_column; column >= kPositionColumn; --column) {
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

class BookTableParser {
 public:
  BookTableParser(const Table& table, std::span<const std::string> ignored_columns) : table_(table) {
    std::vector<std::string> unknown_columns;
    for (std::size_t field = 0; field < table.header.fields.size(); ++field) {
      const std::string& name = table.header.fields[field];
      const auto has_value = [&](const TableRow& row) { return !row.fields[field].empty(); };
      if (std::ranges::count(ignored_columns, normalize_name(name), normalize_name) != 0 ||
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
  }

  [[nodiscard]] bool has_book_count() const { return fields_[kBookCountColumn].has_value(); }

  [[nodiscard]] std::vector<BookRow> parse_books(SymbolCase symbol_case, std::optional<char> decimal_separator) const {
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
        BookRow book{parse_name(row, symbol_case)};
        if (!books.empty() && has_account(book) != has_account(books.front())) {
          throw InputError("some rows have an account and others have none");
        }
        if (!names.insert(book.name).second) {
          throw InputError(fmt::format("{} is in an earlier row too", describe_book(split_book_name(book.name))));
        }
        check_book_count(row);
        parse_values(row, std::span(numbers).subspan(books.size() * number_fields.size()), book);
        book.last_time = parse_optional_time(row, kLastTimeColumn);
        book.last_position_event_time = parse_optional_time(row, kLastPositionTimeColumn);
        book.last_event_hash = parse_hash(row);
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
      std::size_t field = 0;
      for (std::size_t begin = 0, end = 0; begin <= line.size(); begin = end + 1, ++field) {
        end = std::min(line.find_first_of(",;\t|", begin), line.size());
        const std::string_view value = trim_field(std::string_view(line).substr(begin, end - begin));
        const bool is_position = field == fields_[kPositionColumn] && looks_like_number(value) &&
                                 value.find_first_of("-/:", 1) == std::string_view::npos;
        if (value.size() < line.size() && (is_position || find_column(value) == kPositionColumn)) {
          throw InputError(
              fmt::format("the line {} precedes the header in line {}, but may be a part of a table of books",
                          quote_value(line), table_.header.line));
        }
      }
    }
  }

  [[nodiscard]] std::string parse_name(const TableRow& row, SymbolCase symbol_case) const {
    const std::string account = unescape_csv_text(get_field(row, kAccountColumn));
    std::string symbol = unescape_csv_text(get_field(row, kSymbolColumn));
    if (symbol_case == SymbolCase::kUpper) std::ranges::transform(symbol, symbol.begin(), to_upper);
    if (!is_valid_book_name({account, symbol})) {
      throw InputError(fmt::format("{} is empty, is not printable UTF-8, or has more than {} bytes",
                                   describe_book({account, symbol}), kMaxSymbolBytes));
    }
    std::string name;
    join_book_name({account, symbol}, name);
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
    const std::string_view code = get_field(row, kCurrencyColumn);
    std::optional<Currency> currency = is_empty_field(code) ? Currency() : parse_currency(code);
    if (!currency) throw_value_error(row, kCurrencyColumn, "a currency");
    auto number = numbers.begin();
    for (std::size_t index = 0; index < kStateSize; ++index) {
      if (!fields_[kPositionColumn + index]) continue;
      if (!*number) throw_value_error(row, kPositionColumn + index, "a decimal number");
      book.state[index] = (*number)->value;
      currency = merge_currencies(*currency, (*number++)->currency);
      if (!currency) throw_value_error(row, kPositionColumn + index, "in the currency of the row");
    }
    book.currency = currency->get_text();
  }

  [[nodiscard]] EventTime parse_optional_time(const TableRow& row, Column column) const {
    const std::string_view text = get_field(row, column);
    const std::optional<EventTime> time = text.empty() ? EventTime() : parse_time(text);
    if (!time) throw_value_error(row, column, "a date or a time");
    return *time;
  }

  [[nodiscard]] std::uint64_t parse_hash(const TableRow& row) const {
    const std::string_view text = get_field(row, kLastEventColumn);
    std::uint64_t hash = 0;
    if (!text.empty() && (!text.starts_with(kHashPrefix) || text.size() != kHashPrefix.size() + 16 ||
                          std::from_chars(&text[kHashPrefix.size()], text.end(), hash, 16).ptr != text.end())) {
      throw_value_error(row, kLastEventColumn, "0x and 16 hexadecimal digits");
    }
    return hash;
  }

  const Table& table_;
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

std::vector<BookRow> parse_books_text(std::string_view text, SymbolCase symbol_case,
                                      std::optional<char> decimal_separator,
                                      std::span<const std::string> ignored_columns) {
  const std::optional<Table> table =
      parse_table(text, [](std::string_view name) { return find_column(name) != kColumnCount; });
  if (!table) {
    throw InputError(fmt::format("{}; expected the columns [account,]symbol,position[,cash][,fees]",
                                 text.empty() ? "the file is empty" : "no header was found"));
  }
  const BookTableParser parser(*table, ignored_columns);
  const bool is_closing_file = is_closing_text(text);
  std::vector<BookRow> books = parser.parse_books(symbol_case, is_closing_file ? '.' : decimal_separator);
  // The first digit of a count can fit the rows before it.
  if (parse_closing_header(text) == kBookCountColumn && !text.ends_with('\n')) {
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

std::vector<BookRow> read_books_file(const std::filesystem::path& path, SymbolCase symbol_case,
                                     std::optional<char> decimal_separator,
                                     std::span<const std::string> ignored_columns) {
  try {
    return parse_books_text(read_text(path), symbol_case, decimal_separator, ignored_columns);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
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

void merge_book_metadata(BookRow& book, const BookMetadata& later) {
  if (const std::optional<Currency> currency = parse_currency(later.currency)) {
    book.currency =
        merge_currencies(parse_currency(book.currency).value_or(Currency()), *currency).value_or(*currency).get_text();
  }
  if (later.last_time.has_value()) book.last_time = later.last_time;
  if (later.last_position_event_time.has_value()) book.last_position_event_time = later.last_position_event_time;
  book.last_event_hash = merge_event_hashes(book.last_event_hash, later.last_event_hash);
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
    const std::string hash =
        book.last_event_hash == 0 ? "" : fmt::format("{}{:016x}", kHashPrefix, book.last_event_hash);
    fmt::format_to(std::back_inserter(text), ",{},{},{},{},{}\n", book.currency, format_time(book.last_time),
                   format_time(book.last_position_event_time), hash, books.size());
  }
  return text;
}

bool is_closing_text(std::string_view text) {
  const std::optional<Column> last_column = parse_closing_header(text);
  if (!last_column || !text.ends_with('\n')) return false;
  for (std::size_t begin = text.find('\n') + 1; begin < text.size();) {
    const std::size_t end = text.find('\n', begin);
    if (!has_closing_numbers(text.substr(begin, end - begin), *last_column)) return false;
    begin = end + 1;
  }
  return true;
}

}  // namespace rankscan::replay
