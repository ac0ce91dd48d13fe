#include "cli/replay_worker_command.hpp"

#include <fmt/core.h>

#include <memory>

#include "cli/migration/stored_run.hpp"
#include "cli/replay_extensions.hpp"
#include "cli/worker_job.hpp"
#include "replay/worker/replay_monitor.hpp"
#include "system/file.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::cli {
namespace {

// Calls visit(name, field) for each field, so that one list defines both the command line and its parser.
template <typename Options, typename Visitor>
void visit_fields(Options& options, Visitor&& visit) {
  auto& config = options.config;
  visit("--trades", config.input.trade_file);
  visit("--events", config.input.event_count);
  visit("--seed", config.input.seed);
  visit("--books", config.input.book_count);
  visit("--fee-rate", config.input.fee_rate.numerator);
  visit("--opening", config.input.opening_file);
  visit("--hosts", config.input.host_count);
  visit("--input-id", config.input.input_id);
  visit("--fingerprint", config.input.fingerprint_alias.current);
  visit("--chained-fingerprint", config.input.fingerprint_alias.chained);
  visit("--cache", config.input.cache_path);
  visit("--input-form", config.input_form);
  visit("--trade-input", config.trade_input_file);
  visit("--manifest", config.manifest_file);
  visit("--work-directory", config.work_directory);
  visit("--steps", config.step_count);
  visit("--partitions", config.partition_count);
  visit("--fit-timeout", config.fits_timeout);
  visit("--blocking", config.is_blocking);
  visit("--window", config.window);
  visit("--position-limit", config.surcharge.position_limit);
  visit("--surcharge-rate", config.surcharge.rate.numerator);
  visit("--output", config.output_directory);
  visit("--resume", config.is_resumed);
  visit("--checkpoint-interval-ns", config.checkpoint_interval_ns);
  visit("--io-timeout-ns", config.io_timeout_ns);
  visit("--output-copies", config.output_copy_count);
  visit("--export", config.export_directory);
  visit("--export-format", config.export_format);
  visit("--encoder-version", config.encoder_version);
  visit("--mean-machine-ranks", config.mean_machine_rank_count);
  visit("--stored-steps", config.stored_run.step_count);
  visit("--saved-steps", config.stored_run.saved_step_count);
  visit("--stored-identity", config.stored_run.identity_file);
  visit("--output-is-absent", config.stored_run.is_absent);
  visit("--has-run", config.stored_run.has_run);
  visit("--has-event-set", config.stored_run.has_event_set);
  visit("--event-identity", config.stored_run.event_identity_hash);
  visit("--machine-ranks", config.machine.rank_count);
  visit("--takeover-ranks", config.machine.takeover_rank_count);
  visit("--machine-cores", config.machine.core_count);
  visit("--machine-hosts", config.machine.host_count);
  visit("--spare", config.is_spare);
  visit("--available-memory", config.available_memory_bytes);
  visit("--opening-name", config.opening_name);
  visit("--verify", config.is_verified);
  visit("--closing", config.closing_path);
  visit("--launcher-id", config.launcher_id);
  visit("--monitor", options.monitor_path);
  visit("--notices", options.notice_path);
}

template <typename Field>
std::string format_field(const Field& field) {
  if constexpr (std::is_enum_v<Field>) {
    return std::to_string(static_cast<int>(field));
  } else {
    return fmt::format("{}", field);
  }
}

}  // namespace

int launch_replay_workers(const job::LaunchOptions& launch, const replay::ReplayWorkerOptions& options,
                          agent::FailureReporter report_failure) {
  std::vector<std::string> arguments;
  visit_fields(options, [&](const char* name, const auto& field) {
    if (const std::string value = format_field(field); !value.empty()) {
      arguments.push_back(fmt::format("{}={}", name, value));
    }
  });
  agent::JobExtensions extensions = make_summary_extensions(options.monitor_path);
  extensions.read_error = make_error_reader(options.monitor_path);
  extensions.report_failure = std::move(report_failure);
  if (!options.notice_path.empty()) {
    // The agent keeps it in memory, because the disk of that file may fail or block later.
    const std::string& path = options.config.trade_input_file;
    replay::TradeInput input = path.empty() ? replay::TradeInput() : replay::decode_trade_input(read_whole_file(path));
    replay::ReplayConfig idle_config = options.config;
    idle_config.is_spare = true;  // A host without ranks only warns.
    const auto on_book_count = [monitor_path = options.monitor_path, idle_config](std::uint64_t book_count) {
      replay::ReplayMonitor(monitor_path).check_book_count(book_count, idle_config);
    };
    extensions.notices =
        make_notice_handlers(options.notice_path, std::move(input), options.config.io_timeout_ns, on_book_count);
  }
  const replay::ReplayConfig& config = options.config;
  extensions.read_max_rank_count = make_rank_limit_reader(options.monitor_path, config);
  if (config.input_form != replay::InputForm::kDirect || !config.output_directory.empty()) {
    extensions.rank_descriptor_count = count_stage_descriptors(launch);
  }
  return launch_workers(launch, kReplayWorkerCommandName, std::move(arguments), extensions);
}

void add_replay_worker_command(CLI::App& app, int& exit_status) {
  auto options = std::make_shared<replay::ReplayWorkerOptions>();
  options->check_finished_output = replay::check_finished_output;
  options->encode_run_identity = replay::encode_run_identity;
  options->check_stored_identity = replay::check_stored_identity;
  CLI::App* const command = add_worker_command(app, kReplayWorkerCommandName, exit_status, [options] {
    set_io_timeout(std::chrono::nanoseconds(options->config.io_timeout_ns));
    return replay::run_replay_worker(*options);
  });
  visit_fields(*options, [&](const char* name, auto& field) { command->add_option(name, field); });
}

}  // namespace rankscan::cli
