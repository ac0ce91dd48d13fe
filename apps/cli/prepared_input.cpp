#include "cli/prepared_input.hpp"

#include <fmt/core.h>

#include <filesystem>

#include "cli/input_options.hpp"
#include "cli/replay_identity.hpp"
#include "replay/event_source.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/closing_destination.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "replay/job_size.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/output/output_options.hpp"
#include "replay/reconciliation/opening_check.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {
namespace {

constexpr const char* kGeneratedFeeBps = "2.5";

void check_not_overwritten(const char* input_option, const std::string& input_path, const char* output_option,
                           const std::string& output_path) {
  std::error_code missing_file_error;
  if (std::filesystem::equivalent(input_path, output_path, missing_file_error)) {
    throw CLI::ValidationError(
        output_option, fmt::format("{} is the file of {}, and would be overwritten", output_path, input_option));
  }
}

// A closing file that replaced the opening file would make a rerun of the command apply the night twice.
void check_output_paths(const ReplayInputOptions& options, const LaunchOptions& launch) {
  for (const auto& [option, path] : {std::pair{"--trace", launch.trace_file}, {"--closing", options.closing_path}}) {
    for (const std::string& trades_path : options.files.paths) {
      check_not_overwritten("--trades", trades_path, option, path);
    }
    check_not_overwritten("--opening", options.opening_path, option, path);
  }
  if (!options.closing_path.empty()) {
    replay::check_books_file_destination(options.closing_path);
  }
}

// As in "--opening <(cat books.csv) --closing books.csv", where no path shows that the two are one file.
void check_is_not_piped_closing_file(const ReplayInputOptions& options, const std::vector<replay::BookRow>& books) {
  const std::string& path = options.closing_path;
  if (!std::filesystem::is_regular_file(options.opening_path) && std::filesystem::is_regular_file(path) &&
      !std::filesystem::is_empty(path) && replay::read_books_file(path) == books) {
    throw CLI::ValidationError("--closing",
                               fmt::format("{} has the books of --opening, and would be overwritten", path));
  }
}

// Returns LaunchOptions::input_share_host_id. Other hosts may have copies of unusable shards, so those are no error.
int inspect_share(const replay::ShardReader& shards) {
  const replay::ShardManifest& manifest = shards.get_manifest();
  const replay::ShardSelection& selection = manifest.selection;
  const std::vector<std::string> messages = shards.list_shard_errors();
  if (messages.empty()) return selection.is_host_share() ? static_cast<int>(selection.host) : kAllShares;
  // A host may have only the manifest of a complete directory.
  if (selection.is_host_share()) {
    print_diagnostic(
        fmt::format("warning: this host cannot use {} of its shards: {}", messages.size(), messages.front()));
  }
  return messages.size() < selection.list_shards(manifest.layout.shard_count).size() ? kIncompleteShare : kNoShare;
}

// All hosts must choose the same timeout, so it depends on the mean share of the ranks, and not on this host's own.
void fit_launch_to_books(std::uint64_t book_count, LaunchOptions& launch) {
  const std::uint64_t machine_count = std::max(1, launch.node_count);
  replay::JobSize size{book_count, (launch.rank_count + machine_count - 1) / machine_count,
                       static_cast<std::uint64_t>(launch.get_host_count())};
  const std::chrono::nanoseconds timeout = replay::estimate_step_timeout(size);
  if (launch.timeout_ns == 0 && timeout.count() > job::kDefaultTimeoutNs) {
    launch.timeout_ns = timeout.count();
  }
  if (launch.local_rank_count != 0) {
    size.machine_rank_count = launch.local_rank_count;
  }
  replay::check_job_memory(size, replay::read_available_memory());
}

void check_opening_option(const ReplayInputOptions& options, const std::vector<replay::BookRow>& opening,
                          replay::EventReader& reader, const replay::InputMetadata& metadata) {
  const auto* const shards = dynamic_cast<const replay::ShardReader*>(&reader);
  replay::BatchSource read_batches;
  if (shards == nullptr || !shards->get_manifest().selection.is_host_share()) {
    read_batches = [&](const replay::BatchSink& sink) {
      reader.copy_batches({0, reader.get_summary().event_count}, sink);
    };
  }
  try {
    replay::check_opening_books(opening, metadata, options.files.schema, read_batches);
  } catch (const replay::InputError& error) {
    if (options.opening_path.empty()) throw;
    throw replay::InputError(fmt::format("--opening {}: {}", options.opening_path, error.what()));
  }
}

}  // namespace

