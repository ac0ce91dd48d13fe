// Times stages whose tasks do no work, and the writing and reading of cells. Run it with `rankscan run`. Host 0 prints
// the median and the greatest time of each kind of stage, and its own process's CPU time for each cell.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <ctime>
#include <functional>

#include "rankscan/rankscan.hpp"

namespace {

using rankscan::Communicator;
using rankscan::DataSet;

struct BenchmarkOptions {
  std::filesystem::path directory;
  int repeat_count = 5;
  std::size_t task_count = 3000;
  std::size_t summary_bytes = 32;
  std::size_t cell_task_count = 0;
  std::size_t cell_bytes = 450;
  std::uint64_t steps_per_task = 7;
  std::uint64_t partition_count = 4096;
  bool is_temporary = false;
};

class StageBenchmark {
 public:
  StageBenchmark(Communicator& job, const BenchmarkOptions& options)
      : job_(job), options_(options), directory_(options.directory / fmt::format("host-{}", job.get_host_index())) {}

  void time_empty_stages(const std::string& scope, bool is_printed) {
    const std::vector<rankscan::Task> tasks(options_.task_count);
    time_stage(scope + "empty tasks", is_printed, [&](const std::string& name) {
      run_tasks(job_, tasks, [&](const auto&) { return std::vector<std::byte>(options_.summary_bytes); },
                {.stage = name});
    });
    time_stage(scope + "small temporary set", is_printed, [&](const std::string& name) {
      const auto write_task = [](rankscan::DataSetWriter& writer) {
        writer.append_record(0, writer.get_context().task_index, std::uint64_t{1});
      };
      write_data_set(job_, std::vector<rankscan::Task>(128), write_task, make_set_options(name, 1, 128, true)).remove();
    });
  }

  void time_cells(bool is_printed) {
    const std::uint64_t step_count = options_.cell_task_count * options_.steps_per_task;
    const double cell_count = static_cast<double>(step_count * options_.partition_count) / job_.get_host_count();
    std::optional<DataSet> set;
    time_stage("write cells", is_printed, cell_count, [&](const std::string& name) {
      if (set) set->remove();
      set = write_data_set(job_, std::vector<rankscan::Task>(options_.cell_task_count),
                           std::bind_front(&StageBenchmark::write_cells, this),
                           make_set_options(name, step_count, options_.partition_count, options_.is_temporary));
    });
    const auto read_partition = [&](const rankscan::TaskContext& context) {
      rankscan::DataSetReader reader = set->make_reader();
      for (std::uint64_t step = 0; step < step_count; ++step) {
        if (reader.read(step, context.task_index).size() != options_.cell_bytes) throw std::runtime_error("wrong cell");
        reader.release_steps_before(step);
      }
      return std::vector<std::byte>();
    };
    const auto get_locality = [&](std::size_t partition) {
      return set->is_local(partition) ? rankscan::TaskLocality::kAvailable : rankscan::TaskLocality::kUnavailable;
    };
    time_stage("read cells", is_printed, cell_count, [&](const std::string& name) {
      run_tasks(job_, std::vector<rankscan::Task>(options_.partition_count), read_partition,
                {.stage = name, .get_locality = get_locality});
    });
    set.value().remove();
  }

 private:
  using StageFunction = std::function<void(const std::string& name)>;

  [[nodiscard]] rankscan::DataSetOptions make_set_options(const std::string& name, std::uint64_t step_count,
                                                          std::uint64_t partition_count, bool is_temporary) const {
    rankscan::DataSetOptions options{{.stage = name, .identity = {{"stage", name}}}};
    options.directory = directory_ / name;
    options.step_count = step_count;
    options.partition_count = partition_count;
    options.is_durable = !is_temporary;
    options.copy_count = is_temporary ? 1 : 2;
    return options;
  }

  void write_cells(rankscan::DataSetWriter& writer) const {
    const std::vector<std::byte> cell(options_.cell_bytes, std::byte{1});
    const std::uint64_t first_step = writer.get_context().task_index * options_.steps_per_task;
    for (std::uint64_t step = first_step; step < first_step + options_.steps_per_task; ++step) {
      for (std::uint64_t partition = 0; partition < options_.partition_count; ++partition) {
        writer.append(step, partition, cell);
      }
    }
  }

  void time_stage(const std::string& label, bool is_printed, const StageFunction& run_stage) const {
    time_stage(label, is_printed, 0, run_stage);
  }

  void time_stage(const std::string& label, bool is_printed, double cell_count, const StageFunction& run_stage) const {
    std::vector<double> times_ms;
    const std::clock_t start_clock = std::clock();
    for (int index = 0; index < options_.repeat_count; ++index) {
      const auto start_time = std::chrono::steady_clock::now();
      run_stage(fmt::format("{} {}", label, index));
      times_ms.push_back(
          std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - start_time).count());
    }
    const double cpu_ms =
        1e3 * static_cast<double>(std::clock() - start_clock) / CLOCKS_PER_SEC / options_.repeat_count;
    std::ranges::sort(times_ms);
    if (!is_printed) return;
    fmt::print("{}: median {:.1f} ms, greatest {:.1f} ms, CPU {:.1f} ms{}\n", label, times_ms[times_ms.size() / 2],
               times_ms.back(), cpu_ms,
               cell_count > 0 ? fmt::format(", {:.0f} ns a cell", 1e6 * cpu_ms / cell_count) : "");
  }

  Communicator& job_;
  const BenchmarkOptions& options_;
  std::filesystem::path directory_;
};

}  // namespace

int main(int argc, char** argv) try {
  BenchmarkOptions options;
  CLI::App app("Times the fixed costs of stages, and the cells of a data set");
  app.add_option("DIRECTORY", options.directory, "Each host uses a subdirectory")->required();
  app.add_option("--repeats", options.repeat_count)->check(CLI::PositiveNumber);
  app.add_option("--tasks", options.task_count, "Of a stage of empty tasks; 0 skips the short stages");
  app.add_option("--summary-bytes", options.summary_bytes);
  app.add_option("--cell-tasks", options.cell_task_count, "The tasks that write cells; 0 skips the cells");
  app.add_option("--cell-bytes", options.cell_bytes)->check(CLI::PositiveNumber);
  app.add_option("--steps-per-task", options.steps_per_task)->check(CLI::PositiveNumber);
  app.add_option("--partitions", options.partition_count)->check(CLI::PositiveNumber);
  app.add_flag("--temporary", options.is_temporary, "The cells have one copy, and are not synchronised");
  CLI11_PARSE(app, argc, argv);
  Communicator job = Communicator::connect();
  StageBenchmark benchmark(job, options);
  if (options.task_count > 0) benchmark.time_empty_stages("all ranks, ", job.rank() == 0);
  run_on_leaders(job, {.stage = "leaders"}, [&] {
    if (options.task_count > 0) benchmark.time_empty_stages("leaders, ", job.get_host_index() == 0);
    if (options.cell_task_count > 0) benchmark.time_cells(job.get_host_index() == 0);
    return rankscan::LeaderResult();
  });
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return EXIT_FAILURE;
}
