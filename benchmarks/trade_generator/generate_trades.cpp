// Writes the CSV files of a synthetic night, or prints the books that their replay must give.
#include <fmt/compile.h>
#include <fmt/format.h>
#include <zstd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <functional>
#include <future>
#include <map>
#include <mutex>
#include <unordered_map>

#include "system/process_info.hpp"
#include "trade_model.hpp"

namespace rankscan::benchmarks {
namespace {

constexpr std::array<std::string_view, 4> kVenueNames{"XNYS", "XNAS", "BATS", "ARCX"};

enum class KeyForm : std::uint8_t { kAscending, kRandom, kUuid };

struct Options {
  TradeModel model;
  KeyForm key_form = KeyForm::kAscending;
  std::string date = "2031-03-14";
  bool omits_dates = false;
  bool has_order_ids = false;
  std::filesystem::path directory;
  std::uint64_t file_count = 16;
  std::uint64_t rows_per_file = 1'000'000;
  std::uint64_t host_count = 1;
  std::uint64_t host_index = 0;
  bool is_uneven = false;
  bool is_plain = false;

  // With is_uneven, the files of each group of 8 have 1, 3, 5 ... 15 eighths of the mean size.
  [[nodiscard]] std::uint64_t get_first_row(std::uint64_t file) const {
    const std::uint64_t position = file % 8;
    if (!is_uneven || file - position + 8 > file_count) return file * rows_per_file;
    return (file - position) * rows_per_file + position * position * rows_per_file / 8;
  }
  // The second copies of one host's files are spread over all others.
  [[nodiscard]] bool has_file(std::uint64_t file) const {
    if (host_count == 1) return true;
    const std::uint64_t distance = 1 + file / host_count % (host_count - 1);
    return file % host_count == host_index || (file + distance) % host_count == host_index;
  }
  [[nodiscard]] std::string get_file_name(std::uint64_t file) const {
    return fmt::format("part-{:05}.csv{}", file, is_plain ? "" : ".zst");
  }
};

struct Book {
  std::int64_t position = 0;
  std::int64_t cash_cents = 0;
};

void append_book_name(fmt::memory_buffer& text, std::uint64_t account, std::uint64_t symbol) {
  fmt::format_to(fmt::appender(text), FMT_COMPILE("M{:05},"), account);
  for (std::uint64_t divisor = 1; divisor < 26 * 26 * 26 * 26; divisor *= 26) {
    text.push_back(static_cast<char>('A' + symbol / divisor % 26));
  }
}

// hash_integer is a bijection and each form has all bits of `unique_bits`, so no two trades have the same key.
void append_key(fmt::memory_buffer& text, const Options& options, const TradeRow& row) {
  const std::uint64_t unique_bits = hash_integer(hash_integer(~options.model.seed) + row.trade_id);
  const std::uint64_t further_bits = hash_integer(unique_bits + 1);
  switch (options.key_form) {
    case KeyForm::kAscending:
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{}-{:011},"), kVenueNames[row.venue], row.trade_id);
      break;
    case KeyForm::kRandom:
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{:016x},"), unique_bits);
      break;
    case KeyForm::kUuid:
      fmt::format_to(fmt::appender(text), FMT_COMPILE("{:08x}-{:04x}-4{:03x}-{:04x}-{:08x}{:04x},"), unique_bits >> 32,
                     further_bits >> 48, further_bits >> 36 & 0xfff, 0x8000 | (further_bits >> 22 & 0x3fff),
                     unique_bits & 0xffff'ffff, further_bits & 0xffff);
      break;
  }
}

void append_row(fmt::memory_buffer& text, const Options& options, const TradeRow& row) {
  append_key(text, options, row);
  if (!options.omits_dates) fmt::format_to(fmt::appender(text), FMT_COMPILE("{}T"), options.date);
  const std::uint64_t seconds = row.time_ns / 1'000'000'000;
  fmt::format_to(fmt::appender(text), FMT_COMPILE("{:02}:{:02}:{:02}.{:09}Z,"), seconds / 3600, seconds / 60 % 60,
                 seconds % 60, row.time_ns % 1'000'000'000);
  append_book_name(text, row.account, row.symbol);
  fmt::format_to(fmt::appender(text), FMT_COMPILE(",{},{},{}.{:02},{},{}"), row.quantity > 0 ? "buy" : "sell",
                 std::abs(row.quantity), row.price_cents / 100, row.price_cents % 100, kVenueNames[row.venue],
                 row.is_cancellation ? "Trade Cancel" : "Trade");
  if (options.has_order_ids) fmt::format_to(fmt::appender(text), FMT_COMPILE(",ORD{:010}"), row.order_id);
  text.push_back('\n');
}

void write_file(const std::filesystem::path& path, std::string_view content) {
  std::ofstream file(path, std::ios::binary);
  file.write(content.data(), static_cast<std::streamsize>(content.size()));
  file.close();
  if (!file) throw std::runtime_error(fmt::format("cannot write {}", path.string()));
}

void write_trade_file(const Options& options, std::uint64_t file) {
  fmt::memory_buffer text;
  text.append(std::string_view("trade_id,time,account,symbol,side,quantity,price,venue,status"));
  text.append(std::string_view(options.has_order_ids ? ",order_id\n" : "\n"));
  for (std::uint64_t row = options.get_first_row(file); row < options.get_first_row(file + 1); ++row) {
    append_row(text, options, options.model.make_row(row));
  }
  const std::filesystem::path path = options.directory / options.get_file_name(file);
  if (options.is_plain) return write_file(path, {text.data(), text.size()});
  // The settings of the zstd command.
  const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context(ZSTD_createCCtx(), &ZSTD_freeCCtx);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_checksumFlag, 1);
  std::string frame(ZSTD_compressBound(text.size()), '\0');
  const std::size_t byte_count = ZSTD_compress2(context.get(), frame.data(), frame.size(), text.data(), text.size());
  if (ZSTD_isError(byte_count) != 0) throw std::runtime_error(ZSTD_getErrorName(byte_count));
  write_file(path, {frame.data(), byte_count});
}

void visit_files_in_parallel(const Options& options, const std::function<void(std::uint64_t)>& visit) {
  std::atomic<std::uint64_t> next_file = 0;
  std::vector<std::future<void>> workers(get_allowed_cores().size());
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::uint64_t file = next_file++; file < options.file_count; file = next_file++) visit(file);
    });
  }
  for (std::future<void>& worker : workers) worker.get();
}

