#include "simulation/loop/position_simulation.hpp"

#include <fmt/core.h>

#include <array>
#include <deque>
#include <set>

#include "linear_map.hpp"
#include "rankscan/recovery.hpp"
#include "rankscan/step_loop.hpp"
#include "simulation/agent_process.hpp"
#include "simulation/checker.hpp"
#include "simulation/loop/simulated_rank.hpp"

namespace rankscan::simulation {
namespace {

using test::compose_linear_maps;
using test::LinearMap;

constexpr Nanoseconds kTimeoutNs = 2000 * kMillisecond;
constexpr int kTimeoutsPerEpoch = 1000;
constexpr std::size_t kMaxEpochCount = 60;
constexpr std::uint64_t kStepCount = 6;

enum class StepKind : std::uint8_t { kBlocking, kDeferred, kGrouped, kLoop };

struct State {
  std::uint64_t step = 0;
  LinearMap carry;
};

LinearMap make_input(std::uint64_t step, std::uint64_t rank) { return {2 * (step + rank) + 3, 1000 * step + rank}; }

LinearMap compose_inputs(std::uint64_t step, int rank_count) {
  LinearMap result;
  for (int rank = 0; rank < rank_count; ++rank) result = compose_linear_maps(result, make_input(step, rank));
  return result;
}

class PositionRun {
 public:
  PositionRun(const Job& job, std::uint64_t seed, bool has_marks)
      : job_(job), has_marks_(has_marks), outcomes_(job.get_rank_count()), ranks_(job.get_rank_count()) {
    // Without marks, a restarted rank can join only the entry of a loop, which other tests cover.
    Random random(seed);
    for (StepKind& kind : step_kinds_) kind = static_cast<StepKind>(random.draw_index(has_marks ? 4 : 3));
  }

  // Returns the number of boundaries.
  std::int64_t run_to_exit(Random& random, std::size_t faulty_epoch_count, std::int64_t expected_boundary_count) {
    std::int64_t boundary_count = 0;
    while (std::ranges::none_of(outcomes_, &std::optional<Status>::has_value)) {
      if (epochs_.size() == kMaxEpochCount) throw_violation("progress: the job keeps recovering");
      EpochScript script = epochs_.size() < faulty_epoch_count
                               ? draw_faulty_script(random, job_, expected_boundary_count >> random.draw_index(2))
                               : draw_fault_free_script(random, job_);
      std::erase_if(script.faults, [](const Fault& fault) { return fault.kind == FaultKind::kInterrupt; });
      boundary_count += run_epoch(std::move(script));
    }
    return boundary_count;
  }

  void check_outcomes(Coverage& coverage) const {
    const bool has_recovered = epochs_.size() > 1;
    for (const std::optional<Status>& outcome : outcomes_) {
      if (!outcome || outcome->ok()) continue;
      if (has_marks_ || !has_recovered || outcome->message().find("mismatched positions") == std::string::npos)
        throw_violation("progress: the job ended with " + outcome->message());
      ++coverage[restart_count_ > 0 ? "refusals after a restart" : "refusals of survivors"];
      return;
    }
    if (has_marks_ && effects_.size() != kStepCount * ranks_.size()) throw_violation("exact: an effect is missing");
    if (has_marks_ && restart_count_ > 0) ++coverage["restarts with marks"];
    if (!has_marks_ && has_recovered) ++coverage["retries without marks"];
  }

 private:
  struct EpochRun {
    Job job;
    EpochScript script;
    std::unique_ptr<Epoch> epoch;
  };

  std::int64_t run_epoch(EpochScript script) {
    EpochRun& run = epochs_.emplace_back(EpochRun{job_, std::move(script)});
    run.job.config.settings.epoch_id = epochs_.size();
    run.job.config.settings.recovery_count = epochs_.size() - 1;
    run.epoch = std::make_unique<Epoch>(run.job, run.script, [this](Epoch& epoch, int rank) {
      if (!ranks_[rank]) {
        ranks_[rank] = std::make_unique<SimulatedRank>([this] { run_rank(); });
        restart_count_ += epochs_.size() > 1 ? 1 : 0;
      }
      return ranks_[rank]->join_epoch(epoch, rank, elapsed_ns_);
    });
    Epoch& epoch = *run.epoch;
    epoch.run(kTimeoutsPerEpoch);
    elapsed_ns_ += epoch.scheduler.get_time();
    if (!violation_.empty()) throw_violation(violation_);
    for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
      if (epoch.history.ranks[rank].is_dead || epoch.get_agent(job_.find_host(rank)).is_dead()) {
        ranks_[rank].reset();
      } else if (ranks_[rank]->get_state() == SimulatedRank::State::kRunning) {
        throw_violation(fmt::format("progress: rank {} hangs", rank));
      }
    }
    return epoch.history.boundary_count;
  }

