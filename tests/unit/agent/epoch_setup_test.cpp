#include "agent/epoch_setup.hpp"

#include <gmock/gmock.h>

#include "protocol/membership/membership_builder.hpp"
#include "protocol/view_change/overlay.hpp"
#include "unit/protocol/view_change/view_change_cluster.hpp"

namespace rankscan::agent {
namespace {

TEST(ListPeerHosts, IncludesTheOverlayNeighborsAndFewOtherHosts) {
  protocol::EpochConfig config{{.host = 123, .host_count = 1000}, protocol::make_endpoints(1000, 4)};
  const std::set<int> hosts = list_peer_hosts(config);
  EXPECT_THAT(hosts, testing::IsSupersetOf(protocol::list_neighbors(123, 1000)));
  EXPECT_LT(hosts.size(), 200);
}

TEST(MakeEpochConfig, KeyDependsOnEachOf128RandomBitsBesidesTheEpochIdentifier) {
  protocol::Membership membership{.hosts = {{.host_id = 0}}, .endpoints = {{}}, .ports = {1}};
  std::uint64_t draw_count = 0;
  protocol::advance_version({.generate_random_id = [&] { return ++draw_count; }}, membership);
  EXPECT_EQ(membership.version.id, 1U);
  EXPECT_EQ(membership.key_salt, (protocol::KeySalt{2, 3}));
  std::set<protocol::Key> keys = {make_epoch_config(membership, 0, {}, {}).settings.key};
  for (unsigned bit = 0; bit < 128; ++bit) {
    membership.key_salt.at(bit / 64) ^= std::uint64_t{1} << (bit % 64);
    keys.insert(make_epoch_config(membership, 0, {}, {}).settings.key);
  }
  EXPECT_EQ(keys.size(), 129U);
}

}  // namespace
}  // namespace rankscan::agent
