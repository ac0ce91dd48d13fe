// A chain of stages on the public API: an optional shuffle, a durable set, and two stages that compare every cell with
// the expected bytes. Its settings are the environment variables SET_NAME, so that they can differ between hosts.
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <sstream>
#include <thread>

#include "process/data_set/programs/settings.hpp"
#include "rankscan/rankscan.hpp"

namespace {

using rankscan::DataSet;
using rankscan::TaskLocality;
using rankscan::test::get_text;
using rankscan::test::get_variable;
using Cell = std::vector<std::byte>;

std::uint64_t get_number(const std::string& name, std::uint64_t default_value) {
  return std::stoull(get_text(name, std::to_string(default_value)));
}

const std::filesystem::path kDirectory = get_text("DIRECTORY", get_variable("XDG_STATE_HOME", "") + "/set");
const std::filesystem::path kControlDirectory = get_text("CONTROL");  // All hosts share it.
const std::uint64_t kTaskCount = get_number("TASKS", 24);
const std::uint64_t kPartitionCount = get_number("PARTITIONS", 13);
const std::uint64_t kMaxRunBytes = get_number("BYTES", 900);
const std::uint64_t kStepsPerTask = get_number("STEPS", 7);  // A task also appends to the first step of the next one.
const std::uint64_t kStepCount = kTaskCount * kStepsPerTask + 1;

void append_run(std::uint64_t task, std::uint64_t step, std::uint64_t partition, std::uint64_t salt, Cell& cell) {
  std::uint64_t word = ((task * 1'000'003 + step) * 1'000'033 + partition + salt) * 0x9E3779B97F4A7C15U;
  const std::size_t offset = cell.size();
  const std::size_t byte_count = word % 7 == 0 ? 0 : (word >> 20U) % kMaxRunBytes;
  cell.resize(offset + byte_count + sizeof word);
  for (std::size_t index = 0; index < byte_count; index += sizeof word) {
    word = word * 6364136223846793005U + 1;
    std::memcpy(&cell[offset + index], &word, sizeof word);
  }
  cell.resize(offset + byte_count);
}

void check_cell(rankscan::DataSetReader& reader, std::uint64_t step, std::uint64_t partition) {
  Cell expected;
  const std::uint64_t task = step / kStepsPerTask;
  if (step % kStepsPerTask == 0 && task > 0) append_run(task - 1, step, partition, 0, expected);
  if (task < kTaskCount) append_run(task, step, partition, 0, expected);
  if (!std::ranges::equal(reader.read(step, partition), expected)) {
    throw std::runtime_error("WRONG cell at step " + std::to_string(step) + " of partition " +
                             std::to_string(partition));
  }
}

// Returns the number of earlier lines of `stage`.
std::size_t append_to_log(const std::string& stage, std::size_t task_index) {
  const int log = ::open((kControlDirectory / "tasks").c_str(), O_RDWR | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  ::dprintf(log, "%s %zu host=%s pid=%d\n", stage.c_str(), task_index, get_text("HOST", "0").c_str(), ::getpid());
  std::string text(std::max<off_t>(::lseek(log, 0, SEEK_CUR), 0), '\0');
  text.resize(std::max<ssize_t>(::pread(log, text.data(), text.size(), 0), 0));
  ::close(log);
  std::istringstream lines(text);
  std::size_t line_count = 0;
  for (std::string line; std::getline(lines, line);) line_count += line.starts_with(stage + " ") ? 1 : 0;
  return line_count - 1;
}

// Logs "reported" in the fifth round in which the stage SET_GATE has SET_REPORTED_TASKS finished tasks. The leaders get
// the outcomes in batches of half a round, and pass them to their deputies in the next round.
void log_reported_tasks(const rankscan::StageProgress& progress) {
  static int round_count = 0;
  if (progress.stage == get_text("GATE") && progress.finished_task_count == get_number("REPORTED_TASKS", UINT64_MAX) &&
      ++round_count == 5) {
    append_to_log("reported", progress.finished_task_count);
  }
}

// Logs the task's start. From the task SET_GATE_TASK on, the tasks of the stage SET_GATE wait for the file "gate",
// on all hosts or on SET_GATE_HOST. With SET_GATE_BY_START that number counts the starts, so that no task before it can
// be left in the queue of a host whose threads wait.
void begin_task(const std::string& stage, const rankscan::TaskContext& context) {
  const std::size_t start_index = append_to_log(stage, context.task_index);
  const std::size_t index = get_number("GATE_BY_START", 0) != 0 ? start_index : context.task_index;
  std::this_thread::sleep_for(std::chrono::milliseconds(get_number("TASK_MS", 0)));
  while (stage == get_text("GATE") && get_text("GATE_HOST", get_text("HOST")) == get_text("HOST") &&
         index >= get_number("GATE_TASK", 0) && !std::filesystem::exists(kControlDirectory / "gate") &&
         !context.stop_token.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
}

std::vector<rankscan::Task> list_tasks(const std::string& prefix, std::uint64_t count) {
  std::vector<rankscan::Task> tasks(count);
  for (std::size_t index = 0; index < count; ++index) tasks[index].name = prefix + std::to_string(index);
  return tasks;
}

void parse_file(rankscan::DataSetWriter& writer) {
  const std::uint64_t task = writer.get_context().task_index;
  begin_task("parse", writer.get_context());
  if (task >= get_number("FIRST_BAD_TASK", kTaskCount)) {
    // The lowest bad task fails last.
    if (task == get_number("FIRST_BAD_TASK", 0)) std::this_thread::sleep_for(std::chrono::milliseconds(300));
    throw std::runtime_error("bad row in file-" + std::to_string(task));
  }
  const std::uint64_t salt = std::filesystem::exists(kControlDirectory / "changed") ? 1 : 0;
  Cell run;
  for (std::uint64_t step = task * kStepsPerTask; step <= (task + 1) * kStepsPerTask; ++step) {
    for (std::uint64_t partition = 0; partition < kPartitionCount; ++partition) {
      run.clear();
      append_run(task, step, partition, salt, run);
      writer.append(step, partition, run);
    }
  }
  writer.set_summary(std::as_bytes(std::span(&task, 1)));
}

rankscan::DataSetOptions make_options(const std::string& stage) {
  rankscan::DataSetOptions options;
  options.stage = stage;
  if (!get_text("INPUT", "monday").empty()) options.identity = {{"input", get_text("INPUT", "monday")}};
  options.resume = get_number("RESUME", 1) != 0;
  options.directory = kDirectory;
  options.step_count = kStepCount;
  options.partition_count = kPartitionCount;
  options.copy_count = static_cast<int>(get_number("COPIES", 2));
  options.thread_count = get_number("THREADS", 2);
  options.io_timeout = std::chrono::milliseconds(get_number("IO_TIMEOUT_MS", 60'000));
  options.on_progress = &log_reported_tasks;
  options.repeats_slow_tasks = get_number("REPEAT", 0) != 0;
  options.replaces_other_set = get_number("REPLACE", 0) != 0;
  return options;
}

// With SET_FILE_HOSTS, file i is only on the host i modulo that number.
TaskLocality locate_file(std::size_t task) {
  const std::uint64_t host_count = get_number("FILE_HOSTS", 0);
  return host_count == 0 || task % host_count == get_number("HOST", 0) ? TaskLocality::kAvailable
                                                                       : TaskLocality::kUnavailable;
}

DataSet write_set(rankscan::Communicator& job) {
  rankscan::DataSetOptions options = make_options("parse");
  options.get_locality = &locate_file;
  if (get_number("SHUFFLE", 0) == 0) return write_data_set(job, list_tasks("file-", kTaskCount), &parse_file, options);
  options.directory += "-shuffle";
  options.copy_count = 1;
  options.is_durable = false;
  options.is_recomputable = true;
  const DataSet shuffle = write_data_set(job, list_tasks("file-", kTaskCount), &parse_file, options);
  options = make_options("pack");
  options.get_locality = [&](std::size_t partition) {
    return shuffle.is_local(partition) ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
  };
  const auto pack_partition = [&](rankscan::DataSetWriter& writer) {
    const rankscan::TaskContext& context = writer.get_context();
    begin_task("pack", context);
    rankscan::DataSetReader reader = shuffle.make_reader({.stop_token = context.stop_token});
    for (std::uint64_t step = 0; step < kStepCount; ++step) {
      writer.append(step, context.task_index, reader.read(step, context.task_index));
    }
  };
  DataSet set = write_data_set(job, list_tasks("partition-", kPartitionCount), pack_partition, options);
  shuffle.remove();
  return set;
}

// The function logs its calls as the tasks of the stage "function". Its summary can exceed a round's capacity.
DataSet write_set_on_leaders(rankscan::Communicator& job) {
  Cell summary(get_number("SUMMARY_BYTES", 100));
  for (std::size_t index = 0; index < summary.size(); ++index) summary[index] = std::byte(index % 251);
  const rankscan::LeaderResult result = run_on_leaders(job, {.stage = "convert", .directory = kDirectory}, [&] {
    begin_task("function", {});
    if (get_number("FAILING_HOST", UINT64_MAX) == get_number("HOST", 0)) throw std::runtime_error("bad manifest");
    const DataSet set = write_set(job);
    run_tasks(job, list_tasks("item-", get_number("LAST_TASKS", 1)),
              [](const rankscan::TaskContext& context) { return begin_task("last", context), Cell(); },
              {.stage = "last"});
    return rankscan::LeaderResult{summary, set};
  });
  if (result.summary != summary) throw std::runtime_error("WRONG summary of the leaders");
  return result.data_set.value();
}

void check_set(rankscan::Communicator& job, const DataSet& set) {
  const auto check_partition = [&](const rankscan::TaskContext& context) {
    begin_task("check", context);
    rankscan::DataSetReader reader = set.make_reader({.stop_token = context.stop_token});
    for (std::uint64_t step = 0; step < kStepCount; ++step) check_cell(reader, step, context.task_index);
    return Cell(context.task_index);
  };
  const std::vector<rankscan::TaskResult> results =
      run_tasks(job, list_tasks("partition-", kPartitionCount), check_partition,
                {.stage = "check",
                 .has_local_effects = get_number("LOCAL_EFFECTS", 0) != 0,
                 .on_progress = &log_reported_tasks,
                 .thread_count = get_number("THREADS", 2)});
  for (std::size_t index = 0; index < kPartitionCount; ++index) {
    if (results.at(index).summary.size() != index) throw std::runtime_error("WRONG summary");
  }
  if (get_number("EQUAL_STAGE", 0) != 0) {
    run_tasks(job, list_tasks("partition-", kPartitionCount), [](const rankscan::TaskContext&) { return Cell(); },
              {.stage = "check"});
  }
  // Every rank reads, and not only those that run tasks.
  run_stage(job, {.stage = "sample", .is_relocatable = true}, [&] {
    rankscan::DataSetReader reader = set.make_reader();
    const std::uint64_t partition = job.rank() * kPartitionCount / job.size();
    for (std::uint64_t step = std::min<std::uint64_t>(kStepCount, 200); step-- > 0;)
      check_cell(reader, step, partition);
    return Cell();
  });
}

// With SET_HOLDS_END, the job runs until the file "end" exists.
Cell run_end_task(const rankscan::TaskContext& context) {
  begin_task("end", context);
  while (get_number("HOLDS_END", 0) != 0 && !std::filesystem::exists(kControlDirectory / "end") &&
         !context.stop_token.stop_requested()) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
  }
  return {};
}

void run_stages(rankscan::Communicator& job) {
  const DataSet set = get_number("OPEN", 0) != 0
                          ? open_data_set(job, kDirectory, {.waits_for_partitions = true}).value()
                      : get_number("LEADERS", 0) != 0 ? write_set_on_leaders(job)
                                                      : write_set(job);
  if (get_number("IN_LOOP", 0) == 0) {
    check_set(job, set);
  } else {
    const auto on_finish = [&](const rankscan::StepLoopSummary&, std::span<const std::byte>) { check_set(job, set); };
    rankscan::StepLoop(job, rankscan::make_sum_operator<int>(), {.step_count = 3, .on_finish = on_finish})
        .run({0}, [](const rankscan::StepContext&, std::span<int> sum, rankscan::StepOutput&) { ++sum[0]; });
  }
  if (get_text("GATE") == "end" || get_number("HOLDS_END", 0) != 0) {
    run_tasks(job, list_tasks("item-", 1), run_end_task, {.stage = "end"});
  }
  if (job.rank() == 0) std::printf("fingerprint %016lx\n", set.get_fingerprint());
}

}  // namespace

int main() try {
  rankscan::Communicator job = rankscan::Communicator::connect();
  if (get_number("MARKS", 0) == 0) {
    run_stages(job);
  } else {
    run_with_recovery(job, [&] {
      int day = 1;
      restore_mark(job, day);
      run_stages(job);
    }).throw_if_failed();
  }
  std::fflush(stdout);
  job.declare_job_complete();
} catch (const rankscan::Error& error) {
  std::printf("failed with %s: %s\n", get_code_name(error.status().code()).data(), error.what());
  return EXIT_FAILURE;
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
