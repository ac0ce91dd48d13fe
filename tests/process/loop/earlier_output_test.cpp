// A host leaves, or loses its disk, after a loop of the program has returned.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <sys/mount.h>
#include <unistd.h>

#include <thread>

#include "loop/deposit_loop.hpp"
#include "rankscan/recovery.hpp"
#include "transport/keys.hpp"

namespace rankscan::test {
namespace {

constexpr int kRankCount = 3;

class EarlierOutput : public DepositLoopTest {
 protected:
  [[nodiscard]] DepositLoop make_loop(std::uint64_t day, const std::string& disk) const {
    DepositLoop loop{.deposit = day};
    loop.options.output = {.directory = directory / disk / std::to_string(day), .resume = true};
    loop.options.output.identity = {{"day", std::to_string(day)}};
    return loop;
  }

  static void print_status(const DepositLoop& loop, Communicator& communicator) {
    const Status status = catch_error([&] { loop.run_and_check(communicator); });
    print_record(fmt::format("{}: {}", get_code_name(status.code()), status.message()));
  }

  // Like run_on_ranks, but the job may fail. See expect_job_success and expect_job_failure.
  Records run_job(const std::string& launch, const std::function<void(Communicator&)>& body,
                  std::vector<std::string> wrapper = {}) {
    wrapper.insert(wrapper.end(), {"sh", "-c", R"("$@" 2>"$0/errors"; printf $? >"$0/exit_status")", directory});
    const auto connect_and_run = [&] {
      Communicator job = Communicator::connect();
      body(job);
    };
    return run_processes(launch, connect_and_run, wrapper);
  }

  void expect_job_success() const {
    if (is_rank_process()) return;
    EXPECT_EQ(read_file(directory / "exit_status"), "0") << read_file(directory / "errors");
  }

  void expect_job_failure() const {
    if (is_rank_process()) return;
    EXPECT_THAT(read_file(directory / "exit_status") + " " + read_file(directory / "errors"),
                testing::AllOf(testing::StartsWith("1 "),
                               testing::HasSubstr("the job failed: the output of a finished step loop is incomplete")));
  }

  // `get_disk` names the calling process's disk. Returns each rank's status of the second loop.
  Records run_two_days(const std::function<std::string(const Communicator&)>& get_disk, int host_count = 3) {
    const std::string launch = fmt::format("-n {} --virtual-nodes {} --takeover-after 0 --max-restarts 3 --timeout 3s",
                                           kRankCount, host_count);
    return run_job(launch, [&](Communicator& communicator) {
      make_loop(1, get_disk(communicator)).run_and_check(communicator);
      DepositLoop second = make_loop(2, get_disk(communicator));
      second.on_apply = [&](std::uint64_t step) {
        // The launcher gives each virtual node its own process group.
        if (step == 50 && communicator.rank() == 2 && claim_event("stop")) ::kill(-::getpgrp(), SIGSTOP);
      };
      print_status(second, communicator);
    });
  }

