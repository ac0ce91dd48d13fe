// Writes a data set, and runs a step loop on it. It compares every cell and the result with the sequential program's.
// Its settings are the environment variables SET_NAME.
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "process/data_set/programs/settings.hpp"
#include "rankscan/rankscan.hpp"
#include "simulation/random.hpp"

namespace {

using rankscan::test::get_text;

constexpr std::uint64_t kStepCount = 1500;
constexpr std::uint64_t kPartitionCount = 13;
constexpr std::uint64_t kStepsPerTask = 100;

struct Line {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;

  bool operator==(const Line&) const = default;
};

Line compose_lines(const Line& lower, const Line& upper) noexcept {
  return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset};
}

std::vector<Line> make_cell(std::uint64_t step, std::uint64_t partition) {
  static const std::uint64_t salt = std::stoull(get_text("SALT", "0"));
  rankscan::simulation::Random random(salt + step * kPartitionCount + partition);
  std::vector<Line> lines(random.draw_bits() % 60);
  for (Line& line : lines) line = {random.draw_bits() | 1U, random.draw_bits()};
  return lines;
}

rankscan::DataSet write_input(rankscan::Communicator& job) {
  if (!get_text("OPEN").empty()) return open_data_set(job, get_text("DIRECTORY")).value();
  const std::vector<rankscan::Task> tasks(kStepCount / kStepsPerTask, {.name = "steps"});
  rankscan::DataSetOptions options;
  options.stage = "parse";
  options.identity = {{"salt", get_text("SALT", "0")}};
  options.directory = get_text("DIRECTORY");
  options.resume = true;
  options.step_count = kStepCount;
  options.partition_count = kPartitionCount;
  options.copy_count = std::stoi(get_text("COPIES", "2"));
  const auto write_steps = [](rankscan::DataSetWriter& writer) {
    const std::uint64_t first_step = writer.get_context().task_index * kStepsPerTask;
    for (std::uint64_t step = first_step; step < first_step + kStepsPerTask; ++step) {
      for (std::uint64_t partition = 0; partition < kPartitionCount; ++partition) {
        for (const Line& line : make_cell(step, partition)) writer.append_record(step, partition, line);
      }
    }
  };
  return write_data_set(job, tasks, write_steps, options);
}

void run_loop(rankscan::Communicator& job, const rankscan::DataSet& input) {
  const std::filesystem::path control_directory = get_text("CONTROL");
  rankscan::OutputOptions output_options{.directory = get_text("DIRECTORY") + "-output",
                                         .resume = true,
                                         .allows_other_rank_count = !get_text("OTHER_RANK_COUNT").empty()};
  if (!get_text("DAY").empty()) output_options.identity = {{"day", get_text("DAY")}};
  bool has_reported = false;
  // With SET_GATE, the steps are slow until the file "gate" exists.
  bool is_slow = !get_text("GATE").empty();
  const auto on_progress = [&](const rankscan::StepLoopProgress& progress) {
    is_slow = is_slow && !std::filesystem::exists(control_directory / "gate");
    if (progress.step_count < 5 || job.rank() != 0 || std::exchange(has_reported, true)) return;
    std::ofstream(control_directory / "tasks", std::ios::app) << "steps 0 host=0 pid=0\n";
  };
  // With SET_OWN_READER, the loop has no input, and its step function reads the cells.
  std::optional<rankscan::DataSetReader> reader;
  if (!get_text("OWN_READER").empty()) reader = input.make_reader();
  rankscan::StepLoop loop(job, rankscan::make_operator("line", Line{}, &compose_lines, {.is_exact = true}),
                          {.step_count = reader ? kStepCount : 0,
                           .partition_count = reader ? kPartitionCount : std::stoull(get_text("PARTITIONS", "0")),
                           .input = reader ? std::nullopt : std::optional(input),
                           .output = output_options,
                           .on_start = [](std::uint64_t step) { std::fprintf(stderr, "first step %lu\n", step); },
                           .on_progress = on_progress});
  const auto result =
      loop.run({Line{.offset = get_text("LOCAL_INITIAL").empty() || job.rank() != 0 ? 0U : 1U}},
               [&](const rankscan::StepContext& context, std::span<Line> state, rankscan::StepOutput& output) {
                 const std::vector<Line> lines = make_cell(context.step, context.partition);
                 const auto cell = reader ? reader->read(context.step, context.partition) : context.input;
                 if (!std::ranges::equal(cell, std::as_bytes(std::span(lines)))) std::puts("WRONG cell");
                 for (const Line& line : lines) state[0] = compose_lines(state[0], line);
                 output.append_record(state[0].offset);
                 output.add_to_digest(state[0].offset);
                 if (is_slow && !context.is_prediction) std::this_thread::sleep_for(std::chrono::milliseconds(5));
               });
  Line expected;
  std::uint64_t expected_digest = 0;
  for (std::uint64_t index = 0; index < kStepCount * kPartitionCount; ++index) {
    for (const Line& line : make_cell(index / kPartitionCount, index % kPartitionCount)) {
      expected = compose_lines(expected, line);
    }
    expected_digest += expected.offset;
  }
  if (result.carry[0] != expected || result.digest != expected_digest) std::puts("WRONG result");
  if (job.rank() == 0) std::printf("fingerprint %016lx\n", result.digest);
}

}  // namespace

int main() try {
  rankscan::Communicator job = rankscan::Communicator::connect();
  const rankscan::DataSet input = write_input(job);
  run_loop(job, input);
  if (!get_text("SECOND_LOOP").empty()) run_loop(job, input);
  std::fflush(stdout);
  job.declare_job_complete();
} catch (const rankscan::Error& error) {
  std::printf("failed with %s: %s\n", get_code_name(error.status().code()).data(), error.what());
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
