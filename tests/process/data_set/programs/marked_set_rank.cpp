// Writes a data set, closes it, and then repeats a marked iteration until the file "gate" exists. A restarted rank
// therefore has no handle of the set. At the end it opens the set and checks every cell.
//
// Its settings are the environment variables SET_NAME:
// - CHECKED_SUFFIX: With "-later", it checks the second set instead, and waits for its partitions.
// - COPIES: The set's copy count.
// - SUBGROUP: A subgroup of all ranks writes the set.
// - FIRST_WRITER: That subgroup has only the ranks from this one on.
// - WORK: "stage" runs a stage in each iteration, and "subgroup" runs one on a subgroup until the gate opens. Plain
//   calls follow it until the file "end" exists.
//   "leaders" runs a chain of temporary sets in run_on_leaders until the gate opens.
// - REWRITES: A subgroup of all ranks then writes the set again, with equal options.
// - REPEATS: Barriers follow the set until the file "marks" exists, so a recovery repeats its call.
// - FILE_HOST: Only the hosts with these digits can run the tasks of that subgroup, or of the stage before that chain.
// - OUTPUT: The writers first run a loop with output.
// The file "stages" has the effect of WORK=stage. With the file "later set", the first such stage follows a second set.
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
using rankscan::TaskContext;
using rankscan::test::get_text;
using Bytes = std::vector<std::byte>;

constexpr std::uint64_t kPartitionCount = 13;

int count_control_files(const std::string& name) { return fs::exists(get_text("CONTROL") + "/" + name) ? 1 : 0; }

void log_run(const std::string& name, int index) {
  std::ofstream(get_text("CONTROL") + "/tasks", std::ios::app)
      << name + " " + std::to_string(index) + " host=" + get_text("HOST") + " pid=" + std::to_string(::getpid()) + "\n";
}

std::vector<rankscan::Task> list_tasks() {
  std::vector<rankscan::Task> tasks(kPartitionCount);
  for (std::size_t index = 0; index < tasks.size(); ++index) tasks[index].name = std::to_string(index);
  return tasks;
}

rankscan::DataSetOptions make_set_options(const std::string& suffix) {
  rankscan::DataSetOptions options{{.stage = "write" + suffix, .thread_count = 1}};
  options.directory = get_text("DIRECTORY") + suffix;
  options.step_count = 1;
  options.partition_count = kPartitionCount;
  options.copy_count = std::stoi(get_text("COPIES"));
  return options;
}

void write_partition(rankscan::DataSetWriter& writer) {
  const std::uint64_t partition = writer.get_context().task_index;
  writer.append_record(0, partition, partition);
}

void write_set(Communicator& communicator, const std::string& suffix = "") {
  write_data_set(communicator, list_tasks(), write_partition, make_set_options(suffix));
}

void rewrite_set(Communicator& job) {
  rankscan::DataSetOptions options = make_set_options("");
  options.replaces_other_set = true;
  Communicator subgroup = job.split(0, job.rank()).value();
  write_data_set(subgroup, list_tasks(), write_partition, options);
}

void write_later_set(Communicator& job) {
  write_set(job, "-later");
  std::filesystem::remove(get_text("CONTROL") + "/later set");
}

void check_set(Communicator& job) {
  const std::string suffix = get_text("CHECKED_SUFFIX");
  rankscan::OpenDataSetOptions options;
  options.waits_for_partitions = !suffix.empty();
  const rankscan::DataSet set = open_data_set(job, get_text("DIRECTORY") + suffix, options).value();
  const auto check_partition = [&](const TaskContext& context) {
    rankscan::DataSetReader reader = set.make_reader({.stop_token = context.stop_token});
    const std::uint64_t partition = context.task_index;
    if (!std::ranges::equal(reader.read(0, partition), std::as_bytes(std::span(&partition, 1)))) {
      throw std::runtime_error("WRONG cell");
    }
    return Bytes();
  };
  run_tasks(job, list_tasks(), check_partition, {.stage = "check"});
}

rankscan::TaskLocality get_locality(std::size_t /*task_index*/) {
  const bool has_file =
      get_text("FILE_HOST").empty() || get_text("FILE_HOST").find(get_text("HOST")) != std::string::npos;
  return has_file ? rankscan::TaskLocality::kAvailable : rankscan::TaskLocality::kUnavailable;
}

void write_output(Communicator& communicator) {
  rankscan::StepLoopOptions options{.step_count = 3, .partition_count = kPartitionCount};
  options.output.directory = get_text("DIRECTORY") + "-output";
  rankscan::StepLoop(communicator, rankscan::make_sum_operator<std::size_t>(), options)
      .run({0}, [](const rankscan::StepContext&, std::span<std::size_t> sum, rankscan::StepOutput& output) {
        output.append_record(++sum[0]);
      });
}