void add_replay_input_options(CLI::App& command, ReplayInputOptions& options, replay::InputConfig& config) {
  CLI::Option_group* const source = command.add_option_group("Input", "Exactly one of these");
  source->require_option(1);
  source
      ->add_option("--trades", options.files.paths,
                   "Trade files in order (CSV or binary; plain, gzip or zstd), or a directory of shards")
      ->type_name("PATH");
  add_event_options(command, *source, config, options.files);
  command.add_option(
      "--fee-bps", options.fee_bps,
      fmt::format("The fee in basis points; 0 for a file and {} for generated events", kGeneratedFeeBps));
  command.add_option("--opening", options.opening_path, "The books before the first event, as CSV")->type_name("FILE");
  command
      .add_option("--ignore-opening-column", options.ignored_opening_columns,
                  "A column of the opening file that changes nothing about a book; repeat it for each")
      ->type_name("NAME")
      ->allow_extra_args(false)
      ->needs("--opening");
  command.add_option("--closing", options.closing_path, "Write the books after the last event here, as CSV")
      ->type_name("FILE");
}

PreparedInput::PreparedInput(const ReplayInputOptions& options, LaunchOptions& launch, bool is_verified,
                             replay::ReplayConfig& config) {
  check_output_paths(options, launch);
  replay::InputConfig& input = config.input;
  const bool is_generated = options.files.paths.empty();
  const char* const default_fee_bps = is_generated ? kGeneratedFeeBps : "0";
  input.fee_rate = replay::parse_fee_bps(options.fee_bps.empty() ? default_fee_bps : options.fee_bps);
  if (!options.position_limit.empty()) {
    config.surcharge = replay::parse_surcharge(options.position_limit, options.surcharge_bps, input.fee_rate);
  }
  input.host_count = launch.get_host_count();
  if (is_generated) {
    replay::check_event_count(input.event_count, options.files.expected_event_count);
  } else {
    input.trade_file = trade_file_.emplace(options.files).get_path().string();
    input.input_id = trade_file_->get_input_id();
  }
  const std::unique_ptr<replay::EventReader> reader = replay::open_event_reader(input);
  const replay::InputMetadata metadata = reader->read_metadata();
  check_opening_option(options, prepare_opening_books(options, metadata.book_names, input), *reader, metadata);
  replay::EventSource source(input);
  replay::check_legacy_amounts(metadata, [&](std::uint32_t book) { return source.get_opening_position(book); });
  fit_launch_to_books(source.get_book_count(), launch);
  launch.identity = make_replay_identity(config, source);
  if (config.step_count == 0) {
    // With a surcharge the result depends on the step count, so its default must not depend on the rank count.
    std::optional<std::uint64_t> stored_count = replay::read_resumed_step_count(config);
    if (!stored_count) stored_count = replay::infer_resumed_step_count(config, source);
    config.may_adopt_step_count = !stored_count && launch.node_count > 0;
    config.step_count = stored_count.value_or(
        source.choose_step_count(config.surcharge.is_enabled() ? std::nullopt : std::optional(launch.rank_count)));
  }
  replay::prepare_resumed_output(config, source);
  if (is_verified) {
    try {
      source.select_rank(config.step_count, 1, 0);
    } catch (const replay::InputError& error) {
      throw replay::InputError(fmt::format("--verify reads all events on this host, but {}", error.what()));
    }
  }
  if (std::filesystem::is_directory(input.trade_file)) {
    const replay::ShardReader shards(input.trade_file);
    const replay::ShardSelection& selection = shards.get_manifest().selection;
    const auto shard_count = static_cast<int>(shards.get_manifest().layout.shard_count);
    // Virtual nodes all have the same directory.
    if (selection.is_host_share() || launch.node_count > 0) launch.input_share_host_id = inspect_share(shards);
    if (selection.is_host_share())
      launch.input_layout = ShareLayout{shard_count, static_cast<int>(selection.host_count)};
    launch.input_copy_count = selection.is_host_share() ? static_cast<int>(selection.copy_count) : 0;
  }
}

// The ranks read a private copy, so the file may be a pipe, and a rank that restarts cannot find it changed.
std::vector<replay::BookRow> PreparedInput::prepare_opening_books(const ReplayInputOptions& options,
                                                                  const std::vector<std::string>& input_names,
                                                                  replay::InputConfig& config) {
  if (options.opening_path.empty()) return {};
  const replay::Schema& schema = options.files.schema;
  std::vector<replay::BookRow> books = replay::read_books_file(
      options.opening_path, schema.symbol_case, schema.decimal_separator, options.ignored_opening_columns);
  check_is_not_piped_closing_file(options, books);
  replay::adopt_composed_names(books, input_names);
  const std::string text = replay::format_books_file(books);
  replay::File& copy = opening_file_.emplace(replay::File::create_unnamed(std::filesystem::temp_directory_path()));
  copy.write_at(0, std::as_bytes(std::span(text)));
  config.opening_file = copy.get_descriptor_path();
  return books;
}

}  // namespace rankscan::cli
