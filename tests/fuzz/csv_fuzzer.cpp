// A CSV file is refused with InputError or becomes a valid trade file, and parsing it in small concurrent chunks has
// the same outcome as parsing it whole.
#include <array>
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
constexpr std::array<std::string_view, 22> kTokens{"A,sell,-1,$2\n",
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
                                                   "symbol,side,quantity,price\n"};
constexpr std::array<std::string_view, 4> kHeaders{"date,account,symbol,qty,price\n", "symbol,side,quantity,price\n",
                                                   "symbol;side;qty;price\n", ""};

std::string expand_tokens(std::span<const std::uint8_t> bytes) {
  std::string text(kHeaders[bytes.size() % kHeaders.size()]);
  for (const std::uint8_t byte : bytes) {
    text += byte < 128 ? std::string(1, static_cast<char>(byte)) : std::string(kTokens[byte % kTokens.size()]);
  }
  return text;
}

// Returns the fingerprint or the error message.
std::string convert_text(std::string_view text, std::size_t thread_count) {
  File output = make_temporary_file("");
  try {
    const CsvHeader header = find_csv_header(text, {});
    TradeFileWriter writer(&output);
    InputContext context(CsvOptions{});
    CsvReader reader(
        "file", header, {}, context, [&](std::span<const Event> events) { writer.append_events(events); },
        thread_count);
    for (text.remove_prefix(header.start.offset); !text.empty();) {
      const std::size_t last = thread_count == 1 ? text.size() : text.find_first_of("\r\n", 4);
      const std::size_t chunk_bytes = std::min(last, text.size() - 1) + 1;
      reader.add_chunk(std::string(text.substr(0, chunk_bytes)));
      text.remove_prefix(chunk_bytes);
    }
    reader.finish();
    writer.finish(context.symbols.get_book_names());
  } catch (const InputError& error) {
    return error.what();
  }
  TradeFile trades(output.get_descriptor_path());
  trades.copy_events({0, trades.get_summary().event_count}, [](std::span<const Event>) {});
  return std::to_string(trades.get_summary().fingerprint);
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string text = rankscan::replay::expand_tokens({data, size});
  if (rankscan::replay::convert_text(text, 1) != rankscan::replay::convert_text(text, 3)) {
    std::abort();
  }
  return 0;
}