  // The job must fail if the loop has, although the ranks exit with 0.
  void expect_status(const Records& records, const std::string& prefix) const {
    prefix == "ok" ? expect_job_success() : expect_job_failure();
    if (is_rank_process()) return;
    ASSERT_NO_FATAL_FAILURE(expect_equal_records(records, kRankCount));
    EXPECT_THAT(records.begin()->second, testing::ElementsAre(testing::StartsWith(prefix)));
  }
};

std::string get_local_disk(const Communicator& /*communicator*/) { return std::getenv("RANKSCAN_HOST"); }

TEST_F(EarlierOutput, OnALostLocalDiskFailsTheJobAndAResumeRecomputesIt) {
  expect_status(run_two_days(get_local_disk), "unavailable: the output of step loop 1 is incomplete");
  expect_status(run_two_days(get_local_disk, 2), "ok");
  for (const std::uint64_t day : {1, 2}) {
    const std::array directories{directory / "0" / std::to_string(day), directory / "1" / std::to_string(day)};
    const std::vector<std::uint64_t> expected = DepositLoop{.deposit = day}.get_expected_output(kRankCount);
    std::vector<std::uint64_t> output(expected.size());
    EXPECT_EQ(OutputReader(directories).read(std::as_writable_bytes(std::span(output))),
              std::span(output).size_bytes());
    EXPECT_EQ(output, expected);
  }
}

TEST_F(EarlierOutput, OnALostLocalDiskFailsAJobThatStopsInTheNextLoop) {
  const Records records = run_job(
      "-n 3 --virtual-nodes 3 --takeover-after 0 --max-restarts 3 --timeout 3s", [&](Communicator& communicator) {
        make_loop(1, get_local_disk(communicator)).run_and_check(communicator);
        DepositLoop second = make_loop(2, get_local_disk(communicator));
        second.options.step_count = 1'000'000;
        second.options.is_stop_requested = [&] { return std::filesystem::exists(directory / "moved"); };
        second.on_apply = [&](std::uint64_t step) {
          if (communicator.rank() != 2) return;
          if (get_local_disk(communicator) != "2") std::ignore = claim_event("moved");
          if (step == 50 && claim_event("stop")) ::kill(-::getpgrp(), SIGSTOP);
        };
        const Status status = catch_error([&] { second.run_steps(communicator); });
        print_record(fmt::format("{}: {}", get_code_name(status.code()), status.message()));
      });
  expect_status(records, "unavailable: the output of step loop 1 is incomplete");
}

TEST_F(EarlierOutput, InASharedDirectorySurvivesTheHost) {
  expect_status(run_two_days([](const Communicator& /*communicator*/) { return "shared"; }), "ok");
}

TEST_F(EarlierOutput, InADirectoryThatMovesWithItsRankSurvivesTheHost) {
  expect_status(run_two_days([](const Communicator& communicator) { return std::to_string(communicator.rank()); }),
                "ok");
}

TEST_F(EarlierOutput, OnADiskThatItsHostOutlivesFailsTheJob) {
  const Records records =
      run_job("-n 3 --virtual-nodes 3 --max-restarts 3 --timeout 30s", [&](Communicator& communicator) {
        make_loop(1, get_local_disk(communicator)).run_and_check(communicator);
        DepositLoop second = make_loop(2, get_local_disk(communicator));
        second.on_apply = [&](std::uint64_t step) {
          if (step != 50 || communicator.rank() != 2 || !claim_event("unmount")) return;
          std::filesystem::rename(directory / get_local_disk(communicator), directory / "unmounted");
          std::raise(SIGKILL);
        };
        print_status(second, communicator);
      });
  expect_status(records, "unavailable: the output of step loop 1 is incomplete");
}

TEST_F(EarlierOutput, ThatTheProgramHasArchivedSurvivesARestart) {
  const Records records =
      run_job("-n 3 --virtual-nodes 3 --max-restarts 3 --timeout 30s", [&](Communicator& communicator) {
        const std::string disk = get_local_disk(communicator);
        make_loop(1, disk).run_and_check(communicator);
        if (claim_event("archive" + disk))
          std::filesystem::rename(directory / disk / "1", directory / disk / "archive");
        DepositLoop second = make_loop(2, disk);
        second.on_apply = make_killer(communicator, 2);
        print_status(second, communicator);
      });
  expect_status(records, "ok");
}

class OmittedOutput : public EarlierOutput {
 protected:
  // It makes no call, which the first rank that dies would fail.
  void wait_for_all_ranks(const Communicator& job) const {
    std::ignore = claim_event(fmt::format("second{}", job.rank()));
    for (const char* name : {"second0", "second1", "second2"}) {
      EXPECT_TRUE(wait_until([&] { return exists(directory / name); }));
    }
  }

