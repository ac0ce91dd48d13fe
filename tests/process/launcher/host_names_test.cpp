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

  // In `script`, `start_node N` starts the launcher of node N of 3 in the background. Its output goes to $log.
  [[nodiscard]] ProcessResult run_script(const std::string& setup, const std::string& arguments,
                                         const std::string& script) const {
    const std::string prologue = fmt::format(
        R"(log={}; start_node() {{ "$0" run -n 3 --nodes 3 --node-rank $1 --key-file {} --timeout 1s --rendezvous beta:9000 -- {} {} >>$log 2>&1 & }}
           wait_for() {{ until [ $(grep -c "$1" $log) -ge $2 ]; do sleep 0.05; done; }}
           trap 'cat $log' EXIT; touch $log; )",
        (directory_.get_path() / "log").string(), key_file_, get_program_path("recovering_rank"), arguments);
    return Subprocess(make_isolated_command(setup_ + " && " + setup,
                                            {"sh", "-c", prologue + script, get_program_path("rankscan")}))
        .wait();
  }

 private:
  TemporaryDirectory directory_;
  std::string key_file_ = create_key_file(directory_);
  std::string setup_;
};

TEST_F(HostNames, OwnNameMayResolveToLoopbackOrNotAtAll) {
  for (const std::string host_name : {"alpha", "unlisted"}) {
    const std::string options = "--timeout 30s --rendezvous alpha:9000 --job-name " + host_name;
    expect_finished(run_nodes("hostname " + host_name, "0 1", options), 4);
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

TEST_F(HostNames, ARendezvousIsResolvedAgainUntilItsNameExists) {
  expect_finished(run_script("true", "", R"(
    for node in 0 1 2; do start_node $node; done; wait_for retrying 3
    echo 127.0.2.1 beta >>/etc/hosts; wait)"),
                  3);
}

TEST_F(HostNames, ARendezvousThatNeverResolvesFailsAtTheRecoverTimeout) {
  const ProcessResult result = run_nodes("true", "1", "--rendezvous beta:9000 --recover-timeout 300ms");
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_error, AllOf(HasSubstr("error: cannot resolve host 'beta'"), HasSubstr("--rendezvous")));
}

// The first address stays usable for the other hosts, but no longer reaches the rendezvous port.
TEST_F(HostNames, NodeZeroMayReturnAtAnotherAddress) {
  const std::string setup = "ip rule add pref 10 table local && ip rule del pref 0";
  const std::string block = "ip rule add pref 5 to 127.0.2.1 dport 9000 blackhole";
  if (!can_isolate(setup + " && " + block)) GTEST_SKIP() << "cannot add routing rules in a user namespace";
  expect_finished(run_script(setup, "recoveries=1", R"(
    echo 127.0.2.1 beta >/etc/hosts; start_node 1; start_node 2; start_node 0; wait_for connected 3
    kill -HUP $!; wait $!; )" + block + R"(
    echo 127.0.2.2 beta >/etc/hosts; start_node 0; wait)"),
                  3, 1);
}

TEST_F(HostNames, ARendezvousThatResolvesToLoopbackOnAnotherHostNamesTheOption) {
  const ProcessResult result = run_nodes("true", "1", "--rendezvous alpha:9000 --recover-timeout 1s");
  EXPECT_NE(result.exit_status, 0);
  EXPECT_THAT(result.standard_output, AllOf(HasSubstr("host 0, which does not answer"), HasSubstr("--rendezvous")));
}

}  // namespace
}  // namespace rankscan::test
