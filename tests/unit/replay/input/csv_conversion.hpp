// Converts text in memory as the commands convert files.
#pragma once

#include <gmock/gmock.h>

#include <string>
#include <vector>

#include "replay/input/conversion.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/row_table.hpp"
#include "replay/input/trade_input.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {

struct ConvertedInput {
  std::vector<Event> events;
  std::vector<std::string> book_names;
  std::vector<std::string> notices;
};

inline ConvertedInput convert_texts(const std::vector<std::string>& texts, const CsvOptions& options = {}) {
  ConvertedInput result;
  TradeInput input{.csv = options, .on_notice = [&](std::string_view notice) { result.notices.emplace_back(notice); }};
  std::vector<File> files;
  for (const std::string& text : texts) {
    input.paths.push_back(files.emplace_back(make_temporary_file(text)).get_descriptor_path());
  }
  result.book_names = read_trade_input(input, [&](std::span<const Event> events) {
                        result.events.insert(result.events.end(), events.begin(), events.end());
                      }).names;
  return result;
}

inline std::vector<Event> convert_text(const std::string& text, const CsvOptions& options = {}) {
  return convert_texts({text}, options).events;
}

inline auto throws_input_error(const std::string& message) {
  return testing::ThrowsMessage<InputError>(testing::HasSubstr(message));
}

inline void expect_error(const std::string& text, const std::string& message, const CsvOptions& options = {}) {
  EXPECT_THAT([&] { convert_text(text, options); }, throws_input_error(message)) << text.substr(0, 200);
}

inline void expect_sequence_error(const std::vector<std::string>& texts, const std::string& message,
                                  const CsvOptions& options = {}) {
  EXPECT_THAT([&] { convert_texts(texts, options); }, throws_input_error(message)) << texts.back().substr(0, 200);
}

inline std::string read_contents(const File& file) {
  std::string contents(file.get_size(), '\0');
  contents.resize(file.read_at(0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

inline std::string convert_to_binary(const std::string& text, const CsvOptions& options = {}) {
  const PreparedTradeFile prepared({{make_temporary_file(text).get_descriptor_path()}, options});
  return read_contents(File::open_for_reading(prepared.get_path()));
}

inline std::string convert_pair(const std::string& first, const std::string& second) {
  const File history = make_temporary_file(first);
  const File day = make_temporary_file(second);
  const PreparedTradeFile prepared({{history.get_descriptor_path(), day.get_descriptor_path()}, {}});
  return read_contents(File::open_for_reading(prepared.get_path()));
}

// Returns a binary file of equal trades with the identifiers from `first_id` to `last_id`.
inline std::string convert_numbered_trades(int first_id, int last_id) {
  std::string text = "Trade ID,date,symbol,side,quantity,price\n";
  for (int id = first_id; id <= last_id; ++id) {
    text += std::to_string(id) + ",2031-03-14,A,buy,1,1\n";
  }
  return convert_to_binary(text);
}

// Returns a header and the StatedAmounts::kFirstRowCount rows whose amounts are all stored. They fit any opening
// position.
inline std::string make_first_amount_rows() {
  std::string text = "symbol,side,quantity,price,amount\nZ,close-out,,1,\nZ,buy,10,1,\n";
  for (std::size_t index = 0; index < StatedAmounts::kFirstRowCount; ++index) {
    text += "Z,financing,,2,20\n";
  }
  return text;
}

inline RowTable load_table(const std::string& binary_file) {
  return load_row_table(*open_stored_events(make_temporary_file(binary_file).get_descriptor_path()));
}

inline void check_amounts(const std::string& binary_file, std::int64_t opening_position) {
  const File file = make_temporary_file(binary_file);
  const std::unique_ptr<EventReader> reader = open_stored_events(file.get_descriptor_path());
  const RowTable table = load_row_table(*reader);
  table.amounts.check_positions(open_row_list(*reader, table, kAmountList), kMaxBookCount,
                                [&](std::uint32_t /*book*/) { return Int128{opening_position} * kQuantityScale; });
}

constexpr Event make_trade(std::int64_t quantity, std::int64_t price, std::uint32_t book = 0) {
  return {quantity * kQuantityScale, price * kPriceScale, book};
}

}  // namespace rankscan::replay
