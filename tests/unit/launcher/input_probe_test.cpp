#include "launcher/input_probe.hpp"

#include <gtest/gtest.h>

namespace rankscan::launcher {
namespace {

TEST(InputProbe, AReadThatDoesNotEndWithinTwentySamplesIsAFailure) {
  InputProbe blocked_probe([] {});
  InputProbe disabled_probe(nullptr);
  for (int sample_count = 1; sample_count <= 30; ++sample_count) {
    EXPECT_EQ(blocked_probe.sample_failure(), sample_count >= 20);
    EXPECT_FALSE(disabled_probe.sample_failure());
  }
}

}  // namespace
}  // namespace rankscan::launcher
