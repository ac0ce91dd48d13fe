// With an OutputRecomputer, all hosts recompute the output of a lost disk while the steps continue.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdlib>
#include <fstream>
#include <numeric>
#include <optional>
#include <set>
#include <thread>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"
#include "loop/repair/repair_plan.hpp"

namespace rankscan::test {
namespace {

using testing::Contains;
using testing::Not;

constexpr const char* kDirectoryVariable = "RANKSCAN_TEST_REPAIR_DISKS";
constexpr int kDiskCount = 4;
constexpr int kRankCount = 2 * kDiskCount;

// x -> scale * x + offset, modulo 2^64.
struct WordMap {
  std::uint64_t scale = 1;
  std::uint64_t offset = 0;
};

constexpr WordMap kInitialMap{3, 5};

WordMap compose_maps(const WordMap& lower, const WordMap& upper) noexcept {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset};
}

std::uint64_t mix_bits(std::uint64_t value) {
  value *= 0x9e3779b97f4a7c15;
  return value ^ value >> 29U;
}

// They depend on both arguments, and change in about one step of 20.
std::uint64_t get_parameters(std::uint64_t step, std::span<const WordMap> carry) {
  return step / 100 + (mix_bits(carry[0].offset) % 40 == 0 ? carry[0].offset : 0);
}

void fold_step(int rank, std::uint64_t step, std::uint64_t parameters, std::span<WordMap> maps) {
  const std::uint64_t hash = mix_bits(mix_bits(step * kRankCount + rank) + parameters);
  for (WordMap* map : {maps.data(), &maps[hash % maps.size()]}) *map = compose_maps(*map, {hash | 1U, mix_bits(hash)});
}

// Returns 0 to 2 records.
std::vector<std::uint64_t> apply_step(int rank, std::uint64_t step, std::uint64_t parameters,
                                      std::span<WordMap> state) {
  fold_step(rank, step, parameters, state);
  const std::uint64_t hash = mix_bits(state[0].offset + state[step % state.size()].scale);
  return std::vector<std::uint64_t>(hash % 3, hash);
}

void append_step(int rank, std::uint64_t step, std::uint64_t parameters, std::span<WordMap> state, StepOutput& output) {
  for (const std::uint64_t record : apply_step(rank, step, parameters, state)) {
    output.append_record(record);
    output.add_to_digest(record);
  }
}

struct JobOptions {
  // The job stops at about this step.
  std::uint64_t stop_step = UINT64_MAX;
  // Runs in the recomputer, before each call of its `apply`.
  std::function<void(int own_rank, std::uint64_t recovery_count)> on_recompute = [](int, std::uint64_t) {};
  // If set, the steps are slow while output is missing, so that the job cannot end before a repair that overlaps them.
  bool awaits_repair = false;
  // If set, their second half is slow until a step is saved.
  bool awaits_saved_step = false;
  std::chrono::seconds io_timeout{60};
};

class BackgroundRepair : public testing::Test {
 protected:
  void SetUp() override {
    if (!is_rank_process()) setenv(kDirectoryVariable, directory.emplace().get_path().c_str(), 1);
    root = std::getenv(kDirectoryVariable);
  }

  [[nodiscard]] std::vector<std::uint64_t> make_expected_output() const {
    std::vector<WordMap> state(element_count, kInitialMap);
    std::vector<std::uint64_t> output;
    for (std::uint64_t step = 0; step < step_count; ++step) {
      const std::uint64_t parameters = get_parameters(step, state);
      for (int rank = 0; rank < kRankCount; ++rank)
        std::ranges::copy(apply_step(rank, step, parameters, state), std::back_inserter(output));
    }
    return output;
  }

