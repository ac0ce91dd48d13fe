// Any schema and any file give rows or an InputError, and the same ones whatever the chunk size is. A draft is JSON.
#include <array>
#include <nlohmann/json.hpp>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "fuzz/token_text.hpp"
#include "replay/csv/schema_draft.hpp"
#include "replay/csv/trade_parser.hpp"
#include "replay/schema/schema_file.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

constexpr auto kColumnTokens = std::to_array<std::string_view>(
    {R"("id": "key",)", R"("x": ["fee", "charge"], "y": {"role": "amount", "sign": "cash", "tolerance": 900},)",
     R"("x": "multiplier",)", R"("x": ["symbol", "keep"],)", R"("y": "reference",)", R"("y": "sequence",)",
     R"("x": {"role": "ignore", "values": ["", "1"]},)", R"("time": {"role": "time", "format": "seconds"},)",
     R"("y": {"role": "action", "separator": " ", "codes": {"": "book", "1": "reverse", "2": "skip"}},)",
     R"("1": "account",)", R"("y": "original-time",)"});
constexpr auto kOptionTokens = std::to_array<std::string_view>(
    {R"("trailer": {"first_field": "TRL", "row_count_field": 2},)", R"("comment_prefix": "#",)",
     R"("multiplier": "0.5",)", R"("escape": "backslash",)", R"("header_line": 1,)",
     R"("opposite_cancellations": true,)", R"("null_markers": "2",)", R"("decimal_separator": "comma",)"});
constexpr auto kRowTokens = std::to_array<std::string_view>(
    {"1,A,buy,1,2,,,,\n", "2,B,sell,0.5,3e2,Trade,9:30:01,1,2\r\n", "1,A,buy,1,$2,Trade Cancel,,,1\n",
     ",a,split,2,,,1/2/31,,\n", ",A,dividend,,2,,13/1/31,,2\r", "3,A,sell,-1,\"1,234\",,,\"x\n\",\n",
     "4,A,buy,\"2,5\",1,,,1,\n", "5,A,buy,1,2,,,,,\n", "6,A,buy,92233720368,92233720368,,,1,1\n", "\n",
     "\nEnd of file\n", "TRL,2\n", "#7,A,buy,1,2,,,,\n", "8,A,buy,", "\"", ",",
     "id,symbol,side,quantity,price,status,time,x,y\n"});

// The rows and the error, as text.
std::string describe_outcome(std::span<const InputFile> files, const Schema& schema, std::size_t chunk_bytes) {
  std::string outcome;
  std::array<std::vector<std::string>, 2> names_by_parser;
  BatchHandlers handlers;
  handlers.consume_batch = [&](RowBatch& batch) {
    std::vector<std::string>& book_names = names_by_parser.at(batch.parser_index);
    book_names.insert(book_names.end(), batch.new_book_names.begin(), batch.new_book_names.end());
    for (std::size_t row = 0; row < batch.get_row_count(); ++row) {
      const Event& event = batch.events[row];
      outcome += batch.actions.at(row) == RowAction::kCancel ? "" : book_names.at(event.book);
      for (const std::int64_t value :
           {event.quantity, event.price, event.declared_fee, static_cast<std::int64_t>(batch.get_line(row))}) {
        outcome += ' ' + std::to_string(value);
      }
    }
  };
  try {
    check_schema(schema);
    TradeSource source(files.front(), schema);
    // With two threads, each chunk is first parsed without the state before it.
    source.check_file_end(TradeParser(schema, {chunk_bytes % 2 + 1, chunk_bytes})
                              .parse_range(source, 0, {}, source.make_initial_state(), handlers));
  } catch (const InputError& error) {
    outcome += error.what();
  }
  return outcome;
}

void check_input(std::span<const std::uint8_t> bytes) {
  // Every fourth input has literal bytes among its tokens, and every eighth is a schema of such bytes.
  const unsigned literal_count = bytes[0] % 4 == 0 ? 128 : 0;
  const std::size_t token_count = bytes[1] % 3;
  const std::span<const std::uint8_t> rest = bytes.subspan(8);
  const std::string members = bytes[0] % 8 == 0 ? fuzz::expand_tokens(rest, kColumnTokens, literal_count)
                                                : fuzz::expand_tokens(bytes.subspan(2, token_count), kColumnTokens, 0);
  Schema schema;
  fuzz::try_parse([&] {
    schema = parse_schema("{" + fuzz::expand_tokens(bytes.subspan(4, token_count), kOptionTokens, 0) +
                          R"("columns": {)" + members + R"("z": "keep"}})");
  });
  for (const char* name : {"x", "y"}) {
    if (std::ranges::count(schema.columns, name, &ColumnDeclaration::name) == 0)
      schema.declare_column(name, Role::kIgnore);
  }
  const File file = make_temporary_file(
      std::string(bytes[6] % 8 == 0 ? "" : kRowTokens.back()) +
      fuzz::expand_tokens(rest.first(std::min<std::size_t>(rest.size(), 100)), kRowTokens, literal_count));
  const std::vector<InputFile> files{{file.get_descriptor_path()}};
  fuzz::check_property(describe_outcome(files, schema, 1 << 20) == describe_outcome(files, schema, 1 + bytes[7]),
                       "the outcome does not depend on the chunk size");
  fuzz::try_parse(
      [&] { fuzz::check_property(nlohmann::json::accept(draft_schema(files, {}), true), "a draft is JSON"); });
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (size >= 8) rankscan::replay::check_input({data, size});
  return 0;
}