void write_trade_files(const Options& options) {
  std::filesystem::create_directories(options.directory);
  visit_files_in_parallel(options, [&](std::uint64_t file) {
    if (options.has_file(file)) write_trade_file(options, file);
  });
}

void print_books(const Options& options) {
  const TradeModel& model = options.model;
  std::mutex mutex;
  std::map<std::uint64_t, Book> books;
  visit_files_in_parallel(options, [&](std::uint64_t file) {
    std::unordered_map<std::uint64_t, Book> changes;
    for (std::uint64_t index = options.get_first_row(file); index < options.get_first_row(file + 1); ++index) {
      const TradeRow row = model.make_row(index);
      const std::int64_t quantity = row.is_cancellation ? -row.quantity : row.quantity;
      Book& change = changes[row.account * model.symbol_count + row.symbol];
      change.position += quantity;
      change.cash_cents -= quantity * row.price_cents;
    }
    const std::lock_guard lock(mutex);
    for (const auto& [key, change] : changes) {
      books[key].position += change.position;
      books[key].cash_cents += change.cash_cents;
    }
  });
  fmt::print("account,symbol,position,cash\n");
  for (const auto& [key, book] : books) {
    fmt::memory_buffer name;
    append_book_name(name, key / model.symbol_count, key % model.symbol_count);
    fmt::print("{},{},{}{}.{:02}\n", fmt::to_string(name), book.position, book.cash_cents < 0 ? "-" : "",
               std::abs(book.cash_cents) / 100, std::abs(book.cash_cents) % 100);
  }
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argument_count, char** arguments) try {
  using namespace rankscan::benchmarks;
  Options options;
  bool prints_books = false;
  CLI::App app("Writes the trade files of a synthetic night, with one cancellation in 4,096 rows");
  app.option_defaults()->always_capture_default();
  CLI::App* const result = app.add_option_group("Result")->require_option(1);
  result->add_option("--directory", options.directory, "Write the files part-NNNNN.csv.zst here");
  result->add_flag("--books", prints_books, "Print the closing books of the whole night");
  app.add_option("--files", options.file_count);
  app.add_option("--rows-per-file", options.rows_per_file);
  app.add_option("--accounts", options.model.account_count)->check(CLI::PositiveNumber);
  app.add_option("--symbols", options.model.symbol_count)->check(CLI::Range(1, 26 * 26 * 26 * 26));
  app.add_option("--seed", options.model.seed);
  app.add_option("--nodes", options.host_count, "Each file is on two of this many hosts")->check(CLI::PositiveNumber);
  app.add_option("--node-rank", options.host_index, "Write only the files of this host");
  app.add_flag("--uneven", options.is_uneven, "The largest files have 15 times the rows of the smallest");
  const std::map<std::string, KeyForm> key_forms{
      {"ascending", KeyForm::kAscending}, {"random", KeyForm::kRandom}, {"uuid", KeyForm::kUuid}};
  app.add_option("--keys", options.key_form, "A counter, 64 random bits in hexadecimal, or a version 4 UUID")
      ->transform(CLI::CheckedTransformer(key_forms));
  app.add_flag("--kept-column", options.has_order_ids, "Add the column order_id, for --keep-column");
  app.add_option("--date", options.date, "The date of all trades");
  app.add_flag("--no-dates", options.omits_dates, "Write times without their date");
  app.add_flag("--plain", options.is_plain, "Do not compress");
  CLI11_PARSE(app, argument_count, arguments);
  prints_books ? print_books(options) : write_trade_files(options);
} catch (const std::exception& error) {
  fmt::print(stderr, "generate_trades: {}\n", error.what());
  return 1;
}
