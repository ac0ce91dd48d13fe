#include "cli/replay_identity.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "rankscan/step_loop.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/output_options.hpp"
#include "replay/worker/closing_file.hpp"

namespace rankscan::cli {
namespace {

using replay::InputForm;

// By InputForm.
constexpr std::array kFormNames{"a binary trade file", "files to convert", "shards", "shards of an earlier release"};

RunIdentity describe_events(replay::ReplayConfig config, const replay::EventSource& source) {
  config.output_directory.clear();
  OutputOptions output = replay::make_output_options(config, source);
  std::ranges::copy(output.added_identity, std::back_inserter(output.identity));
  return std::move(output.identity);
}

// For events that some hosts learn only in the job.
RunIdentity describe_options(const replay::ReplayConfig& config) {
  RunIdentity identity = replay::describe_surcharge(config.surcharge);
  identity.emplace_back("--fee-bps", replay::format_decimal(config.input.fee_rate.numerator, replay::kFeeBpsDecimals));
  identity.emplace_back(replay::kStepCountName, std::to_string(config.step_count));
  if (!config.input.opening_file.empty()) {
    const std::string books = replay::format_books_file(replay::read_books_file(config.input.opening_file));
    identity.emplace_back("--opening", fmt::format("books with the hash {:016x}", replay::hash_closing_text(books)));
  }
  return identity;
}

RunIdentity describe_input(const replay::ReplayConfig& config, const replay::TradeInput& files,
                           const replay::EventSource* source) {
  if (config.input_form == InputForm::kDirect || config.input_form == InputForm::kLegacyShards) {
    return describe_events(config, *source);
  }
  RunIdentity identity;
  if (config.input_form == InputForm::kDeliveredFiles) {
    identity = replay::describe_trade_input(files);
  } else {
    const std::string input_id = source == nullptr ? std::string(protocol::kUnknownValue)
                                                   : std::to_string(get_input_id(source->get_reader().get_summary()));
    identity = {{"input fingerprint (of --trades, or --seed and --books)", input_id}};
  }
  std::ranges::copy(describe_options(config), std::back_inserter(identity));
  return identity;
}

}  // namespace

protocol::JobIdentity make_replay_identity(const replay::ReplayConfig& config, const replay::TradeInput& files,
                                           const replay::EventSource* source) {
  protocol::JobIdentity identity;
  std::vector<protocol::JobParameter>& parameters = identity.parameters;
  if (!files.paths.empty())
    parameters.push_back({"--trades", kFormNames.at(static_cast<std::size_t>(config.input_form))});
  for (const auto& [name, value] : describe_input(config, files, source)) {
    if (name == replay::kStepCountName && config.step_count == 0) continue;
    parameters.push_back({name.starts_with("--") ? name : "the " + name, protocol::abbreviate_value(value)});
  }
  parameters.push_back({"--window", config.window == kAutoWindow ? "auto" : std::to_string(config.window)});
  parameters.push_back({"--commit", config.is_blocking ? "blocking" : "deferred"});
  if (config.partition_count != 0) parameters.push_back({"--partitions", std::to_string(config.partition_count)});
  if (!config.output_directory.empty()) parameters.push_back({"--output", "a directory"});
  if (!config.export_directory.empty()) {
    const bool is_csv = config.export_format == replay::ExportFormat::kCsv;
    parameters.push_back({"--export", is_csv ? "a directory of CSV files" : "a directory of Parquet files"});
  }
  return identity;
}

}  // namespace rankscan::cli
