// A call that a recovery repeats recognises the output or the data set that it has written, and nothing else.
#include <gtest/gtest-spi.h>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kLaunch = "-n 4 --virtual-nodes 2 --max-restarts 2 --timeout 30s";

class OwnFiles : public DepositLoopTest {
 protected:
  // Rank 0 is killed once, after all ranks have returned from `work`.
  Status repeat_after_kill(Communicator& job, bool has_state, const std::function<void()>& work) const {
    int phase = 0;
    return run_with_recovery(job, [&] {
      has_state ? restore_mark(job, phase) : restore_mark(job);
      work();
      job.barrier().throw_if_failed();
      kill_once(job, 0);
      job.barrier().throw_if_failed();
    });
  }

  void run_loop(Communicator& communicator, const std::string& name, bool has_identity = true) const {
    DepositLoop loop = has_identity ? DepositLoop().add_identity(1) : DepositLoop();
    loop.options.output.directory = directory / name;
    loop.run_and_check(communicator);
  }

  // The set's only cell has `day`.
  DataSet write_set(Communicator& communicator, char day, bool replaces_other_set = false) const {
    const std::string name = std::string("day ") + day;
    DataSetOptions options{{.stage = name, .identity = {{"input", name}}}, directory / "set", 1, 1, 1};
    options.replaces_other_set = replaces_other_set;
    DataSet set = write_data_set(
        communicator, std::array{Task{"only"}}, [day](DataSetWriter& writer) { writer.append_record(0, 0, day); },
        options);
    EXPECT_THAT(set.make_reader().read(0, 0), testing::ElementsAre(static_cast<std::byte>(day)));
    return set;
  }

  void write_two_sets_in_turn(Communicator& communicator) const {
    DataSet first = write_set(communicator, '1');
    communicator.barrier().throw_if_failed();
    first.remove();
    write_set(communicator, '2');
  }

  void replace_first_set(Communicator& communicator) const {
    for (const char day : {'1', '2'}) {
      write_set(communicator, day, /*replaces_other_set=*/day == '2');
      const DataSet set = open_data_set(communicator, directory / "set", {.stage = std::string("open ") + day}).value();
      EXPECT_THAT(set.make_reader().read(0, 0), testing::ElementsAre(static_cast<std::byte>(day)));
      communicator.barrier().throw_if_failed();
    }
  }
};

TEST_F(OwnFiles, ASubgroupWithoutANewProcessContinuesItsLoop) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, true, [&] {
      Communicator group = job.split(job.rank() / 2).value();
      run_loop(group, std::to_string(job.rank() / 2));
    }).throw_if_failed();
  });
}

TEST_F(OwnFiles, AJobWithoutALaunchIdContinuesItsLoopAndTheNextJobIsRefused) {
  run_processes("-n 1", [&] {
    unsetenv("RANKSCAN_LAUNCH_ID");
    const auto run_job = [&](bool starts_with_recovery) {
      const auto gather = [](const std::string& contribution) { return std::vector{contribution}; };
      Communicator job = Communicator::connect({.bootstrap = Bootstrap{.rank = 0, .size = 1, .all_gather = gather}});
      int phase = 0;
      return run_with_recovery(job, [&] {
        restore_mark(job, phase);
        if (job.get_recovery_count() > 0 || !starts_with_recovery) run_loop(job, "output");
        if (job.get_recovery_count() == 0) throw RecoveryRequest("injected");
      });
    };
    EXPECT_EQ(run_job(false).message(), "");
    EXPECT_THAT(run_job(true).message(), HasSubstr("already holds a run"));
  });
}

TEST_F(OwnFiles, AnIdentityShowsThatACallIsRepeatedAfterAMarkWithoutAState) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, false, [&] {
      run_loop(job, "output");
      write_set(job, '1');
      std::ignore = run_stage(job, {.stage = "outer"}, [&] {
        Communicator group = job.split(job.rank() / 2).value();
        run_loop(group, std::to_string(job.rank() / 2));
        return std::vector<std::byte>();
      });
    }).throw_if_failed();
  });
}

TEST_F(OwnFiles, TheSetOfALaterCallOfTheJobIsNotRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, true, [&] { write_two_sets_in_turn(job); }).throw_if_failed();
  });
}

TEST_F(OwnFiles, TheSetOfALaterCallOfASubgroupIsNotRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, true, [&] {
      Communicator group = job.split(0).value();
      write_two_sets_in_turn(group);
    }).throw_if_failed();
  });
}

TEST_F(OwnFiles, TheSetOfACallBeforeTheMarkIsRefused) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    char day = '1';
    const Status status = run_with_recovery(job, [&] {
      restore_mark(job, day);
      for (; day <= '2'; ++day) {
        set_mark(job, day);
        Communicator group = job.split(0).value();
        job.barrier().throw_if_failed();
        if (day == '2') kill_once(job, 0);
        write_set(group, day);
      }
    });
    EXPECT_GT(job.get_recovery_count(), 0U);
    EXPECT_THAT(status.message(), HasSubstr("has another data set"));
  });
}

// Beside the later set, the repeated one would be obsolete, and the program would open the later one.
TEST_F(OwnFiles, ARepeatedCallReplacesTheSetThatHasReplacedItsOwn) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, true, [&] { replace_first_set(job); }).throw_if_failed();
  });
}

TEST_F(OwnFiles, ARepeatedCallOfASubgroupReplacesTheSetThatHasReplacedItsOwn) {
  run_on_ranks(kLaunch, [&](Communicator& job) {
    repeat_after_kill(job, true, [&] {
      Communicator group = job.split(0).value();
      replace_first_set(group);
    }).throw_if_failed();
  });
}

using KnownIssueOwnFiles = OwnFiles;

// The later set stays in the directory until the program repeats its call too.
TEST_F(KnownIssueOwnFiles, ARepeatedSetIsOpenedBesideThatOfALaterCall) {
  const Records records = run_on_ranks(kLaunch, [&](Communicator& job) {
    const Status status = repeat_after_kill(job, true, [&] {
      write_set(job, '1');
      DataSet first = open_data_set(job, directory / "set").value();
      job.barrier().throw_if_failed();
      first.remove();
      write_set(job, '2');
    });
    print_record(status.ok() ? "finished" : status.message());
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(1).at(0), "finished"), "another data set");
}

TEST_F(KnownIssueOwnFiles, ALoopWithoutAnIdentityIsRepeatedAfterAMarkWithoutAState) {
  const Records records = run_on_ranks(kLaunch, [&](Communicator& job) {
    const Status status = repeat_after_kill(job, false, [&] { run_loop(job, "output", /*has_identity=*/false); });
    print_record(status.ok() ? "finished" : status.message());
  });
  if (is_rank_process()) return;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(records.at(1).at(0), "finished"), "already holds a run");
}

}  // namespace
}  // namespace rankscan::test
