// With more than 256 books, the replay handles only those that a step touches.
#include <gtest/gtest.h>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

TEST(ReplayManyBooks, EqualsTheSequentialReplay) {
  for (const char* const layout : {"-n 7 --cores 1", "-n 12 --virtual-nodes 3 --cores 1"}) {
    for (const char* const rules : {"", " --position-limit 3000 --surcharge-bps 1.5"}) {
      const std::string options = std::string(layout) + rules;
      EXPECT_EQ(run_replay(options + " --books 700 --generate 100000 --steps 300 --timeout 30s --verify")["verified"],
                true)
          << options;
    }
  }
}

}  // namespace
}  // namespace rankscan::test