  void run_rank(Communicator& communicator, const JobOptions& job) {
    const int rank = communicator.rank();
    std::atomic<std::uint64_t> recovery_count = 0;
    std::uint64_t first_step = 0;
    StepLoopProgress progress;
    std::set<std::string> events;
    const auto recompute = [&](int other_rank, std::uint64_t step, std::uint64_t parameters, std::span<WordMap> state,
                               StepOutput& output) {
      job.on_recompute(rank, recovery_count);
      append_step(other_rank, step, parameters, state, output);
    };
    const StepLoopOptions options{
        .step_count = step_count,
        .window = 8,
        .output = {.directory = root / std::to_string(rank * disk_count / kRankCount),
                   .resume = true,
                   .checkpoint_interval = std::chrono::milliseconds(50),
                   .io_timeout = job.io_timeout,
                   .recomputer = make_output_recomputer<WordMap>(get_parameters, recompute)},
        .is_in_place = true,
        .is_stop_requested = [&] { return is_stop_requested || progress.step_count >= job.stop_step; },
        .on_start =
            [&](std::uint64_t step) {
              first_step = step;
              recovery_count = communicator.get_recovery_count();
            },
        .on_progress =
            [&](const StepLoopProgress& next) {
              if (progress.missing_output_count > 0 && next.missing_output_count == 0 && next.step_count < step_count)
                events.insert("overlapped");
              EXPECT_TRUE(next.saved_step_count <= progress.saved_step_count || next.missing_output_count == 0);
              if (job.awaits_saved_step && next.saved_step_count > 0 && next.saved_step_count < step_count)
                events.insert("saved");
              progress = next;
            },
        // Each further `fold` of the checks would sleep too.
        .in_place_check_interval = 128};
    const auto fold = [&](std::uint64_t step, std::uint64_t parameters, std::span<WordMap> input) {
      if (step < first_step) events.insert("folded again");
      if (job.awaits_repair && progress.missing_output_count > 0)
        std::this_thread::sleep_for(std::chrono::milliseconds(30));
      if (job.awaits_saved_step && progress.saved_step_count == 0 && step > step_count / 2)
        std::this_thread::sleep_for(std::chrono::milliseconds(5));
      fold_step(rank, step, parameters, input);
    };
    StepLoop loop(communicator, make_operator("word-map", WordMap{}, &compose_maps, {.is_exact = true}), options);
    const auto result =
        loop.run(std::vector(element_count, kInitialMap), get_parameters, fold, std::bind_front(append_step, rank));
    const std::vector<std::uint64_t> expected = make_expected_output();
    EXPECT_TRUE(result.is_stopped || result.digest == std::reduce(expected.begin(), expected.end()));
    if (recovery_count > 0) events.insert("recovered");
    print_record(result.is_stopped ? "stopped" : "complete");
    for (const std::string& event : events) print_record(event);
  }

  // Returns the events that any rank has recorded.
  std::set<std::string> run_job(const JobOptions& job) {
    // The options identify the job to its ranks.
    const std::string launch = fmt::format("-n {} --virtual-nodes {} --timeout 30s --max-restarts {}", kRankCount,
                                           host_count, 20 + job_count++);
    std::set<std::string> events;
    for (const auto& [rank, records] :
         run_on_ranks(launch, [&](Communicator& communicator) { run_rank(communicator, job); })) {
      events.insert(records.begin(), records.end());
    }
    return events;
  }

  void remove_disks(const std::vector<int>& disks) const {
    if (is_rank_process()) return;
    for (const int disk : disks) std::filesystem::remove_all(root / std::to_string(disk));
  }

  [[nodiscard]] std::vector<std::filesystem::path> list_files(int disk, std::string_view prefix) const {
    std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(root / std::to_string(disk)), {});
    std::erase_if(paths,
                  [&](const std::filesystem::path& path) { return !path.filename().string().starts_with(prefix); });
    return paths;
  }

  // Overwrites the first extent of each such file.
  void corrupt_files(int disk, std::string_view prefix) const {
    if (is_rank_process()) return;
    for (const auto& path : list_files(disk, prefix))
      std::fstream(path, std::ios::in | std::ios::out).seekp(64) << "corrupt";
  }

