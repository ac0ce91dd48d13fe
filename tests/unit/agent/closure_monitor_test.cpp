#include "agent/closure_monitor.hpp"

#include <gtest/gtest.h>

#include "protocol/view_change/proposal.hpp"

namespace rankscan::agent {
namespace {

protocol::Decision make_no_quorum_decision(const std::string& local_cause) {
  return protocol::compose_no_quorum({}, 4, {StatusCode::kRankFailed, local_cause}, 0);
}

TEST(ClosureMonitor, MissingQuorumAfterAClosureIsPartOfTheEndOfAJob) {
  EXPECT_TRUE(is_caused_by_closure(make_no_quorum_decision("rank 3 closed its communicator before this call")));
  EXPECT_FALSE(is_caused_by_closure(make_no_quorum_decision("rank 3 exited without closing its communicator")));
}

}  // namespace
}  // namespace rankscan::agent
