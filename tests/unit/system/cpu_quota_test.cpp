#include "system/control_group.hpp"

#include <gtest/gtest.h>

#include <fstream>

#include "harness/subprocess.hpp"

namespace rankscan {
namespace {

struct CpuQuota : testing::Test {
  void write_file(const std::filesystem::path& path, const std::string& text) const {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    std::ofstream(root.get_path() / path) << text << '\n';
  }

  test::TemporaryDirectory root;
};

TEST_F(CpuQuota, IsTheLeastAmongTheAncestorsInVersion2) {
  write_file("proc/self/cgroup", "0::/pod/container");
  write_file("sys/fs/cgroup/pod/container/cpu.max", "max 100000");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/pod/cpu.max", "400000 100000");
  write_file("sys/fs/cgroup/cpu.max", "150000 100000");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 1.5);
}

TEST_F(CpuQuota, ComesFromTheCpuControllerInVersion1) {
  write_file("proc/self/cgroup", "3:cpuset:/other\n2:cpu,cpuacct:/job");
  write_file("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_period_us", "100000");
  write_file("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "-1");
  EXPECT_EQ(read_cpu_quota(root.get_path()), std::nullopt);
  write_file("sys/fs/cgroup/cpu,cpuacct/job/cpu.cfs_quota_us", "200000");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 2.0);
}

}  // namespace
}  // namespace rankscan
