// Lost output is recomputed over slow links, in network namespaces of the test's own. See create-hosts.
#include "launcher/job_output.hpp"

namespace rankscan::test {
namespace {

TEST(SlowRepair, AStateLogThatTakesLongerThanTheTimeoutIsSentInParts) {
  const std::string setup = RANKSCAN_SOURCE_DIRECTORY "/tests/process/network/create-hosts 2";
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create bridges in a user namespace";
  const TemporaryDirectory directory;
  const std::string script = R"(
    run_hosts() {
      seq 0 1 | xargs -P 2 -I NODE ip netns exec hostNODE "$0" replay -n 2 --nodes 2 --node-rank NODE --no-pin \
        --rendezvous 10.9.0.1:9000 --key-file "$1" --state-directory "$2/state" --output "$2/NODE" --resume \
        --generate 200000 --steps 1000 --timeout 2s
    }
    run_hosts "$@" && rm -r "$2/1" &&
      ip netns exec host0 tc qdisc add dev eth0 root tbf rate 700kbit burst 16k latency 2s &&
      run_hosts "$@" && "$0" records --check "$2/0" "$2/1")";
  const ProcessResult result =
      Subprocess(make_isolated_command(setup, {"sh", "-c", script, get_program_path("rankscan"),
                                               create_key_file(directory), directory.get_path()}))
          .wait();
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
