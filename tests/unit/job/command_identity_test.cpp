#include "job/command_identity.hpp"

#include <gmock/gmock.h>

#include "base/field_codec.hpp"
#include "job/job_options.hpp"

namespace rankscan::job {
namespace {

using protocol::JobIdentity;
using testing::HasSubstr;
using Command = std::vector<std::string>;

// Why the job of `command` refuses `newcomer`, or "" if it admits it.
std::string find_refusal(const Command& command, const Command& newcomer) {
  return protocol::describe_conflict(make_command_identity("", command), "the job", make_command_identity("", newcomer),
                                     7)
      .value_or("");
}

TEST(CommandIdentity, HasTheProgramsFileNameAndEveryArgumentButResume) {
  const Command job = {"/opt/scan", "--night=1", "/disk/0"};
  EXPECT_EQ(find_refusal(job, {"./scan", "--resume", "--night=1", "/disk/0"}), "");
  EXPECT_THAT(find_refusal(job, {"/opt/other", "--night=1", "/disk/0"}),
              HasSubstr("is 'scan --night=1 /disk/0' on the job and 'other --night=1 /disk/0' on host 7"));
  for (const Command& newcomer : {Command{"scan", "--night=2", "/disk/0"}, Command{"scan", "--night=1", "/disk/1"},
                                  Command{"scan", "/disk/0", "--night=1"}, Command{"scan", "--night=1 /disk/0"},
                                  Command{"scan", "--night=1", "/disk/0", ""}}) {
    EXPECT_THAT(find_refusal(job, newcomer), HasSubstr("pass --job-name"));
  }
}

TEST(CommandIdentity, OfALongCommandIsShortAndDependsOnItsEnd) {
  const Command job(10'000, "argument");
  EXPECT_LT(encode_fields(make_command_identity("", job)).size(), 1000U);
  Command newcomer = job;
  newcomer.back() += "2";
  EXPECT_NE(find_refusal(job, newcomer), "");
}

TEST(ProgramName, IsEmptyForTheLaunchCommandUnderAWrapperOrAnInterpreter) {
  const Command launch_command = {"timeout", "10", "scan", "/disk/0"};
  EXPECT_EQ(name_program({.command_line = launch_command}, launch_command), "");
  EXPECT_EQ(name_program({.command_line = {"/bin/scan", "/disk/0", "--resume"}}, launch_command), "");
  EXPECT_EQ(name_program({.command_line = {"python3", "/opt/scan.py", "a"}}, {"scan.py", "a"}), "");
}

TEST(ProgramName, IsTheCommandThatAScriptHasChosen) {
  const auto name_scan = [](const Command& command_line, const Command& launch_command) {
    return name_program({.executable = "/v2/scan", .command_line = command_line}, launch_command);
  };
  EXPECT_EQ(name_scan({"scan", "a b", "--resume"}, {"night.sh"}), R"(/v2/scan "a b")");
  EXPECT_EQ(name_scan({"scan"}, {"night.sh", "scan", "a"}), "/v2/scan");
  EXPECT_EQ(name_scan({"/v2/scan"}, {"night.sh", "/v1/scan"}), "/v2/scan");
  EXPECT_EQ(name_scan({"scan", "a"}, {}), "/v2/scan a");
  EXPECT_EQ(name_program({.program_name = "night"}, {"scan"}), "night");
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
