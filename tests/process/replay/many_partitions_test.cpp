// A rank with many partitions stores them in combined files.
#include <gmock/gmock.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

class ManyPartitions : public HostDirectories {
 protected:
  static constexpr const char* kReplay = "replay --generate 60000 --steps 3 --output output --resume ";

  [[nodiscard]] std::ptrdiff_t count_files(int host) const {
    return std::distance(std::filesystem::directory_iterator(get_path(host, "output")), {});
  }

  std::string read_records(const std::string& directories, int host = 0) {
    const ProcessResult result = run_on_machine("records " + directories, host);
    EXPECT_EQ(result.exit_status, 0) << result.standard_error;
    return result.standard_output;
  }
};

TEST_F(ManyPartitions, PartitionsShareFiles) {
  ASSERT_EQ(run_on_machine(kReplay + std::string("-n 1 --partitions 1024")).exit_status, 0);
  EXPECT_LE(count_files(0), 16);
  ASSERT_EQ(run_on_machine(kReplay + std::string("-n 1"), 1).exit_status, 0);
  EXPECT_TRUE(read_records("output") == read_records("output", 1));
  EXPECT_EQ(run_on_machine("records output --export export --export-format csv").exit_status, 0);
}

TEST_F(ManyPartitions, AResumeWithOtherRanksRestoresTheCopiesOfALostDirectory) {
  ASSERT_EQ(run_on_hosts({0, 1, 2}, kReplay + std::string("-n 3 --partitions 1000")).exit_status, 0);
  const std::string expected = read_records("output ../1/output ../2/output");
  remove_all(get_path(1, "output"));
  ASSERT_EQ(run_on_hosts({0, 1, 2}, kReplay + std::string("-n 6 --partitions 1000")).exit_status, 0);
  for (const int host : {0, 1, 2}) {
    EXPECT_LE(count_files(host), 64);
    read_records("--check-directory output", host);
    EXPECT_TRUE(read_records(fmt::format("output ../{}/output", (host + 1) % 3), host) == expected) << host;
  }
}

}  // namespace
}  // namespace rankscan::test
