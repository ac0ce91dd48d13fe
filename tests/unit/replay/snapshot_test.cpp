#include "replay/snapshot.hpp"

#include <gtest/gtest.h>

namespace rankscan::replay {
namespace {

TEST(SnapshotHistory, FindsTheLatestSnapshotUpToAStep) {
  SnapshotHistory history({.books = std::vector<AffineState>(1)});
  history.set_checkpoint({.step = 3});
  for (std::uint64_t step = 10; step <= 200; step += 10) {
    history.add_recent({.step = step});
  }
  EXPECT_EQ(history.find_latest(1000).step, 200);
  EXPECT_EQ(history.find_latest(129).step, 120);
  EXPECT_EQ(history.find_latest(45).step, 3) << "steps 10 to 40 have been replaced";
  EXPECT_EQ(history.find_latest(2), (Snapshot{.books = {{}}}));
}

}  // namespace
}  // namespace rankscan::replay
