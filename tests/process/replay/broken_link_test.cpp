// Replays on five hosts in network namespaces of the test's own, between some of which a firewall drops datagrams.
#include <fmt/format.h>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kWorkload = "-n 10 --generate 30000 --steps 300";

struct LinkFault {
  std::string name;
  std::vector<std::pair<int, int>> paths;  // Each has a source and a destination.
  std::string filter;                      // An nftables expression. The agents' sockets have port 9000.
  std::string expected_message;
};

std::ostream& operator<<(std::ostream& stream, const LinkFault& fault) { return stream << fault.name; }

std::string make_setup(const LinkFault& fault) {
  std::string setup = RANKSCAN_SOURCE_DIRECTORY "/tests/process/network/create-hosts 5";
  for (const auto& [source, destination] : fault.paths) {
    setup += fmt::format(
        " && ip netns exec host{} nft 'add table ip test; add chain ip test in {{ type filter hook input priority 0; "
        "}};"
        " add rule ip test in ip saddr 10.9.0.{} {} drop'",
        destination, source + 1, fault.filter);
  }
  return setup;
}

std::vector<std::string> make_job_command(const TemporaryDirectory& directory, const std::string& setup,
                                          const std::string& options = "") {
  const std::string script = fmt::format(
      R"(seq 0 4 | xargs -P 5 -I NODE ip netns exec hostNODE "$0" replay {} --nodes 5 --node-rank NODE --no-pin --json )"
      "--rendezvous 10.9.0.1:9000 --key-file {} {}",
      kWorkload, create_key_file(directory), options);
  return make_isolated_command(setup, {"sh", "-c", script, get_program_path("rankscan")});
}

class BrokenLink : public testing::TestWithParam<LinkFault> {};

TEST_P(BrokenLink, ReplayNamesItAndFinishesOnAllHostsWithTheSameDigest) {
  const std::string setup = make_setup(GetParam());
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create firewall rules in a user namespace";
  const TemporaryDirectory directory;
  const ProcessResult result = Subprocess(make_job_command(directory, setup)).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_error, HasSubstr(GetParam().expected_message));
  EXPECT_THAT(result.standard_output, HasSubstr(run_replay(kWorkload).at("digest").dump()));
}

INSTANTIATE_TEST_SUITE_P(Faults, BrokenLink,
                         testing::Values(LinkFault{"TwoWay",
                                                   {{1, 2}, {2, 1}},
                                                   "",
                                                   "the link between host 1 and host 2 is broken; moving ranks 4-5"},
                                         LinkFault{"OneWayForDataOnly",
                                                   {{3, 4}},
                                                   "udp dport != 9000",
                                                   "the link from host 3 to host 4 is broken; moving ranks 8-9"},
                                         LinkFault{"Bridge",
                                                   {{1, 3}, {1, 4}, {2, 3}, {2, 4}, {3, 1}, {3, 2}, {4, 1}, {4, 2}},
                                                   "",
                                                   "are broken; moving ranks 6-9 from hosts 3-4"}),
                         testing::PrintToStringParamName());

TEST(BrokenLinkWithoutTakeover, TimeoutNamesIt) {
  const std::string setup = make_setup({.paths = {{3, 4}}, .filter = "udp dport != 9000"});
  if (!can_isolate(setup)) GTEST_SKIP() << "cannot create firewall rules in a user namespace";
  const TemporaryDirectory directory;
  const Subprocess job(make_job_command(directory, setup, "--takeover-after never"));
  const std::string pattern = "timeout of 2s: .*the link from host 3 to host 4 is broken";
  EXPECT_TRUE(wait_until([&] { return !find_matches(job.read_standard_error(), pattern).empty(); }))
      << job.read_standard_error();
}

}  // namespace
}  // namespace rankscan::test