void run_subgroup_stage(Communicator& job) {
  Communicator subgroup = job.split(0, job.rank()).value();
  const auto wait_for_gate = [](const TaskContext& context) {
    log_run("subgroup", 0);
    while (count_control_files("gate") == 0 && !context.stop_token.stop_requested()) std::this_thread::sleep_for(5ms);
    return Bytes();
  };
  run_tasks(subgroup, list_tasks(), wait_for_gate,
            {.stage = "subgroup", .get_locality = get_locality, .thread_count = 1});
}

// Each set removes its predecessor, so the leaders have different sets while only some have left a stage.
rankscan::LeaderResult write_chain_of_sets(Communicator& job) {
  if (!get_text("FILE_HOST").empty()) {
    run_tasks(job, list_tasks(), [](const TaskContext&) { return Bytes(); },
              {.stage = "survey", .get_locality = get_locality});
  }
  std::optional<rankscan::DataSet> previous;
  for (int index = 0; !previous || previous->get_summaries().front().empty(); ++index) {
    rankscan::DataSetOptions options = make_set_options(std::string("-").append(std::to_string(index)));
    options.is_durable = false;
    const auto write_task = [](rankscan::DataSetWriter& writer) {
      write_partition(writer);
      writer.set_summary(Bytes(count_control_files("gate")));
    };
    const rankscan::DataSet set = write_data_set(job, list_tasks(), write_task, options);
    if (previous) previous->remove();
    previous = set;
    log_run("chain", index);
  }
  return {};
}

void run_work_stage(Communicator& job, std::int64_t iteration) {
  const auto run_task = [](const TaskContext&) { return std::this_thread::sleep_for(20ms), Bytes(); };
  run_tasks(job, list_tasks(), run_task, {.stage = "work " + std::to_string(iteration), .thread_count = 1});
  log_run("stage", job.rank());
}

void wait_for_first_mark(Communicator& job) {
  log_run("written", job.rank());
  for (std::array file_count{0}; file_count[0] == 0; std::this_thread::sleep_for(20ms)) {
    file_count[0] = count_control_files("marks");
    job.all_reduce(file_count, file_count, rankscan::make_max_operator<int>()).throw_if_failed();
  }
}

void wait_for_end(Communicator& job, std::int64_t& iteration) {
  for (std::array file_count{0}; file_count[0] == 0; ++iteration) {
    set_mark(job, iteration);
    file_count[0] = count_control_files("end");
    job.all_reduce(file_count, file_count, rankscan::make_max_operator<int>()).throw_if_failed();
    if (count_control_files("stages") != 0) run_work_stage(job, iteration);
    std::this_thread::sleep_for(20ms);
  }
}

void run_iterations(Communicator& job, std::int64_t& iteration) {
  for (bool is_finished = false; !is_finished; ++iteration) {
    set_mark(job, iteration);
    std::array file_counts{count_control_files("gate"), count_control_files("stages"),
                           count_control_files("later set")};
    job.all_reduce(file_counts, file_counts, rankscan::make_max_operator<int>()).throw_if_failed();
    is_finished = file_counts[0] != 0;
    if (get_text("WORK") == "stage" || file_counts[1] != 0) {
      if (file_counts[2] != 0) write_later_set(job);
      run_work_stage(job, iteration);
    } else {
      std::this_thread::sleep_for(20ms);
    }
    log_run("agent", ::getppid());
    log_run("iteration", job.rank());
  }
}

void run_attempt(Communicator& job, std::int64_t& iteration) {
  restore_mark(job, iteration);
  if (get_text("WORK") == "subgroup") {
    if (iteration == 0) {
      run_subgroup_stage(job);
      iteration = 1;
    }
    return wait_for_end(job, iteration);
  }
  if (get_text("WORK") == "leaders") {
    run_on_leaders(job, {}, [&] { return write_chain_of_sets(job); });
    return;
  }
  if (iteration == 0) {
    const bool is_writer = job.rank() >= std::stoi(get_text("FIRST_WRITER", "0"));
    std::optional<Communicator> subgroup =
        get_text("SUBGROUP").empty() ? std::nullopt : job.split(is_writer ? 0 : 1, job.rank());
    if (is_writer && !get_text("OUTPUT").empty()) write_output(subgroup ? *subgroup : job);
    if (is_writer) write_set(subgroup ? *subgroup : job);
    if (!get_text("REWRITES").empty()) rewrite_set(job);
    job.barrier().throw_if_failed();
    if (!get_text("REPEATS").empty()) wait_for_first_mark(job);
    iteration = 1;
  }
  run_iterations(job, iteration);
  check_set(job);
}

}  // namespace

int main() try {
  Communicator job = Communicator::connect();
  std::int64_t iteration = 0;
  run_with_recovery(job, [&] { run_attempt(job, iteration); }).throw_if_failed();
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
