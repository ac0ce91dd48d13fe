#include "replay/input/trade_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "replay/hash.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/event_set_reader.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/migration/legacy_shards.hpp"
#include "replay/migration/legacy_trade_file.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

std::string read_file_start(const std::filesystem::path& path) {
  std::string start(kTradeFileMagic.size(), '\0');
  const bool is_regular = std::filesystem::is_regular_file(path);
  start.resize(is_regular ? File::open_for_reading(path).read_at(0, std::as_writable_bytes(std::span(start))) : 0);
  return start;
}

// `path` is a valid stored input.
bool is_legacy_input(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) return std::filesystem::exists(get_manifest_path(path));
  FormatPrefix format = TradeFileHeader().format;
  static_cast<void>(File::open_for_reading(path).read_at(0, std::as_writable_bytes(std::span(&format, 1))));
  return format.version <= LegacyTradeFileHeader().format.version;
}

struct EncodedInput {
  struct PipeCopy {
    std::string path;
    std::string copy_path;

    static auto get_fields(auto& self) { return std::tie(self.path, self.copy_path); }
  };

  std::vector<std::string> paths;
  Schema schema;
  std::optional<std::uint64_t> expected_event_count;
  bool is_resolved = false;
  std::vector<PipeCopy> pipe_copies{};

  static auto get_fields(auto& self) {
    return std::tie(self.paths, self.schema, self.expected_event_count, self.is_resolved, self.pipe_copies);
  }
};

}  // namespace

// Matches half of the magic number, so that TradeFile diagnoses a file whose line ends were translated.
bool is_binary_trade_file(std::string_view start) {
  return start.starts_with(std::string_view(kTradeFileMagic.data(), kTradeFileMagic.size() / 2));
}

// Also an incomplete one, or one with a subdirectory for each host, so that ShardReader diagnoses it.
bool is_stored_directory(const std::filesystem::path& path) {
  if (!std::filesystem::is_directory(path)) return false;
  bool is_empty = true;
  for (const std::filesystem::directory_entry& entry : std::filesystem::directory_iterator(path)) {
    const std::string name = entry.path().filename();
    if (name == "lost+found") continue;
    is_empty = false;
    std::error_code ignored;
    // Release 0.3 could write a subdirectory for each host.
    if (DataSet::is_file_name(name) || entry.path() == get_manifest_path(path) ||
        std::filesystem::exists(get_manifest_path(entry.path()), ignored) ||
        is_shard_file(read_file_start(entry.path()))) {
      return true;
    }
  }
  return is_empty;
}

// Ignoring one of these would give other books than the user asked for.
void check_no_csv_option(const Schema& schema, bool is_sole_file) {
  const auto check_option = [&](bool is_set, const char* name) {
    if (is_set) {
      throw InputError(fmt::format(
          "the input is already converted, so {} cannot apply; pass it when you convert the CSV file", name));
    }
  };
  check_option(!schema.filters.empty(), "--where or --where-not");
  check_option(schema.row_order == RowOrder::kReverse, "--row-order reverse");
  check_option(schema.merges_by_time, "--merge-by time");
  // Another file of the input may need these.
  check_option(is_sole_file && !schema.side_codes.empty(), "--side-value");
  check_option(is_sole_file && !schema.date.empty(), "--date");
  check_option(is_sole_file && schema.multiplier != kPriceScale, "a multiplier");
}

// A user may mistake --symbol for a filter.
void check_symbol_option(const Schema& schema, bool is_used) {
  if (!schema.symbol.empty() && !is_used) {
    throw InputError(
        "--symbol applies to a file without a symbol column, but every file has its own symbols; omit the option");
  }
}

void check_stored_accounts(const std::vector<std::string>& book_names, const Schema& schema) {
  if (schema.declares_role(Role::kAccount) && !book_names.empty() && split_book_name(book_names[0]).account.empty()) {
    throw InputError("some books would have no account; convert and replay all files with --account-column, or none");
  }
}

