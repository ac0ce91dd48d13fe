// Passes through every kind of stage and loop, with one copy of its input files, its data sets and its output. Each
// callback, and each gap between two calls of the library, is a point at which the test can signal a host.
//
// Its settings are the environment variables SET_NAME:
// - PREPARE: It only writes the data set "given".
// - POINT_HOST, POINT: That host creates the file "reached" at the point with this index, or at the first one with this
//   name, and then waits for the file "signalled".
// The last stage waits for the file "gate", and then reads all data sets again.
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <thread>

#include "process/data_set/programs/settings.hpp"
#include "rankscan/rankscan.hpp"

namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using rankscan::Communicator;
using rankscan::DataSet;
using rankscan::TaskContext;
using rankscan::test::get_text;
using Bytes = std::vector<std::byte>;

constexpr std::uint64_t kStepCount = 3;
constexpr std::uint64_t kPartitionCount = 6;
// The coordinator collects drain requests for 0.5 s, so the ranks then get the request at the point.
constexpr std::chrono::milliseconds kPointDuration{800};

fs::path get_control_path(const std::string& name) { return fs::path(get_text("CONTROL")) / name; }
fs::path get_host_path(const std::string& name) { return fs::path(get_text("DIRECTORY")).replace_filename(name); }

void pass_point(const std::string& name) {
  if (get_text("POINT_HOST") != get_text("HOST")) return;
  const int counter = ::open(get_control_path("points").c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  const bool is_counted = ::write(counter, ".", 1) == 1;
  const off_t index = ::lseek(counter, 0, SEEK_CUR) - 1;
  ::close(counter);
  if (!is_counted || (get_text("POINT") != std::to_string(index) && get_text("POINT") != name)) return;
  if (!fs::create_directory(get_control_path("reached"))) return;
  std::fprintf(stderr, "point %ld is %s\n", index, name.c_str());
  while (!fs::exists(get_control_path("signalled"))) std::this_thread::sleep_for(2ms);
  std::this_thread::sleep_for(kPointDuration);
}

std::vector<rankscan::Task> list_tasks() {
  std::vector<rankscan::Task> tasks(kPartitionCount);
  for (std::size_t index = 0; index < tasks.size(); ++index) tasks[index].name = "file-" + std::to_string(index);
  return tasks;
}

rankscan::TaskOptions make_task_options(const std::string& stage, bool reads_files) {
  rankscan::TaskOptions options{.stage = stage, .thread_count = 1};
  if (reads_files) {
    options.get_locality = [stage](std::size_t index) {
      if (index == 0) pass_point(stage + " locality");
      return fs::exists(get_host_path(list_tasks()[index].name)) ? rankscan::TaskLocality::kAvailable
                                                                 : rankscan::TaskLocality::kUnavailable;
    };
  }
  options.on_statistics = [stage](const rankscan::StageStatistics&) { pass_point(stage + " end"); };
  return options;
}

// Each cell has one value: `get_base(partition)` plus its index.
DataSet write_set(Communicator& job, const std::string& name, bool reads_files,
                  const std::function<std::uint64_t(std::uint64_t)>& get_base) {
  rankscan::DataSetOptions options{make_task_options(name, reads_files)};
  options.directory = get_host_path(name);
  options.step_count = kStepCount;
  options.partition_count = kPartitionCount;
  options.copy_count = 1;
  const auto write_partition = [&](rankscan::DataSetWriter& writer) {
    pass_point(name + " task");
    const std::uint64_t partition = writer.get_context().task_index;
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      writer.append_record(step, partition, get_base(partition) + step * kPartitionCount + partition);
    }
  };
  return write_data_set(job, list_tasks(), write_partition, options);
}

std::uint64_t decode_value(std::span<const std::byte> cell) {
  std::uint64_t value = UINT64_MAX;
  if (cell.size() == sizeof value) std::memcpy(&value, cell.data(), sizeof value);
  return value;
}

void run_empty_tasks(Communicator& job, const std::string& stage, bool reads_files) {
  const auto run_task = [&](const TaskContext&) { return pass_point(stage + " task"), Bytes(); };
  run_tasks(job, list_tasks(), run_task, make_task_options(stage, reads_files));
}

