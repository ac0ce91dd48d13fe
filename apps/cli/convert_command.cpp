#include "cli/convert_command.hpp"

#include <fmt/format.h>

#include <csignal>
#include <cstdlib>
#include <memory>
#include <string>

#include "cli/input_options.hpp"
#include "cli/integer_range.hpp"
#include "cli/launch_options.hpp"
#include "cli/shard_conversion.hpp"
#include "replay/event_source.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/input/conversion.hpp"
#include "replay/input/resolved_input.hpp"
#include "system/process_info.hpp"

namespace rankscan::cli {
namespace {

constexpr int kMaxCopyCount = 16;

struct ConvertOptions {
  std::vector<std::string> paths;  // The inputs, and then the output.
  std::string list_path;
  replay::TradeInput files;
  replay::InputConfig generated;
  ShardOptions shards;
  // Its rank count is that of the replay, or 0 for a binary trade file.
  LaunchOptions launch{.rank_count = 0, .is_idempotent = true};
};

void print_summary(const replay::EventTotals& totals) {
  fmt::print("events: {}, books: {}, fingerprint: {:016x}\n", totals.event_count, totals.book_count,
             totals.fingerprint);
}

replay::EventSummary convert_to_file(const ConvertOptions& options, const std::string& output_path) {
  if (!options.files.paths.empty()) {
    return replay::write_trade_file(std::bind_front(replay::read_trade_input, options.files), output_path);
  }
  const auto produce_batches = [&](const replay::BatchSink& sink) {
    const auto reader = replay::open_event_reader(options.generated);
    reader->copy_batches({0, options.generated.event_count}, sink);
    return reader->read_metadata();
  };
  return replay::write_trade_file(produce_batches, output_path);
}

int run_conversion(ConvertOptions options, bool is_generated) {
  if ((is_generated || !options.list_path.empty()) != (options.paths.size() == 1)) {
    throw CLI::ValidationError("PATH",
                               "expected INPUT... OUTPUT, --trades-from FILE OUTPUT or --generate COUNT OUTPUT");
  }
  options.files.paths.assign(options.paths.begin(), options.paths.end() - 1);
  if (!options.list_path.empty()) options.files.paths = replay::read_path_list(options.list_path);
  if (is_generated) {
    const replay::InputConfig& generated = options.generated;
    replay::check_event_count(generated.event_count, options.files.expected_event_count);
    options.shards.generated = {generated.event_count, generated.seed, generated.book_count};
  }
  // A write past the file size limit then fails with an error, and the incomplete output is removed.
  std::signal(SIGXFSZ, SIG_IGN);
  options.shards.directory = options.paths.back();
  options.shards.partition_count = options.launch.rank_count;
  if (options.launch.node_count == 0 && options.launch.virtual_node_count == 0) {
    options.files.limits.thread_count = options.launch.core_count;
    print_summary(options.launch.rank_count == 0 ? convert_to_file(options, options.paths.back()).get_totals()
                                                 : convert_to_shards(options.files, options.shards));
    return EXIT_SUCCESS;
  }
  if (!is_generated && options.list_path.empty()) require_all_hosts_by_default(options.launch);
  const int exit_status = launch_conversion(options.files, options.shards, options.launch);
  // A spare that has had no rank has no shards.
  if (exit_status == EXIT_SUCCESS && DataSet::is_committed(options.shards.directory)) {
    print_summary(replay::describe_event_set(DataSet::open_local(options.shards.directory)).totals);
  }
  return exit_status;
}

void add_shard_options(CLI::App& command, ConvertOptions& options) {
  add_launch_options(command, options.launch);
  command.remove_option(command.get_option("--local-ranks"));  // Each host has one rank, which runs threads.
  CLI::Option* const ranks = command.get_option("--ranks")->required(false)->group("Shards");
  ranks->description("Write a directory with a shard for each of this many ranks of the replay");
  for (const char* const name : {"--nodes", "--virtual-nodes"}) command.get_option(name)->needs(ranks);
  command.option_defaults()->group("Shards");
  command
      .add_option("--steps", options.shards.step_count,
                  "The number of steps of the replay; by default one for 150,000 events, and fewer for over 256 books")
      ->transform(make_integer_range(std::uint64_t{1}, replay::kMaxStepCount))
      ->needs(ranks);
  command
      .add_option("--copies", options.shards.copy_count,
                  "Number of machines that store each shard, or all if there are fewer. Without this option, 2 suffice "
                  "if the job loses the others")
      ->each([&options](const std::string& /*value*/) { options.shards.min_copy_count = 0; })
      ->transform(make_integer_range(1, kMaxCopyCount))
      ->capture_default_str()
      ->needs(ranks);
  command
      .add_option("--job-name", options.shards.job_name,
                  "Tells this conversion from an earlier one of files with the same names")
      ->needs("--nodes");
}

}  // namespace

void add_convert_command(CLI::App& app, int& exit_status) {
  const auto options = std::make_shared<ConvertOptions>();
  CLI::App* const command =
      app.add_subcommand("convert", "Convert trade files or generated events to a binary trade file or to shards");
  command
      ->add_option(
          "PATH", options->paths,
          "The inputs in order (CSV, plain, gzip or zstd; Parquet; or binary), then the output, which must not "
          "exist")
      ->required();
  add_event_options(*command, *command, options->generated, options->files);
  command->add_option("--trades-from", options->list_path, "A file that lists the inputs, one in each line")
      ->type_name("FILE")
      ->excludes("--generate");
  add_shard_options(*command, *options);
  command->callback(
      [options, command, &exit_status] { exit_status = run_conversion(*options, command->count("--generate") > 0); });
}

}  // namespace rankscan::cli