RunIdentity describe_trade_input(const TradeInput& input) {
  const std::string first_path = input.paths.empty() ? "" : input.paths.front();
  return {{"list of trade files", fmt::format("{} from {} with the hash {:016x}", input.paths.size(), first_path,
                                              hash_bytes(encode_fields(input.paths)))},
          {"schema and column options", fmt::format("{:016x}", hash_schema(input.schema))}};
}

std::vector<std::byte> encode_trade_input(const TradeInput& input) {
  EncodedInput encoded{input.paths, input.schema, input.expected_event_count, input.is_resolved};
  for (const auto& [path, copy] : input.pipe_copies) encoded.pipe_copies.push_back({path, copy});
  return encode_fields(encoded);
}

TradeInput decode_trade_input(std::span<const std::byte> bytes) {
  auto encoded = decode_intermediate<EncodedInput>(bytes);
  TradeInput input{.paths = std::move(encoded.paths),
                   .schema = std::move(encoded.schema),
                   .expected_event_count = encoded.expected_event_count,
                   .is_resolved = encoded.is_resolved};
  for (const auto& [path, copy] : encoded.pipe_copies) input.pipe_copies.emplace(path, copy);
  return input;
}

bool is_stored_input(const TradeInput& input) {
  return input.paths.size() == 1 &&
         (is_stored_directory(input.paths.front()) || is_binary_trade_file(read_file_start(input.paths.front())));
}

EventSummary check_stored_input(const TradeInput& input) {
  const std::string& path = input.paths.front();
  check_symbol_option(input.schema, false);
  const std::unique_ptr<EventReader> reader = open_stored_events(path);
  const EventSummary& summary = reader->get_summary();
  try {
    check_no_csv_option(input.schema, true);
    check_stored_accounts(summary.book_names, input.schema);
    // The ranks read such an input as it is.
    for (const std::string& name : summary.book_names) {
      std::string upper_name = name;
      if (input.schema.symbol_case == SymbolCase::kUpper) convert_name_to_upper(upper_name);
      if (upper_name != name) {
        throw InputError(
            fmt::format("the input is already converted, and has {}; apply the option with `rankscan convert "
                        "--symbol-case upper INPUT OUTPUT`",
                        describe_book(split_book_name(name))));
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  check_event_count(summary.event_count, input.expected_event_count);
  reader->check_fingerprint();
  if (is_legacy_input(path)) {
    input.on_notice(fmt::format(
        "warning: release 0.3 or earlier has converted {}. It skipped unknown columns, which may mark cancellations or "
        "name accounts, and the events cannot show that; convert the CSV files again",
        path));
  }
  if (is_of_release_0_4(reader->read_metadata())) input.on_notice(describe_release_0_4_input(path));
  return summary;
}

std::unique_ptr<EventReader> open_stored_events(const std::filesystem::path& path) {
  if (!is_directory(read_path_status(path))) return std::make_unique<TradeFile>(path);
  if (path_exists(get_manifest_path(path))) return std::make_unique<ShardReader>(path);
  if (!DataSet::is_committed(path)) throw_incomplete_shards(path);
  return std::make_unique<EventSetReader>(
      std::make_shared<const IngestedInput>(describe_event_set(DataSet::open_local(path))));
}

void throw_incomplete_shards(const std::filesystem::path& directory) {
  throw InputError(
      fmt::format("{} is not a complete directory of shards; write one with `rankscan convert --ranks`, or list the "
                  "trade files themselves",
                  directory.string()));
}

void check_event_count(std::uint64_t event_count, std::optional<std::uint64_t> expected_event_count) {
  if (expected_event_count && event_count != *expected_event_count) {
    throw InputError(
        fmt::format("the input has {} events, but --expect-events is {}", event_count, *expected_event_count));
  }
}

}  // namespace rankscan::replay
