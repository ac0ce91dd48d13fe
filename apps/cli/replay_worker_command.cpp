#include "cli/replay_worker_command.hpp"

#include <fmt/core.h>

#include <memory>

#include "cli/shard_service.hpp"
#include "cli/worker_job.hpp"
#include "common/worker_memory.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/shards/shard_format.hpp"
#include "replay/worker/replay_monitor.hpp"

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
  visit("--host-table", config.input.host_table);
  visit("--manifest", config.input.manifest_file);
  visit("--input-timeout-ns", config.input_timeout_ns);
  visit("--steps", config.step_count);
  visit("--adopt-steps", config.may_adopt_step_count);
  visit("--blocking", config.is_blocking);
  visit("--window", config.window);
  visit("--position-limit", config.surcharge.position_limit);
  visit("--surcharge-rate", config.surcharge.rate.numerator);
  visit("--output", config.output_directory);
  visit("--resume", config.is_resumed);
  visit("--checkpoint-interval-ns", config.checkpoint_interval_ns);
  visit("--io-timeout-ns", config.io_timeout_ns);
  visit("--output-copies", config.output_copy_count);
  visit("--verify", config.is_verified);
  visit("--closing", config.closing_path);
  visit("--launcher-id", config.launcher_id);
  visit("--monitor", options.monitor_path);
  visit("--report-on-each-host", options.reports_on_each_host);
}

}  // namespace

int launch_replay_workers(job::LaunchOptions launch, replay::ReplayWorkerOptions options) {
  replay::ReplayConfig& config = options.config;
  std::optional<launcher::HostService> shard_service;
  std::optional<apps::WorkerMemory> manifest_copy;
  if (launch.node_count > 0 && !config.input.trade_file.empty()) {
    // Another host may have the same events as shards, even if this one has them in one file.
    config.input_timeout_ns = job::get_recover_timeout(launch, true);
    if (std::filesystem::is_directory(config.input.trade_file)) {
      const replay::File manifest = replay::File::open_for_reading(replay::get_manifest_path(config.input.trade_file));
      const std::size_t byte_count = manifest.get_size();
      replay::read_exactly(manifest, 0, {manifest_copy.emplace(byte_count).get_address(), byte_count});
      config.input.manifest_file = manifest_copy->get_path();
      create_shard_service(config.input.trade_file, launch, shard_service);
      config.input.host_table = shard_service->get_table_path();
    }
  }
  std::vector<std::string> arguments;
  visit_fields(options, [&](const char* name, const auto& field) {
    if (const std::string value = fmt::format("{}", field); !value.empty()) {
      arguments.push_back(fmt::format("{}={}", name, value));
    }
  });
  // An agent does not inherit the launcher's mapping.
  std::optional<replay::ReplayMonitor> monitor;
  const auto get_monitor = [&]() -> replay::ReplayMonitor& {
    return monitor ? *monitor : monitor.emplace(options.monitor_path);
  };
  const auto read_summary = [&] {
    return replay::format_result_summary(get_monitor().read_summary().value_or(replay::ResultSummary{}));
  };
  const auto write_summary = [&](const std::string& text) {
    if (const auto summary = replay::parse_result_summary(text)) get_monitor().write_summary(*summary);
  };
  return launch_workers(launch, kReplayWorkerCommandName, std::move(arguments),
                        {shard_service ? &*shard_service : nullptr, read_summary, write_summary});
}

void add_replay_worker_command(CLI::App& app, int& exit_status) {
  auto options = std::make_shared<replay::ReplayWorkerOptions>();
  CLI::App* const command = add_worker_command(app, kReplayWorkerCommandName, exit_status,
                                               [options] { return replay::run_replay_worker(*options); });
  visit_fields(*options, [&](const char* name, auto& field) { command->add_option(name, field); });
}

}  // namespace rankscan::cli
