// A loop whose result follows from one number that its configuration does not show, and a fixture for jobs of such
// loops.
#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <functional>
#include <optional>

#include "collectives/rank_job.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {

struct DepositLoop {
  static constexpr std::uint64_t kStepCount = 100;

  std::uint64_t deposit = 1;  // Of each rank in each step.
  std::uint64_t initial = 0;
  StepLoopOptions options{.step_count = kStepCount};
  std::function<void(std::uint64_t step)> on_apply{};
  std::string operator_name = "add";

  // Returns a copy that a restarted rank can tell from the loops of other days.
  [[nodiscard]] DepositLoop add_identity(std::uint64_t day) const {
    DepositLoop loop = *this;
    loop.options.output.identity.emplace_back("day", std::to_string(day));
    return loop;
  }

  // Each step outputs the balance before this rank's deposit.
  StepLoopResult<std::uint64_t> run_steps(Communicator& communicator) const {
    StepLoop loop(communicator,
                  make_operator(operator_name, std::uint64_t{0}, std::plus<std::uint64_t>(), {.is_exact = true}),
                  options);
    return loop.run(
        {initial}, [](std::uint64_t /*step*/, std::span<const std::uint64_t> /*carry*/) { return 0; },
        [&](std::uint64_t /*step*/, int /*parameters*/, std::span<std::uint64_t> input) { input[0] = deposit; },
        [&](std::uint64_t step, int /*parameters*/, std::span<std::uint64_t> state, StepOutput& output) {
          if (on_apply) on_apply(step);
          output.append_record(state[0]);
          output.add_to_digest(state[0]);
        });
  }

  [[nodiscard]] std::vector<std::uint64_t> get_expected_output(int rank_count) const {
    std::vector<std::uint64_t> balances(options.step_count * rank_count);
    for (std::size_t index = 0; index < balances.size(); ++index) balances[index] = initial + index * deposit;
    return balances;
  }

  // Returns the carry.
  std::uint64_t run_and_check(Communicator& communicator) const {
    const auto result = run_steps(communicator);
    const std::uint64_t count = options.step_count * communicator.size();
    EXPECT_EQ(result.carry[0], initial + count * deposit);
    EXPECT_EQ(result.digest, count * initial + count * (count - 1) / 2 * deposit);
    EXPECT_EQ(result.step_count, options.step_count);
    return result.carry[0];
  }
};

class DepositLoopTest : public testing::Test {
 protected:
  void SetUp() override {
    constexpr const char* kVariable = "RANKSCAN_TEST_DIRECTORY";
    if (!is_rank_process()) setenv(kVariable, temporary_directory_.emplace().get_path().c_str(), 1);
    directory = std::getenv(kVariable);
  }

  // Returns true once for each `name`, among all processes of the test.
  [[nodiscard]] bool claim_event(const std::string& name) const {
    return std::filesystem::create_directory(directory / name);
  }
  void kill_once(const Communicator& communicator, int rank, const std::string& name = "kill") const {
    if (communicator.rank() == rank && claim_event(name + std::to_string(rank))) std::raise(SIGKILL);
  }
  [[nodiscard]] auto make_killer(const Communicator& communicator, int rank) const {
    return [this, &communicator, rank](std::uint64_t step) {
      if (step == DepositLoop::kStepCount / 2) kill_once(communicator, rank);
    };
  }

  std::filesystem::path directory;

 private:
  std::optional<TemporaryDirectory> temporary_directory_;
};

}  // namespace rankscan::test