  // In the last loop all ranks die, so none has the records of the two before it. Rank 2 dies with `signal`.
  Records restart_all_ranks(int signal, bool omits_earlier_loops, bool has_output = true) {
    return run_job("-n 3 --virtual-nodes 3 --takeover-after 3s --max-restarts 9 --timeout 3s", [&](Communicator& job) {
      const bool is_first_process = claim_event(fmt::format("start{}", job.rank()));
      if (is_first_process || !omits_earlier_loops) {
        for (const std::uint64_t day : {3, 1}) make_loop(day, get_local_disk(job)).run_and_check(job);
      }
      DepositLoop second = make_loop(2, get_local_disk(job));
      if (!has_output) second.options.output.directory.clear();
      second.options.on_start = [&](std::uint64_t /*first_step*/) {
        if (!is_first_process) return;
        wait_for_all_ranks(job);
        // The launcher gives each virtual node its own process group.
        if (job.rank() == 2 && signal == SIGSTOP) ::kill(-::getpgrp(), SIGSTOP);
        std::raise(SIGKILL);
      };
      print_status(second, job);
    });
  }
};

TEST_F(OmittedOutput, OnALostHostFailsTheJobAlthoughAllRanksHaveRestarted) {
  expect_equal_records(restart_all_ranks(SIGSTOP, true), kRankCount);
  expect_job_failure();
}

TEST_F(OmittedOutput, OnTheRemainingHostsSurvivesARestartOfAllRanks) {
  expect_status(restart_all_ranks(SIGKILL, true), "ok");
}

TEST_F(OmittedOutput, IsRecomputedIfTheRestartedRanksCallItsLoops) {
  expect_status(restart_all_ranks(SIGSTOP, false), "ok");
}

TEST_F(OmittedOutput, OnALostHostFailsAJobWhoseNextLoopHasNoOutput) {
  expect_equal_records(restart_all_ranks(SIGSTOP, true, false), kRankCount);
  expect_job_failure();
}

class ReplacedDisk : public EarlierOutput {
 protected:
  void SetUp() override {
    EarlierOutput::SetUp();
    setup_ = fmt::format("mkdir -p {0} && mount -t tmpfs tmpfs {0}", (directory / "2").string());
    if (!is_rank_process() && !can_isolate(setup_)) GTEST_SKIP() << "cannot mount a tmpfs in a user namespace";
  }

  // Host 2 has a file system of its own.
  Records run_after_first_loop(const std::function<void(Communicator&)>& body) {
    const auto run_program = [&](Communicator& job) {
      make_loop(1, get_local_disk(job)).run_and_check(job);
      body(job);
    };
    return run_job("-n 3 --virtual-nodes 3 --timeout 30s", run_program, make_isolated_command(setup_, {}));
  }

  void replace_disk(const Communicator& job) const {
    if (job.rank() != 2) return;
    ASSERT_EQ(::umount2((directory / "2").c_str(), MNT_DETACH), 0);
    ASSERT_EQ(::mount("tmpfs", (directory / "2").c_str(), "tmpfs", 0, nullptr), 0);
  }

  // Runs the shell command `start_host` for the hosts "$host" 0 to 2, each with its own log and exit status. It gets
  // the program as arguments, and may use "$rankscan". Host 2 has a file system of its own.
  void run_separate_hosts(const std::string& start_host, const std::function<void(Communicator&)>& body) {
    if (!is_rank_process()) transport::write_key_file(directory / "job.key", transport::generate_key());
    const std::string script = fmt::format(
        R"(rankscan=$1; shift 3; export RANKSCAN_RENDEZVOUS=127.0.0.1:9000 RANKSCAN_KEY_FILE="$0/job.key"
           export RANKSCAN_TIMEOUT=30s
           for host in 0 1 2; do ({} "$@" 2>"$0/errors$host"; printf $? >"$0/exit_status$host") & done; wait)",
        start_host);
    const auto run_program = [&] {
      Communicator job = Communicator::connect();
      make_loop(1, std::to_string(job.rank())).run_and_check(job);
      replace_disk(job);
      job.barrier().throw_if_failed();
      body(job);
    };
    run_processes("", run_program, make_isolated_command(setup_, {"sh", "-c", script, directory}));
  }

  void run_under_another_launcher(const std::function<void(Communicator&)>& body) {
    run_separate_hosts(
        "RANK=$host GROUP_RANK=$host WORLD_SIZE=3 LOCAL_RANK=0 LOCAL_WORLD_SIZE=1 MASTER_ADDR=$RANKSCAN_RENDEZVOUS",
        body);
  }