// The stage "match" reads no file, but the next one does.
DataSet convert_files(Communicator& job) {
  const auto read_file = [](std::uint64_t index) {
    std::uint64_t value = 0;
    std::ifstream(get_host_path(list_tasks()[index].name)) >> value;
    return value;
  };
  const auto convert = [&] {
    pass_point("before survey");
    run_empty_tasks(job, "survey", true);
    pass_point("before match");
    run_empty_tasks(job, "match", false);
    pass_point("before events");
    return rankscan::LeaderResult{{}, write_set(job, "events", true, read_file)};
  };
  return run_on_leaders(job, {.stage = "convert", .directory = get_host_path("events")}, convert).data_set.value();
}

DataSet open_given_set(Communicator& job, const std::string& stage) {
  return open_data_set(job, get_host_path("given"), {.waits_for_partitions = true, .stage = stage}).value();
}

// As the replay does while it writes its closing file.
void poll_for_drain(Communicator& job) {
  pass_point("on_finish");
  std::array request{static_cast<int>(job.poll_job_request())};
  job.all_reduce(request, request, rankscan::make_max_operator<int>()).throw_if_failed();
  if (request[0] == static_cast<int>(rankscan::JobRequest::kDrain)) throw rankscan::RecoveryRequest("a host drains");
}

void check_sets(Communicator& job, const DataSet& events) {
  const auto wait_for_gate = [](const TaskContext& context) {
    std::ofstream(get_control_path("tasks"), std::ios::app) << "gate 0 host=0 pid=0\n";
    while (!fs::exists(get_control_path("gate")) && !context.stop_token.stop_requested()) {
      std::this_thread::sleep_for(5ms);
    }
    return Bytes();
  };
  run_tasks(job, std::vector<rankscan::Task>(1), wait_for_gate, {.stage = "gate"});
  const DataSet given = open_given_set(job, "open again");
  const auto check_partition = [&](const TaskContext& context) {
    for (const auto& [set, base] : {std::pair(&given, 100U), std::pair(&events, 1000U)}) {
      rankscan::DataSetReader reader = set->make_reader({.stop_token = context.stop_token});
      for (std::uint64_t step = 0; step < kStepCount; ++step) {
        if (decode_value(reader.read(step, context.task_index)) != base + step * kPartitionCount + context.task_index) {
          throw std::runtime_error("WRONG cell");
        }
      }
    }
    return Bytes();
  };
  run_tasks(job, list_tasks(), check_partition, {.stage = "check"});
}

void run_loop(Communicator& job, const std::string& name, rankscan::StepLoopOptions options) {
  options.step_count = kStepCount;
  options.partition_count = kPartitionCount;
  options.window = 1;
  options.on_start = [&](std::uint64_t) { pass_point(name + " start"); };
  rankscan::StepLoop(job, rankscan::make_sum_operator<std::uint64_t>(), options)
      .run({0}, [&](const rankscan::StepContext& context, std::span<std::uint64_t> sum, rankscan::StepOutput& output) {
        if (context.partition % 2 == 0 && !context.is_prediction) pass_point(name + " step");
        sum[0] += 1;
        output.append_record(decode_value(context.input));
      });
}

void run_job(Communicator& job) {
  pass_point("before start");
  run_stage(job, {.stage = "start", .is_relocatable = true}, [] { return pass_point("start"), Bytes(); });
  pass_point("before open");
  std::ignore = open_given_set(job, "open");
  pass_point("before convert");
  const DataSet events = convert_files(job);
  run_stage(job, {.stage = "plan", .is_relocatable = true}, [] { return pass_point("plan"), Bytes(); });
  run_loop(job, "loop without input", {.output = {.identity = {{"loop", "first"}}}});
  pass_point("before the last loop");
  run_loop(job, "last loop",
           {.input = events,
            .output = {.directory = get_host_path("output"), .copy_count = 1},
            .on_finish =
                [&](const rankscan::StepLoopSummary&, std::span<const std::byte>) {
                  poll_for_drain(job);
                  check_sets(job, events);
                },
            .checks_output_after_finish = true});
}

}  // namespace

int main() try {
  Communicator job = Communicator::connect({.has_stages = true});
  if (get_text("PREPARE").empty()) {
    run_job(job);
  } else {
    write_set(job, "given", false, [](std::uint64_t) { return 100; });
  }
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
