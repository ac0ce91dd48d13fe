// A file that is removed before the job's end is written again.
#include <sstream>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

// Without the headers.
std::multiset<std::string> list_rows(const std::string& text) {
  std::istringstream stream(text);
  std::multiset<std::string> rows;
  for (std::string line; std::getline(stream, line);) {
    if (!line.starts_with("offset,")) rows.insert(line);
  }
  return rows;
}

class RemovalInTheExport : public HostDirectories {
 protected:
  void SetUp() override {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  }

  void expect_complete_job(const std::vector<std::string>& removed_names) {
    set_fault({0}, {"block", "open", "export/staging-", "replay-worker"});
    start_command(0, "replay -n 2 --generate 1000 --steps 10 --output output --export export --export-format csv");
    ASSERT_TRUE(wait_for_fault());
    for (const std::string& name : removed_names) ASSERT_GT(remove_all(get_path(0, name)), 0U);
    remove(get_marker_path());
    const ProcessResult result = wait_for_host(0);
    ASSERT_EQ(result.exit_status, 0) << result;
    wrappers_.clear();
    const ProcessResult records = run_on_machine("records output --columns all");
    ASSERT_EQ(records.exit_status, 0) << records;
    std::string exported_text;
    for (const std::filesystem::path& path : std::filesystem::directory_iterator(get_path(0, "export"))) {
      if (path.extension() == ".csv") exported_text += read_file(path);
    }
    EXPECT_EQ(list_rows(exported_text), list_rows(records.standard_output));
    EXPECT_TRUE(exists(get_path(0, "export/_export.json")));
  }
};

TEST_F(RemovalInTheExport, TheOnlyCopyOfAPartIsRecomputed) { expect_complete_job({"output/part-00001"}); }

TEST_F(RemovalInTheExport, TheExportDirectoryIsCreatedAgain) { expect_complete_job({"export"}); }

// The repeated export cannot open the output.
TEST_F(RemovalInTheExport, BothDirectoriesAreCreatedAgain) { expect_complete_job({"export", "output"}); }

}  // namespace
}  // namespace rankscan::test
