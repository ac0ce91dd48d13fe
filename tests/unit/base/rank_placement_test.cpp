#include "base/rank_placement.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace rankscan {
namespace {

TEST(RankPlacement, BackupIsAnotherHost) {
  for (int host_count = 2; host_count <= 20; ++host_count) {
    for (int rank_count = host_count; rank_count <= 100; ++rank_count) {
      for (int rank = 0; rank < rank_count; ++rank) {
        const int home_host = find_block(rank_count, host_count, rank);
        ASSERT_LE(get_block_start(rank_count, host_count, home_host), rank);
        ASSERT_GT(get_block_start(rank_count, host_count, home_host + 1), rank);
        ASSERT_NE(get_default_backup_host(rank_count, host_count, rank), home_host);
      }
    }
  }
}

TEST(RankPlacement, BackupsOfEightConsecutiveHostsSurviveAndTakeOneChunkEach) {
  constexpr int kHostCount = 64;
  constexpr int kLostCount = 8;
  for (const int rank_count : {3000, 4096}) {
    for (int first_lost = 0; first_lost < kHostCount; ++first_lost) {
      const auto is_lost = [&](int host) { return (host - first_lost + kHostCount) % kHostCount < kLostCount; };
      std::vector<int> adopted_counts(kHostCount);
      for (int rank = 0; rank < rank_count; ++rank) {
        if (!is_lost(find_block(rank_count, kHostCount, rank))) continue;
        const int backup_host = get_default_backup_host(rank_count, kHostCount, rank);
        ASSERT_FALSE(is_lost(backup_host));
        ASSERT_LE(++adopted_counts[backup_host], rank_count == 4096 ? 16 : 12);
      }
    }
  }
}

}  // namespace
}  // namespace rankscan
