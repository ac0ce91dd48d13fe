#include "replay/input/csv/books_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <unordered_map>

#include "replay/input/csv/book_properties.hpp"
#include "replay/input/csv/book_reader.hpp"
#include "replay/input/csv/chunk_reader.hpp"
#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/csv_header.hpp"
#include "replay/input/csv/csv_tokenizer.hpp"
#include "replay/input/csv/number_reader.hpp"
#include "replay/input/csv/row_mark.hpp"
#include "replay/input/csv/symbol_table.hpp"
#include "replay/input/csv/table_shape.hpp"
#include "replay/input/event.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/staged_file.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::string_view kHeader = "symbol,position,cash,fees";
constexpr std::string_view kAccountHeader = "account,";

std::size_t find_field(const CsvFields& names, std::string_view name) {
  const auto entry = std::ranges::find(names, normalize_name(name), normalize_name);
  return entry == names.end() ? kNoField : entry - names.begin();
}

std::size_t count_known_columns(const CsvFields& names) {
  constexpr std::array kNames{"account", "symbol", "position", "cash", "fees"};
  return std::ranges::count_if(kNames, [&](const char* name) { return find_field(names, name) != kNoField; });
}

// As "Account code" and "Client account" are, unlike "% of Account".
bool is_account_number_name(const std::string& name) {
  return kOwnerNames.matches_name(name) && kAccountNumberNames.matches_name(name) && !has_owner_attribute_word(name);
}

std::size_t find_trade_column(const CsvFields& names, const OwnerTable& trade_owners, std::string_view column_name) {
  const std::size_t field = find_same_column(column_name, list_column_names(trade_owners.columns), names);
  return field < names.size() ? field : kNoField;
}

// The columns with the role of an owner column of the trades. A status or a manager may change overnight.
std::vector<std::size_t> find_compared_owner_fields(const CsvFields& names, const OwnerTable& trade_owners) {
  std::vector<std::size_t> fields;
  for (std::size_t field = 0; field < names.size(); ++field) {
    const std::string noun = parse_owner_role(names[field]).noun;
    const auto has_role = [&](const OwnerColumn& column) { return parse_owner_role(column.name).noun == noun; };
    if (!noun.empty() && std::ranges::any_of(trade_owners.columns, has_role) &&
        (is_owner_id_name(names[field]) || !NamePattern{"", "STATUS MANAGER"}.matches_name(noun))) {
      fields.push_back(field);
    }
  }
  return fields;
}

// A column such as "Portfolio" or "Account name" is comparable only with one of the same name.
std::size_t find_owner_field(CsvFields names, const OwnerTable& trade_owners) {
  for (const std::string& column : trade_owners.hashed_column_names) {
    if (const std::size_t field = find_trade_column(names, trade_owners, column); field != kNoField) {
      return field;
    }
  }
  // These are compared with the trades' columns of their own names.
  for (const OwnerColumn& column : trade_owners.columns) {
    if (const std::size_t field = find_trade_column(names, trade_owners, column.name);
        field != kNoField && is_owner_id_name(column.name)) {
      names[field].clear();
    }
  }
  constexpr NamePattern kOwnerIdNames{
      "ACCOUNTID ACCOUNTNO ACCOUNTNUMBER ACCT ACCTID ACCTNO ACCID ACCNO CLIENT CLIENTID CLIENTCODE CUSTOMER CUSTOMERID "
      "KONTO DEPOT"};
  auto entry = std::ranges::find_if(names, [&](const std::string& name) { return kOwnerIdNames.matches_name(name); });
  if (entry == names.end()) {
    entry = std::ranges::find_if(names, is_account_number_name);
  }
  if (entry == names.end()) {
    entry = std::ranges::find_if(names, [](const std::string& name) {
      return is_owner_id_name(name) && !NamePattern{"OWNER", "PORTFOLIO SUB"}.matches_name(name);
    });
  }
  return entry == names.end() ? kNoField : entry - names.begin();
}

