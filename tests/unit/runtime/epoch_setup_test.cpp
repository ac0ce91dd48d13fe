#include "runtime/agent/epoch_setup.hpp"

#include <gmock/gmock.h>

#include "unit/protocol/view_change_cluster.hpp"

namespace rankscan::runtime {
namespace {

// The successor of host 0 is not host 1: see ViewChangeSchedule.
TEST(ListPeerHosts, IncludesTheFirstTwoCoordinatorsAndFewOtherHosts) {
  protocol::EpochConfig config = protocol::make_cluster_config(1000, 4);
  config.settings.host = 123;
  const protocol::ViewChangeSchedule schedule(config.settings);
  const std::set<int> hosts = list_peer_hosts(config);
  EXPECT_THAT(hosts, testing::IsSupersetOf({schedule.get_host(0), schedule.get_host(1)}));
  EXPECT_LT(hosts.size(), 200);
}

}  // namespace
}  // namespace rankscan::runtime
