#include "replay/output/metadata.hpp"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replay/input/input_error.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kProgramName = "rankscan replay";

// Of `rankscan records --binary`. It is an argument of numpy.dtype, which has no 128-bit integer.
Json describe_record_type() {
  return {{"names",
           {"event", "book", "kind", "leg", "position_low", "position_high", "cash_low", "cash_high", "fees_low",
            "fees_high"}},
          {"formats", {"<u8", "<u4", "<u2", "<u2", "<u8", "<i8", "<u8", "<i8", "<u8", "<i8"}},
          {"itemsize", sizeof(Record)}};
}

}  // namespace

std::string encode_metadata(const EventSource& source) {
  BookLabels labels;
  for (std::size_t book = 0; book < source.get_book_count(); ++book) {
    labels.symbols.push_back(source.get_symbol(book));
    labels.accounts.push_back(source.get_account(book));
  }
  if (std::ranges::count(labels.accounts, "") == std::ssize(labels.accounts)) labels.accounts.clear();
  const Json metadata{
      {"program", kProgramName},
      {"record_type", describe_record_type()},
      {"record_encoding", "runs-1"},
      {"decimals", {{"position", kQuantityDecimals}, {"cash", kMoneyDecimals}, {"fees", kMoneyDecimals}}},
      {"kinds", kRecordKindNames},
      {"symbols", labels.symbols},
      {"accounts", labels.accounts}};
  return metadata.dump(-1, ' ', false, Json::error_handler_t::replace);
}

BookLabels decode_metadata(std::string_view metadata) {
  const Json object = Json::parse(metadata, nullptr, false);
  if (!object.contains("program") || object["program"] != kProgramName) {
    throw InputError("the output directory was not written by `rankscan replay`; read it with rankscan::OutputReader");
  }
  return {object.at("symbols"), object.at("accounts")};
}

}  // namespace rankscan::replay