// What a further column can say about the sign of a position.
enum class SignColumnKind : std::uint8_t {
  kOther,
  kName,       // Of the instrument, so "S" is no side.
  kSide,       // "Long/Short"
  kShortFlag,  // "Is short", "Short quantity"
  kLongFlag,   // "Is long", "Long quantity"
};

SignColumnKind classify_sign_column(std::string_view name) {
  const bool has_long = WordList{"LONG BUY"}.occurs_in_name(name);
  const bool has_short = WordList{"SHORT SELL"}.occurs_in_name(name);
  if (WordList{"TERM"}.occurs_in_name(name)) {  // The holding period.
    return SignColumnKind::kName;
  }
  if ((has_long && has_short) || WordList{"SIDE DIRECTION"}.occurs_in_name(name) ||
      NamePattern{"LS BS"}.matches_name(name)) {
    return SignColumnKind::kSide;
  }
  if (has_long || has_short) {
    constexpr NamePattern kDescriptionNames{
        "SHORTID LONGID", "NAME DESC TITLE TEXT CODE LABEL SYMBOL TICKER INTEREST RATIO PRICE ALLOWED AVAILABLE"};
    if (kDescriptionNames.matches_name(name) || (has_long && NamePattern{"", "VALUE"}.matches_name(name))) {
      return SignColumnKind::kName;
    }
    // A long position may have had sales, and need not have had purchases, charges or a margin.
    constexpr NamePattern kTradingNames{"", "DAY DAILY MTD YTD COMMISSION FEE DATE TIME", "LONG SHORT FLAG"};
    constexpr NamePattern kMoneyNames{"", "MARGIN COMMISSION FEE COST PNL PROFIT GAIN"};
    if (kTradingNames.matches_name(name) || (has_long && kMoneyNames.matches_name(name))) {
      return SignColumnKind::kOther;
    }
    return has_short ? SignColumnKind::kShortFlag : SignColumnKind::kLongFlag;
  }
  // "SH" is Shanghai, or shares as opposed to a principal amount.
  constexpr NamePattern kListingNames{"MIC MKT UNITS", "EXCH MARKET VENUE LISTING COUNTRY REGION PRN", "POS"};
  return kProperNames.matches_name(name) || kListingNames.matches_name(name) ||
                 NamePattern{"", "ASSET PRODUCT CLASS"}.matches_name(name)
             ? SignColumnKind::kName
             : SignColumnKind::kOther;
}

bool may_mark_short_position(SignColumnKind kind, std::string_view value) {
  const std::vector<std::string> words = split_words(value);
  const auto is_phrase_of = [&](const WordList& list) {
    return list.contains_any(words) && std::ranges::all_of(words, [&](const std::string& word) {
             return list.contains_word(word) || WordList{"POSITION POS NET HELD STOCK SALE"}.contains_word(word);
           });
  };
  if (is_phrase_of({"SHORT SELL SOLD"}) || (kind != SignColumnKind::kName && is_phrase_of({"S SH SHT SHRT"}))) {
    return true;
  }
  if (kind == SignColumnKind::kLongFlag) {
    return !is_null_value(value) && !is_flag_set(value);
  }
  return (kind == SignColumnKind::kSide || kind == SignColumnKind::kShortFlag) && is_flag_set(value) &&
         !is_phrase_of({"L LONG B BUY BOUGHT"});
}

