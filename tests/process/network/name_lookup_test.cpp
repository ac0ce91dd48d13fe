// The command resolves names as /etc/nsswitch.conf says, although the release build is static. Each test has its own
// network namespace and configuration files.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

class NameLookup : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path& directory = directory_.get_path();
    std::ofstream(directory / "hosts") << "127.0.0.5 listed-host\n";
    std::ofstream(directory / "nsswitch.conf") << "hosts: rankscan_test files\n";
    setup_ = fmt::format("mount --bind {0}/hosts /etc/hosts && mount --bind {0}/nsswitch.conf /etc/nsswitch.conf",
                         directory.string());
    if (!can_isolate(setup_)) GTEST_SKIP() << "cannot replace /etc/nsswitch.conf in a user namespace";
    ASSERT_EQ(run_rankscan("keygen", {key_file_}).exit_status, 0);
  }

  // `recover_timeout` limits the lookups, and also each write of the state file.
  [[nodiscard]] ProcessResult run_job(const std::string& host, const std::string& setup = "true",
                                      const std::string& recover_timeout = "30s") const {
    const std::string options = fmt::format(
        "run -n 1 --nodes 1 --node-rank 0 --rendezvous={0}:9000 --metrics={0}:9001 --recover-timeout {2} --key-file "
        "{1} "
        "-- /bin/true",
        host, key_file_, recover_timeout);
    return Subprocess(make_isolated_command(setup_ + " && " + setup, make_rankscan_command(options)),
                      {"LD_LIBRARY_PATH=" RANKSCAN_NSS_MODULE_DIRECTORY})
        .wait();
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = directory_.get_path() / "job.key";
  std::string setup_;
};

TEST_F(NameLookup, FindsNamesInAModuleAndInTheSourcesAfterIt) {
  for (const char* host : {"module-host", "listed-host"}) {
    const ProcessResult result = run_job(host);
    EXPECT_EQ(result.exit_status, 0) << host << ": " << result;
  }
}

TEST_F(NameLookup, AnUnknownNameIsAnError) {
  for (const std::string host : {"unknown-host", "--help"}) {
    const ProcessResult result = run_job(host, "true", "1s");
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, testing::HasSubstr("cannot resolve host '" + host + "'"));
  }
}

TEST_F(NameLookup, ReadsTheHostsFileOnASystemWithoutGetent) {
  const ProcessResult result = run_job("listed-host", "mount --bind /dev/null /usr/bin/getent");
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