  // Rank 2 exits after host 0, whose rank declares the job complete. The command `wrapper` starts each rank.
  void run_with_late_rank(const std::string& wrapper) {
    run_separate_hosts(R"("$rankscan" run -n 3 --nodes 3 --node-rank $host --rendezvous $RANKSCAN_RENDEZVOUS )"
                       R"(--key-file "$0/job.key" --state-directory "$0/state" --timeout 3s -- )" +
                           wrapper,
                       [&](Communicator& job) {
                         if (job.rank() == 0) job.declare_job_complete();
                         if (job.rank() != 2) return;
                         EXPECT_TRUE(wait_until([&] { return exists(directory / "exit_status0"); }));
                       });
  }

  void expect_replaced_disk_message() const {
    EXPECT_THAT(read_file(directory / "errors2"), testing::HasSubstr("was unmounted or replaced"));
  }

  void expect_loss_on_hosts(const std::vector<std::string>& hosts) const {
    for (const std::string& host : hosts) {
      EXPECT_EQ(read_file(directory / ("exit_status" + host)), "1") << host;
      EXPECT_THAT(read_file(directory / ("errors" + host)),
                  testing::HasSubstr("the output of a finished step loop is incomplete"));
    }
  }

  [[nodiscard]] const std::string& get_setup() const { return setup_; }

 private:
  std::string setup_;
};

TEST_F(ReplacedDisk, BetweenTwoLoopsFailsTheJob) {
  const Records records = run_after_first_loop([&](Communicator& job) {
    replace_disk(job);
    print_status(make_loop(2, get_local_disk(job)), job);
  });
  expect_status(records, "unavailable: the output of step loop 1 is incomplete");
}

class LastLoop : public EarlierOutput {
 protected:
  static constexpr const char* kLaunch = "-n 3 --virtual-nodes 3 --takeover-after 0 --max-restarts 3 --timeout 3s";

  [[nodiscard]] bool has_host_left() const { return exists(directory / "stop"); }

  Status lose_last_host(Communicator& job) const {
    if (Status status = job.barrier(); !status.ok()) return status;
    if (job.rank() == 2 && claim_event("stop")) ::kill(-::getpgrp(), SIGSTOP);
    return job.barrier();
  }

  void lose_last_host_and_recover(Communicator& job) const {
    EXPECT_TRUE(run_with_recovery(job, [&] { lose_last_host(job).throw_if_failed(); }).ok());
    EXPECT_GT(job.get_recovery_count(), 0U);
  }

  // The ranks from `first_rank` on form the subgroup.
  void run_subgroup_loop(Communicator& job, int first_rank, const std::string& disk) const {
    Communicator group = *job.split(job.rank() >= first_rank ? 1 : 0);
    if (job.rank() >= first_rank) make_loop(1, disk).run_and_check(group);
  }
};

// The moved rank omits the finished loop.
TEST_F(LastLoop, TheLossOfItsLocalOutputDuringLaterCallsFailsTheJob) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) make_loop(1, get_local_disk(job)).run_and_check(job);
    lose_last_host_and_recover(job);
  });
  expect_job_failure();
}

TEST_F(LastLoop, TheLossFailsAProgramThatRecoversByItselfAndDeclaresTheJobComplete) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) make_loop(1, get_local_disk(job)).run_and_check(job);
    while (!lose_last_host(job).ok()) job.recover().throw_if_failed();
    job.declare_job_complete();
  });
  expect_job_failure();
}

TEST_F(LastLoop, AHostThatLeavesAfterADeclarationDoesNotFailTheJob) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) {
      make_loop(1, get_local_disk(job)).run_and_check(job);
      job.declare_job_complete();
    }
    // The outcome may end the recovery.
    std::ignore = run_with_recovery(job, [&] { lose_last_host(job).throw_if_failed(); });
  });
  expect_job_success();
}

// The job that resumes could omit the loop.
TEST_F(LastLoop, TheLossFailsAJobThatIsStopped) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) make_loop(1, get_local_disk(job)).run_and_check(job);
    lose_last_host_and_recover(job);
    // The path is /proc/LAUNCHER/fd/N.
    const std::filesystem::path holder_file = std::getenv("RANKSCAN_HOLDER_FILE");
    if (job.rank() == 0) ::kill(std::stoi(holder_file.parent_path().parent_path().filename()), SIGTERM);
    ::pause();
  });
  expect_job_failure();
}

