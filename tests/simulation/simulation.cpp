#include "simulation/simulation.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "simulation/checker.hpp"
#include "simulation/epoch.hpp"

namespace rankscan::simulation {
namespace {

std::string describe_history(const History& history) {
  constexpr std::size_t kMaxPrintedRankCount = 24;
  std::string text;
  for (const FaultRecord& record : history.faults) {
    text += fmt::format("  fault {} at {} ns for {} ns: rank {}, hosts [{}]\n", static_cast<int>(record.fault.kind),
                        record.time, record.fault.duration_ns, record.rank, fmt::join(record.hosts, " "));
  }
  text += fmt::format("  silent hosts [{}]", fmt::join(history.silent_hosts, " "));
  for (std::size_t rank = 0; rank < std::min(history.ranks.size(), kMaxPrintedRankCount); ++rank) {
    text += fmt::format("\n  rank {}:", rank);
    for (const CallRecord& call : history.ranks[rank].calls) {
      text += call.status ? fmt::format(" {}@{}us", get_code_name(call.status->code()), call.end_time / 1000) : " -";
    }
  }
  return text;
}

// The first call that did not succeed on all ranks, or the last call.
int find_first_failed_call(const History& history, int first_call) {
  const auto has_succeeded = [&](const RankHistory& rank) {
    const std::optional<Status>& status = rank.calls[first_call].status;
    return status && status->ok();
  };
  const auto last_call = static_cast<int>(history.ranks.front().calls.size()) - 1;
  while (first_call < last_call && std::ranges::all_of(history.ranks, has_succeeded)) ++first_call;
  return first_call;
}

class JobRunner {
 public:
  JobRunner(const Job& job, Coverage& coverage) : job_(job), coverage_(coverage), value_checker_(job) {
    for (const CallSpec& call : job.calls) {
      const plan::Plan plan = choose_plan(job, call);
      ++coverage[fmt::format("plan {}", plan::get_algorithm_name(plan.algorithm))];
      if (is_exchange(call.collective)) ++coverage["exchanges"];
      if (plan.confirm_algorithm == plan::Algorithm::kStar) ++coverage["plan that confirms by a star"];
      if (plan.prepares_first()) ++coverage["plan that prepares first"];
      if (plan.segment_count > 1) ++coverage["plan with several segments"];
    }
  }

  History run_checked_epoch(const EpochScript& script) {
    History history = run_epoch(job_, script);
    try {
      value_checker_.check_values(script, history);
      check_outcomes(job_, script, history);
    } catch (const Violation& violation) {
      throw Violation(fmt::format("{}\nseed {}: {}\n{}\n{}", violation.what(), job_.seed, describe_job(job_),
                                  describe_script(script), describe_history(history)));
    }
    record_coverage(history);
    return history;
  }

  void run_with_fault_at_each_boundary(EpochScript script, const Fault& fault, std::int64_t boundary_count) {
    script.faults.push_back(fault);
    for (std::int64_t index = 0; index < boundary_count; ++index) {
      script.faults.back().boundary_index = index;
      run_checked_epoch(script);
    }
  }

 private:
  void record_coverage(const History& history) {
    ++coverage_["epochs"];
    if (history.repair_host >= 0) ++coverage_["epochs with a repair host"];
    coverage_["boundaries"] += history.boundary_count;
    for (const FaultRecord& record : history.faults) {
      ++coverage_[record.fault.is_during_recovery ? "faults during recovery" : "faults"];
    }
    std::map<StatusCode, std::int64_t> counts;
    for (const RankHistory& rank : history.ranks) {
      for (const CallRecord& call : rank.calls) {
        if (call.status) ++counts[call.status->code()];
      }
    }
    for (const auto& [code, count] : counts) coverage_[fmt::format("status {}", get_code_name(code))] += count;
  }

