// Programs that write several data sets or runs into one directory. SET_SCENARIO selects one. A rank prints "WRONG" if
// it reads another call's data.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <map>

#include "process/data_set/programs/settings.hpp"
#include "rankscan/rankscan.hpp"

namespace {

using rankscan::Communicator;
using rankscan::DataSet;
using rankscan::DataSetOptions;
using rankscan::test::get_text;

const std::filesystem::path kDirectory = get_text("DIRECTORY");
constexpr std::uint64_t kPartitionCount = 6;

DataSetOptions make_options(const std::string& stage) {
  DataSetOptions options;
  options.stage = stage;
  options.directory = kDirectory;
  options.partition_count = kPartitionCount;
  return options;
}

DataSet write_value(Communicator& communicator, std::int64_t value, const DataSetOptions& options) {
  const auto write_task = [value](rankscan::DataSetWriter& writer) {
    for (std::uint64_t partition = 0; partition < kPartitionCount; ++partition)
      writer.append_record(0, partition, value);
  };
  return write_data_set(communicator, std::vector<rankscan::Task>{{"task"}}, write_task, options);
}

void check_value(const DataSet& set, std::int64_t expected) {
  rankscan::DataSetReader reader = set.make_reader();
  for (std::uint64_t partition = 0; partition < kPartitionCount; ++partition) {
    if (!std::ranges::equal(reader.read(0, partition), std::as_bytes(std::span(&expected, 1)))) std::puts("WRONG cell");
  }
}

void kill_rank_once(const Communicator& job, int rank) {
  const std::filesystem::path path = std::filesystem::path(get_text("CONTROL")) / "killed";
  if (job.rank() != rank || std::filesystem::exists(path)) return;
  std::ofstream(path).close();
  std::raise(SIGKILL);
}

void run_in_stage(Communicator& job, const std::string& stage, const std::function<void()>& function) {
  run_stage(job, {.stage = stage, .is_relocatable = true}, [&] {
    function();
    job.barrier().throw_if_failed();
    return std::vector<std::byte>();
  });
}

void write_nested_passes(Communicator& job) {
  const auto write_passes = [&](std::int64_t first_value) {
    for (const std::int64_t value : {first_value, first_value + 1}) {
      DataSetOptions options = make_options("pass " + std::to_string(value % 2));
      options.replaces_other_set = true;
      check_value(write_value(job, value, options), value);
    }
  };
  run_in_stage(job, "first", [&] { write_passes(10); });
  run_in_stage(job, "second", [&] { write_passes(20); });
  const auto on_finish = [&](const rankscan::StepLoopSummary&, std::span<const std::byte>) { write_passes(30); };
  rankscan::StepLoop(job, rankscan::make_sum_operator<int>(), {.step_count = 1, .on_finish = on_finish})
      .run({0}, [](const rankscan::StepContext&, std::span<int>, rankscan::StepOutput&) {});
}

// The restarted rank repeats the first remove(). Both sets have the same cells.
void restart_after_removal(Communicator& job) {
  write_value(job, 1, make_options("first")).remove();
  const DataSet set = write_value(job, 1, make_options("second"));
  run_in_stage(job, "kill", [&] { kill_rank_once(job, 1); });
  run_in_stage(job, "check", [&] { check_value(set, 1); });
}

// The job's only rank dies on day 1, whose set is then in the directory while the program repeats day 0.
void restart_all_ranks(Communicator& job) {
  for (const int day : {0, 1, 2}) {
    DataSetOptions options = make_options("parse");
    options.identity = {{"day", std::to_string(day)}};
    const DataSet set = write_value(job, day, options);
    if (day == 1) kill_rank_once(job, 0);
    check_value(set, day);
    set.remove();
  }
}

void write_two_sets(Communicator& job) {
  for (const int day : {0, 1}) write_value(job, day, make_options("day " + std::to_string(day)));
}

// With SET_OMITS_CALL, the restarted rank does not open the first set.
void open_two_sets(Communicator& job) {
  const bool omits_call = !get_text("OMITS_CALL").empty() && std::filesystem::exists(get_text("CONTROL") + "/killed");
  std::map<int, DataSet> sets;
  for (const int day : {0, 1}) {
    DataSetOptions options = make_options("day " + std::to_string(day));
    options.directory += std::to_string(day);
    write_value(job, day, options);
  }
  for (const int day : {0, 1}) {
    if (day == 1 || !omits_call)
      sets.emplace(day, open_data_set(job, kDirectory.native() + std::to_string(day)).value());
  }
  run_in_stage(job, "kill", [&] { kill_rank_once(job, 1); });
  run_in_stage(job, "check", [&] {
    for (const auto& entry : sets) check_value(entry.second, entry.first);
  });
}

void run_stages_under_marks_of_subgroup(Communicator& job) {
  Communicator subgroup = job.split(0).value();
  int day = 0;
  for (restore_mark(subgroup, day); day < 2; set_mark(subgroup, ++day)) {
    DataSetOptions options = make_options("parse");
    options.is_durable = false;
    check_value(write_value(subgroup, day, options), day);
  }
}

void remove_last_set(Communicator& job) { write_value(job, 0, make_options("parse")).remove(); }

void restart_after_nested_set(Communicator& job) {
  run_with_recovery(job, [&] {
    int day = 0;
    for (restore_mark(job, day); day < 2; set_mark(job, ++day)) {
      run_in_stage(job, "day", [&] {
        DataSetOptions options = make_options("parse");
        options.directory += std::to_string(day);
        check_value(write_value(job, day, options), day);
        if (day == 1) kill_rank_once(job, 1);
      });
    }
  }).throw_if_failed();
}

// Each host stores only some partitions, and reads the others from the host that serves the set.
void keep_equal_sets_open(Communicator& job) {
  std::vector<DataSet> sets;
  int day = 0;
  for (restore_mark(job, day); day < 2; set_mark(job, ++day)) {
    DataSetOptions options = make_options("parse");
    options.directory += std::to_string(day);
    options.copy_count = 1;
    sets.push_back(write_value(job, day, options));
    sets.push_back(open_data_set(job, options.directory).value());
  }
  run_in_stage(job, "check", [&] {
    for (std::size_t index = 0; index < sets.size(); ++index) check_value(sets[index], std::int64_t(index / 2));
  });
}

// The set of day 0 returns to the directory after its removal, as with a host that has missed that.
void meet_removed_set(Communicator& job) {
  const std::filesystem::path backup = std::filesystem::path(kDirectory) += "-backup";
  const DataSet set = write_value(job, 0, make_options("day 0"));
  std::filesystem::copy(kDirectory, backup);
  set.remove();
  std::filesystem::copy(backup, kDirectory);
  if (open_data_set(job, kDirectory)) std::puts("WRONG: the removed set is open");
  check_value(open_data_set(job, backup, {.stage = "open backup"}).value(), 0);
  check_value(write_value(job, 1, make_options("day 1")), 1);
}

// The subgroup of the odd ranks begins once that of the even ones has finished.
void run_subgroups_in_order(Communicator& job, const std::function<void(Communicator&, int)>& function) {
  const int color = job.rank() % 2;
  Communicator subgroup = job.split(color).value();
  if (color == 1) job.barrier().throw_if_failed();
  try {
    function(subgroup, color);
  } catch (const rankscan::Error& error) {
    std::printf("subgroup %d failed: %s\n", color, error.what());
  }
  if (color == 0) job.barrier().throw_if_failed();
  job.barrier().throw_if_failed();
}

void write_sets_of_subgroups(Communicator& job) {
  run_subgroups_in_order(job, [](Communicator& subgroup, int color) {
    check_value(write_value(subgroup, color, make_options("parse")), color);
  });
}

void run_loops_of_subgroups(Communicator& job) {
  run_subgroups_in_order(job, [](Communicator& subgroup, int color) {
    rankscan::StepLoopOptions options{.step_count = 10};
    options.output.directory = kDirectory;
    options.output.resume = true;
    const auto result = rankscan::StepLoop(subgroup, rankscan::make_sum_operator<int>(), options)
                            .run({0}, [&](const rankscan::StepContext&, std::span<int> sum, rankscan::StepOutput&) {
                              sum[0] += color + 1;
                            });
    if (result.carry[0] != 10 * subgroup.size() * (color + 1)) std::puts("WRONG carry");
  });
}

void repeat_stage_with_subgroups(Communicator& job) {
  run_in_stage(job, "subgroups", [&] {
    Communicator subgroup = job.split(job.rank() % 2).value();
    DataSetOptions options = make_options("parse");
    options.directory += std::to_string(job.rank() % 2);
    rankscan::StepLoopOptions loop_options{.input = write_value(subgroup, 5, options)};
    loop_options.output.directory = options.directory += "-output";
    const auto result = rankscan::StepLoop(subgroup, rankscan::make_sum_operator<std::size_t>(), loop_options)
                            .run({0}, [](const rankscan::StepContext& context, std::span<std::size_t> sum,
                                         rankscan::StepOutput&) { sum[0] += context.input.size(); });
    if (result.carry[0] != kPartitionCount * sizeof(std::int64_t)) std::puts("WRONG carry");
    job.barrier().throw_if_failed();
    kill_rank_once(job, 3);
  });
}

// All three sets have the same key. The subgroups' sets are removed first.
void write_temporary_sets(Communicator& job) {
  DataSetOptions options = make_options("shuffle");
  options.is_durable = false;
  const DataSet set = write_value(job, 7, options);
  run_subgroups_in_order(job, [&](Communicator& subgroup, int color) {
    const DataSet own_set = write_value(subgroup, color, options);
    check_value(own_set, color);
    subgroup.barrier().throw_if_failed();
    own_set.remove();
  });
  check_value(set, 7);
}

bool is_claim_locked() {
  return std::ranges::any_of(std::filesystem::directory_iterator(kDirectory), [](const std::filesystem::path& path) {
    if (path.extension() != ".claim") return false;
    const int descriptor = ::open(path.c_str(), O_RDONLY | O_CLOEXEC);
    const bool is_locked = ::flock(descriptor, LOCK_EX | LOCK_NB) != 0;
    ::close(descriptor);
    return is_locked;
  });
}

// No rank becomes the leader before the restarted one has made a call.
void replace_leader_of_temporary_set(Communicator& job) {
  if (std::filesystem::exists(std::filesystem::path(get_text("CONTROL")) / "killed")) {
    for (int count = 0; count < 1000 && !is_claim_locked(); ++count) ::usleep(10'000);
    if (!is_claim_locked()) std::puts("WRONG claim");
  }
  DataSetOptions options = make_options("shuffle");
  options.is_durable = false;
  const DataSet set = write_value(job, 7, options);
  run_in_stage(job, "kill", [&] { kill_rank_once(job, 0); });
  run_in_stage(job, "check", [&] { check_value(set, 7); });
}

// The second subgroup has the same members and marks, but must not get the first one's set.
void repeat_set_after_mark_of_subgroup(Communicator& job) {
  for (const std::int64_t value : {1, 2}) {
    Communicator subgroup = job.split(0, job.rank()).value();
    DataSetOptions options = make_options("write");
    options.replaces_other_set = value == 2;
    std::int64_t mark = 0;
    for (int attempt = 0; attempt < 2; ++attempt) {
      if (attempt > 0) subgroup.recover().throw_if_failed();
      restore_mark(subgroup, mark);
      check_value(write_value(subgroup, value, options), value);
    }
  }
}

}  // namespace

int main() try {
  const std::map<std::string, void (*)(Communicator&)> scenarios{
      {"nested passes", &write_nested_passes},
      {"restart after removal", &restart_after_removal},
      {"restart after nested set", &restart_after_nested_set},
      {"equal sets", &keep_equal_sets_open},
      {"sets of subgroups", &write_sets_of_subgroups},
      {"loops of subgroups", &run_loops_of_subgroups},
      {"temporary sets", &write_temporary_sets},
      {"removed set", &meet_removed_set},
      {"restart of all ranks", &restart_all_ranks},
      {"two sets", &write_two_sets},
      {"two opened sets", &open_two_sets},
      {"marks of a subgroup", &run_stages_under_marks_of_subgroup},
      {"set after a subgroup's mark", &repeat_set_after_mark_of_subgroup},
      {"replaced leader", &replace_leader_of_temporary_set},
      {"last removal", &remove_last_set},
      {"subgroups in a stage", &repeat_stage_with_subgroups}};
  Communicator job = Communicator::connect();
  scenarios.at(get_text("SCENARIO"))(job);
} catch (const std::exception& error) {
  std::printf("failed: %s\n", error.what());
  return EXIT_FAILURE;
}
