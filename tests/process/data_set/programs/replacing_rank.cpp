// Writes a data set, and replaces it while the test has paused the last host. Once that host has ranks again, it opens
// the directory without an identity, and prints what it finds. The files "replace" and "open" start these two phases.
//
// Its settings are the environment variables SET_NAME:
// - SUBGROUP: The subgroup of the last host's ranks has the set. Otherwise the job has it on all hosts.
// - JOB_WRITES: The job writes the first set, also with SUBGROUP.
// - SUBGROUP_REPLACES: A subgroup of all ranks replaces the job's set.
// - REPLACEMENTS: How often the set is replaced.
// - REMOVES: The last replacement is removed.
#include <unistd.h>

#include <cstdio>
#include <fstream>
#include <thread>

#include "process/data_set/programs/settings.hpp"
#include "rankscan/rankscan.hpp"

namespace {

using rankscan::Communicator;
using rankscan::test::get_text;

// Calls `function` with the communicator that has the set, on its ranks.
void run_on_owner(Communicator& job, const std::function<void(Communicator&)>& function) {
  if (get_text("SUBGROUP").empty()) return function(job);
  const bool is_member = job.rank() >= job.size() - 2;
  Communicator subgroup = job.split(is_member ? 0 : 1, job.rank()).value();
  if (is_member) function(subgroup);
  job.barrier().throw_if_failed();
}

rankscan::DataSet write_set(Communicator& owner, int day) {
  rankscan::DataSetOptions options{{.stage = "day " + std::to_string(day), .thread_count = 1}};
  options.directory = get_text("DIRECTORY");
  options.step_count = options.partition_count = 1;
  options.copy_count = owner.get_host_count();
  options.replaces_other_set = true;
  const auto write_day = [day](rankscan::DataSetWriter& writer) {
    writer.set_summary(std::vector(day, std::byte{}));
    writer.append_record(0, 0, day);
  };
  return write_data_set(owner, std::vector<rankscan::Task>(1, {"day " + std::to_string(day)}), write_day, options);
}

void replace_set(Communicator& owner) {
  const int last_day = 1 + std::stoi(get_text("REPLACEMENTS"));
  for (int day = 2; day <= last_day; ++day) {
    const rankscan::DataSet set = write_set(owner, day);
    if (day == last_day && !get_text("REMOVES").empty()) set.remove();
  }
}

void print_day(Communicator& owner) {
  const std::optional<rankscan::DataSet> set = open_data_set(owner, get_text("DIRECTORY"));
  std::printf("found day %zu\n", set ? set->get_summaries().front().size() : 0);
}

// A long stage, in which a returned host gets ranks. Its tasks take no time once the file `name` exists.
void wait_for_file(Communicator& job, const std::string& name) {
  const auto run_task = [&](const rankscan::TaskContext&) {
    if (std::filesystem::exists(get_text("CONTROL") + "/" + name)) return std::vector<std::byte>();
    std::ofstream(get_text("CONTROL") + "/tasks", std::ios::app)
        << name + " 0 host=" + get_text("HOST") + " pid=" + std::to_string(::getpid()) + "\n";
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
    return std::vector<std::byte>();
  };
  run_tasks(job, std::vector<rankscan::Task>(10'000, {"wait"}), run_task, {.stage = name, .thread_count = 1});
}

constexpr int kPhaseCount = 5;

void run_phase(Communicator& job, int phase) {
  if (phase % 2 == 1) return wait_for_file(job, phase == 1 ? "replace" : "open");
  if (phase == 0 && !get_text("JOB_WRITES").empty()) return static_cast<void>(write_set(job, 1));
  if (phase == 0) return run_on_owner(job, [](Communicator& owner) { write_set(owner, 1); });
  if (phase == 2 && !get_text("SUBGROUP_REPLACES").empty()) {
    Communicator subgroup = job.split(0, job.rank()).value();
    return replace_set(subgroup);
  }
  run_on_owner(job, phase == 2 ? replace_set : print_day);
}

}  // namespace

int main() try {
  Communicator job = Communicator::connect();
  int phase = 0;
  run_with_recovery(job, [&] {
    for (restore_mark(job, phase); phase < kPhaseCount; ++phase) {
      set_mark(job, phase);
      run_phase(job, phase);
    }
  }).throw_if_failed();
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
