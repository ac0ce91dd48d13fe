// Reads the files of an input in order: CSV or binary, plain or compressed. Throws InputError or std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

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
};

// A BatchProducer. It reads each file once, so a file may be a pipe. The error is that of the earliest row.
[[nodiscard]] InputMetadata read_trade_input(const TradeInput& input, const BatchSink& sink);

// Whether the input is one uncompressed binary trade file or one directory of shards, which need no conversion.
[[nodiscard]] bool is_stored_input(const TradeInput& input);
// Fails if such an input is invalid, has another event count, or has an option that only a CSV file can obey.
[[nodiscard]] EventSummary check_stored_input(const TradeInput& input);

// Opens a binary trade file or a directory of shards.
[[nodiscard]] std::unique_ptr<EventReader> open_stored_events(const std::filesystem::path& path);

// The check of --expect-events.
void check_event_count(std::uint64_t event_count, std::optional<std::uint64_t> expected_event_count);

}  // namespace rankscan::replay
