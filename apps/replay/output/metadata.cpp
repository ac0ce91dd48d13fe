#include "replay/output/metadata.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "replay/record.hpp"

#include "replay/export/columns.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kProgramName = "rankscan replay";
constexpr const char* kRecordEncoding = "runs-1";
// Version 2 adds packed heads. It has its own key, because release 0.4.0 takes any other record_encoding for one
// without events, and would export no keys.
constexpr int kRunVersion = 2;

// Of `rankscan records --binary`. It is an argument of numpy.dtype, which has no 128-bit integer.
Json describe_record_type() {
  return {{"names",
           {"event", "book", "kind", "leg", "position_low", "position_high", "cash_low", "cash_high", "fees_low",
            "fees_high"}},
          {"formats", {"<u8", "<u4", "<u2", "<u2", "<u8", "<i8", "<u8", "<i8", "<u8", "<i8"}},
          {"itemsize", sizeof(Record)}};
}

bool is_of_replay(const Json& metadata) { return metadata.contains("program") && metadata["program"] == kProgramName; }

}  // namespace

std::string encode_metadata(BookLabels labels, const InputMetadata& input) {
  if (std::ranges::count(labels.accounts, "") == std::ssize(labels.accounts)) labels.accounts.clear();
  std::vector<std::string> source_files(input.source_files.size());
  std::ranges::transform(input.source_files, source_files.begin(), escape_invalid_utf8);
  const Json metadata{
      {"program", kProgramName},
      {"record_type", describe_record_type()},
      {"record_encoding", kRecordEncoding},
      {"run_version", kRunVersion},
      {"decimals", {{"position", kQuantityDecimals}, {"cash", kMoneyDecimals}, {"fees", kMoneyDecimals}}},
      {"kinds", kRecordKindNames},
      {"symbols", labels.symbols},
      {"accounts", labels.accounts},
      {"has_times", std::ranges::any_of(input.books, &EventTime::has_value, &BookMetadata::first_time)},
      {"source_files", source_files},
      {"key_columns", input.key_column_names},
      {"kept_columns", input.kept_column_names}};
  return metadata.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::optional<ReplayMetadata> decode_metadata(std::string_view metadata) {
  const Json object = Json::parse(metadata, nullptr, false);
  if (!is_of_replay(object)) return std::nullopt;
  if (const Json version = object.value("run_version", Json(1)); version > kRunVersion) {
    throw InputError(
        fmt::format("the records have run_version {}; this release reads 1 to {}", version.dump(), kRunVersion));
  }
  const auto get_names = [&](const char* key) { return object.value(key, std::vector<std::string>()); };
  return ReplayMetadata{{get_names("symbols"), get_names("accounts")},
                        object.value("record_encoding", "") == kRecordEncoding,
                        object.value("has_times", false),
                        get_names("source_files"),
                        get_names("key_columns"),
                        get_names("kept_columns")};
}

std::string remove_run_version(std::string_view metadata) {
  Json object = Json::parse(metadata, nullptr, false);
  return is_of_replay(object) && object.erase("run_version") != 0 ? object.dump() : std::string(metadata);
}

}  // namespace rankscan::replay
