#include "simulation/loop/loop_simulation.hpp"

#include <fmt/format.h>

#include <deque>
#include <set>

#include "generated_loop/runner.hpp"
#include "simulation/agent_process.hpp"
#include "simulation/checker.hpp"
#include "simulation/loop/simulated_rank.hpp"

namespace rankscan::simulation {
namespace {

using generated::ExpectedLoop;
using generated::ProgramOutcome;

constexpr Nanoseconds kTimeoutNs = 2000 * kMillisecond;
constexpr Nanoseconds kCostlyCallNs = kTimeoutNs / 10;
constexpr int kTimeoutsPerEpoch = 1000;
constexpr std::size_t kMaxEpochCount = 60;

// By loop, step and rank. A rounding operator's bits depend neither on the window nor on faults.
using TreeHashes = std::map<std::tuple<std::size_t, std::uint64_t, int>, std::uint64_t>;

struct FaultBudget {
  std::size_t epoch_count = 0;
  std::int64_t boundary_count = 0;   // Of a run without faults.
  std::optional<Fault> first_fault;  // Added to the first epoch.
};

Job draw_shared_lane_job(std::uint64_t seed) {
  for (Random random(seed);;) {
    Job job = draw_job(kFirstBatchSeed + random.draw_between<std::uint64_t>(0, kFirstSharedLaneSeed), 0);
    for (plan::EndpointLayout& endpoint : job.config.endpoints) {
      endpoint.lane_count = std::min(endpoint.lane_count, random.draw_between(1, 2));
    }
    job.seed = kFirstBatchSeed + seed;
    if (job.config.endpoints.front().get_rank_count(0) >= 3) return job;
  }
}

Job draw_loop_job(std::uint64_t seed) {
  Job job = seed >= kFirstSharedLaneSeed ? draw_shared_lane_job(seed) : draw_job(kFirstBatchSeed + seed, 0);
  protocol::EpochSettings& settings = job.config.settings;
  set_timeout(settings, kTimeoutNs);
  settings.max_segment_bytes = protocol::EpochSettings{}.max_segment_bytes;
  return job;
}

bool has_equal_configurations(std::span<const ExpectedLoop> program) {
  std::set<std::pair<std::uint64_t, std::size_t>> configurations;
  for (const ExpectedLoop& loop : program) configurations.emplace(loop.spec.step_count, loop.spec.element_count);
  return configurations.size() < program.size();
}

// One execution of the program, from its start to the exit of its ranks.
class ProgramRun final : private generated::RankEnvironment {
 public:
  ProgramRun(const Job& job, std::span<const ExpectedLoop> program, TreeHashes& tree_hashes, Coverage& coverage,
             bool has_identities = false)
      : job_(job),
        has_identities_(has_identities),
        program_(program),
        tree_hashes_(tree_hashes),
        coverage_(coverage),
        outcomes_(job.get_rank_count()),
        ranks_(job.get_rank_count()) {}

  // Returns the number of boundaries.
  std::int64_t run_to_exit(Random& random, const FaultBudget& budget) {
    std::int64_t boundary_count = 0;
    while (std::ranges::none_of(outcomes_, &std::optional<ProgramOutcome>::has_value)) {
      if (epochs_.size() == kMaxEpochCount) throw_violation("progress: the job keeps recovering");
      EpochScript script = epochs_.size() < budget.epoch_count
                               ? draw_faulty_script(random, job_, budget.boundary_count >> random.draw_index(4))
                               : draw_fault_free_script(random, job_);
      std::erase_if(script.faults, [](const Fault& fault) { return fault.kind == FaultKind::kInterrupt; });
      if (epochs_.empty() && budget.first_fault) script.faults.push_back(*budget.first_fault);
      boundary_count += run_epoch(std::move(script)).boundary_count;
    }
    check_outcomes();
    if (budget.epoch_count == 0 && !budget.first_fault && epochs_.size() > 1) {
      throw_violation("progress: a recovery without a fault");
    }
    return boundary_count;
  }

  // True if the job has ended because a restarted rank could not tell two loops apart.
  [[nodiscard]] bool is_ambiguous() const { return is_ambiguous_; }