  const Job& job_;
  Coverage& coverage_;
  ValueChecker value_checker_;
};

}  // namespace

void simulate_seed(std::uint64_t seed, int endpoint_count, Coverage& coverage) {
  const Job job = draw_job(seed, endpoint_count);
  JobRunner runner(job, coverage);
  Random random(~seed);
  const std::int64_t boundary_count = runner.run_checked_epoch(draw_fault_free_script(random, job)).boundary_count;
  int first_call = 0;
  for (int count = random.draw_between(1, 2); count > 0; --count) {
    EpochScript script = draw_faulty_script(random, job, boundary_count);
    script.first_call = first_call;
    if (script.defect && script.defect->call < first_call) script.defect.reset();
    first_call = find_first_failed_call(runner.run_checked_epoch(script), first_call);
  }
  EpochScript rerun = draw_fault_free_script(random, job);
  rerun.first_call = first_call;
  runner.run_checked_epoch(rerun);

  // Catching up is the rarest path, and its outcome is fully determined only without further faults.
  EpochScript pause = draw_fault_free_script(random, job);
  pause.faults.push_back({.kind = FaultKind::kHost,
                          .duration_ns = 2 * job.config.settings.timeout_ns,
                          .boundary_index = random.draw_between<std::int64_t>(0, boundary_count)});
  runner.run_checked_epoch(pause);
}

void simulate_pauses(std::uint64_t seed, Nanoseconds duration_ns, Coverage& coverage) {
  Job job = draw_job(seed, 0);
  set_timeout(job.config.settings, protocol::EpochSettings{}.timeout_ns);
  JobRunner runner(job, coverage);
  Random random(~seed);
  EpochScript script = draw_fault_free_script(random, job);
  const std::int64_t boundary_count = runner.run_checked_epoch(script).boundary_count;
  for (const FaultKind kind : {FaultKind::kProcess, FaultKind::kAgent, FaultKind::kHost}) {
    script.faults = {{kind, duration_ns, random.draw_between<std::int64_t>(0, boundary_count)}};
    runner.run_checked_epoch(script);
  }
}

void simulate_false_suspicions(std::uint64_t seed, Coverage& coverage) {
  const Job job = draw_job(seed, 0);
  JobRunner runner(job, coverage);
  Random random(~seed);
  const std::int64_t boundary_count = runner.run_checked_epoch(draw_fault_free_script(random, job)).boundary_count;
  EpochScript script =
      random.draw_percent(50) ? draw_faulty_script(random, job, boundary_count) : draw_fault_free_script(random, job);
  for (int count = random.draw_between(1, 3); count > 0; --count) {
    script.faults.push_back(
        {.kind = FaultKind::kFalseSuspicion, .boundary_index = random.draw_between<std::int64_t>(0, boundary_count)});
  }
  const int first_failed_call = find_first_failed_call(runner.run_checked_epoch(script), 0);
  EpochScript rerun = draw_fault_free_script(random, job);
  rerun.first_call = first_failed_call;
  runner.run_checked_epoch(rerun);
}

bool uses_survivors(std::uint64_t seed) {
  const Job job = draw_job(seed, 0);
  return std::ranges::any_of(
      job.calls, [&](const CallSpec& call) { return choose_plan(job, call).agreement == Agreement::kSurvivors; });
}

void sweep_boundaries(std::uint64_t seed, Fault fault, std::int64_t max_boundary_count, Coverage& coverage) {
  const Job job = draw_job(seed, 0);
  JobRunner runner(job, coverage);
  Random random(~seed);
  EpochScript script = draw_fault_free_script(random, job);
  std::int64_t boundary_count = runner.run_checked_epoch(script).boundary_count;
  if (fault.is_during_recovery) {
    script.faults.push_back({.boundary_index = boundary_count / 2});
    boundary_count = runner.run_checked_epoch(script).recovery_boundary_count;
  }
  if (boundary_count <= max_boundary_count) runner.run_with_fault_at_each_boundary(script, fault, boundary_count);
}

void sweep_mismatched_epoch(std::uint64_t seed, Fault fault, std::int64_t max_boundary_count, Coverage& coverage) {
  const Job job = draw_job(seed, 0);
  Random random(~seed);
  EpochScript script = draw_fault_free_script(random, job);
  script.defect = draw_defect(random, job);
  if (!script.defect || script.defect->kind == DefectKind::kInvalidArgument) return;
  JobRunner runner(job, coverage);
  const std::int64_t boundary_count = runner.run_checked_epoch(script).boundary_count;
  if (boundary_count <= max_boundary_count) runner.run_with_fault_at_each_boundary(script, fault, boundary_count);
}

}  // namespace rankscan::simulation
