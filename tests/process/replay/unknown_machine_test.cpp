// Hosts that cannot read their boot id may be launchers of one machine.
#include <gtest/gtest.h>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

using UnknownMachine = HostDirectories;

TEST_F(UnknownMachine, AHostWithABootIdHasACopyOfAllOutputOfHostsWithoutOne) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  for (const int host : {0, 1, 2})
    wrappers_[host] = PathFault{std::to_string(ENOENT), "open", "/boot_id"}.make_wrapper(get_path(host, "fault"));
  ASSERT_EQ(run_on_hosts({0, 1, 2, 3}, "replay -n 8 --generate 4000 --steps 10 --output output").exit_status, 0);
  EXPECT_TRUE(exists(get_path(0, "fault")));
  EXPECT_EQ(run_on_machine("records --check output", 3).exit_status, 0);
}

}  // namespace
}  // namespace rankscan::test
