#include "protocol/policy/link_prober.hpp"

#include <gmock/gmock.h>

#include <random>

#include "protocol/messaging/call_datagram.hpp"
#include "protocol/policy/link_cover.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;

// In calls, each host exchanges messages with its two neighbors. The probe interval is one unit of time.
struct ProbingRing {
  explicit ProbingRing(int host_count) {
    for (int host = 0; host < host_count; ++host)
      probers.emplace_back(host, host_count, std::set{(host + 1) % host_count, (host + host_count - 1) % host_count},
                           1);
  }

  // Runs until every prober has a result.
  std::vector<BrokenLink> find_links(const std::function<bool(const LinkProbe&)>& is_lost) {
    std::map<int, std::vector<UnreachablePeer>> reports;
    for (; reports.size() < probers.size(); ++now) {
      for (LinkProber& prober : probers) {
        for (const LinkProbe& probe : prober.on_tick(now)) {
          ++datagram_count;
          if (!is_lost(probe)) probers.at(probe.receiver).on_probe(decode_link_probe(encode_link_probe(probe)).value());
        }
      }
      reports = collect_reports();
    }
    return collect_broken_links(reports);
  }

  [[nodiscard]] std::map<int, std::vector<UnreachablePeer>> collect_reports() const {
    std::map<int, std::vector<UnreachablePeer>> reports;
    for (int host = 0; host < std::ssize(probers); ++host) {
      const auto failures = probers[host].list_failures();
      if (!failures) continue;
      std::vector<UnreachablePeer>& peers = reports[host];
      for (const auto& [peer, is_received] : *failures) peers.push_back({peer, is_received});
    }
    return reports;
  }

  std::vector<LinkProber> probers;
  Nanoseconds now = 0;
  int datagram_count = 0;
};

TEST(LinkProber, WorkingLinksTakeTwoIntervals) {
  ProbingRing ring(64);
  EXPECT_THAT(ring.find_links([](const LinkProbe&) { return false; }), ElementsAre());
  EXPECT_EQ(ring.now, 2);
  EXPECT_EQ(ring.datagram_count, 4 * 64);
}

TEST(LinkProber, ThirtyPercentLossBreaksNoLink) {
  ProbingRing ring(1000);
  std::mt19937 random(ring.probers.size());
  EXPECT_THAT(ring.find_links([&](const LinkProbe&) { return random() % 10 < 3; }), ElementsAre());
}

TEST(LinkProber, ALinkThatPassesOneProbeInTenIsBroken) {
  int probe_count = 0;
  const std::vector<BrokenLink> links = ProbingRing(8).find_links([&](const LinkProbe& probe) {
    return probe.sender == 3 && probe.receiver == 4 && !probe.is_reply && ++probe_count % 10 != 0;
  });
  EXPECT_THAT(links, ElementsAre(BrokenLink{3, 4, true}));
}

TEST(LinkProber, ALinkThatPassesOneProbeInThreeIsBroken) {
  int probe_count = 0;
  const std::vector<BrokenLink> links = ProbingRing(8).find_links([&](const LinkProbe& probe) {
    return probe.sender == 3 && probe.receiver == 4 && !probe.is_reply && ++probe_count % 3 != 0;
  });
  EXPECT_THAT(links, ElementsAre(BrokenLink{3, 4, true}));
}

TEST(LinkProber, AnswersEachOfTheProbesThatArrivedDuringAPause) {
  LinkProber prober(0, 2, {}, 1);
  for (int count = 0; count < kLinkProbeCount; ++count) prober.on_probe({1, 0, false});
  EXPECT_EQ(std::ranges::count_if(prober.on_tick(0), &LinkProbe::is_reply), kLinkProbeCount);
}

TEST(LinkProber, FindsEitherDirectionOfAOneWayFault) {
  for (const BrokenLink expected : {BrokenLink{3, 4, true}, BrokenLink{4, 3, true}}) {
    const auto is_lost = [&](const LinkProbe& probe) {
      return probe.sender == expected.source_id && probe.receiver == expected.destination_id;
    };
    EXPECT_THAT(ProbingRing(64).find_links(is_lost), ElementsAre(expected));
  }
}

// Calls use only one of its broken links, which would leave open which end is at fault.
TEST(LinkProber, HostWithABrokenLinkProbesFurtherHosts) {
  const std::vector<BrokenLink> links = ProbingRing(8).find_links(
      [](const LinkProbe& probe) { return !probe.is_reply && probe.sender == 3 && probe.receiver > 3; });
  EXPECT_EQ(links.size(), 4);
  EXPECT_THAT(find_link_cover(links, [](int host_id) { return -host_id; }), ElementsAre(3));
}

TEST(LinkProber, PauseCountsAsOneProbeAndLateRepliesClearTheFailure) {
  LinkProber prober(0, 2, {1}, 1);
  prober.on_tick(0);
  for (int count = 0; count < kLinkProbeCount; ++count) {
    ASSERT_FALSE(prober.list_failures());
    prober.on_tick(1'000'000 + count);
  }
  EXPECT_EQ(prober.list_failures().value().size(), 1);
  prober.on_probe({1, 0, true});
  EXPECT_FALSE(prober.list_failures());
  for (int count = 0; count < kLinkProbeCount / 2; ++count) prober.on_probe({1, 0, true});
  EXPECT_TRUE(prober.list_failures().value().empty());
}

TEST(LinkProber, IgnoresProbesOfUnknownHostsAndTheDatagramsOfCalls) {
  LinkProber prober(0, 2, {}, 1);
  for (const LinkProbe probe : {LinkProbe{2, 0}, LinkProbe{-1, 0}, LinkProbe{1, 1}}) prober.on_probe(probe);
  EXPECT_TRUE(prober.on_tick(0).empty());
  EXPECT_FALSE(decode_link_probe(encode_fields(TransferRequest{})));
  EXPECT_FALSE(decode_link_probe(encode_fields(FragmentHeader{})));
  EXPECT_FALSE(decode_link_probe({}));
}

}  // namespace
}  // namespace rankscan::protocol
