// A CSV file is refused with InputError or becomes a valid trade file, and parsing it in small concurrent chunks has
// the same outcome as parsing it whole.
#include <array>
#include <bitset>
#include <cstdint>
#include <cstdlib>
#include <string>

#include "replay/input/binary/trade_file.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/csv/csv_reader.hpp"
#include "replay/input/input_error.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

// Bytes from 128 up stand for these, so that random input reaches the row parser.
constexpr auto kTokens = std::to_array<std::string_view>({"A,sell,-1,$2\n",
                                                          "A,buy,1,€2,\n",
                                                          "1/2/31,x,A,1,2\n",
                                                          "2/1/31 9:00,x,B,-1,2\n",
                                                          "13/1/31,y,B,1,2\n",
                                                          ",x,A,1,2\n",
                                                          "A,buy,1,2\n",
                                                          "B,sell,0.5,3e2\r\n",
                                                          "a,split,2,\n",
                                                          "\"A\n\",buy,\"1,234\",1\n",
                                                          "A;buy;1.234;1\n",
                                                          "A;sell;1;2,5\n",
                                                          "A,buy,",
                                                          "A;buy;",
                                                          "\uFEFF",
                                                          "\u00A0",
                                                          "\xFF",
                                                          "999999999",
                                                          "\"",
                                                          "\n",
                                                          "dividend",
                                                          "symbol,side,quantity,price\n",
                                                          "\nEnd of the report\n",
                                                          "A,K,1,USD 2\n",
                                                          "A,-,1,2\n"});
// The same for the header that has a column for each check across rows.
constexpr std::string_view kStatementHeader = "trade id,symbol,side,filled,price,strike,status,level,total\n";
constexpr auto kStatementTokens = std::to_array<std::string_view>({"1,A1,buy,1,2,,Filled,Fill,2\n",
                                                                   "2,A1,sell,1,2,,,,\n",
                                                                   ",A1,buy,1,2,,,,\n",
                                                                   ",A1,buy,1,2,,,,\r\n",
                                                                   "1,A1,buy,3,2,,,,\n",
                                                                   "1,A1,buy,1,2,,Trade Cancel,,\n",
                                                                   ",A1,buy (x),-1,2,,Bust,,\n",
                                                                   ",A1,K,1,2,5.0,,,\n",
                                                                   ",A1,buy,1,2,5,,,\n",
                                                                   ",B,buy,0,,,Cancelled,,\n",
                                                                   ",B,buy,1,2,,Cancelled,Order,\n",
                                                                   ",B,buy,1,2,,,,",
                                                                   "2e2\n",
                                                                   "\n",
                                                                   "End of the report\n",
                                                                   "\"2,000\"\n",
                                                                   ",C,buy,1,2,,,,2.000\n",
                                                                   ",C,buy,1,\"2,5\",,,,\n",
                                                                   ",C,buy,1,€2,,,,\n",
                                                                   ",A1,dividend,,2,,,,\n",
                                                                   kStatementHeader});
constexpr auto kHeaders = std::to_array<std::string_view>(
    {"date,account,symbol,qty,price\n", "symbol,side,quantity,price\n", "symbol;side;qty;price\n", "",
     "note,side,quantity,price\n", kStatementHeader, kStatementHeader});

// Each bit of `flags` selects an option, if `header` has its columns.
CsvOptions make_options(std::string_view header, std::bitset<8> flags) {
  CsvOptions options;
  if (header.starts_with("note")) {
    options.symbol = std::string("A");
  } else if (flags[0] && flags[1]) {
    options.symbol_column = "symbol";
    options.extra_symbol_columns = {header == kStatementHeader ? "strike" : "account"};
  }
  if (flags[2]) options.side_values = {{"K", false}, {"-", true}};
  if (flags[3]) options.duplicate_policy = flags[4] ? DuplicatePolicy::kSkip : DuplicatePolicy::kKeep;
  if (flags[5] && flags[6] && header == kStatementHeader) options.filters = {{"status", ""}, {"status", "Bust"}};
  return options;
}

std::string expand_tokens(std::string_view header, std::span<const std::uint8_t> bytes) {
  std::string text(header);
  if (header == kStatementHeader) {
    for (const std::uint8_t byte : bytes) text += kStatementTokens[byte % kStatementTokens.size()];
    return text;
  }
  for (const std::uint8_t byte : bytes) {
    text += byte < 128 ? std::string(1, static_cast<char>(byte)) : std::string(kTokens[byte % kTokens.size()]);
  }
  return text;
}

// Returns the fingerprint or the error message.
std::string convert_text(std::string_view text, const CsvOptions& options, std::size_t thread_count) {
  File output = make_temporary_file("");
  try {
    const CsvHeader header = find_csv_header(text, options);
    TradeFileWriter writer(output);
    std::uint64_t event_count = 0;
    InputContext context(options, [&](std::span<const Event> events) {
      writer.append_batch({event_count, {events.begin(), events.end()}});
      event_count += events.size();
    });
    CsvReader reader("file", header, options, context, thread_count);
    for (text.remove_prefix(header.start.offset); !text.empty();) {
      const std::size_t last = thread_count == 1 ? text.size() : text.find_first_of("\r\n", 4);
      const std::size_t chunk_bytes = std::min(last, text.size() - 1) + 1;
      reader.add_chunk(std::string(text.substr(0, chunk_bytes)));
      text.remove_prefix(chunk_bytes);
    }
    reader.finish();
    context.recent_events.finish();
    writer.finish({context.symbols.get_book_names()});
  } catch (const InputError& error) {
    return error.what();
  }
  TradeFile trades(output.get_descriptor_path());
  trades.copy_events({0, trades.get_summary().event_count}, [](std::span<const Event>) {});
  return std::to_string(trades.get_summary().fingerprint);
}

// Text that arrives byte by byte has no whole line, so libcsv parses all of it.
std::string tokenize_text(std::string_view text, std::size_t slice_bytes) {
  std::string rows;
  CsvTokenizer tokenizer(',', 1, [&](const CsvRow& row) {
    rows += fmt::format("{} {} {}\n", row.line, row.follows_empty_row, fmt::join(row.fields, "\x1F"));
  });
  try {
    for (std::size_t offset = 0; offset < text.size(); offset += slice_bytes) {
      tokenizer.parse_text(text.substr(offset, slice_bytes));
    }
    tokenizer.finish();
  } catch (const InputError& error) {
    rows += error.what();
  }
  return rows;
}

void check_equal(std::string_view text, const std::string& expected, const std::string& actual) {
  if (expected != actual) {
    fmt::print(stderr, "text: {:?}\nexpected: {:?}\nactual: {:?}\n", text, expected, actual);
    std::abort();
  }
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  const std::string_view header = replay::kHeaders[size % replay::kHeaders.size()];
  const replay::CsvOptions options = replay::make_options(header, size == 0 ? 0 : data[size - 1]);
  const std::string text = replay::expand_tokens(header, {data, size == 0 ? 0 : size - 1});
  replay::check_equal(text, replay::convert_text(text, options, 1), replay::convert_text(text, options, 3));
  replay::check_equal(text, replay::tokenize_text(text, 1), replay::tokenize_text(text, text.size()));
  return 0;
}
