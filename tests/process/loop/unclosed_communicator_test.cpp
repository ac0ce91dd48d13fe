// The ranks end with _exit(), so none checks the disk with the output of its finished loop.
#include <fmt/core.h>
#include <gtest/gtest-spi.h>
#include <sys/mount.h>
#include <unistd.h>

#include "loop/deposit_loop.hpp"

namespace rankscan::test {
namespace {

class UnclosedCommunicator : public DepositLoopTest {
 protected:
  void SetUp() override {
    DepositLoopTest::SetUp();
    setup_ = fmt::format("mkdir -p {0} && mount -t tmpfs tmpfs {0}", get_disk().string());
    if (!is_rank_process() && !can_isolate(setup_)) GTEST_SKIP() << "cannot mount a tmpfs in a user namespace";
  }

  [[nodiscard]] std::filesystem::path get_disk() const { return directory / "disk"; }

  void replace_disk() const {
    ASSERT_EQ(::umount2(get_disk().c_str(), MNT_DETACH), 0);
    ASSERT_EQ(::mount("tmpfs", get_disk().c_str(), "tmpfs", 0, nullptr), 0);
  }

  // Returns the launcher's exit status and error output. `rank_wrapper` is a shell command that starts the rank.
  std::string run_job(const std::function<void(Communicator&)>& after_loop, const std::string& rank_wrapper = "") {
    const auto run_program = [&] {
      Communicator job = Communicator::connect();
      DepositLoop loop{.deposit = 1};
      loop.options.output = {.directory = get_disk() / "output"};
      loop.run_and_check(job);
      after_loop(job);
      ::_exit(HasFailure() ? 2 : EXIT_SUCCESS);
    };
    const std::string script = fmt::format(
        R"(rankscan=$1; shift 3; "$rankscan" run -n 1 -- {} "$@" 2>"$0/errors"; printf $? >"$0/exit_status")",
        rank_wrapper);
    run_processes("", run_program, make_isolated_command(setup_, {"sh", "-c", script, directory}));
    return read_file(directory / "exit_status") + " " + read_file(directory / "errors");
  }

  static auto match_disk_loss() {
    return testing::AllOf(testing::StartsWith("1 "), testing::HasSubstr("was unmounted or replaced"));
  }

 private:
  std::string setup_;
};

TEST_F(UnclosedCommunicator, AReplacedDiskFailsTheJob) {
  EXPECT_THAT(run_job([&](Communicator& /*job*/) { replace_disk(); }), match_disk_loss());
}

TEST_F(UnclosedCommunicator, AReplacedDiskOverridesADeclaration) {
  const auto declare_and_replace = [&](Communicator& job) {
    job.declare_job_complete();
    replace_disk();
  };
  EXPECT_THAT(run_job(declare_and_replace), match_disk_loss());
}

TEST_F(UnclosedCommunicator, DeletedOutputDoesNotFailTheJob) {
  EXPECT_THAT(run_job([&](Communicator& /*job*/) { remove_all(get_disk() / "output"); }), testing::StartsWith("0 "));
}

TEST_F(UnclosedCommunicator, ADiskThatOnlyTheRankHasMountedDoesNotFailTheJob) {
  EXPECT_THAT(run_job([](Communicator& /*job*/) {},
                      R"(unshare --mount sh -c 'mount -t tmpfs tmpfs "$0/disk" && exec "$@"' "$0")"),
              testing::StartsWith("0 "));
}

// See journal/output-lost-without-a-recovery.md.
class KnownIssueUnclosedCommunicator : public UnclosedCommunicator {};

TEST_F(KnownIssueUnclosedCommunicator, AReplacedDiskFailsTheJobIfItsRankHasMountsOfItsOwn) {
  const std::string exit_status =
      run_job([&](Communicator& /*job*/) { replace_disk(); }, "unshare --mount").substr(0, 2);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(exit_status, "1 "), "Which is: \"0 \"");
}

TEST_F(KnownIssueUnclosedCommunicator, AScriptMayArchiveTheOutputAndUnmountItsDisk) {
  const std::string result = run_job([](Communicator& /*job*/) {},
                                     R"(sh -c '"$@" && mv "$0/disk/output" "$0/archive" && umount "$0/disk"' "$0")");
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(result, testing::StartsWith("0 ")), "was unmounted or replaced");
}

}  // namespace
}  // namespace rankscan::test
