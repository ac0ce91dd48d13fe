// Generated programs on real processes, with what the simulator lacks: output directories, subgroups and restarts by
// the launcher. RANKSCAN_TEST_SEED_COUNT selects a longer run.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <thread>

#include "collectives/rank_job.hpp"
#include "generated_loop/runner.hpp"
#include "harness/subprocess.hpp"
#include "loop/model_program.hpp"
#include "simulation/random.hpp"

namespace rankscan::test {
namespace {

using generated::ExpectedLoop;

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_DIRECTORY";

struct GeneratedJob {
  std::uint64_t seed = 0;
  int group_count = 1;  // Rank r is in group r % group_count, and each group runs its own program.
  int group_size = 1;
  bool has_output = false;
  std::uint64_t kill_count = 0;
  std::string layout;
  generated::ProgramOptions options{};
  std::optional<int> partition_count{};
  int interrupted_group_size = 0;  // Unless it is 0, a job of this many ranks runs first, until its first rank dies.

  [[nodiscard]] std::vector<ExpectedLoop> generate_program(int group) const {
    return generated::generate_program(seed * 2 + group, partition_count.value_or(group_size), options);
  }
};

GeneratedJob draw_job(std::uint64_t seed) {
  simulation::Random random(~seed);
  GeneratedJob job{.seed = seed,
                   .group_count = random.draw_one_of({1, 1, 1, 2}),
                   .group_size = random.draw_between(3, 7),
                   .has_output = random.draw_percent(70)};
  job.kill_count = job.group_count == 1 ? random.draw_one_of<std::uint64_t>({0, 1, 3, 6}) : 0;
  const std::vector<std::string> layouts = list_layouts();
  job.layout = layouts.at(random.draw_index(static_cast<int>(layouts.size())));
  return job;
}

std::filesystem::path get_output_directory(int group, std::size_t loop_index) {
  return std::filesystem::path(std::getenv(kDirectoryVariable)) / fmt::format("group-{}-loop-{}", group, loop_index);
}

class ProcessEnvironment final : public generated::RankEnvironment {
 public:
  ProcessEnvironment(const GeneratedJob& job, const Communicator& communicator, int group)
      : job_(job), communicator_(communicator), group_(group) {}

  // Each of the first epochs draws a rank, and the call of the program's functions in which that rank dies.
  void on_call(bool is_costly) override {
    const std::uint64_t epoch = communicator_.get_recovery_count();
    simulation::Random random(job_.seed * 100 + epoch);
    if (epoch < job_.kill_count && random.draw_index(communicator_.size()) == communicator_.rank() &&
        call_counts_[epoch]++ == random.draw_index(random.draw_one_of({10, 60, 600}))) {
      std::raise(SIGKILL);
    }
    if (is_costly) std::this_thread::sleep_for(std::chrono::milliseconds(3));
  }

  void on_trees(std::size_t /*loop_index*/, std::uint64_t /*step*/, std::uint64_t /*tree_hash*/) override {}
  void report_violation(const std::string& description) override { ADD_FAILURE() << description; }

  [[nodiscard]] OutputOptions get_output_options(std::size_t loop_index) const override {
    return {.directory = job_.has_output ? get_output_directory(group_, loop_index) : "",
            .resume = job_.interrupted_group_size > 0,
            .identity = {{"loop", std::to_string(loop_index)}},
            .checkpoint_interval = std::chrono::milliseconds(2)};
  }

