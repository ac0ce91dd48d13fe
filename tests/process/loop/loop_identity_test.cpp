// Rank 0's initial carry and the operator belong to a run's identity.
#include <unistd.h>

#include <cstring>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

using LoopIdentity = DepositLoopTest;

TEST_F(LoopIdentity, AResumeWithAnotherInitialCarryOrOperatorIsRefused) {
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    DepositLoop loop{.initial = 5};
    loop.options.output = {.directory = directory / "output", .resume = true, .identity = {{"input", "test"}}};
    loop.run_and_check(communicator);
    const auto expect_refusal = [&](const DepositLoop& other, const std::string& parameter) {
      EXPECT_THAT(catch_error([&] { other.run_steps(communicator); }).message(),
                  HasSubstr("belongs to another run: its " + parameter));
      communicator.recover().throw_if_failed();
    };
    expect_refusal({.initial = 6, .options = loop.options}, "initial carry");
    expect_refusal({.initial = 5, .options = loop.options, .operator_name = "sum"}, "operator's name is add, not sum");
    loop.on_apply = [](std::uint64_t step) { ADD_FAILURE() << "step " << step << " was repeated"; };
    loop.run_and_check(communicator);
  });
}

TEST_F(LoopIdentity, WithoutTheManifestAnotherInitialCarryOrOperatorIsStillRefused) {
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    DepositLoop loop{.initial = 5};
    loop.options.output = {.directory = directory / "output", .resume = true, .identity = {{"input", "test"}}};
    loop.run_and_check(communicator);
    std::filesystem::remove(directory / "output/manifest.json");
    communicator.barrier().throw_if_failed();
    for (const DepositLoop& other : {DepositLoop{.initial = 6, .options = loop.options},
                                     DepositLoop{.initial = 5, .options = loop.options, .operator_name = "sum"}}) {
      EXPECT_THAT(catch_error([&] { other.run_steps(communicator); }).message(), HasSubstr("belongs to another run"));
      communicator.recover().throw_if_failed();
    }
    loop.on_apply = [](std::uint64_t step) { ADD_FAILURE() << "step " << step << " was repeated"; };
    loop.run_and_check(communicator);
  });
}

TEST_F(LoopIdentity, OnlyTheInitialCarryOfRank0CountsInRestartsAndResumes) {
  run_on_ranks("-n 3 --virtual-nodes 3 --max-restarts 9 --timeout 30s", [&](Communicator& communicator) {
    // The other ranks pass another value in each process and each call.
    std::uint64_t ignored = std::uint64_t{100} * getpid();
    const auto check_loop = [&](DepositLoop loop) {
      loop.initial = communicator.rank() == 0 ? 5 : ++ignored;
      EXPECT_EQ(loop.add_identity(loop.deposit).run_steps(communicator).carry[0],
                5 + 3 * DepositLoop::kStepCount * loop.deposit);
    };
    check_loop({.deposit = 1});
    check_loop({.deposit = 2, .on_apply = make_killer(communicator, 2)});
    DepositLoop stored{.deposit = 3, .on_apply = make_killer(communicator, 0)};
    stored.options.output = {
        .directory = directory / std::to_string(communicator.rank()), .resume = true, .identity = {{"input", "test"}}};
    check_loop(stored);
    stored.on_apply = [](std::uint64_t step) { ADD_FAILURE() << "step " << step << " was repeated"; };
    check_loop(stored);
  });
}

TEST_F(LoopIdentity, PaddingBytesOfTheInitialCarryMayDiffer) {
  struct Padded {
    std::int8_t flag;
    double value;
  };
  const auto run_loop = [&](Communicator& communicator, int padding) {
    std::vector<Padded> initial(1);
    std::memset(initial.data(), communicator.rank() + padding, sizeof(Padded));
    initial[0].flag = 3;
    initial[0].value = 4;
    const auto add = [](const Padded& lower, const Padded& upper) {
      return Padded{lower.flag, lower.value + upper.value};
    };
    const auto do_nothing = [](auto&&...) { return 0; };
    StepLoop loop(communicator, make_operator("padded", Padded{}, add),
                  {.step_count = 1,
                   .output = {.directory = directory / "output", .resume = true, .identity = {{"input", "test"}}}});
    const Padded carry = loop.run(std::move(initial), do_nothing, do_nothing, do_nothing).carry.at(0);
    EXPECT_EQ(carry.flag, 3);
    EXPECT_EQ(carry.value, 4);
  };
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    for (const int padding : {1, 7}) run_loop(communicator, padding);
  });
}

TEST_F(LoopIdentity, AReaderRefusesToMergeDirectoriesWithDifferentInitialCarries) {
  const std::array paths{directory / "first", directory / "second"};
  run_on_ranks("-n 1", [&](Communicator& communicator) {
    for (DepositLoop loop; loop.initial < paths.size(); ++loop.initial) {
      loop.options.output.directory = paths.at(loop.initial);
      loop.run_and_check(communicator);
    }
  });
  EXPECT_THAT(catch_error([&] { const OutputReader reader(paths); }).message(), HasSubstr("its initial carry"));
}

}  // namespace
}  // namespace rankscan::test
