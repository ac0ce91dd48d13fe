// Reads one host's events as its ranks do in a replay, without the scan: a process for each rank reads a batch of steps
// ahead, and then the previous batch again. Run it under `time` and `taskset`, with a cold or a warm page cache.
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "base/rank_placement.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {
namespace {

struct ProbeOptions {
  InputConfig input{.host_count = 64};
  int rank_count = 4096;
  int host = 0;
  std::uint64_t step_count = 20'000;
  std::uint64_t batch_step_count = 256;
};

void read_rank_events(const ProbeOptions& options, int rank) {
  EventSource source(options.input);
  source.select_rank(options.step_count, options.rank_count, rank);
  const Partition partition = source.make_partition(options.step_count, options.rank_count);
  const auto read_batch = [&](std::uint64_t first_step) {
    const std::uint64_t end_step = std::min(first_step + options.batch_step_count, options.step_count);
    for (std::uint64_t step = first_step; step < end_step; ++step) {
      EventRange range = partition.get_range(step, rank);
      for (EventBlock block; range.begin < range.end; range.begin += block.event_count) {
        source.read_block(range, block);
        asm volatile("" : : "r"(&block) : "memory");  // Keeps the stores.
      }
    }
  };
  read_batch(0);
  for (std::uint64_t step = 0; step < options.step_count; step += options.batch_step_count) {
    read_batch(step + options.batch_step_count);
    read_batch(step);
  }
}

int run_probe(int argc, char** argv) {
  ProbeOptions options;
  CLI::App app("Reads one host's share of a binary trade file or of shards");
  app.add_option("PATH", options.input.trade_file)->required();
  app.add_option("--ranks", options.rank_count)->check(CLI::PositiveNumber);
  app.add_option("--nodes", options.input.host_count)->check(CLI::PositiveNumber);
  app.add_option("--node-rank", options.host);
  app.add_option("--steps", options.step_count)->check(CLI::PositiveNumber);
  app.add_option("--batch-steps", options.batch_step_count)->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);
  const auto host_count = static_cast<int>(options.input.host_count);
  for (int rank = get_block_start(options.rank_count, host_count, options.host);
       rank < get_block_start(options.rank_count, host_count, options.host + 1); ++rank) {
    const pid_t child = fork();
    if (child < 0) throw std::system_error(errno, std::generic_category(), "cannot fork");
    if (child == 0) {
      read_rank_events(options, rank);
      return EXIT_SUCCESS;
    }
  }
  bool has_failed = false;
  for (int status = 0; wait(&status) > 0;) has_failed = has_failed || status != 0;
  return has_failed ? EXIT_FAILURE : EXIT_SUCCESS;
}

}  // namespace
}  // namespace rankscan::replay

int main(int argc, char** argv) {
  try {
    return rankscan::replay::run_probe(argc, argv);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "input_probe: %s\n", error.what());
    return EXIT_FAILURE;
  }
}