class BookRowParser {
 public:
  BookRowParser(const TableStart& start, SymbolCase symbol_case, std::optional<char> decimal_separator,
                bool is_closing_format, const OwnerTable& trade_owners)
      : names_(start.fields),
        is_closing_format_(is_closing_format),
        account_field_(find_field(names_, "account")),
        symbol_field_(find_field(names_, "symbol")),
        owner_field_(account_field_ == kNoField ? find_owner_field(names_, trade_owners) : kNoField),
        shape_(names_, start.delimiter, true),
        numbers_(start.delimiter, decimal_separator),
        symbols_(symbol_case) {
    for (std::size_t field = 0; field < names_.size(); ++field) {
      sign_kinds_.push_back(classify_sign_column(names_[field]));
      if (kCurrencyNames.matches_name(names_[field])) {
        currency_fields_.push_back(field);
      }
    }
    if (account_field_ == kNoField) {
      shared_owner_fields_ = find_compared_owner_fields(names_, trade_owners);
    }
    // Cash and fees may be left out, unless a column with another name might hold them.
    const bool has_other_columns = names_.size() - std::ranges::count(names_, "") > count_known_columns(names_);
    const auto require_column = [&](std::string_view name, bool is_required) {
      const auto count = std::ranges::count(names_, normalize_name(name), normalize_name);
      if (count > 1 || (count == 0 && is_required)) {
        throw InputError(fmt::format("line {}: the header {} has {} columns named {}; expected [account,]{}",
                                     start.line, quote_value(fmt::format("{}", fmt::join(names_, ", "))), count,
                                     quote_value(name), kHeader));
      }
    };
    require_column("symbol", true);
    for (std::size_t index = 0; index < kStateSize; ++index) {
      require_column(kStateNames[index], index == kPosition || has_other_columns);
      value_fields_[index] = find_field(names_, kStateNames[index]);
    }
  }

  void add_row(const CsvRow& row) {
    const bool is_text = shape_.is_text_row(row) && !looks_like_number(get_field(row, value_fields_[kPosition]));
    if (shape_.skip_footer(row, is_text) || shape_.is_repeated_header(row)) {
      return;
    }
    shape_.check_field_count(row);
    try {
      add_book(row.fields);
      if (!is_closing_format_) {
        check_name_is_intact(split_book_name(books_.back().name));
      }
    } catch (const InputError& error) {
      throw InputError(fmt::format("line {}: {}", row.line, error.what()));
    }
    for (std::size_t index = 0; index < kStateSize; ++index) {
      if (value_fields_[index] != kNoField) {
        const auto read = index == kPosition ? &NumberReader::read_number<Int128> : &NumberReader::read_money<Int128>;
        books_.back().state[index] =
            (numbers_.*read)(row.fields[value_fields_[index]], kStateDecimals[index], kStateNames[index], row.line);
      }
    }
    check_position_sign(row);
    std::string_view currency = find_currency_sign(get_field(row, value_fields_[kCash]));
    for (const std::size_t field : currency_fields_) {
      currency = currency.empty() && !is_null_value(get_field(row, field)) ? get_field(row, field) : currency;
    }
    const std::string_view owner = get_field(row, owner_field_);
    const auto book = static_cast<std::uint32_t>(books_.size() - 1);
    symbols_.merge_properties(book, {encode_currency(currency), is_null_value(owner) ? 0 : hash_owner(owner)});
    for (const std::size_t field : shared_owner_fields_) {
      if (const std::string_view value = get_field(row, field); !is_null_value(value)) {
        std::ignore = symbols_.record_property(book, BookProperty::kOwner, names_[field], value);
      }
    }
    record_subtotal(row.line);
  }

  [[nodiscard]] BookDetails get_details() const { return {symbols_.get_properties(), symbols_.get_owner_columns()}; }

  std::vector<NamedBook> finish() && {
    numbers_.finish();
    if (is_last_row_total_) {
      throw InputError("the last row holds the totals of the others; remove it, or move it to the top if it is a book");
    }
    if (subtotal_line_ != 0 && !is_closing_format_) {
      throw InputError(fmt::format(
          "line {}: the row holds the totals of rows above it; remove it, or move it to the top if it is a book",
          subtotal_line_));
    }
    return std::move(books_);
  }

