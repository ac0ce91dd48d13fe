// The attributes of a file on a shared volume can change or be outdated, although its bytes are right.
#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using ChangedAttributes = HostDirectories;

// A Kubernetes pod's start can change the modes of all files.
TEST_F(ChangedAttributes, AChmodAtEveryReadOfATradeFileChangesNoBook) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  write_file({0, 1}, "trades.csv", make_trades(0));
  ASSERT_EQ(run_on_machine("replay -n 1 --trades trades.csv --closing expected.csv").exit_status, 0);
  set_fault({0, 1}, {"chmod", "pread", "trades.csv"});
  // A resume hashes the file in the survey.
  for (const char* options : {"", " --resume"}) {
    remove(get_marker_path());
    const ProcessResult result = run_on_hosts(
        {0, 1}, fmt::format("replay -n 2 --trades trades.csv --output output --closing closing.csv{}", options));
    ASSERT_EQ(result.exit_status, 0) << result;
    EXPECT_TRUE(exists(get_marker_path()));
    EXPECT_EQ(read_file(get_path(0, "closing.csv")), read_file(get_path(0, "expected.csv")));
  }
}

// An NFS client may report an earlier size until the file is opened.
TEST_F(ChangedAttributes, AReaderTakesTheSizeOfAPartFileAfterOpeningIt) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  ASSERT_EQ(run_on_machine("replay -n 1 --generate 2000 --output output").exit_status, 0);
  const std::string expected_records = run_on_machine("records output").standard_output;
  const std::string content = read_file(get_path(0, "output/part-00000"));
  write_file({0}, "output/part-00000", "");
  set_fault({0}, {"block", "open", "part-00000"});
  start_command(0, "records output");
  ASSERT_TRUE(wait_for_fault());
  write_file({0}, "output/part-00000", content);
  remove(get_marker_path());
  EXPECT_TRUE(wait_for_host(0).standard_output == expected_records);
}

}  // namespace
}  // namespace rankscan::test
