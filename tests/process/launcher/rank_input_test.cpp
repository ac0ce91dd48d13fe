// A restarted or moved rank reads all of the launcher's input again, or fails the job.
#include <fmt/format.h>

#include <csignal>
#include <fstream>

#include "job_output.hpp"

namespace rankscan::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kLostInput = "rank 0 was restarted or moved, and reads input of the launcher";

// `script` runs the launcher as "$@", and has a file of 5 bytes in "$0". Rank 0 is killed once.
class RankInput : public testing::Test {
 protected:
  void SetUp() override { std::ofstream(input_path_) << "1000\n"; }

  [[nodiscard]] std::vector<std::string> make_command(const std::string& script, const std::string& options,
                                                      const std::vector<std::string>& program) const {
    std::vector<std::string> command = make_rankscan_command("run --timeout 1s " + options + " --", program);
    command.insert(command.begin(), {"sh", "-c", script, input_path_});
    return command;
  }
  [[nodiscard]] ProcessResult restart_rank(const std::string& script, const std::string& argument) const {
    return Subprocess(make_command(script, "-n 2 --max-restarts 5",
                                   {"timeout", "100", get_program_path("recovering_rank"), "fault=kill", argument}))
        .wait();
  }
  // The launcher of node 0 is killed, and a survivor starts rank 0.
  [[nodiscard]] ProcessResult move_rank(const std::string& first_script, const std::string& other_script) const {
    const std::string key_file = create_key_file(directory_);
    const auto start_host = [&](int host) {
      const std::string options = fmt::format(
          "-n 3 --nodes 3 --node-rank {} --takeover-after 0 --rendezvous {} --key-file {} "
          "--state-directory {}",
          host, make_rendezvous(), key_file, directory_.get_path().string());
      return Subprocess(make_command(host == 0 ? first_script : other_script, options,
                                     {get_program_path("recovering_rank"), "recoveries=1", "read=0"}));
    };
    std::array hosts = {start_host(0), start_host(1), start_host(2)};
    EXPECT_TRUE(wait_for_matches(hosts[0], "read bytes=5", 1));
    ::kill(-hosts[0].get_pid(), SIGKILL);
    ProcessResult result = hosts[1].wait();
    result.standard_output += hosts[2].wait().standard_output;
    return result;
  }

 private:
  TemporaryDirectory directory_;
  std::string input_path_ = directory_.get_path() / "input";
};

std::vector<std::string> list_byte_counts(const ProcessResult& result) {
  return find_matches(result.standard_output, R"(read bytes=(\d+))");
}

TEST_F(RankInput, ARestartedRankReadsAFileFromItsStart) {
  for (const auto& [script, argument] :
       {std::pair{R"(exec "$@" <"$0")", "read=0"}, std::pair{R"(exec "$@" 7<"$0")", "read=7"}}) {
    const ProcessResult result = restart_rank(script, argument);
    expect_finished(result, 2, 1);
    EXPECT_THAT(list_byte_counts(result), ElementsAre("5", "5"));
  }
}

TEST_F(RankInput, ARestartedRankThatReadsAPipeFailsTheJob) {
  for (const auto& [script, argument] :
       {std::pair{R"(cat "$0" | "$@")", "read=0"}, std::pair{R"(cat "$0" | "$@" 7<&0 </dev/null)", "read=7"}}) {
    const ProcessResult result = restart_rank(script, argument);
    EXPECT_EQ(result.exit_status, 1) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(kLostInput));
    EXPECT_THAT(list_byte_counts(result), ElementsAre("5"));
  }
}

TEST_F(RankInput, APipeThatNoRankReadsNeitherPreventsARestartNorLosesData) {
  const ProcessResult result = restart_rank(R"(cat "$0" | { "$@" && cat; })", "unused=1");
  expect_finished(result, 2, 1);
  EXPECT_THAT(result.standard_output, testing::EndsWith("\n1000\n"));
}

TEST_F(RankInput, AMovedRankDoesNotTakeTheEmptyInputOfItsNewHost) {
  const ProcessResult result = move_rank(R"(exec "$@" <"$0")", R"(exec "$@" </dev/null)");
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr(kLostInput));
  EXPECT_THAT(list_byte_counts(result), ElementsAre());
}

TEST_F(RankInput, AMovedRankReadsTheFileOfItsNewHost) {
  const ProcessResult result = move_rank(R"(exec "$@" <"$0")", R"(exec "$@" <"$0")");
  expect_finished(result, 3, 1);
  EXPECT_THAT(list_byte_counts(result), ElementsAre("5"));
}

}  // namespace
}  // namespace rankscan::test