TEST_F(LastLoop, ASharedDirectoryThatOneHostHasUsedSurvivesThatHost) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) {
      run_subgroup_loop(job, 2, "shared");
      job.barrier().throw_if_failed();
      job.recover().throw_if_failed();  // The other hosts learn of the loop.
    }
    lose_last_host_and_recover(job);
  });
  expect_job_success();
}

TEST_F(LastLoop, OnASubgroupFailsTheJobIfOneOfItsHostsLeaves) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) run_subgroup_loop(job, 1, get_local_disk(job));
    lose_last_host_and_recover(job);
  });
  expect_job_failure();
}

TEST_F(LastLoop, OnASubgroupThatRunsItAgainRecomputesItsOutput) {
  run_job(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      run_subgroup_loop(job, 1, get_local_disk(job));
      lose_last_host(job).throw_if_failed();
    });
    EXPECT_TRUE(status.ok());
    job.declare_job_complete();
  });
  expect_job_success();
}

TEST_F(LastLoop, OnASubgroupOfOneHostFailsTheJobIfThatHostLeaves) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) {
      run_subgroup_loop(job, 2, get_local_disk(job));
      // The other virtual nodes would find the files at the loop's path.
      if (job.rank() == 2) std::filesystem::remove_all(directory / "2");
    }
    lose_last_host_and_recover(job);
  });
  expect_job_failure();
}

TEST_F(LastLoop, OnASubgroupOfOneHostThatRunsItAgainRecomputesItsOutput) {
  run_job(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      run_subgroup_loop(job, 2, get_local_disk(job));
      if (job.rank() == 2) std::filesystem::remove_all(directory / "2");
      lose_last_host(job).throw_if_failed();
    });
    EXPECT_TRUE(status.ok());
  });
  expect_job_success();
}

TEST_F(LastLoop, OnASubgroupOfOneHostSurvivesThatHostInASharedDirectory) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) run_subgroup_loop(job, 2, "shared");
    lose_last_host_and_recover(job);
  });
  expect_job_success();
}

// Both days have the identity of a Python loop that its program has not named.
TEST_F(LastLoop, WithOnlyACarryTypeIsNotRecomputedByTheNextLoop) {
  run_job(kLaunch, [&](Communicator& job) {
    const auto run_day = [&](std::uint64_t day) {
      Communicator group = *job.split(job.rank());
      DepositLoop loop = make_loop(day, get_local_disk(job));
      loop.options.output.identity = {{detail::kCarryTypeName, "uint64"}};
      if (job.rank() == 2) loop.run_and_check(group);
    };
    if (!has_host_left()) {
      run_day(1);
      if (job.rank() == 2) std::filesystem::remove_all(directory / "2");
    }
    lose_last_host_and_recover(job);
    std::ignore = catch_error([&] { run_day(2); });
  });
  expect_job_failure();
}

using KnownIssueLastLoop = LastLoop;

// The repetition looks like the program's next loop.
TEST_F(KnownIssueLastLoop, WithoutAnIdentityRecomputesTheOutputOfItsOnlyHostAtAnotherPath) {
  run_job(kLaunch, [&](Communicator& job) {
    const Status status = run_with_recovery(job, [&] {
      Communicator group = *job.split(job.rank());
      DepositLoop loop = make_loop(1, get_local_disk(job));
      loop.options.output.identity.clear();
      if (job.rank() == 2) {
        loop.run_and_check(group);
        std::filesystem::remove_all(directory / "2");
      }
      lose_last_host(job).throw_if_failed();
    });
    EXPECT_TRUE(status.ok());
  });
  EXPECT_NONFATAL_FAILURE(expect_job_success(), "the output of a finished step loop is incomplete");
}

// The output survives, but the remaining hosts look for it only at the loop's path.
TEST_F(KnownIssueLastLoop, ASharedDirectoryThatTheProgramHasMovedSurvivesItsOnlyHost) {
  run_job(kLaunch, [&](Communicator& job) {
    if (!has_host_left()) {
      run_subgroup_loop(job, 2, "shared");
      if (job.rank() == 2) std::filesystem::rename(directory / "shared", directory / "archive");
      job.barrier().throw_if_failed();
      job.recover().throw_if_failed();  // The other hosts learn of the loop.
    }
    lose_last_host_and_recover(job);
  });
  EXPECT_NONFATAL_FAILURE(expect_job_success(), "the output of a finished step loop is incomplete");
}

