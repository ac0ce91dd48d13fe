#include "protocol/view_change/proposal.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/protocol/view_change/view_change_cluster.hpp"

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;
using testing::EndsWith;

class ComposeProposal : public testing::Test {
 protected:
  ComposeProposal() {
    for (int host = 0; host < 4; ++host) {
      reports_[host] = {5, 0, {.code = StatusCode::kTimeout}, 6, 6, {2 * host, 2 * host + 1}, {2 * host}};
    }
  }

  [[nodiscard]] Decision compose_decision() const {
    const EpochHosts epoch{
        .settings = {.host_count = 4}, .endpoints = endpoints_, .host_ids = host_ids_, .host_names = names_};
    ReportSummary summary = summarize_report(0, reports_.at(0));
    for (const auto& [host, report] : reports_) merge_summary(summary, summarize_report(host, report));
    return expand_proposal(epoch, compose_proposal(epoch, summary));
  }

  std::vector<plan::EndpointLayout> endpoints_ = make_endpoints(4, 2);
  std::vector<int> host_ids_;
  std::vector<std::string> names_ = {"alpha", "beta", "gamma", "delta"};
  std::map<int, HostReport> reports_;
};

TEST_F(ComposeProposal, CommitIndexIsTheLeastPreparedExecution) {
  reports_[2].prepared = 4;
  EXPECT_EQ(compose_decision().commit_index, 4);
}

TEST_F(ComposeProposal, CommitIndexExcludesAnExecutionThatMembersPreparedAsDifferentCalls) {
  for (auto& [host, report] : reports_) report.prepared_call = {2 * host, 77, {.collective = Collective::kBroadcast}};
  EXPECT_EQ(compose_decision().commit_hash, 77);
  reports_[3].prepared_call = {6, 78, {.root = 6, .collective = Collective::kBroadcast}};
  const Decision decision = compose_decision();
  EXPECT_EQ(decision.commit_index, 4);
  EXPECT_EQ(decision.code, StatusCode::kMismatch);
  EXPECT_THAT(decision.message, testing::HasSubstr("root is 0 on rank 0 and 6 on rank 6"));
  EXPECT_THAT(decision.failed_ranks, ElementsAre(0, 6));
}

TEST_F(ComposeProposal, CommitIndexCoversAnExecutionThatAMemberCommitted) {
  reports_[2].committed = 6;
  EXPECT_EQ(compose_decision().commit_index, 6);
  EXPECT_EQ(compose_decision().repair_host, 2);
}

TEST_F(ComposeProposal, CommitIndexStaysBelowTheInvalidExecutionOfASecondaryCause) {
  reports_[1].cause = {StatusCode::kMismatch, "mismatch", {2}, 5};
  reports_[2].cause = {StatusCode::kInvalidArgument, "invalid", {4}};
  EXPECT_EQ(compose_decision().commit_index, 4);
  EXPECT_EQ(compose_decision().code, StatusCode::kInvalidArgument);
}

TEST_F(ComposeProposal, RootCauseWinsOverTimeouts) {
  reports_[2].cause = {StatusCode::kRankFailed, "rank 5 was killed by SIGKILL", {5}};
  EXPECT_EQ(compose_decision(),
            (Decision{5, StatusCode::kRankFailed, "rank 5 was killed by SIGKILL [reported by host 2 (gamma)]", {5}}));
}

TEST_F(ComposeProposal, EqualCausesUniteTheirRanks) {
  reports_[2].cause = {StatusCode::kRankFailed, "rank 5 exited", {5}};
  reports_[3].cause = {StatusCode::kRankFailed, "rank 6 exited", {6}};
  EXPECT_EQ(compose_decision().message, "rank 5 exited [reported by hosts 2-3 (gamma, delta)]; affected: ranks 5-6");
  EXPECT_THAT(compose_decision().failed_ranks, ElementsAre(5, 6));
}

TEST_F(ComposeProposal, NamesSilentHostsAndTheirRanks) {
  reports_.erase(1);
  EXPECT_EQ(compose_decision().message,
            "timeout of 2s: host 1 (beta) with ranks 2-3 did not answer (down, paused or unreachable)");
  EXPECT_THAT(compose_decision().failed_ranks, ElementsAre(2, 3));
}

TEST_F(ComposeProposal, NamesHostsByTheirIdentifiers) {
  host_ids_ = {0, 5, 6, 9};
  reports_.erase(1);
  EXPECT_THAT(compose_decision().message, testing::HasSubstr("host 5 (beta) with ranks 2-3"));
}

TEST_F(ComposeProposal, NamesLateRanks) {
  reports_[3].least_entered = 5;
  reports_[3].least_entered_ranks = {7};
  EXPECT_EQ(compose_decision().message, "timeout of 2s: rank 7 on host 3 (delta) did not enter the call");
  EXPECT_THAT(compose_decision().failed_ranks, ElementsAre(7));
}

TEST_F(ComposeProposal, StoppedLeaderWinsOverTheRanksThatWaitForIt) {
  reports_[3].least_entered = 5;
  reports_[1].stopped_ranks = {2};
  EXPECT_EQ(compose_decision().message, "timeout of 2s: rank 2 on host 1 (beta) stopped inside the call");
}

TEST_F(ComposeProposal, NamesTheSlowestLeadersIfNoRankIsLate) {
  reports_[1].prepared = 4;
  EXPECT_THAT(compose_decision().failed_ranks, ElementsAre(2));
}

TEST_F(ComposeProposal, LongCauseLeavesRoomForSilentHosts) {
  reports_[0].cause = {StatusCode::kOperatorFailed, std::string(kMaxMessageBytes, 'x'), {0}};
  reports_.erase(3);
  EXPECT_THAT(compose_decision().message, EndsWith("ranks 6-7 did not answer (down, paused or unreachable)"));
}

}  // namespace
}  // namespace rankscan::protocol