 private:
  struct EpochRun {
    Job job;
    EpochScript script;
    std::unique_ptr<Epoch> epoch;
  };

  const History& run_epoch(EpochScript script) {
    EpochRun& run = epochs_.emplace_back(EpochRun{job_, std::move(script)});
    run.job.config.settings.epoch_id = epochs_.size();
    run.job.config.settings.recovery_count = epochs_.size() - 1;
    run.epoch = std::make_unique<Epoch>(run.job, run.script, [this](Epoch& epoch, int rank) {
      if (!ranks_[rank]) ranks_[rank] = std::make_unique<SimulatedRank>([this] { run_rank(); });
      return ranks_[rank]->join_epoch(epoch, rank, elapsed_ns_);
    });
    Epoch& epoch = *run.epoch;
    epoch.run(kTimeoutsPerEpoch);
    elapsed_ns_ += epoch.scheduler.get_time();
    ++coverage_["epochs"];
    coverage_["faults"] += std::ssize(epoch.history.faults);
    if (!violation_.empty()) throw_violation(violation_);
    for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
      if (epoch.history.ranks[rank].is_dead || epoch.get_agent(job_.find_host(rank)).is_dead()) {
        ranks_[rank].reset();
        ++coverage_[latest_loop_index_ == 0 ? "ranks killed in the first loop" : "ranks killed in a later loop"];
      } else if (ranks_[rank]->get_state() == SimulatedRank::State::kRunning) {
        throw_violation(fmt::format("progress: rank {} hangs", rank));
      }
    }
    return epoch.history;
  }

  void run_rank() {
    const SimulatedRank& rank = SimulatedRank::get_current();
    Communicator communicator = Communicator::connect();
    const ProgramOutcome outcome = generated::run_program(communicator, program_, *this);
    if (!rank.is_killed()) outcomes_[rank.get_rank()] = outcome;
  }

  // A rank lacks the outcome with which others have exited only if it is dead, or if it is not live and one of its
  // calls in the last epoch has reported an unknown outcome.
  [[nodiscard]] bool may_lack_outcome(int rank) const {
    const EpochRun& last = epochs_.back();
    if (!ranks_[rank] || may_outcomes_differ()) return true;
    return ranks_[rank]->has_unknown_outcome() && !is_live(last.job, last.script, last.epoch->history, rank);
  }

  // After a fault they may under kNone, and under kSurvivors if all ranks that have exited are on lost hosts.
  [[nodiscard]] bool may_outcomes_differ() const {
    const History& history = epochs_.back().epoch->history;
    const Agreement agreement = job_.config.settings.plan.agreement;
    if (agreement == Agreement::kNone) return !history.faults.empty() || epochs_.back().script.loss_percent > 0;
    for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
      if (outcomes_[rank] && !std::ranges::binary_search(history.silent_hosts, job_.find_host(rank))) return false;
    }
    return agreement == Agreement::kSurvivors;
  }

