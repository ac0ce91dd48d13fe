#include "cli/replay_identity.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <filesystem>

#include "cli/input_identity.hpp"
#include "cli/migration/stored_run.hpp"
#include "rankscan/data_set.hpp"
#include "rankscan/step_loop.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/output_options.hpp"
#include "replay/worker/closing_file.hpp"

namespace rankscan::cli {
namespace {

using replay::InputForm;

// By InputForm.
constexpr std::array kFormNames{"a binary trade file", "files to convert, or a missing directory", "shards",
                                "shards of an earlier release"};

RunIdentity describe_events(replay::ReplayConfig config, const replay::EventSource& source) {
  config.output_directory.clear();
  OutputOptions output = replay::make_output_options(config, source);
  std::ranges::copy(output.added_identity, std::back_inserter(output.identity));
  return std::move(output.identity);
}

RunIdentity describe_files(const replay::ReplayConfig& config, const replay::TradeInput& files,
                           const replay::EventSource* source) {
  if (config.input_form == InputForm::kDeliveredFiles) return replay::describe_trade_input(files);
  const std::string input_id = source == nullptr ? std::string(protocol::kUnknownValue)
                                                 : std::to_string(get_input_id(source->get_reader().get_summary()));
  return {{"fingerprint of --trades (which covers --seed and --books)", input_id}};
}

std::string describe_opening_books(const replay::InputConfig& input) {
  if (input.opening_file.empty()) return "no books";
  const std::string books = replay::format_books_file(replay::read_books_file(input.opening_file));
  return fmt::format("books with the hash {:016x}", replay::hash_closing_text(books));
}

// Two conversions of the same events can differ in their keys, steps and partitions, and a job reads only one.
std::string describe_shards(const replay::InputConfig& input, bool are_events_known) {
  if (!are_events_known) return std::string(protocol::kUnknownValue);
  return fmt::format("{:016x}", DataSet::open_local(input.trade_file).get_fingerprint());
}

RunIdentity describe_rules(const replay::ReplayConfig& config, const replay::EventSource* source) {
  if (config.input_form == InputForm::kDirect || config.input_form == InputForm::kLegacyShards) {
    return describe_events(config, *source);
  }
  RunIdentity identity = replay::describe_surcharge(config.surcharge);
  identity.emplace_back("--fee-bps", replay::format_decimal(config.input.fee_rate.numerator, replay::kFeeBpsDecimals));
  identity.emplace_back(replay::kStepCountName, std::to_string(config.step_count));
  if (config.input_form == InputForm::kShards) {
    identity.emplace_back("conversion of the shards", describe_shards(config.input, source != nullptr));
  }
  return identity;
}

// A host that does not know its events would match the job of any night, and write that night's results to its own
// paths. So it requires the other hosts to have each path that the job would overwrite.
void add_path_labels(const replay::ReplayConfig& config, const replay::TradeInput& files,
                     protocol::JobIdentity& identity) {
  const bool is_input_unknown = protocol::has_unknown_value(identity);
  const auto add_destination = [&](const char* option, const std::string& path, bool is_required) {
    if (path.empty()) return;
    identity.parameters.push_back(
        {fmt::format("the path of {} (equal on a host without the shards' .commit file)", option),
         is_required ? protocol::abbreviate_value(path) : protocol::make_label_value(path)});
  };
  add_destination("--closing", config.closing_path, is_input_unknown);
  add_destination("--output", config.output_directory,
                  is_input_unknown && replay::inspect_directory_content(config).has_run);
  add_trade_path_labels(files.paths, identity);
  // The directory of a converted input may differ between hosts, but so may that of two nights with one file name.
  // The name therefore counts only for commands that have no destination by which to tell their nights apart.
  if (config.input_form != InputForm::kDeliveredFiles && !files.paths.empty() && config.closing_path.empty() &&
      config.output_directory.empty()) {
    identity.parameters.push_back(
        {"the file name of --trades",
         protocol::make_label_value(std::filesystem::path(config.input.trade_file).filename())});
  }
}

// A host that lacks its only input cannot know whether other hosts have converted events or trades at that path.
std::string describe_input_kind(const replay::ReplayConfig& config, const replay::TradeInput& files,
                                bool are_events_known) {
  if (config.input_form != InputForm::kDeliveredFiles) {
    return std::string(are_events_known ? "one converted input" : protocol::kUnknownValue);
  }
  std::error_code error;
  const bool is_absent = files.paths.size() == 1 && !std::filesystem::exists(files.paths.front(), error);
  return std::string(is_absent ? protocol::kUnknownValue : "a list of files to convert");
}

}  // namespace

protocol::JobIdentity make_replay_identity(const replay::ReplayConfig& config, const replay::TradeInput& files,
                                           const replay::EventSource* source) {
  protocol::JobIdentity identity;
  std::vector<protocol::JobParameter>& parameters = identity.parameters;
  if (!files.paths.empty()) {
    parameters.push_back({"--trades", kFormNames.at(static_cast<std::size_t>(config.input_form))});
    add_input_parameters(describe_files(config, files, source), identity);
  }
  add_input_parameters({{"--opening", describe_opening_books(config.input)}}, identity);
  for (const auto& [name, value] : describe_rules(config, source)) {
    if (name == replay::kStepCountName && config.step_count == 0) continue;
    parameters.push_back({format_parameter_name(name), protocol::abbreviate_value(value)});
  }
  parameters.push_back({"--window", config.window == kAutoWindow ? "auto" : std::to_string(config.window)});
  parameters.push_back({"--commit", config.is_blocking ? "blocking" : "deferred"});
  if (config.partition_count != 0) parameters.push_back({"--partitions", std::to_string(config.partition_count)});
  if (!config.output_directory.empty()) {
    parameters.push_back({"--output", "a directory"});
    parameters.push_back({"--output-copies", std::to_string(config.output_copy_count)});
  }
  if (!config.export_directory.empty()) {
    const bool is_csv = config.export_format == replay::ExportFormat::kCsv;
    parameters.push_back({"--export", is_csv ? "a directory of CSV files" : "a directory of Parquet files"});
    parameters.push_back({"the encoder of --export", protocol::abbreviate_value(config.encoder_version)});
  }
  add_path_labels(config, files, identity);
  // It follows add_path_labels, because the list of files identifies the night even if this value is unknown.
  if (!files.paths.empty()) {
    add_input_parameters({{"kind of --trades", describe_input_kind(config, files, source != nullptr)}}, identity);
  }
  return identity;
}

}  // namespace rankscan::cli
