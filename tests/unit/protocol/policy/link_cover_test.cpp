#include "protocol/policy/link_cover.hpp"

#include <gmock/gmock.h>

#include <bit>
#include <random>

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;

std::int64_t get_descending_cost(int host_id) { return -host_id; }

bool is_cover(const std::vector<BrokenLink>& links, unsigned host_mask) {
  return std::ranges::all_of(links, [host_mask](const BrokenLink& link) {
    const auto contains = [host_mask](int host_id) {
      return ((host_mask >> static_cast<unsigned>(host_id)) & 1U) != 0;
    };
    return contains(link.source_id) || contains(link.destination_id);
  });
}

TEST(CollectBrokenLinks, DerivesTheDirectionFromBothEnds) {
  const std::vector<BrokenLink> links =
      collect_broken_links({{0, {{1, false}}}, {1, {{0, false}}}, {3, {{4, false}}}, {4, {{3, true}}}});
  EXPECT_THAT(links, ElementsAre(BrokenLink{0, 1, false}, BrokenLink{4, 3, true}));
  EXPECT_EQ(describe_links(links), "the links between host 0 and host 1, from host 4 to host 3");
}

TEST(CollectBrokenLinks, IgnoresAPeerThatHasNotCompletedItsProbe) {
  EXPECT_THAT(collect_broken_links({{0, {{2, false}}}, {1, {{2, false}, {1, false}}}}), ElementsAre());
}

TEST(FindLinkCover, SelectsTheCheaperEndOfASingleLink) {
  EXPECT_THAT(find_link_cover({{2, 9}}, get_descending_cost), ElementsAre(9));
  EXPECT_THAT(find_link_cover({{2, 9}}, [](int host_id) { return host_id; }), ElementsAre(2));
}

TEST(FindLinkCover, HasTheSizeThatAnExhaustiveSearchFinds) {
  constexpr unsigned kHostCount = 11;
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 random(seed);
    std::vector<BrokenLink> links;
    for (int first = 0; first < int{kHostCount}; ++first) {
      for (int second = 0; second < first; ++second) {
        if (random() % 10 <= seed % 8) links.push_back({second, first});
      }
    }
    int least_size = kHostCount;
    for (unsigned mask = 0; mask < 1U << kHostCount; ++mask) {
      if (is_cover(links, mask)) least_size = std::min(least_size, std::popcount(mask));
    }
    unsigned cover_mask = 0;
    for (const int host_id : find_link_cover(links, get_descending_cost))
      cover_mask |= 1U << static_cast<unsigned>(host_id);
    ASSERT_TRUE(is_cover(links, cover_mask)) << "seed " << seed;
    ASSERT_EQ(std::popcount(cover_mask), least_size) << "seed " << seed;
  }
}

// Each host has probed 64 others.
TEST(FindLinkCover, SelectsTheSmallerSideOfASampledPartitionOfAThousandHosts) {
  std::vector<BrokenLink> links;
  for (int host = 0; host < 1000; ++host) {
    for (int index = 0; index < 64; ++index) {
      const int peer = (host + index * 1000 / 64) % 1000;
      if ((host < 400) != (peer < 400)) links.push_back({host, peer});
    }
  }
  const std::set<int> cover = find_link_cover(links, get_descending_cost);
  EXPECT_EQ(cover.size(), 400);
  EXPECT_EQ(*cover.rbegin(), 399);
}

}  // namespace
}  // namespace rankscan::protocol