  void check_outcomes() {
    const ProgramOutcome& first = **std::ranges::find_if(outcomes_, &std::optional<ProgramOutcome>::has_value);
    is_ambiguous_ = !has_identities_ && has_equal_configurations(program_) &&
                    first.status.message().find("give each loop its own output.identity") != std::string::npos;
    if (!first.status.ok() && !is_ambiguous_ && !generated::is_step_failure(first.status)) {
      throw_violation("progress: the job ended with " + first.describe());
    }
    for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
      const std::optional<ProgramOutcome>& outcome = outcomes_[rank];
      // A restarted rank gets that refusal in an earlier loop than the others.
      if (is_ambiguous_ && outcome && outcome->status.message() == first.status.message()) continue;
      if (outcome ? outcome->describe() != first.describe() : !may_lack_outcome(rank)) {
        throw_violation(fmt::format("one outcome: '{}', but on rank {} '{}'", first.describe(), rank,
                                    outcome ? outcome->describe() : "waits in recover()"));
      }
      if (!outcome && ranks_[rank] && !may_outcomes_differ()) ++coverage_["ranks that end with an unknown outcome"];
    }
    coverage_["chained steps"] += static_cast<std::int64_t>(first.chained_step_count);
    coverage_["completed loops"] += static_cast<std::int64_t>(first.completed_loop_count);
    for (const ExpectedLoop& loop : program_.first(first.completed_loop_count)) {
      if (loop.spec.is_in_place && loop.spec.is_exact) ++coverage_["completed in-place loops"];
    }
    if (const auto& promise = program_.front().spec.false_promise; promise && !is_ambiguous_) {
      ++coverage_[fmt::format("false promise {} {}", static_cast<int>(promise->kind),
                              first.completed_loop_count > 0 ? "has the sequential result" : "fails")];
    }
    if (first.status.ok() || is_ambiguous_) return;
    if (generated::is_promise_failure(first.status)) {
      ++coverage_["broken promises"];
      return;
    }
    ++coverage_[program_[first.completed_loop_count].failed_step ? "failures of the sequential program"
                                                                 : "failures in a partial result only"];
  }

  void on_call(bool is_costly) override { SimulatedRank::get_current().compute_for(is_costly ? kCostlyCallNs : 0); }

  void on_trees(std::size_t loop_index, std::uint64_t step, std::uint64_t tree_hash) override {
    const SimulatedRank& rank = SimulatedRank::get_current();
    if (rank.is_killed()) return;
    latest_loop_index_ = loop_index;
    if (tree_hashes_.try_emplace({loop_index, step, rank.get_rank()}, tree_hash).first->second != tree_hash) {
      report_violation(fmt::format("loop {} on rank {}: other bits in step {}", loop_index, rank.get_rank(), step));
    }
  }

  void report_violation(const std::string& description) override {
    if (violation_.empty() && !SimulatedRank::get_current().is_killed()) violation_ = "exact: " + description;
  }

  [[nodiscard]] OutputOptions get_output_options(std::size_t loop_index) const override {
    if (!has_identities_) return {};
    return {.identity = {{"loop", std::to_string(loop_index)}}};
  }

  [[noreturn]] void throw_violation(const std::string& description) const {
    Job layout = job_;
    layout.calls.clear();
    layout.actions.clear();
    std::string text = fmt::format("{}\nseed {}, epoch {}: {}\n{}", description, job_.seed - kFirstBatchSeed,
                                   epochs_.size() - 1, describe_job(layout), describe_program(program_));
    for (const EpochRun& run : epochs_) {
      for (const FaultRecord& record : run.epoch->history.faults) {
        text += fmt::format("  epoch {}: fault {} at {} ns for {} ns: rank {}, hosts [{}]\n",
                            run.job.config.settings.recovery_count, static_cast<int>(record.fault.kind), record.time,
                            record.fault.duration_ns, record.rank, fmt::join(record.hosts, " "));
      }
    }
    throw Violation(text);
  }

  const Job& job_;
  bool has_identities_;
  bool is_ambiguous_ = false;
  std::span<const ExpectedLoop> program_;
  TreeHashes& tree_hashes_;
  Coverage& coverage_;
  std::string violation_;
  Nanoseconds elapsed_ns_ = 0;
  std::size_t latest_loop_index_ = 0;
  std::vector<std::optional<ProgramOutcome>> outcomes_;
  std::deque<EpochRun> epochs_;
  std::vector<std::unique_ptr<SimulatedRank>>
      ranks_;  // Destroyed first, because their programs then run to their ends.
};

// If a restarted rank refuses loops that it cannot tell apart, the run must succeed once they have identities.
void run_with_faults(const Job& job, std::span<const ExpectedLoop> program, TreeHashes& tree_hashes, Coverage& coverage,
                     Random& random, const FaultBudget& budget) {
  Random repeated_random = random;
  ProgramRun run(job, program, tree_hashes, coverage);
  run.run_to_exit(random, budget);
  if (!run.is_ambiguous()) return;
  ++coverage["restarts among ambiguous loops"];
  ProgramRun(job, program, tree_hashes, coverage, /*has_identities=*/true).run_to_exit(repeated_random, budget);
}

