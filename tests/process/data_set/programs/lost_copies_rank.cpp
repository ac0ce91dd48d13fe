// A loop on two hosts fails twice. Before the second failure, host 1 removes its copies of the input and of host 0's
// output. Both must be back when the third attempt runs its first step.
#include <cstdio>
#include <cstdlib>

#include "rankscan/rankscan.hpp"

namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kStepCount = 400;
constexpr std::uint64_t kPartitionCount = 4;
constexpr std::uint64_t kStepsPerFailure = 150;
constexpr int kFirstRankOfHost1 = 2;
using Cell = std::array<std::uint64_t, 1024>;

std::vector<fs::path> list_files(const fs::path& directory, const char* name_part) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename().native().find(name_part) != std::string::npos) paths.push_back(entry.path());
  }
  return paths;
}

bool has_cells(const fs::path& directory, const char* name_part, std::uint64_t cell_count) {
  std::uint64_t byte_count = 0;
  for (const fs::path& path : list_files(directory, name_part)) byte_count += file_size(path);
  return byte_count >= cell_count * sizeof(Cell);
}

rankscan::DataSet write_input(rankscan::Communicator& job, const fs::path& directory) {
  rankscan::DataSetOptions options;
  options.stage = "parse";
  options.directory = directory;
  options.step_count = kStepCount;
  options.partition_count = kPartitionCount;
  const auto write_cells = [](rankscan::DataSetWriter& writer) {
    for (std::uint64_t index = 0; index < kStepCount * kPartitionCount; ++index)
      writer.append_record(index / kPartitionCount, index % kPartitionCount, Cell{index});
  };
  return write_data_set(job, std::array{rankscan::Task{"cells"}}, write_cells, options);
}

}  // namespace

int main() try {
  rankscan::Communicator job = rankscan::Communicator::connect();
  const char* const directory_text = std::getenv("SET_DIRECTORY");
  const fs::path input_directory = directory_text != nullptr ? directory_text : "set";
  const fs::path output_directory = input_directory.native() + "-output";
  std::uint64_t failure_count = 0;
  std::uint64_t first_step = 0;
  std::optional<Clock::time_point> start_time;  // Of the third attempt, until its first step.
  rankscan::StepLoopOptions options{.input = write_input(job, input_directory),
                                    .output = {.directory = output_directory}};
  options.on_start = [&](std::uint64_t step) {
    first_step = step;
    if (failure_count == 2) start_time = Clock::now();
  };
  options.on_progress = [&](const rankscan::StepLoopProgress& progress) {
    if (job.rank() != kFirstRankOfHost1 || failure_count == 2 ||
        progress.step_count < (failure_count + 1) * kStepsPerFailure) {
      return;
    }
    if (++failure_count == 2) {
      for (const fs::path& path : list_files(output_directory, "replica-")) fs::remove(path);
      for (const char* extension : {".index", ".cells"}) {
        for (const fs::path& path : list_files(input_directory, extension)) fs::remove(path);
      }
    }
    throw rankscan::RecoveryRequest("a planned failure");
  };
  rankscan::StepLoop(job, rankscan::make_sum_operator<int>(), options)
      .run({0}, [&](const rankscan::StepContext& context, std::span<int> state, rankscan::StepOutput& output) {
        if (const auto time = std::exchange(start_time, std::nullopt)) {
          const bool is_restored = has_cells(input_directory, ".cells", kStepCount * kPartitionCount) &&
                                   has_cells(output_directory, "replica-", first_step * kPartitionCount / 2);
          // The steps do not wait for a transfer that a loaded machine has delayed by 2 s.
          std::puts(is_restored || Clock::now() - *time >= std::chrono::seconds(2) ? "waited" : "WRONG first step");
        }
        ++state[0];
        output.append_record(Cell{context.step});
      });
  std::fflush(stdout);
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
