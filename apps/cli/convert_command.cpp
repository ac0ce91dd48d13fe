#include "cli/convert_command.hpp"

#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <string>

#include "cli/input_options.hpp"
#include "cli/integer_range.hpp"
#include "replay/event_source.hpp"
#include "replay/input/conversion.hpp"
#include "replay/input/shards/shard_format.hpp"
#include "system/process_info.hpp"

namespace rankscan::cli {
namespace {

struct ConvertOptions {
  replay::TradeInput files;  // The parser appends the output to its paths.
  replay::InputConfig generated;
  replay::ShardOptions shards{.rank_count = 0};  // A rank count of 0 selects a binary trade file.
};

void check_usage(const ConvertOptions& options, bool is_generated) {
  if (is_generated != (options.files.paths.size() == 1)) {
    throw CLI::ValidationError("PATH", "expected INPUT... OUTPUT, or --generate COUNT OUTPUT");
  }
  const replay::ShardOptions& shards = options.shards;
  if (shards.rank_count != 0 && shards.host_count > shards.rank_count) {
    throw CLI::ValidationError("--nodes", fmt::format("{} exceeds --ranks {}", shards.host_count, shards.rank_count));
  }
  if (shards.host && *shards.host >= shards.host_count) {
    throw CLI::ValidationError("--node-rank",
                               fmt::format("{} is not below --nodes {}", *shards.host, shards.host_count));
  }
}

replay::EventSummary convert_generated_events(const ConvertOptions& options, const std::string& output_path) {
  replay::check_event_count(options.generated.event_count, options.files.expected_event_count);
  const auto open_reader = [&] { return replay::open_event_reader(options.generated); };
  if (options.shards.rank_count != 0) {
    return replay::write_shards(open_reader, options.shards, output_path);
  }
  const auto produce_batches = [&](const replay::BatchSink& sink) {
    const auto reader = open_reader();
    reader->copy_batches({0, options.generated.event_count}, sink);
    return reader->read_metadata();
  };
  return replay::write_trade_file(produce_batches, output_path);
}

replay::EventSummary convert_events(ConvertOptions options) {
  const std::string output_path = options.files.paths.back();
  options.files.paths.pop_back();
  if (options.files.paths.empty()) {
    return convert_generated_events(options, output_path);
  }
  return options.shards.rank_count != 0
             ? replay::convert_to_shards(options.files, options.shards, output_path)
             : replay::write_trade_file(std::bind_front(replay::read_trade_input, options.files), output_path);
}

void add_shard_options(CLI::App& command, replay::ShardOptions& shards) {
  command.option_defaults()->group("Shards");
  CLI::Option* const ranks =
      command.add_option("-n,--ranks", shards.rank_count, "Write a directory with a shard for each of this many ranks")
          ->transform(make_integer_range(1U, replay::kMaxShardCount));
  command
      .add_option("--steps", shards.step_count, "The number of steps of the replay; by default one for 150,000 events")
      ->transform(make_integer_range(std::uint64_t{1}, replay::kMaxStepCount))
      ->needs(ranks);
  CLI::Option* const nodes = command
                                 .add_option("--nodes", shards.host_count,
                                             "Number of machines; each gets its ranks' shards and copies of others")
                                 ->transform(make_integer_range(1U, replay::kMaxShardCount))
                                 ->needs(ranks);
  command
      .add_option("--node-rank", shards.host, "Write only this machine's shards, instead of a subdirectory for each")
      ->transform(make_integer_range(0U, replay::kMaxShardCount))
      ->needs(nodes);
  command
      .add_option("--copies", shards.copy_count, "Number of machines that store each shard, or all if there are fewer")
      ->transform(make_integer_range(1U, replay::kMaxCopyCount))
      ->capture_default_str()
      ->needs(nodes);
}

}  // namespace

void add_convert_command(CLI::App& app) {
  const auto options = std::make_shared<ConvertOptions>();
  CLI::App* const command =
      app.add_subcommand("convert", "Convert trade files or generated events to a binary trade file or to shards");
  command
      ->add_option("PATH", options->files.paths,
                   "The inputs in order (CSV or binary; plain, gzip or zstd), then the output, which must not exist")
      ->required();
  add_event_options(*command, *command, options->generated, options->files);
  add_shard_options(*command, options->shards);
  command->callback([options, command] {
    check_usage(*options, command->count("--generate") > 0);
    // A write past the file size limit then fails with an error, and the incomplete output is removed.
    std::signal(SIGXFSZ, SIG_IGN);
    raise_descriptor_limit(0, "the shards");
    const replay::EventSummary summary = convert_events(*options);
    fmt::print("events: {}, books: {}, fingerprint: {:016x}\n", summary.event_count, summary.book_names.size(),
               summary.fingerprint);
  });
}

}  // namespace rankscan::cli