TEST_F(ReplacedDisk, FailsItsRankUnderAnotherLauncher) {
  run_under_another_launcher([](Communicator& /*job*/) {});
  expect_loss_on_hosts({"2"});
  expect_replaced_disk_message();
}

TEST_F(ReplacedDisk, BeforeARecoveryFailsAllRanksUnderAnotherLauncher) {
  run_under_another_launcher([](Communicator& job) { job.recover().throw_if_failed(); });
  expect_loss_on_hosts({"0", "1", "2"});
}

TEST_F(ReplacedDisk, FailsNoRankUnderAnotherLauncherIfTheLoopRunsAgain) {
  run_under_another_launcher([&](Communicator& job) {
    job.recover().throw_if_failed();
    make_loop(1, std::to_string(job.rank())).run_and_check(job);
  });
  for (const std::string host : {"0", "1", "2"}) {
    EXPECT_EQ(read_file(directory / ("exit_status" + host)), "0") << read_file(directory / ("errors" + host));
  }
}

// Host 2 notices the loss when it closes the communicator, which it does after the declaration.
TEST_F(ReplacedDisk, FailsAHostThatHasDeclaredTheJobComplete) {
  run_separate_hosts(R"("$rankscan" run -n 3 --nodes 3 --node-rank $host --rendezvous $RANKSCAN_RENDEZVOUS )"
                     R"(--key-file "$0/job.key" --state-directory "$0/state" --)",
                     [&](Communicator& job) {
                       if (job.rank() == 0) {
                         job.declare_job_complete();
                         std::ignore = claim_event("declared");
                       }
                       EXPECT_TRUE(wait_until([&] { return exists(directory / "declared"); }));
                     });
  expect_loss_on_hosts({"0", "1", "2"});
  expect_replaced_disk_message();
}

// See journal/replaced-disk-on-one-host.md.
class KnownIssueReplacedDisk : public ReplacedDisk {
 protected:
  void expect_loss_on_host_two_only() const {
    expect_loss_on_hosts({"2"});
    expect_replaced_disk_message();
    const std::string exit_status = read_file(directory / "exit_status0");
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, "1"), "Which is: \"0\"");
  }
};

TEST_F(KnownIssueReplacedDisk, FailsAllHostsUnderAnotherLauncher) {
  run_under_another_launcher([](Communicator& /*job*/) {});
  expect_loss_on_host_two_only();
}

TEST_F(KnownIssueReplacedDisk, FailsAllHostsIfALateRankHasMountsOfItsOwn) {
  run_with_late_rank("unshare --mount");
  expect_loss_on_host_two_only();
}

TEST_F(ReplacedDisk, FailsAllHostsIfItsRankOutlastsTheWaitAfterADeclaration) {
  run_with_late_rank("");
  expect_loss_on_hosts({"0", "1", "2"});
  expect_replaced_disk_message();
}

// To the agent, the rank's file system looks replaced.
TEST_F(ReplacedDisk, DiffersFromADiskThatOnlyTheRankHasMounted) {
  const auto run_program = [&] {
    Communicator job = Communicator::connect();
    make_loop(1, "2").run_and_check(job);
    job.declare_job_complete();
    std::this_thread::sleep_for(std::chrono::seconds(1));  // The agent's check has no effect to wait for.
  };
  run_processes("", run_program,
                make_isolated_command(get_setup(), {"sh", "-c", R"(rankscan=$1; shift 3
                  "$rankscan" run -n 1 -- unshare --mount sh -c 'mount -t tmpfs tmpfs "$0/2" && exec "$@"' "$0" "$@"
                  printf $? >"$0/exit_status")",
                                                    directory}));
  EXPECT_EQ(read_file(directory / "exit_status"), "0");
}

TEST_F(ReplacedDisk, AfterTheLastLoopFailsTheJob) {
  run_after_first_loop([&](Communicator& job) { replace_disk(job); });
  expect_job_failure();
}

