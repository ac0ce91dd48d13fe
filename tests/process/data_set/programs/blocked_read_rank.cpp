// Usage: blocked_read_rank MODE
//
// Uses a data set in the directory "set", with a partition for each rank. The modes are:
//   write      Writes it, with one copy.
//   temporary  Writes it without a commit, and with an io_timeout of 1 s.
//   loop       Opens it with that io_timeout, and runs a loop on it.
//   stage      Writes it. In one run_stage, each rank prints "waiting", waits for the file "../gate", and reads all
//   cells.
//   forbidden  Runs a task that fails with EACCES on every host, and prints the job's evictions.
//   open       Waits in the same way, recovers once, and opens it with waits_for_partitions.
#include <cstdio>
#include <thread>

#include "rankscan/rankscan.hpp"

namespace {

using namespace std::chrono_literals;

rankscan::DataSet write_set(rankscan::Communicator& job, bool is_durable) {
  rankscan::DataSetOptions options;
  options.directory = "set";
  options.step_count = 1;
  options.partition_count = job.size();
  options.copy_count = 1;
  options.is_durable = is_durable;
  if (!is_durable) options.io_timeout = 1s;
  const auto write_cell = [](rankscan::DataSetWriter& writer) {
    writer.append_record(0, writer.get_context().task_index, 7);
  };
  return write_data_set(job, std::vector<rankscan::Task>(job.size()), write_cell, options);
}

void run_loop(rankscan::Communicator& job) {
  const rankscan::DataSet set = open_data_set(job, "set", {.io_timeout = 1s}).value();
  rankscan::StepLoop(job, rankscan::make_sum_operator<std::size_t>(), {.input = set})
      .run({0}, [](const rankscan::StepContext& context, std::span<std::size_t> sum, rankscan::StepOutput&) {
        sum[0] += context.input.size();
      });
}

void read_in_stage(rankscan::Communicator& job) {
  const rankscan::DataSet set = write_set(job, true);
  run_stage(job, {.stage = "read", .is_relocatable = true}, [&] {
    std::fputs("waiting\n", stderr);
    do {
      job.barrier().throw_if_failed();
      std::this_thread::sleep_for(5ms);
    } while (job.get_recovery_count() == 0);
    while (!std::filesystem::exists("../gate")) std::this_thread::sleep_for(5ms);
    rankscan::DataSetReader reader = set.make_reader();
    for (int partition = 0; partition < job.size(); ++partition) static_cast<void>(reader.read(0, partition));
    return std::vector<std::byte>();
  });
}

void open_after_gate(rankscan::Communicator& job) {
  run_stage(job, {.stage = "wait", .is_relocatable = true}, [&] {
    std::fputs("waiting\n", stderr);
    while (!std::filesystem::exists("../gate")) std::this_thread::sleep_for(5ms);
    if (job.get_recovery_count() == 0) throw rankscan::RecoveryRequest("the next epoch knows the spare");
    return std::vector<std::byte>();
  });
  static_cast<void>(open_data_set(job, "set", {.waits_for_partitions = true}).value());
}

void run_forbidden_task(rankscan::Communicator& job) try {
  const auto run_task = [](const rankscan::TaskContext&) -> std::vector<std::byte> {
    throw std::system_error(std::make_error_code(std::errc::permission_denied));
  };
  run_tasks(job, std::vector<rankscan::Task>(1), run_task, {});
} catch (const rankscan::Error& error) {
  std::printf("%d evictions: %s\n", static_cast<int>(job.get_eviction_count()), error.what());
}

}  // namespace

int main(int argument_count, char** arguments) try {
  const std::string mode = argument_count > 1 ? arguments[1] : "";
  rankscan::Communicator job = rankscan::Communicator::connect();
  if (mode == "loop") {
    run_loop(job);
  } else if (mode == "stage") {
    read_in_stage(job);
  } else if (mode == "forbidden") {
    run_forbidden_task(job);
  } else if (mode == "open") {
    open_after_gate(job);
  } else {
    write_set(job, mode == "write");
  }
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::fprintf(stderr, "failed: %s\n", error.what());
  return EXIT_FAILURE;
}
