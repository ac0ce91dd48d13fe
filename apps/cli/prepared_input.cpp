#include "cli/prepared_input.hpp"

#include <fmt/core.h>

#include <filesystem>

#include "base/rank_placement.hpp"
#include "cli/input_options.hpp"
#include "cli/migration/stored_run.hpp"
#include "cli/replay_identity.hpp"
#include "launcher/launch_requirements.hpp"
#include "rankscan/data_set.hpp"
#include "replay/event_source.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/closing_destination.hpp"
#include "replay/input_check.hpp"
#include "replay/job_size.hpp"
#include "replay/migration/legacy_shards.hpp"

namespace rankscan::cli {
namespace {

using replay::InputForm;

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

// All hosts must choose the same timeout, so it depends on the mean share of the ranks, and not on this host's own.
void describe_machine(const LaunchOptions& launch, replay::ReplayConfig& config) {
  const std::uint64_t machine_count = std::max(1, launch.node_count);
  config.input.host_count = launch.get_host_count();
  config.fits_timeout = launch.timeout_ns == 0;
  config.mean_machine_rank_count = (launch.rank_count + machine_count - 1) / machine_count;
  const int rank_count =
      launch.local_rank_count != 0 ? launch.local_rank_count : static_cast<int>(config.mean_machine_rank_count);
  const bool may_take_over = !launch.is_spare && job::apply_relocation_defaults(launch).takeover_after_ns != kNever;
  config.machine.rank_count = rank_count;
  config.machine.takeover_rank_count =
      may_take_over ? count_ranks_after_takeover(launch.node_count, launch.rank_count, rank_count) - rank_count : 0;
  config.machine.core_count = launcher::count_host_cores(launch);
  config.machine.host_count = std::max(1, launch.virtual_node_count);
  config.is_spare = launch.is_spare;
  config.available_memory_bytes = replay::read_available_memory();
}

}  // namespace

void add_replay_input_options(CLI::App& command, ReplayInputOptions& options, replay::InputConfig& config) {
  CLI::Option_group* const source = command.add_option_group("Input", "Exactly one of these");
  source->require_option(1);
  source
      ->add_option("--trades", options.files.paths,
                   "Trade files in order (CSV or binary; plain, gzip or zstd), or a directory of shards")
      ->type_name("PATH");
  source
      ->add_option_function<std::string>(
          "--trades-from",
          [&options](const std::string& path) {
            options.files.paths = replay::read_path_list(path);
            options.has_path_list = true;
          },
          "A file that lists the paths of --trades, one in each line")
      ->type_name("FILE");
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

PreparedInput::PreparedInput(const ReplayInputOptions& options, LaunchOptions& launch, replay::ReplayConfig& config) {
  check_output_paths(options, launch);
  replay::InputConfig& input = config.input;
  const bool is_generated = options.files.paths.empty();
  const char* const default_fee_bps = is_generated ? kGeneratedFeeBps : "0";
  input.fee_rate = replay::parse_fee_bps(options.fee_bps.empty() ? default_fee_bps : options.fee_bps);
  if (!options.position_limit.empty()) {
    config.surcharge = replay::parse_surcharge(options.position_limit, options.surcharge_bps, input.fee_rate);
  }
  if (is_generated) {
    replay::check_event_count(input.event_count, options.files.expected_event_count);
  } else {
    prepare_trades(options.files, config);
  }
  config.opening_name = options.opening_path;
  const std::size_t opening_book_count = prepare_opening_books(options, input);
  describe_machine(launch, config);

  std::optional<replay::EventSource> source;
  if (is_generated || input.input_id != 0) source.emplace(input);
  if (config.input_form == InputForm::kDirect) {
    replay::check_input_against_books(*source, options.files.schema, options.opening_path,
                                      {0, source->get_event_count()});
  }
  config.min_book_count = source ? source->get_book_count() : opening_book_count;
  replay::check_job_memory(config.min_book_count, config.machine, config.available_memory_bytes);
  launch.identity = make_replay_identity(config, delivered_files_ ? delivered_files_->get_input() : options.files,
                                         source ? &*source : nullptr);
  prepare_stored_run(config, launch.rank_count, source.has_value());
  // A stored run refuses other events.
  if (delivered_files_ && !options.has_path_list && !config.stored_run.has_run) require_all_hosts_by_default(launch);
  input.cache_path = shared_files_.emplace_back(File::create_in_memory("the ranks' cache")).get_descriptor_path();
}

void PreparedInput::prepare_trades(const replay::TradeInput& files, replay::ReplayConfig& config) {
  replay::InputConfig& input = config.input;
  if (replay::is_stored_input(files)) {
    const std::filesystem::path path = std::filesystem::canonical(files.paths.front());
    input.trade_file = path;
    const bool is_directory = std::filesystem::is_directory(path);
    const bool is_legacy = is_directory && std::filesystem::exists(replay::get_manifest_path(path));
    // Other hosts may have the shards that a directory lacks, even all of them.
    if (!is_directory || is_legacy || DataSet::is_committed(path)) {
      input.input_id = replay::get_input_id(replay::check_stored_input(files));
    }
    if (!is_directory) return;
    config.input_form = is_legacy ? InputForm::kLegacyShards : InputForm::kShards;
    if (is_legacy) config.manifest_file = share_with_ranks(read_whole_file(replay::get_manifest_path(path)));
  } else {
    config.input_form = InputForm::kDeliveredFiles;
    delivered_files_.emplace(files);
  }
  config.trade_input_file =
      share_with_ranks(replay::encode_trade_input(delivered_files_ ? delivered_files_->get_input() : files));
  config.work_directory =
      config.output_directory.empty() ? work_directory_.emplace().get_path().string() : config.output_directory;
}

// The ranks read a private copy, so the file may be a pipe, and a rank that restarts cannot find it changed.
std::size_t PreparedInput::prepare_opening_books(const ReplayInputOptions& options, replay::InputConfig& config) {
  if (options.opening_path.empty()) return 0;
  const replay::Schema& schema = options.files.schema;
  const std::vector<replay::BookRow> books = replay::read_books_file(
      options.opening_path, {schema.symbol_case, schema.decimal_separator, schema.date_layout,
                             options.ignored_opening_columns, schema.null_markers, schema.allows_missing_line_end});
  check_is_not_piped_closing_file(options, books);
  const std::string text = replay::format_books_file(books);
  config.opening_file = share_with_ranks(std::as_bytes(std::span(text)));
  return books.size();
}

void PreparedInput::prepare_stored_run(replay::ReplayConfig& config, std::uint64_t rank_count, bool are_events_known) {
  replay::ReplayConfig local = config;
  if (config.input_form == InputForm::kDeliveredFiles) {
    const replay::DirectoryContent content = replay::inspect_directory_content(config);
    config.stored_run = {.is_absent = content.is_absent,
                         .has_run = content.has_run,
                         .has_event_set = content.has_event_set,
                         .event_identity_hash = content.event_identity_hash};
    // Only the events tell how to continue a run of an earlier release, all of whose hosts have had all files.
    const bool converts = config.is_resumed && content.needs_conversion &&
                          std::ranges::all_of(delivered_files_->get_input().paths,
                                              [](const std::string& path) { return std::filesystem::exists(path); });
    if (content.has_event_set) local.input.trade_file = config.get_event_set_directory();
    if (converts) local.input = make_local_input(config);
    are_events_known = converts || (content.has_run && content.has_event_set &&
                                    content.event_identity_hash != replay::kAmbiguousIdentityHash);
  }
  std::optional<replay::ResumedRun> run = replay::read_resumed_run(config);
  if (config.is_resumed && are_events_known) {
    config.input.fingerprint_alias = replay::find_fingerprint_alias(local, replay::EventSource(local.input));
    local.input.fingerprint_alias = config.input.fingerprint_alias;
    const replay::EventSource source(local.input);
    if (!run && config.step_count == 0) run = replay::infer_resumed_run(local, source);
    if (local.step_count == 0 && run) local.step_count = run->step_count;
    if (local.step_count == 0) {
      local.step_count = source.get_reader().get_stored_step_count().value_or(
          replay::choose_default_step_count(config.surcharge, source.get_event_count(), source.get_book_count(),
                                            config.partition_count != 0 ? config.partition_count : rank_count));
    }
    replay::prepare_resumed_output(local, source);
  }
  if (!run) return;
  config.stored_run.step_count = run->step_count;
  config.stored_run.saved_step_count = run->saved_step_count;
  config.stored_run.identity_file = share_with_ranks(run->identity);
}

replay::InputConfig PreparedInput::make_local_input(const replay::ReplayConfig& config) {
  replay::InputConfig input = config.input;
  if (!delivered_files_) return input;
  if (!converted_files_) converted_files_.emplace(delivered_files_->get_input());
  input.trade_file = converted_files_->get_path();
  return input;
}

std::string PreparedInput::share_with_ranks(Bytes bytes) {
  File& file = shared_files_.emplace_back(File::create_unnamed(std::filesystem::temp_directory_path()));
  file.write_at(0, bytes);
  return file.get_descriptor_path();
}

}  // namespace rankscan::cli
