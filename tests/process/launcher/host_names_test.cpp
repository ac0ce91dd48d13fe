// Host names and interfaces that mislead a library which derives its address from them. Each test has its own network
// namespace and hosts file, so no datagram or name lookup leaves the machine.
#include <fmt/core.h>

#include <fstream>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::AllOf;
using testing::HasSubstr;

class HostNames : public testing::Test {
 protected:
  void SetUp() override {
    const std::filesystem::path hosts_path = directory_.get_path() / "hosts";
    std::ofstream(hosts_path) << "127.0.0.1 localhost\n127.0.1.1 alpha\n";
    setup_ = fmt::format("mount --bind {} /etc/hosts", hosts_path.string());
    if (!can_isolate(setup_)) GTEST_SKIP() << "cannot replace /etc/hosts in a user namespace";
  }

  // Runs the launchers of `nodes`, a list of node ranks of a job of two hosts. Fails if any of them does.
  [[nodiscard]] ProcessResult run_nodes(const std::string& setup, const std::string& nodes,
                                        const std::string& options) const {
    const std::string script = fmt::format(
        R"(echo {} | xargs -n 1 | xargs -P 2 -I NODE "$0" run -n 4 --nodes 2 --node-rank NODE --key-file {} {} -- "$1")",
        nodes, key_file_, options);
    const std::vector<std::string> command{"sh", "-c", script, get_program_path("rankscan"),
                                           get_program_path("recovering_rank")};
    return Subprocess(make_isolated_command(setup_ + " && " + setup, command)).wait();
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::string setup_;
};

TEST_F(HostNames, OwnNameMayResolveToLoopbackOrNotAtAll) {
  for (const std::string host_name : {"alpha", "unlisted"}) {
    expect_finished(run_nodes("hostname " + host_name, "0 1", "--timeout 30s --rendezvous alpha:9000"), 4);
  }
}

TEST_F(HostNames, ABridgeBeforeTheRendezvousInterfaceIsHarmless) {
  const std::string setup =
      "ip link add docker0 type bridge && ip address add 172.17.0.1/16 dev docker0 && ip link set docker0 up";
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create a bridge in a user namespace";
  expect_finished(run_nodes(setup, "0 1", "--timeout 30s --rendezvous alpha:9000"), 4);
}

TEST_F(HostNames, ARendezvousThatDoesNotResolveNamesTheOption) {
  const ProcessResult result = run_nodes("true", "1", "--rendezvous empty..label:9000");
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("cannot resolve host 'empty..label'"), HasSubstr("--rendezvous")));
}

TEST_F(HostNames, ARendezvousThatResolvesToLoopbackOnAnotherHostNamesTheOption) {
  const ProcessResult result = run_nodes("true", "1", "--rendezvous alpha:9000 --recover-timeout 1s");
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_output, AllOf(HasSubstr("host 0, which does not answer"), HasSubstr("--rendezvous")));
}

}  // namespace
}  // namespace rankscan::test