  void expect_complete_output() const {
    if (is_rank_process()) return;
    const std::vector<std::uint64_t> expected = make_expected_output();
    const std::vector<std::filesystem::path> directories(std::filesystem::directory_iterator(root), {});
    std::vector<std::uint64_t> output(expected.size() + 1);
    output.resize(OutputReader(directories).read(std::as_writable_bytes(std::span(output))) / sizeof(std::uint64_t));
    EXPECT_TRUE(output == expected);
  }

  std::optional<TemporaryDirectory> directory;
  std::filesystem::path root;
  std::uint64_t step_count = 1000;
  std::size_t element_count = 3;
  int disk_count = kDiskCount;
  int host_count = kDiskCount;
  int job_count = 0;
  std::atomic<bool> is_stop_requested = false;
};

TEST_F(BackgroundRepair, AllHostsRecomputeALostDiskBeforeTheLastStep) {
  run_job({.stop_step = 300});
  remove_disks({2});
  EXPECT_THAT(run_job({.awaits_repair = true}), testing::ElementsAre("complete", "overlapped"));
  expect_complete_output();
  for (int disk = 0; disk < kDiskCount; ++disk) EXPECT_THAT(list_files(disk, "recomputed-"), Not(testing::IsEmpty()));
}

TEST_F(BackgroundRepair, StepsAreSavedAfterTheRepairAndNotDuringIt) {
  step_count = 6000;
  run_job({.stop_step = 100});
  remove_disks({2});
  EXPECT_THAT(run_job({.awaits_saved_step = true}), testing::ElementsAre("complete", "overlapped", "saved"));
}

// Later losses include earlier recomputed output, and the logs from which it came. Disk 1 keeps the last complete log.
TEST_F(BackgroundRepair, SuccessiveLossesNeedOnlyOneSurvivingLog) {
  run_job({});
  for (const std::vector<int>& disks : std::vector<std::vector<int>>{{0}, {2}, {3, 0}, {2}, {0, 2, 3}}) {
    remove_disks(disks);
    EXPECT_THAT(run_job({}), Not(Contains("folded again")));
    expect_complete_output();
  }
}

TEST_F(BackgroundRepair, LongVectorsAreRecomputedInSeveralRounds) {
  element_count = 16'384;
  step_count =
      kRankCount * loop::kMaxTasksPerWorker * loop::kMaxTaskStateBytes / (element_count * sizeof(WordMap)) + 100;
  run_job({});
  remove_disks({1});
  EXPECT_THAT(run_job({}), testing::ElementsAre("complete"));
  expect_complete_output();
}

TEST_F(BackgroundRepair, AResumeReplacesCorruptRecomputedOutput) {
  run_job({});
  remove_disks({2});
  run_job({});
  corrupt_files(0, "recomputed-");
  if (!is_rank_process()) {
    EXPECT_THAT([&] { expect_complete_output(); }, testing::ThrowsMessage<Error>(testing::HasSubstr("/0/recomputed-")));
  }
  run_job({});
  expect_complete_output();
}

TEST_F(BackgroundRepair, WithACorruptLogAllRanksFoldAgain) {
  run_job({.stop_step = 300});
  remove_disks({0, 2, 3});
  corrupt_files(1, "states2-");
  EXPECT_THAT(run_job({}), Contains("folded again"));
  expect_complete_output();
}

TEST_F(BackgroundRepair, AfterAnExceptionTheRanksRecomputeTheirOwnOutput) {
  run_job({.stop_step = 500});
  remove_disks({2});
  const auto throw_once = [call_count = 0](int rank, std::uint64_t) mutable {
    if (rank == 3 && ++call_count == 100) throw std::runtime_error("no input");
  };
  EXPECT_THAT(run_job({.on_recompute = throw_once}), Contains("folded again"));
  expect_complete_output();
}

