// Reads the files of an input in order: CSV or binary, plain or compressed. Throws InputError or std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "rankscan/output.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/reconciliation/limits.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

struct TradeInput {
  std::vector<std::string> paths;
  Schema schema{};
  std::optional<std::uint64_t> expected_event_count{};
  // Receives lines for the user, such as the columns that were taken.
  std::function<void(std::string_view)> on_notice = [](std::string_view) {};
  ReconciliationLimits limits{};
  // ResolvedInput sets both.
  bool is_resolved = false;
  std::map<std::string, std::string> pipe_copies{};  // By the pipe's path, the path of its copy.
};

// What the hosts of a job must agree on: the list of files, and the options.
[[nodiscard]] RunIdentity describe_trade_input(const TradeInput& input);

// How a launcher passes a resolved input to its ranks. The notices and the limits are not encoded.
[[nodiscard]] std::vector<std::byte> encode_trade_input(const TradeInput& input);
[[nodiscard]] TradeInput decode_trade_input(std::span<const std::byte> bytes);

// A BatchProducer, which runs the stages of an ingest in this process. The error is that of the earliest row.
[[nodiscard]] InputMetadata read_trade_input(const TradeInput& input, const BatchSink& sink);

// Whether the input is one uncompressed binary trade file or one directory of shards, which need no conversion.
[[nodiscard]] bool is_stored_input(const TradeInput& input);
// Fails if such an input is invalid, has another event count, or has an option that only a CSV file can obey.
[[nodiscard]] EventSummary check_stored_input(const TradeInput& input);

// Opens a binary trade file or a directory of shards.
[[nodiscard]] std::unique_ptr<EventReader> open_stored_events(const std::filesystem::path& path);
[[noreturn]] void throw_incomplete_shards(const std::filesystem::path& directory);

// Whether a file whose decompressed data begins with `start` is a binary trade file, though maybe a damaged one.
[[nodiscard]] bool is_binary_trade_file(std::string_view start);
// Whether the directory is stored input, though maybe incomplete, and not a list of files.
[[nodiscard]] bool is_stored_directory(const std::filesystem::path& path);

// Of a stored file. The first refuses an option that only a CSV file can obey.
void check_no_csv_option(const Schema& schema, bool is_sole_file);
void check_stored_accounts(const std::vector<std::string>& book_names, const Schema& schema);
// `is_used` says that a file has no symbol column.
void check_symbol_option(const Schema& schema, bool is_used);
// Whether nothing would reveal that a pipe has ended early.
[[nodiscard]] inline bool needs_event_count(const TradeInput& input) noexcept {
  return !input.expected_event_count && !input.schema.trailer;
}
// The check of --expect-events.
void check_event_count(std::uint64_t event_count, std::optional<std::uint64_t> expected_event_count);

}  // namespace rankscan::replay
