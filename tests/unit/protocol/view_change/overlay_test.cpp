#include "protocol/view_change/overlay.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/view_change/overlay_message.hpp"
#include "unit/protocol/view_change/view_change_cluster.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<int> list_suspects(const ViewChangeCluster& cluster, int host) {
  const FailureDetector& detector = cluster.hosts[host].overlay->get_detector();
  return detector.find_unreachable_hosts(cluster.now).list_below(static_cast<int>(cluster.hosts.size()));
}

ConsensusState make_state() {
  const HostReport report{
      41, 39, {StatusCode::kMismatch, "text", {1, 2, 7}, 42}, 40, 43, {3}, {4}, {5}, LaneCall{6, 99, {.root = 2}}};
  return {.ballot = {3, 9}, .voters = IndexSet(std::array{1, 9, 700}), .reports = summarize_report(9, report)};
}

std::vector<std::byte> encode_message(int sender, const ConsensusState& state) {
  FieldWriter writer;
  writer.write(OverlayHeader{.sender = sender});
  writer.write(EpochState{0, state});
  return writer.take_bytes();
}

TEST(Overlay, IsSymmetricWithALogarithmicDegree) {
  for (const int host_count : {1, 2, 3, 6, 7, 64, 100, 1000}) {
    for (int host = 0; host < host_count; ++host) {
      const std::vector<int> neighbors = list_neighbors(host, host_count);
      ASSERT_LE(neighbors.size(), 2 * std::bit_width(static_cast<unsigned>(host_count - 1)));
      ASSERT_GE(std::ssize(neighbors), std::min(host_count - 1, 4));
      ASSERT_EQ(std::ranges::count(neighbors, host), 0);
      for (const int neighbor : neighbors) ASSERT_EQ(std::ranges::count(list_neighbors(neighbor, host_count), host), 1);
    }
  }
}

TEST(Heartbeats, ReachEachNeighborTwiceASecond) {
  ViewChangeCluster cluster(64);
  cluster.run_for(5010 * kMillisecond);
  EXPECT_EQ(cluster.get_max_datagram_count(), 10 * std::ssize(list_neighbors(0, 64)));
  EXPECT_THAT(list_suspects(cluster, 0), IsEmpty());
}

TEST(Heartbeats, RevealAPausedHostWithoutFreezingAnyHost) {
  ViewChangeCluster cluster(8);
  cluster.run_for(700 * kMillisecond);
  cluster.hosts[1].paused_until = 9000 * kMillisecond;
  cluster.run_for(ViewChangeCluster::kCallDeadlineNs);
  EXPECT_THAT(list_suspects(cluster, 0), ElementsAre(1));
  cluster.run_for(9010 * kMillisecond - cluster.now);
  EXPECT_THAT(list_suspects(cluster, 0), IsEmpty());
  EXPECT_FALSE(cluster.hosts[1].overlay->get_detector().is_silent(cluster.now, 0));
  cluster.run_for(500 * kMillisecond);
  for (int host = 0; host < 8; ++host) {
    EXPECT_THAT(list_suspects(cluster, host), IsEmpty());
    EXPECT_FALSE(cluster.hosts[host].view_changes.at(ViewChangeCluster::kJob)->is_frozen());
  }
}

TEST(Heartbeats, RevealAOneWayLinkToBothHosts) {
  ViewChangeCluster cluster(8);
  cluster.is_link_up = [](int source, int destination) { return source != 2 || destination != 3; };
  cluster.run_for(2000 * kMillisecond);
  EXPECT_THAT(list_suspects(cluster, 2), ElementsAre(3));
  EXPECT_THAT(list_suspects(cluster, 3), ElementsAre(2));
}

TEST(OverlayMessage, StatesSurviveARoundTrip) {
  const Proposal proposal{
      5, StatusCode::kTimeout, "text", IndexSet(std::array{0, 100}), IndexSet(std::array{7, 9999}), 998, 12345};
  for (const ConsensusState& state : {make_state(), ConsensusState{.proposal = proposal, .is_decided = true}}) {
    const OverlayMessage message = decode_overlay_message(encode_message(9, state)).value_or(OverlayMessage{});
    EXPECT_EQ(message.header.sender, 9);
    EXPECT_TRUE(message.states.at(0).state == state);
  }
}

TEST(OverlayMessage, MalformedMessageHasNoEffect) {
  ViewChangeCluster cluster(10);
  const auto deliver = [&](Bytes message) {
    return cluster.hosts[0].overlay->on_datagram(0, split_into_fragments(message, kBaseDatagramBytes).at(0));
  };
  std::vector<std::byte> bytes = encode_message(9, make_state());
  for (std::size_t size = encode_fields(OverlayHeader{}).size() + 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(deliver(Bytes(bytes).first(size)));
  }
  bytes.push_back({});
  EXPECT_FALSE(deliver(bytes));
  for (const int sender : {-1, 0, 10}) EXPECT_FALSE(deliver(encode_message(sender, make_state())));
  EXPECT_FALSE(deliver(encode_message(9, {.is_decided = true})));
  const ViewChange& view_change = *cluster.hosts[0].view_changes.at(ViewChangeCluster::kJob);
  EXPECT_EQ(view_change.get_next_deadline(), kNever);
  EXPECT_TRUE(deliver(encode_message(9, make_state())));
  EXPECT_EQ(view_change.get_next_deadline(), 0);
}

}  // namespace
}  // namespace rankscan::protocol