 private:
  // A row of totals has such a label, and the sum of all books, of those since the previous total, or of its account.
  void record_subtotal(std::uint64_t line) {
    const NamedBook& book = books_.back();
    const BookName name = split_book_name(book.name);
    const double value =
        static_cast<double>(book.state[kPosition]) * kPriceScale + static_cast<double>(book.state[kCash]);
    const std::array sums{&file_sum_, &section_sum_, &account_sums_[std::string(name.account)]};
    // A spreadsheet rounds its sums.
    is_last_row_total_ =
        (is_total_label(name.symbol) || is_subtotal_label(name.symbol)) &&
        std::ranges::any_of(sums, [&](const double* sum) { return std::abs(*sum - value) < 1e-4 * std::abs(value); });
    if (is_last_row_total_) {
      subtotal_line_ = line;
      section_sum_ = 0;
      return;
    }
    for (double* const sum : sums) {
      *sum += value;
    }
  }

  void check_position_sign(const CsvRow& row) const {
    for (std::size_t field = 0; field < names_.size() && books_.back().state[kPosition] > 0; ++field) {
      const std::string_view value = get_field(row, field);
      if (field != symbol_field_ && field != account_field_ && may_mark_short_position(sign_kinds_[field], value)) {
        throw_row_error(row,
                        "column {} is {}, so the position may be short; write short positions as negative numbers, and "
                        "remove that column",
                        quote_value(names_[field]), quote_value(value));
      }
    }
  }

  void add_book(std::span<const std::string_view> fields) {
    const std::string account = account_field_ == kNoField ? "" : unescape_csv_text(fields[account_field_]);
    const std::string symbol = unescape_csv_text(fields[symbol_field_]);
    const BookName name{account, symbol};
    if (!books_.empty() && name.account.empty() != split_book_name(books_.front().name).account.empty()) {
      throw InputError("some rows have an account and others have none");
    }
    if (symbols_.find_or_add_book(name) != books_.size()) {
      throw InputError(fmt::format("{} is in an earlier row too", describe_book(name)));
    }
    books_.push_back({symbols_.get_book_names().back()});
  }

  const CsvFields& names_;
  bool is_closing_format_;  // Such a file has the books of an earlier replay, whatever their names.
  std::size_t account_field_;
  std::size_t symbol_field_;
  std::size_t owner_field_;  // An account that is no part of the names.
  std::vector<std::size_t> shared_owner_fields_;
  std::vector<std::size_t> currency_fields_;
  std::vector<SignColumnKind> sign_kinds_;  // Of each field.
  std::array<std::size_t, kStateSize> value_fields_{};
  TableShape shape_;
  NumberReader numbers_;
  SymbolTable symbols_;
  std::vector<NamedBook> books_;
  double file_sum_ = 0;
  double section_sum_ = 0;
  std::unordered_map<std::string, double> account_sums_;
  std::uint64_t subtotal_line_ = 0;  // Of the latest such row.
  bool is_last_row_total_ = false;
};

// Whether the complete lines of `text` are as format_books_file writes them.
bool has_closing_format(std::string_view text) {
  text.remove_prefix(text.starts_with(kAccountHeader) ? kAccountHeader.size() : 0);
  if (!text.starts_with(fmt::format("{}\n", kHeader))) {
    return false;
  }
  text.remove_prefix(kHeader.size() + 1);
  for (std::size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
    std::string_view line = text.substr(0, end);
    for (std::size_t index = kStateSize; index-- > 0;) {
      const std::size_t comma = line.rfind(',');
      const std::string_view value = line.substr(comma + 1);
      const int decimals = kStateDecimals[index];
      if (comma == std::string_view::npos ||
          format_decimal(parse_decimal<Int128>(value, decimals).value, decimals) != value) {
        return false;
      }
      line = line.substr(0, comma);
    }
    text.remove_prefix(end + 1);
  }
  return true;
}

