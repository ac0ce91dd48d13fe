// What the launcher of a replay does with its input before the ranks start.
#pragma once

#include <CLI/CLI.hpp>
#include <optional>
#include <string>
#include <vector>

#include "cli/launch_options.hpp"
#include "replay/config.hpp"
#include "replay/input/conversion.hpp"
#include "replay/input/resolved_input.hpp"
#include "replay/input/work_directory.hpp"

namespace rankscan::cli {

struct ReplayInputOptions {
  replay::TradeInput files;    // Without paths, the events are generated.
  bool has_path_list = false;  // The paths are those of --trades-from.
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
  // Completes `config`, whose new paths are valid while this object exists. If this host knows the events without a
  // conversion, it checks them, and refuses a job that exceeds this machine's memory. It adapts `launch` to the input.
  PreparedInput(const ReplayInputOptions& options, LaunchOptions& launch, replay::ReplayConfig& config);

  // Returns `config` with an input that this process can read without the job. It may convert the delivered files.
  [[nodiscard]] replay::InputConfig make_local_input(const replay::ReplayConfig& config);

 private:
  void prepare_trades(const replay::TradeInput& files, replay::ReplayConfig& config);
  // Returns their count.
  std::size_t prepare_opening_books(const ReplayInputOptions& options, replay::InputConfig& config);
  void prepare_stored_run(replay::ReplayConfig& config, std::uint64_t rank_count, bool are_events_known);
  // Returns the path of an unnamed file with these bytes.
  std::string share_with_ranks(Bytes bytes);

  std::optional<replay::ResolvedInput> delivered_files_;
  std::optional<replay::TemporaryTradeFile> converted_files_;
  std::optional<replay::WorkDirectory> work_directory_;
  std::vector<File> shared_files_;
};

}  // namespace rankscan::cli