void simulate_program(const Job& job, std::uint64_t seed, generated::ProgramOptions options, Coverage& coverage) {
  const int partition_count =
      options.has_partitions ? generated::draw_partition_count(seed, job.get_rank_count()) : job.get_rank_count();
  const std::vector<ExpectedLoop> program = generated::generate_program(seed, partition_count, options);
  std::vector<ExpectedLoop> lockstep_program = program;
  for (ExpectedLoop& loop : lockstep_program) loop.spec.window = 1;
  TreeHashes tree_hashes;
  Random random(~seed);
  ProgramRun(job, lockstep_program, tree_hashes, coverage).run_to_exit(random, {});
  const std::int64_t boundary_count = ProgramRun(job, program, tree_hashes, coverage).run_to_exit(random, {});
  run_with_faults(job, program, tree_hashes, coverage, random,
                  {random.draw_between<std::size_t>(1, 4), boundary_count});
  options.has_uniform_parameters = false;
  // A rank's own parameters can define another result than those of rank 0.
  if (options.has_false_promise) tree_hashes.clear();
  run_with_faults(job, generated::generate_program(seed, partition_count, options), tree_hashes, coverage, random,
                  {random.draw_between<std::size_t>(0, 4), boundary_count});
}

void simulate_program_variants(const Job& job, std::uint64_t seed, Coverage& coverage) {
  generated::ProgramOptions options{.suits_chaining =
                                        job.config.settings.plan.algorithm == plan::Algorithm::kChainedTree};
  const std::vector<ExpectedLoop> program = generated::generate_program(seed, job.get_rank_count(), options);
  simulate_program(job, seed, options, coverage);
  if (std::ranges::none_of(program, [](const ExpectedLoop& loop) { return loop.spec.is_in_place; })) return;
  options.allows_in_place = false;
  simulate_program(job, seed, options, coverage);
}

}  // namespace

void simulate_loop_seed(std::uint64_t seed, Coverage& coverage) {
  simulate_program_variants(draw_loop_job(seed), seed, coverage);
}

void simulate_false_promise_seed(std::uint64_t seed, Coverage& coverage) {
  Job job = draw_loop_job(seed % 2 == 0 ? seed : kFirstSharedLaneSeed + seed);
  const bool is_chained = seed % 4 >= 2 && job.config.endpoints.size() > 1;
  if (is_chained) force_chaining(job);
  simulate_program(job, seed, {.suits_chaining = is_chained, .has_false_promise = true}, coverage);
}

void simulate_partitioned_seed(std::uint64_t seed, Coverage& coverage) {
  Job job = draw_loop_job(seed % 2 == 0 ? seed : kFirstSharedLaneSeed + seed);
  const bool is_chained = seed % 8 >= 6;
  if (is_chained) force_chaining(job);
  simulate_program(
      job, seed, {.suits_chaining = is_chained, .has_false_promise = seed % 5 == 0, .has_partitions = true}, coverage);
}

void simulate_loop_ending(std::uint64_t seed, Coverage& coverage) {
  constexpr int kBoundariesPerRank = 12;  // About those of the final barrier.
  const Job job = draw_loop_job(seed);
  const std::vector<ExpectedLoop> program = generated::generate_program(seed, job.get_rank_count(), {});
  TreeHashes tree_hashes;
  Random random(~seed);
  // Each run equals the fault-free one until its fault.
  const auto run_program = [&](const FaultBudget& budget) {
    Random run_random(seed);
    return ProgramRun(job, program, tree_hashes, coverage, /*has_identities=*/true).run_to_exit(run_random, budget);
  };
  const std::int64_t boundary_count = run_program({});
  for (const FaultKind kind : {FaultKind::kProcess, FaultKind::kAgent, FaultKind::kHost, FaultKind::kPartition}) {
    const std::int64_t index = boundary_count - 1 - random.draw_index(kBoundariesPerRank * job.get_rank_count());
    run_program({.first_fault = Fault{kind, random.draw_one_of({kNever, 2 * kTimeoutNs}), index}});
  }
}

void simulate_chained_loop_seed(std::uint64_t seed, Coverage& coverage) {
  Job job = draw_loop_job(seed);
  force_chaining(job);
  if (job.config.endpoints.size() > 1) simulate_program_variants(job, seed, coverage);
}

}  // namespace rankscan::simulation