  void run_rank() {
    const SimulatedRank& rank = SimulatedRank::get_current();
    Communicator job = Communicator::connect();
    State state;
    const Status status = run_with_recovery(job, [&] {
      if (has_marks_) restore_mark(job, state);
      for (; state.step < kStepCount; ++state.step) {
        if (has_marks_) set_mark(job, state);
        state.carry = compose_linear_maps(state.carry, run_step(job, state.step));
        if (!rank.is_killed()) effects_.emplace(state.step, job.rank());
      }
      job.barrier().throw_if_failed();
    });
    LinearMap expected;
    for (std::uint64_t step = 0; step < kStepCount; ++step)
      expected = compose_linear_maps(expected, compose_inputs(step, job.size()));
    if (status.ok()) check_value(state.carry, expected, kStepCount);
    if (!rank.is_killed()) outcomes_[job.rank()] = status;
  }

  // Returns the total.
  LinearMap run_step(Communicator& job, std::uint64_t step) {
    const auto operation = make_operator("compose", LinearMap{}, &compose_linear_maps, {.is_exact = true});
    const std::array input{make_input(step, job.rank())};
    const LinearMap expected_prefix = compose_inputs(step, job.rank());
    const StepKind kind = step_kinds_.at(step);
    if (kind == StepKind::kLoop) {
      StepLoop loop(job, operation, {.step_count = 1});
      const auto get_parameters = [](auto&&...) { return 0; };
      const auto fold = [&](std::uint64_t, int, std::span<LinearMap> values) { values[0] = input[0]; };
      const auto apply = [&](std::uint64_t, int, std::span<LinearMap> state, StepOutput&) {
        check_value(state[0], expected_prefix, step);
      };
      return loop.run({LinearMap{}}, get_parameters, fold, apply).carry[0];
    }
    std::array<LinearMap, 1> prefix;
    std::array<LinearMap, 1> total;
    if (kind == StepKind::kGrouped) job.begin_group();
    Request request = job.start_exclusive_scan_with_total(
        input, prefix, total, operation, kind == StepKind::kDeferred ? Commit::kDeferred : Commit::kBlocking);
    if (kind == StepKind::kGrouped) job.end_group();
    if (const Provisional value = request.wait_provisional(); value.status.ok())
      check_value(value.get_prefix<LinearMap>()[0], expected_prefix, step);
    request.wait().throw_if_failed();
    check_value(total[0], compose_inputs(step, job.size()), step);
    return total[0];
  }

  void check_value(const LinearMap& value, const LinearMap& expected, std::uint64_t step) {
    const SimulatedRank& rank = SimulatedRank::get_current();
    if (value != expected && violation_.empty() && !rank.is_killed())
      violation_ = fmt::format("exact: a wrong value in step {} on rank {}", step, rank.get_rank());
  }

  [[noreturn]] void throw_violation(const std::string& description) const {
    throw Violation(fmt::format("{}\nseed {}, epoch {}, {} marks", description, job_.seed - kFirstBatchSeed,
                                epochs_.size() - 1, has_marks_ ? "with" : "without"));
  }

  const Job& job_;
  bool has_marks_;
  std::array<StepKind, kStepCount> step_kinds_{};
  std::set<std::pair<std::uint64_t, int>> effects_;  // By step and rank. They outlive a process.
  std::string violation_;
  int restart_count_ = 0;
  Nanoseconds elapsed_ns_ = 0;
  std::vector<std::optional<Status>> outcomes_;
  std::deque<EpochRun> epochs_;
  // Destroyed first, because their programs then run to their ends.
  std::vector<std::unique_ptr<SimulatedRank>> ranks_;
};

}  // namespace

void simulate_position_seed(std::uint64_t seed, Coverage& coverage) {
  Job job = draw_job(kFirstBatchSeed + seed, 0);
  set_timeout(job.config.settings, kTimeoutNs);
  job.config.settings.max_segment_bytes = protocol::EpochSettings{}.max_segment_bytes;
  Random random(~seed);
  for (const bool has_marks : {true, false}) {
    PositionRun fault_free_run(job, seed, has_marks);
    const std::int64_t boundary_count = fault_free_run.run_to_exit(random, 0, 0);
    fault_free_run.check_outcomes(coverage);
    PositionRun run(job, seed, has_marks);
    run.run_to_exit(random, random.draw_between<std::size_t>(1, 4), boundary_count);
    run.check_outcomes(coverage);
  }
}

}  // namespace rankscan::simulation
