#include <fmt/core.h>

#include "stage/stage.hpp"
#include "stage/task_runner.hpp"

namespace rankscan {
namespace {

struct EncodedResult {
  std::vector<std::byte> summary;
  int host_index = 0;

  static auto get_fields(auto& self) { return std::tie(self.summary, self.host_index); }
};

void revoke_tasks_of_lost_hosts(stage::TaskLog& log, const input::HostLayout& layout) {
  for (std::size_t index = 0; index < log.get_entries().size(); ++index) {
    const stage::TaskEntry& entry = log.get_entries()[index];
    if (entry.state == stage::TaskState::kFinished && layout.find_host(entry.process_id) == layout.leaders.size()) {
      log.revoke_task(index, stage::TaskState::kPending);
    }
  }
}

std::vector<std::byte> encode_results(const stage::TaskLog& log, const input::HostLayout& layout) {
  std::vector<EncodedResult> results;
  for (const stage::TaskEntry& entry : log.get_entries()) {
    const std::size_t host = layout.find_host(entry.process_id);
    results.push_back({entry.result, host < layout.leaders.size() ? static_cast<int>(host) : -1});
  }
  return encode_fields(results);
}

std::vector<TaskResult> decode_results(Bytes bytes) {
  std::vector<TaskResult> results;
  for (EncodedResult& result : input::decode_message<std::vector<EncodedResult>>(bytes)) {
    results.push_back({std::move(result.summary), result.host_index});
  }
  return results;
}

}  // namespace

std::vector<TaskResult> run_tasks(Communicator& communicator, std::span<const Task> tasks, const TaskFunction& run_task,
                                  const TaskOptions& options) {
  stage::StageDescription description{options.stage,
                                      options.identity,
                                      {{"has_local_effects option", options.has_local_effects ? "set" : "not set"}},
                                      options.is_stop_requested,
                                      options.on_progress};
  description.key_settings.insert(description.key_settings.end(),
                                  {{"task count", std::to_string(tasks.size())},
                                   {"hash of the task names", fmt::format("{:016x}", stage::hash_task_names(tasks))}});
  const stage::RetainedTaskLog retained_log(communicator, description.compute_key(), tasks.size());
  stage::TaskLog& log = *retained_log.get_log();
  stage::TaskRunner runner(tasks, options, run_task, log, false);
  description.add_needs = std::bind_front(&stage::TaskRunner::add_needs, &runner);
  const auto run_attempt = [&](const input::LeaderContext& context) {
    log.synchronize(context);
    if (options.has_local_effects) revoke_tasks_of_lost_hosts(log, *context.layout);
    runner.run_tasks(context);
    std::vector<std::byte> bytes = encode_results(log, *context.layout);
    if (options.commit_results) runner.commit_results(context, decode_results(bytes));
    runner.report_statistics();
    return bytes;
  };
  return decode_results(stage::run_leader_stage(communicator, description, &log, run_attempt));
}

}  // namespace rankscan