// Renaming a file over such a file would discard what the shell appends to it, as in "--closing /dev/stdout >> FILE".
bool is_open_for_writing(const std::filesystem::path& path) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int flags = ::fcntl(std::stoi(entry.path().filename()), F_GETFL);
    if (flags >= 0 && (flags & O_ACCMODE) != O_RDONLY && std::filesystem::equivalent(entry.path(), path, error)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void check_is_replaceable(const std::filesystem::path& path) {
  constexpr std::uint64_t kMaxFileBytes = kMaxBookCount * 1024;
  if (!std::filesystem::exists(path)) {
    return;
  }
  if (is_open_for_writing(path)) {
    throw InputError(fmt::format(
        "{} is the target of a redirection of this command, so it is not replaced; give --closing a file of its own",
        path.string()));
  }
  const File file = File::open_for_reading(path);
  std::string text(std::min(file.get_size(), kMaxFileBytes), '\0');
  text.resize(file.read_at(0, std::as_writable_bytes(std::span(text))));
  if (!text.empty() && !(text.ends_with('\n') && has_closing_format(text))) {
    throw InputError(fmt::format("{} exists and is not a closing file, so it is not replaced", path.string()));
  }
}

bool is_stream(const std::filesystem::path& path) {
  return std::filesystem::is_fifo(path) || std::filesystem::is_character_file(path);
}

std::vector<NamedBook> read_books_file(const std::filesystem::path& path, SymbolCase symbol_case,
                                       std::optional<char> decimal_separator, BookDetails* details,
                                       const OwnerTable& trade_owners) {
  try {
    ChunkReader chunks(path);
    const std::optional<TableStart> start = find_table_start(chunks.peek_text(), count_known_columns);
    if (!start) {
      throw InputError(fmt::format("no header in the first {} lines; expected [account,]{}", kMaxHeaderLine, kHeader));
    }
    const auto has_position = [](const CsvFields& names, const CsvFields& row) {
      const std::size_t field = find_field(names, "position");
      return field < row.size() && row.size() > 1 &&
             (estimate_magnitude(row[field]) != 0 ||
              (looks_like_number(row[field]) && row[field].find_first_of("-/:", 1) == std::string::npos));
    };
    check_no_row_precedes(chunks.peek_text(), *start, "book", true,
                          {.is_data_row = [&](std::string_view /*record*/,
                                              const CsvFields& row) { return has_position(start->fields, row); },
                           .is_header = [](const CsvFields& row) { return find_field(row, "position") != kNoField; },
                           .is_row_of_table = has_position});
    // A closing file has decimal points, whatever the trade files of the same command have.
    const std::string_view text = chunks.peek_text();
    const bool is_closing_format =
        has_closing_format(text) && (text.ends_with('\n') || text.size() == ChunkReader::kMaxChunkBytes);
    chunks.skip_bytes(start->offset);
    BookRowParser parser(*start, symbol_case, is_closing_format ? std::nullopt : decimal_separator, is_closing_format,
                         trade_owners);
    CsvTokenizer tokenizer(start->delimiter, start->line, [&](const CsvRow& row) { parser.add_row(row); });
    while (!chunks.peek_text().empty()) {
      tokenizer.parse_text(chunks.take_chunk());
    }
    tokenizer.finish();
    if (details != nullptr) {
      *details = parser.get_details();
    }
    return std::move(parser).finish();
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path.string(), error.what()));
  }
}

std::string format_books_file(std::span<const NamedBook> books) {
  const bool has_accounts = !books.empty() && !split_book_name(books.front().name).account.empty();
  std::string text = fmt::format("{}{}\n", has_accounts ? kAccountHeader : "", kHeader);
  for (const NamedBook& book : books) {
    const BookName name = split_book_name(book.name);
    if (has_accounts) {
      text += format_csv_text(name.account) + ',';
    }
    text += format_csv_text(name.symbol);
    for (std::size_t index = 0; index < kStateSize; ++index) {
      text += ',';
      append_decimal(text, book.state[index], kStateDecimals[index]);
    }
    text += '\n';
  }
  return text;
}

void check_books_file_destination(const std::filesystem::path& path) {
  if (is_stream(path)) {
    return;
  }
  check_is_replaceable(path);
  std::filesystem::remove(create_sibling_file(resolve_symbolic_links(path)));
}

}  // namespace rankscan::replay
