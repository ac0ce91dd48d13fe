// The initial carry and the operator belong to a run, among its ranks and in its directory.
#include <cstring>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

using LoopIdentity = DepositLoopTest;

TEST_F(LoopIdentity, AResumeWithAnotherInitialCarryOrOperatorIsRefused) {
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    DepositLoop loop{.initial = 5};
    loop.options.output = {.directory = directory / "output", .resume = true};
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

TEST_F(LoopIdentity, RanksWithDifferentInitialCarriesFailBeforeTheyStoreAnything) {
  const Records records = run_on_ranks("-n 3", [&](Communicator& communicator) {
    DepositLoop loop{.initial = communicator.rank() == 2 ? 1U : 0U};
    loop.options.output.directory = directory / "output";
    const Status status = catch_error([&] { loop.run_steps(communicator); });
    EXPECT_THAT(status.message(), HasSubstr("the ranks belong to different runs: the initial carry"));
    print_record(describe_status(status));
  });
  expect_equal_records(records, 3);
  EXPECT_FALSE(exists(directory / "output"));
}

TEST_F(LoopIdentity, PaddingBytesOfTheInitialCarryMayDiffer) {
  struct Padded {
    std::int8_t flag;
    double value;
  };
  run_on_ranks("-n 2", [&](Communicator& communicator) {
    std::vector<Padded> initial(1);
    std::memset(initial.data(), communicator.rank() + 1, sizeof(Padded));
    initial[0].flag = 3;
    initial[0].value = 4;
    const auto add = [](const Padded& lower, const Padded& upper) {
      return Padded{lower.flag, lower.value + upper.value};
    };
    const auto do_nothing = [](auto&&...) { return 0; };
    StepLoop loop(communicator, make_operator("padded", Padded{}, add), {.step_count = 1});
    const Padded carry = loop.run(std::move(initial), do_nothing, do_nothing, do_nothing).carry.at(0);
    EXPECT_EQ(carry.flag, 3);
    EXPECT_EQ(carry.value, 4);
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
