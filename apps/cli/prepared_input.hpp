// What the launcher of a replay does with its input before the ranks start.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/launch_options.hpp"
#include "replay/config.hpp"
#include "replay/input/book_row.hpp"
#include "replay/input/conversion.hpp"

namespace rankscan::cli {

struct ReplayInputOptions {
  replay::TradeInput files;  // Without paths, the events are generated.
  std::string fee_bps;
  std::string position_limit;
  std::string surcharge_bps;
  std::string opening_path;
  std::vector<std::string> ignored_opening_columns;
  std::string closing_path;
};

// `options` and `config` must outlive the parsing of the command line.
void add_replay_input_options(CLI::App& command, ReplayInputOptions& options, replay::InputConfig& config);

class PreparedInput {
 public:
  // Checks and converts the input, and completes config.input and a config.step_count of 0. The paths that it stores
  // there are valid while this object exists. If `is_verified`, this host must have all events.
  // It adapts `launch` to the input, and refuses a job that exceeds this machine's memory.
  PreparedInput(const ReplayInputOptions& options, LaunchOptions& launch, bool is_verified,
                replay::ReplayConfig& config);

 private:
  std::vector<replay::BookRow> prepare_opening_books(const ReplayInputOptions& options,
                                                     const std::vector<std::string>& input_names,
                                                     replay::InputConfig& config);

  std::optional<replay::PreparedTradeFile> trade_file_;
  std::optional<replay::File> opening_file_;
};

}  // namespace rankscan::cli
