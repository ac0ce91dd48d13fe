// What a lane sends when it prepares an execution that a decision has already committed.
#include <gtest/gtest.h>

#include "unit/protocol/engine/reducing_host.hpp"

namespace rankscan::protocol {
namespace {

TEST(DecidedLane, WithoutADecisionAPreparedLaneSendsAConfirmation) {
  ReducingHost host({.host = 0, .host_count = 2});
  ReducingHost peer({.host = 1, .host_count = 2});
  host.outgoing.clear();
  host.receive_from(peer);
  EXPECT_FALSE(host.is_finished);
  EXPECT_FALSE(host.outgoing.empty());
}

// A peer that has not seen the decision would take the confirmation as proof that all lanes have prepared.
TEST(DecidedLane, SendsNoConfirmationOfTheCommitIndex) {
  ReducingHost host({.host = 0, .host_count = 2});
  ReducingHost peer({.host = 1, .host_count = 2});
  host.publish_decision({.commit_index = 1, .code = StatusCode::kTimeout});
  ASSERT_FALSE(host.is_finished);
  host.outgoing.clear();  // The input, and the agent's wake-up of the rank.
  host.receive_from(peer);
  ASSERT_TRUE(host.is_finished);
  ASSERT_TRUE(host.complete_call().ok());
  EXPECT_EQ(host.total[0], 3U);
  EXPECT_TRUE(host.outgoing.empty());
}

}  // namespace
}  // namespace rankscan::protocol
