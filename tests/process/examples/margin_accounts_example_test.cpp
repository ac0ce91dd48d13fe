// examples/margin_accounts.cpp and .py have no recovery code, and faults change no byte of their output.
#include <gmock/gmock.h>

#include <csignal>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

const std::string kExample = get_program_path("example_margin_accounts");

// The link delay makes the job last some seconds on any machine, so that each fault arrives while it runs.
std::vector<std::string> make_command(const std::string& options, const std::filesystem::path& directory,
                                      std::vector<std::string> program = {kExample}) {
  program.insert(program.end(), {directory, "8000"});
  return make_rankscan_command("run -n 6 --max-restarts 10 " + options + " --", program);
}

std::string read_statements(const std::filesystem::path& directory) {
  const ProcessResult result = Subprocess({kExample, directory}).wait();
  EXPECT_EQ(result.exit_status, 0) << result.standard_error;
  return result.standard_output;
}

// The reference is a run of the C++ example without faults.
void check_output_after_faults(const std::vector<std::string>& program) {
  const TemporaryDirectory directory;
  const ProcessResult expected = Subprocess(make_command("--timeout 30s", directory.get_path() / "expected")).wait();
  ASSERT_EQ(expected.exit_status, 0) << expected;
  const std::string expected_statements = read_statements(directory.get_path() / "expected");
  EXPECT_NE(expected_statements.find("close-out"), std::string::npos);

  const std::filesystem::path output_directory = directory.get_path() / "output";
  Subprocess launcher(make_command("--virtual-nodes 3 --link-delay 10ms", output_directory, program));
  for (const int rank : {0, 5}) {
    wait_for_next_checkpoint(output_directory);
    signal_rank(launcher, rank, SIGKILL);
  }
  wait_for_next_checkpoint(output_directory);
  // The parent of a rank is its host's agent, whose death also ends the host's ranks.
  pid_t rank_process = 0;
  ASSERT_TRUE(wait_until([&] { return (rank_process = find_rank_process(launcher, 2)) != 0; }));
  const std::string status = read_file("/proc/" + std::to_string(rank_process) + "/status");
  ASSERT_EQ(kill(std::stoi(status.substr(status.find("PPid:") + 5)), SIGKILL), 0);
  wait_for_next_checkpoint(output_directory);
  wait_for_next_checkpoint(output_directory);
  kill_process_tree(launcher);
  ASSERT_EQ(launcher.wait().exit_status, 128 + SIGKILL);
  ASSERT_LT(read_saved_step(output_directory), 8000U);

  const ProcessResult resumed = Subprocess(make_command("--virtual-nodes 2", output_directory, program)).wait();
  ASSERT_EQ(resumed.exit_status, 0) << resumed;
  EXPECT_EQ(resumed.standard_output, expected.standard_output);
  EXPECT_TRUE(read_statements(output_directory) == expected_statements);
}

TEST(MarginAccountsExample, OutputIsIdenticalAfterKilledRanksAKilledHostAndAResume) {
  check_output_after_faults({kExample});
}

#ifdef RANKSCAN_PYTHON
TEST(MarginAccountsExample, PythonOutputIsIdenticalAfterKilledRanksAKilledHostAndAResume) {
  check_output_after_faults({"env", std::string("PYTHONPATH=") + RANKSCAN_PYTHON_PATH, RANKSCAN_PYTHON, "-B",
                             std::string(RANKSCAN_EXAMPLE_DIRECTORY) + "/margin_accounts.py"});
}
#endif

}  // namespace
}  // namespace rankscan::test
