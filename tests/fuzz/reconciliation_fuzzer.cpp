// The outcome of a conversion, whether events or an error, does not depend on its threads, tasks, batches, memory or
// hash collisions. A stored history is refused with InputError or can be checked against opening books.
#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/input/trade_input.hpp"
#include "replay/reconciliation/opening_check.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

constexpr std::string_view kHeader = "id,ref,action,time,symbol,side,quantity,price,currency\n";

// The first choice is the usual one.
template <std::size_t kCount>
const char* take_choice(fuzz::FuzzInput& input, const char* const (&choices)[kCount]) {
  const std::size_t index = input.take_index(12 * kCount);
  return choices[index < kCount ? index : 0];
}

std::vector<std::string> make_texts(fuzz::FuzzInput& input) {
  std::vector<std::string> texts{std::string(kHeader)};
  for (std::size_t row = 0; row < 24 && !input.is_empty(); ++row) {
    if (input.take_index(8) == 0) texts.emplace_back(kHeader);
    const std::string earlier_key = std::to_string(input.take_index(row + 1));
    const char* const action = row > 0 && input.take_index(4) == 0 ? take_choice(input, {"C", "X", "X", "R"}) : "N";
    const std::string own_key = std::to_string(row);
    std::string& text = texts.back();
    text += take_choice(input, {own_key.c_str(), earlier_key.c_str(), ""});
    text += fmt::format(",{},{},", *action == 'N' ? "" : earlier_key, action);
    text += take_choice(input, {"2031-03-14 10:00", "2031-03-14", "2031-03-14 11:00", "03/04/2031", ""});
    text += take_choice(input, {",A,", ",B,", ",B,", ",a,"});
    text += take_choice(input, {"buy,1,2,", "sell,1,2,", "buy,3,2,", "split,2,,", "buy,x,2,"});
    text += take_choice(input, {"USD\n", "\n", "JPY\n"});
  }
  return texts;
}

Schema make_schema(fuzz::FuzzInput& input) {
  Schema schema{.row_order = static_cast<RowOrder>(input.take_index(3)),
                .duplicate_policy = static_cast<DuplicatePolicy>(input.take_index(3))};
  schema.declare_column("id", Role::kKey);
  schema.declare_column("ref", Role::kReference);
  schema.declare_column("action", Role::kAction).codes = {{"N", std::nullopt, RowAction::kBook},
                                                          {"X", std::nullopt, RowAction::kCancel},
                                                          {"R", std::nullopt, RowAction::kReverse},
                                                          {"C", std::nullopt, RowAction::kCorrect}};
  return schema;
}

// Returns the events and the books, or the error.
std::string describe_conversion(const TradeInput& input, InputMetadata& metadata) {
  std::string outcome;
  try {
    metadata = read_trade_input(input, [&](const EventBatch& batch) {
      for (const Event& event : batch.events)
        outcome += fmt::format("{} {} {}\n", event.book, event.quantity, event.price);
    });
  } catch (const InputError& error) {
    return error.what();
  }
  return fmt::format("{}{}", outcome, fmt::join(metadata.book_names, " "));
}

void check_modified_history(fuzz::FuzzInput& input, InputMetadata metadata) {
  for (auto& [name, blocks] : metadata.attachments) {
    const fuzz::ByteVector block = input.take_datagram({blocks.read_next_block()});
    blocks = {};
    blocks.append_block(block);
  }
  fuzz::try_parse([&] { check_opening_books(std::vector<BookRow>{{"A"}}, metadata, {}); });
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  rankscan::fuzz::FuzzInput input(data, size);
  replay::TradeInput trades{.schema = replay::make_schema(input), .limits = {.thread_count = 1}};
  std::vector<rankscan::File> files;
  for (const std::string& text : replay::make_texts(input)) {
    trades.paths.push_back(files.emplace_back(replay::make_temporary_file(text)).get_descriptor_path());
  }
  replay::InputMetadata metadata;
  const std::string expected = replay::describe_conversion(trades, metadata);
  trades.limits = {.thread_count = 2,
                   .chunk_bytes = 1 + size % 150,
                   .block_row_count = 1 + size % 7,
                   .range_bytes = 100 + size % 300,
                   .partition_bytes = 500,
                   .sort_run_length = 2,
                   .merge_fan_in = 2,
                   .hash_mask = 1};
  const std::string actual = replay::describe_conversion(trades, metadata);
  if (actual != expected) fmt::print(stderr, "expected: {}\nactual: {}\n", expected, actual);
  rankscan::fuzz::check_property(actual == expected, "the outcome does not depend on the limits");
  replay::check_modified_history(input, std::move(metadata));
  return 0;
}
