// Usage: verification_rank DIRECTORY BOOK_COUNT STEP_COUNT PARTITION_COUNT FAULT FAULTY_HOST_MASK
// Replays generated events with a state file for each host, and verifies them after a fault. Host 0 prints the hosts'
// task counts of each stage, and the verdict.
#include <fmt/format.h>

#include <string>

#include "replay/replay_rules.hpp"
#include "replay/worker/verification.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kStepEventCount = 8000;
constexpr std::uint64_t kFaultyStep = 4;

void change_state(const std::string& fault, BoundaryStates& states, std::uint64_t rank) {
  const std::uint64_t partition = states.get_first_partition(rank);
  if (!states.is_own_boundary(partition) || !states.has_states(rank, {kFaultyStep, kFaultyStep + 2})) return;
  SequentialState state = states.read_state(rank, kFaultyStep);
  if (fault == "fees") state.snapshot.books[3][kFees] -= 1;
  if (fault == "count") ++state.snapshot.record_count;
  if (fault == "rate") state.is_surcharged[2].flip();
  if (fault == "swap") {
    states.add_state(partition, kFaultyStep + 1, std::exchange(state, states.read_state(rank, kFaultyStep + 1)));
  }
  states.add_state(partition, kFaultyStep, state);
}

void run_rank(std::span<char*> arguments) {
  Communicator communicator = Communicator::connect({.has_stages = true});
  const std::uint64_t step_count = std::stoull(arguments[3]);
  const ReplayConfig config{.input = {.event_count = step_count * kStepEventCount,
                                      .book_count = static_cast<std::uint32_t>(std::stoul(arguments[2])),
                                      .fee_rate = {25'000}},
                            .step_count = step_count,
                            .partition_count = std::stoull(arguments[4]),
                            .surcharge = {300 * kQuantityScale, {10'000}}};
  const int host = communicator.get_host_index();
  const std::string fault = (std::stoul(arguments[6]) >> host & 1U) != 0 ? arguments[5] : "";
  InputConfig kernel_input = config.input;
  if (fault == "kernel") ++kernel_input.fee_rate.numerator;
  ReplayRules rules(kernel_input, config.surcharge);
  const Partition partition = rules.get_source().make_partition(config.step_count, config.partition_count);
  // "full" keeps the states of about half of the steps.
  const std::uint64_t half_bytes = step_count * config.input.book_count * sizeof(AffineState) / 2;
  const std::uint64_t max_bytes = fault == "lost" ? 0 : fault == "full" ? half_bytes : BoundaryStates::kMaxHostBytes;
  const auto states = std::make_shared<BoundaryStates>(fmt::format("{}/{}", arguments[1], host), partition,
                                                       config.input.book_count, communicator.size(), max_bytes);
  std::optional<StateSamples> samples(std::in_place, partition, config.input.book_count, states);
  Snapshot result;
  const auto on_finish = [&](const StepLoopSummary& summary, std::span<const std::byte> carry) {
    result = make_snapshot(summary.step_count, summary.digest, carry);
  };
  InputFailureHandler input_handler(communicator);
  rules.run_loop(communicator,
                 {.step_count = config.step_count, .partition_count = config.partition_count, .on_finish = on_finish},
                 input_handler, samples);
  if (fault == "digest") ++result.digest;
  if (fault == "result") ++result.books[1][kCash];
  if (!fault.empty()) change_state(fault, *states, communicator.rank());
  std::string report;
  TaskOptions options;
  options.on_statistics = [&](const StageStatistics& statistics) {
    report += "tasks:";
    for (const HostStatistics& entry : statistics.hosts) report += fmt::format(" {}", entry.task_count);
    report += '\n';
  };
  const std::optional<std::string> difference =
      find_wrong_result(communicator, config, samples.value(), result, options);
  if (host == 0 && !report.empty()) fmt::print("{}{}\n", report, difference.value_or("confirmed"));
}

}  // namespace
}  // namespace rankscan::replay

int main(int argument_count, char** arguments) try {
  rankscan::replay::run_rank({arguments, static_cast<std::size_t>(argument_count)});
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "verification_rank: {}\n", error.what());
  return 1;
}
