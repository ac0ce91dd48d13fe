#include "job/command_identity.hpp"

#include <gmock/gmock.h>

#include "base/field_codec.hpp"
#include "job/job_options.hpp"

namespace rankscan::job {
namespace {

using protocol::JobIdentity;
using testing::HasSubstr;
using Command = std::vector<std::string>;

// Why a job that hosts with `commands` have started refuses `newcomer`, or "" if it admits it.
std::string find_refusal(const std::vector<Command>& commands, const Command& newcomer) {
  std::vector<JobIdentity> identities(commands.size());
  std::vector<const JobIdentity*> hosts;
  for (std::size_t index = 0; index < commands.size(); ++index) {
    hosts.push_back(&(identities[index] = make_command_identity("", commands[index])));
  }
  const JobIdentity job = protocol::merge_identities(hosts, static_cast<int>(hosts.size()));
  return protocol::describe_conflict(job, "the job", make_command_identity("", newcomer), 7).value_or("");
}

TEST(CommandIdentity, HasTheProgramsFileNameAndEveryArgumentButResume) {
  const std::vector<Command> job(3, {"/opt/scan", "--night=1"});
  EXPECT_EQ(find_refusal(job, {"./scan", "--resume", "--night=1"}), "");
  EXPECT_THAT(find_refusal(job, {"/opt/other", "--night=1"}), HasSubstr("is 'scan' on the job and 'other' on host 7"));
  EXPECT_THAT(find_refusal(job, {"/opt/scan", "--night=2"}), HasSubstr("'--night=1' on the job and '--night=2'"));
}

TEST(CommandIdentity, HasOnlyThePathsThatMostHostsShare) {
  const auto make_command = [](const std::string& input, const std::string& output) {
    return Command{"sh", "-c", "scan " + input + " --output=" + output};
  };
  const std::vector job = {make_command("/night/1", "/disk/0"), make_command("/night/1", "/disk/1"),
                           make_command("/night/1", "/disk/2")};
  EXPECT_EQ(find_refusal(job, make_command("/night/1", "/disk/3")), "");
  EXPECT_THAT(find_refusal(job, make_command("/night/2", "/disk/2")),
              HasSubstr("'/night/1' on the job and '/night/2'"));
  EXPECT_THAT(find_refusal(job, {"sh", "-c", "scan /night/1 --input=/disk/2"}), HasSubstr("'-c scan --input='"));
}

TEST(CommandIdentity, HasTheNumberAndThePositionsOfThePaths) {
  const std::vector<Command> job(3, {"scan", "/night/1", "--fast"});
  EXPECT_EQ(find_refusal(job, {"scan", "--resume", "/night/1", "--fast"}), "");
  EXPECT_THAT(find_refusal(job, {"scan", "/night/1", "/night/2", "--fast"}), HasSubstr("'1' on the job and '1, 2'"));
  EXPECT_THAT(find_refusal(job, {"scan", "--fast", "/night/1"}), HasSubstr("'1' on the job and '2'"));
}

TEST(CommandIdentity, OfALongCommandIsShortAndDependsOnItsEnd) {
  for (const std::string word : {"argument", "/path"}) {
    Command command(10'000, word);
    EXPECT_LT(encode_fields(make_command_identity("", command)).size(), 1000U);
    const std::vector job(2, command);
    command.back() += "2";
    EXPECT_NE(find_refusal(job, command), "");
  }
}

TEST(CommandIdentity, AJobNameReplacesTheCommand) {
  EXPECT_EQ(make_command_identity("night", {"first", "/a"}), make_command_identity("night", {"second", "/b"}));
  EXPECT_NE(make_command_identity("night", {"first"}), make_command_identity("day", {"first"}));
}

TEST(CommandIdentity, HasTheFirstRendezvousAddressWithoutItsInterface) {
  const JobIdentity identity = get_job_identity({.rendezvous = "[fe80::1%eth0]:7000"});
  EXPECT_EQ(identity, get_job_identity({.rendezvous = "[fe80::1%ens3]:7000, other:7000"}));
  EXPECT_NE(identity, get_job_identity({.rendezvous = "[fe80::1%eth0]:7001"}));
}

}  // namespace
}  // namespace rankscan::job
