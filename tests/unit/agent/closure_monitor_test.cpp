#include "agent/closure_monitor.hpp"

#include <gtest/gtest.h>

#include "protocol/view_change/proposal.hpp"

namespace rankscan::agent {
namespace {

protocol::Decision make_no_quorum_decision(FailureCause cause) {
  return protocol::compose_no_quorum({}, 4, {.code = StatusCode::kRankFailed, .failure_cause = cause}, 0);
}

TEST(ClosureMonitor, MissingQuorumAfterAClosureIsPartOfTheEndOfAJob) {
  EXPECT_TRUE(is_caused_by_closure(make_no_quorum_decision(FailureCause::kCommunicatorClosed)));
  EXPECT_FALSE(is_caused_by_closure(make_no_quorum_decision(FailureCause::kUnspecified)));
}

}  // namespace
}  // namespace rankscan::agent
