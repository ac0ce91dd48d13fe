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

TEST(ReplayManyBooks, ResumeRecomputesLostOutput) {
  const TemporaryDirectory directory;
  const std::filesystem::path output = directory.get_path() / "output";
  const std::string options =
      "-n 12 --virtual-nodes 3 --cores 1 --position-limit 3000 --surcharge-bps 1.5 --books 700 "
      "--generate 100000 --steps 300 --timeout 30s";
  run_replay(options, {"--output", output});
  const std::string expected = describe_records(output);
  ASSERT_TRUE(std::filesystem::remove(output / "part-00005"));
  run_replay(options, {"--output", output, "--resume"});
  EXPECT_EQ(describe_records(output), expected);
}

}  // namespace
}  // namespace rankscan::test