TEST_F(BackgroundRepair, AfterABlockedCallTheRanksRecomputeTheirOwnOutput) {
  run_job({});
  remove_disks({2});
  const auto block_forever = [](int rank, std::uint64_t) {
    if (rank == 3) ::pause();  // This thread blocks all signals.
  };
  EXPECT_THAT(run_job({.on_recompute = block_forever, .io_timeout = std::chrono::seconds(6)}),
              testing::ElementsAre("complete", "folded again"));
  expect_complete_output();
}

TEST_F(BackgroundRepair, ARepairSurvivesKilledWorkersAndAKilledReader) {
  static constexpr std::array kKilledRanks{0, 3, 5};
  run_job({.stop_step = 800});
  remove_disks({2});
  const auto kill_worker = [call_counts = std::map<std::uint64_t, int>()](int rank,
                                                                          std::uint64_t recovery_count) mutable {
    if (recovery_count >= kKilledRanks.size()) return;
    if (rank == kKilledRanks.at(recovery_count) && ++call_counts[recovery_count] == 80) std::raise(SIGKILL);
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  };
  EXPECT_THAT(run_job({.on_recompute = kill_worker}), Contains("recovered"));
  expect_complete_output();
}

TEST_F(BackgroundRepair, AStopInterruptsTheRepairAndAResumeCompletesIt) {
  run_job({});
  remove_disks({1, 2});
  const auto request_stop = [this, call_count = 0](int, std::uint64_t) mutable {
    if (++call_count < 200) return;
    is_stop_requested = true;
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  };
  EXPECT_THAT(run_job({.on_recompute = request_stop}), Not(Contains("complete")));
  EXPECT_THAT(run_job({}), testing::ElementsAre("complete"));
  expect_complete_output();
}

// Each rank has its own directory. They are all on one host, so only rank 0 takes the tasks of a broadcast log.
class LocalRepair : public BackgroundRepair {
 protected:
  LocalRepair() {
    disk_count = kRankCount;
    host_count = 1;
    element_count = 8192;
    step_count = 4 * loop::get_max_task_length(element_count * sizeof(WordMap)) + 10;
  }

  void expect_recomputed_files_on(const std::vector<int>& expected_disks) const {
    if (is_rank_process()) return;
    std::vector<int> disks;
    for (int disk = 0; disk < disk_count; ++disk) {
      if (!list_files(disk, "recomputed-").empty()) disks.push_back(disk);
    }
    EXPECT_EQ(disks, expected_disks);
  }
};

TEST_F(LocalRepair, ScatteredDisksAreRecomputedByTheRanksThatHaveTheirLogs) {
  run_job({});
  remove_disks({0, 2, 4, 6});
  EXPECT_THAT(run_job({}), testing::ElementsAre("complete"));
  expect_complete_output();
  expect_recomputed_files_on({1, 3, 5, 7});
}

TEST_F(LocalRepair, TheLogOfALongGroupIsBroadcastInTheSameRound) {
  run_job({});
  remove_disks({0, 2, 3, 4, 6});
  EXPECT_THAT(run_job({}), testing::ElementsAre("complete"));
  expect_complete_output();
  expect_recomputed_files_on({0, 5, 7});
}

TEST_F(LocalRepair, ACorruptLogLosesNoOutput) {
  run_job({.stop_step = 40});
  remove_disks({0, 2, 4, 6});
  corrupt_files(3, "states2-");
  EXPECT_THAT(run_job({}), Contains("folded again"));
  expect_complete_output();
}

TEST(OutputRecomputer, RequiresAnInPlaceProgram) {
  Communicator communicator = Communicator::connect();
  StepLoop loop(
      communicator, make_operator("word-map", WordMap{}, &compose_maps, {.is_exact = true}),
      {.step_count = 1, .output = {.recomputer = make_output_recomputer<WordMap>(get_parameters, append_step)}});
  const Status status = catch_error(
      [&] { loop.run({kInitialMap}, get_parameters, std::bind_front(fold_step, 0), std::bind_front(append_step, 0)); });
  EXPECT_THAT(status.message(), testing::HasSubstr("requires the option is_in_place"));
}

}  // namespace
}  // namespace rankscan::test