 private:
  const GeneratedJob& job_;
  const Communicator& communicator_;
  int group_;
  std::map<std::uint64_t, int> call_counts_;
};

// A failed loop may have saved any steps before the failure, or none.
void check_output(const ExpectedLoop& expected, const std::filesystem::path& directory, bool is_complete) {
  const auto is_checkpoint = [](const auto& entry) {
    return entry.path().filename().string().starts_with("checkpoint-");
  };
  if (!is_complete && std::ranges::none_of(std::filesystem::directory_iterator(directory), is_checkpoint)) return;
  const std::uint64_t step_count = OutputReader(directory, {.allows_partial = !is_complete}).get_saved_step_count();
  ASSERT_LE(step_count, expected.failed_step.value_or(expected.spec.step_count));
  EXPECT_TRUE(!is_complete || step_count == expected.spec.step_count) << directory;
  EXPECT_TRUE(read_output(directory) == expected.list_records(step_count)) << directory;
}

std::uint64_t get_seed_count() {
  const char* const text = std::getenv("RANKSCAN_TEST_SEED_COUNT");
  return text == nullptr ? 40 : std::stoull(text);
}

// It ends with its first fault, or with the program. Its ranks report no violation, but their output is checked later.
void run_interrupted_job(GeneratedJob job) {
  job.kill_count = 1;
  run_processes(
      fmt::format("-n {} --timeout 30s", job.interrupted_group_size),
      [&] {
        Communicator communicator = Communicator::connect();
        ProcessEnvironment environment(job, communicator, 0);
        generated::run_program(communicator, job.generate_program(0), environment);
      },
      make_failing_job_wrapper());
}

void run_and_check_job(const GeneratedJob& job) {
  std::optional<TemporaryDirectory> directory;
  if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
  if (job.interrupted_group_size > 0) run_interrupted_job(job);
  const std::string launch =
      fmt::format("-n {} --max-restarts 10 --timeout 30s {}", job.group_count * job.group_size, job.layout);
  const Records records = run_on_ranks(launch, [&](Communicator& job_communicator) {
    const int group = job_communicator.rank() % job.group_count;
    std::optional<Communicator> subgroup = job.group_count > 1 ? job_communicator.split(group) : std::nullopt;
    Communicator& communicator = subgroup ? *subgroup : job_communicator;
    ProcessEnvironment environment(job, communicator, group);
    print_record(generated::run_program(communicator, job.generate_program(group), environment).describe());
  });
  for (int group = 0; group < job.group_count; ++group) {
    const std::vector<ExpectedLoop> program = job.generate_program(group);
    SCOPED_TRACE(launch + "\n" + generated::describe_program(program));
    Records group_records = records;
    std::erase_if(group_records, [&](const auto& entry) { return entry.first % job.group_count != group; });
    ASSERT_NO_FATAL_FAILURE(expect_equal_records(group_records, job.group_size));
    const std::string& outcome = group_records.begin()->second.at(0);
    // The ranks have checked that the program explains the failure.
    EXPECT_THAT(outcome, testing::ContainsRegex("then (ok|operator-failed|mismatch|invalid-argument: step [0-9]+): "));
    const std::size_t completed_count = std::stoul(outcome);
    for (std::size_t index = 0; job.has_output && index < std::min(completed_count + 1, program.size()); ++index) {
      check_output(program[index], get_output_directory(group, index), index < completed_count);
    }
  }
}

using GeneratedProgram = testing::TestWithParam<std::uint64_t>;

TEST_P(GeneratedProgram, HasTheSequentialResultAndOutputOrFailsAlikeOnAllRanks) {
  GeneratedJob job = draw_job(GetParam());
  job.options.allows_in_place = false;
  run_and_check_job(job);
}

TEST_P(GeneratedProgram, HasThemAlsoIfLoopsMayBeInPlace) { run_and_check_job(draw_job(GetParam())); }

TEST_P(GeneratedProgram, HasThemAlsoWithoutUniformParameters) {
  GeneratedJob job = draw_job(GetParam());
  job.options.has_uniform_parameters = false;
  run_and_check_job(job);
}

TEST_P(GeneratedProgram, HasThemAlsoWithAFalsePromise) {
  GeneratedJob job = draw_job(GetParam());
  job.options = {.has_uniform_parameters = job.seed % 3 != 0, .has_false_promise = true};
  run_and_check_job(job);
}

TEST_P(GeneratedProgram, HasThemAlsoWithAnyPartitionCountAndAfterAResumeOnOtherRanks) {
  GeneratedJob job = draw_job(GetParam());
  job.options = {
      .has_uniform_parameters = job.seed % 4 != 0, .has_false_promise = job.seed % 7 == 0, .has_partitions = true};
  job.partition_count = generated::draw_partition_count(job.seed, job.group_size);
  if (job.has_output && job.group_count == 1) job.interrupted_group_size = 1 + static_cast<int>(job.seed % 5);
  run_and_check_job(job);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedProgram, testing::Range<std::uint64_t>(0, get_seed_count()));

}  // namespace
}  // namespace rankscan::test