TEST_F(ReplacedDisk, FailsItsLauncherAlthoughAnotherHostHasDeclaredTheJobComplete) {
  run_after_first_loop([&](Communicator& job) {
    replace_disk(job);
    job.barrier().throw_if_failed();
    if (job.rank() == 0) job.declare_job_complete();
  });
  expect_job_failure();
}

TEST_F(ReplacedDisk, ThatARecoveryFindsAfterADeclarationFailsTheJob) {
  run_after_first_loop([&](Communicator& job) {
    replace_disk(job);
    if (job.rank() == 0) job.declare_job_complete();
    job.barrier().throw_if_failed();
    job.recover().throw_if_failed();
  });
  expect_job_failure();
}

TEST_F(ReplacedDisk, DiffersFromAProgramThatDeletesAllItsOutput) {
  const Records records = run_after_first_loop([&](Communicator& job) {
    const std::string disk = get_local_disk(job);
    std::filesystem::remove_all(directory / disk / "1");
    print_status(make_loop(2, disk + "/scratch"), job);
    std::filesystem::remove_all(directory / disk / "scratch");
  });
  expect_status(records, "ok");
}

TEST_F(OmittedOutput, OnADiskThatItsHostOutlivesFailsTheJob) {
  run_job("-n 3 --virtual-nodes 3 --max-restarts 9 --timeout 30s", [&](Communicator& job) {
    const bool is_first_process = claim_event(fmt::format("start{}", job.rank()));
    if (is_first_process) make_loop(1, get_local_disk(job)).run_and_check(job);
    DepositLoop second = make_loop(2, get_local_disk(job));
    second.options.on_start = [&](std::uint64_t /*first_step*/) {
      if (!is_first_process) return;
      wait_for_all_ranks(job);
      if (job.rank() == 2) std::filesystem::rename(directory / get_local_disk(job), directory / "unmounted");
      std::raise(SIGKILL);
    };
    second.run_and_check(job);
  });
  expect_job_failure();
}

TEST_F(OmittedOutput, OnALostHostFailsAJobThatRepeatsOnlyALaterLoop) {
  run_job("-n 3 --virtual-nodes 3 --takeover-after 3s --max-restarts 9 --timeout 3s", [&](Communicator& job) {
    const bool is_first_process = claim_event(fmt::format("start{}", job.rank()));
    if (is_first_process) make_loop(1, get_local_disk(job)).run_and_check(job);
    make_loop(2, get_local_disk(job)).run_and_check(job);
    if (!is_first_process) return;
    wait_for_all_ranks(job);
    if (job.rank() == 2) ::kill(-::getpgrp(), SIGSTOP);
    std::raise(SIGKILL);
  });
  expect_job_failure();
}

class NewDirectory : public EarlierOutput {
 protected:
  // An earlier job has run the second loop on two hosts, so the third host creates a directory for an existing run.
  Records resume_on_three_hosts(const std::function<void(Communicator&, DepositLoop&)>& prepare_fault) {
    run_job("-n 3 --virtual-nodes 2", [&](Communicator& job) { make_loop(2, get_local_disk(job)).run_and_check(job); });
    return run_job("-n 3 --virtual-nodes 3 --max-restarts 3 --timeout 30s", [&](Communicator& job) {
      const std::string disk = get_local_disk(job);
      make_loop(1, disk).run_and_check(job);
      if (claim_event("archive" + disk)) std::filesystem::rename(directory / disk / "1", directory / disk / "archive");
      DepositLoop second = make_loop(2, disk);
      prepare_fault(job, second);
      print_status(second, job);
      EXPECT_GT(job.get_recovery_count(), 0U);
    });
  }
};

TEST_F(NewDirectory, AfterARecoveryIsNoLostDisk) {
  expect_status(resume_on_three_hosts([&](Communicator& job, DepositLoop& /*loop*/) { kill_once(job, 0); }), "ok");
}

TEST_F(NewDirectory, BeforeARecoveryIsNoLostDisk) {
  const auto kill_in_loop = [&](Communicator& job, DepositLoop& loop) {
    loop.options.on_start = [&](std::uint64_t /*first_step*/) { kill_once(job, 0); };
  };
  expect_status(resume_on_three_hosts(kill_in_loop), "ok");
}

}  // namespace
}  // namespace rankscan::test
