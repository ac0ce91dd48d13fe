#include "protocol/membership/record_replicator.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>
#include <numeric>
#include <random>

namespace rankscan::protocol {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kHostCount = 3;

// Host 0 appends the records. The port of each host is its identifier.
class RecordReplication : public testing::Test {
 protected:
  RecordReplication() {
    for (int host = 0; host < kHostCount; ++host) membership.hosts.push_back(make_peer(host));
    for (int host = 0; host < kHostCount; ++host) start_agent(host);
  }

  static Peer make_peer(int host) { return {host, 1U + host, {.port = static_cast<std::uint16_t>(host)}}; }

  void start_agent(int host) {
    agents_.erase(host);
    agents_.emplace(host,
                    RecordReplicator::Handlers{[this, host](const Address& destination, const RecordMessage& message) {
                                                 datagrams_.emplace_back(host, destination.port, message);
                                               },
                                               [this, host](Bytes record, RecordLogKind /*kind*/) {
                                                 stored_values[host].push_back(decode_fields<int>(record).value());
                                               }});
    adopt_membership(host);
  }

  void adopt_membership(int host) {
    agents_.at(host).set_membership(now_, make_peer(host), std::make_shared<Membership>(membership));
  }

  RecordReplicator& get_origin() { return agents_.at(0); }
  RecordReplicator& get_agent(int host) { return agents_.at(host); }
  void append_value(int value) { get_origin().append_record(now_, encode_fields(value)); }

  // The host accepts `membership` as the successor of its own.
  void accept_proposal(int host) {
    membership.job_epoch_id = 1;
    membership.version = {2, 2};
    get_agent(host).set_proposal(now_, membership);
  }
  void hand_over_value(int host, int value) {
    ASSERT_TRUE(get_agent(host).needs_handover());
    get_agent(host).append_record(now_, encode_fields(value), RecordLogKind::kHandover);
  }

  void exchange_messages(const std::function<bool(int sender, int receiver)>& is_dropped = nullptr) {
    for (int round = 0; round < 100; ++round, now_ += 1'000'000'000) {
      for (auto& [host, agent] : agents_) agent.on_tick(now_);
      for (; !datagrams_.empty(); datagrams_.pop_front()) {
        const auto& [sender, receiver, message] = datagrams_.front();
        if (is_dropped && is_dropped(sender, receiver)) continue;
        agents_.at(receiver).on_message(now_, make_peer(sender).address, message);
      }
    }
  }

  Membership membership{.version = {1, 1}};
  std::map<int, std::vector<int>> stored_values;

 private:
  Nanoseconds now_ = 0;
  std::map<int, RecordReplicator> agents_;
  std::deque<std::tuple<int, int, RecordMessage>> datagrams_;
};

TEST_F(RecordReplication, DeliversEachRecordOnceAndInOrderDespiteLoss) {
  std::vector<int> values(5000);
  std::iota(values.begin(), values.end(), 0);
  for (const int value : values) append_value(value);
  EXPECT_FALSE(get_origin().is_replicated());
  std::mt19937 generator(1);
  exchange_messages([&](int /*sender*/, int /*receiver*/) { return generator() % 2 == 0; });
  EXPECT_TRUE(get_origin().is_replicated());
  for (const int host : {1, 2}) EXPECT_EQ(stored_values[host], values);
  EXPECT_EQ(get_origin().get_next_deadline(), kNever);
}

TEST_F(RecordReplication, AnIdleVoterForwardsWhatItHasAcknowledged) {
  membership.hosts.pop_back();
  membership.idle_hosts = {{make_peer(2), true}};
  for (const int host : {0, 1, 2}) adopt_membership(host);
  append_value(7);
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  EXPECT_TRUE(get_origin().is_replicated());
  exchange_messages([](int sender, int /*receiver*/) { return sender == 0; });
  EXPECT_THAT(stored_values[1], ElementsAre(7));
  EXPECT_THAT(stored_values[0], IsEmpty());
}

TEST_F(RecordReplication, ARestartedAgentGetsTheWholeLog) {
  append_value(7);
  exchange_messages();
  start_agent(1);
  append_value(8);
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 2; });
  EXPECT_TRUE(get_origin().is_replicated());
  EXPECT_THAT(stored_values[1], ElementsAre(7, 7, 8));
}

TEST_F(RecordReplication, AHostWhoseRanksHaveMovedGetsNoMajority) {
  membership.hosts.erase(membership.hosts.begin());
  for (const int host : {1, 2}) adopt_membership(host);
  append_value(7);
  exchange_messages();
  EXPECT_FALSE(get_origin().is_replicated());
}

TEST_F(RecordReplication, ARecordOfAnEarlierEpochIsIgnored) {
  membership.version = {2, 2};
  for (const int host : {1, 2}) adopt_membership(host);
  append_value(7);
  exchange_messages();
  EXPECT_FALSE(get_origin().is_replicated());
  EXPECT_THAT(stored_values, IsEmpty());
}

// No epoch begins meanwhile; see placement_policy_test.cpp.
TEST_F(RecordReplication, ARecordThatOnlyAnIdleVoterHasIsUndeliveredUntilAHostWithRanksHasIt) {
  membership.hosts.pop_back();
  membership.idle_hosts = {{make_peer(2), true}};
  for (const int host : {0, 1, 2}) adopt_membership(host);
  append_value(7);
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  ASSERT_TRUE(get_origin().is_replicated());
  EXPECT_TRUE(get_agent(2).has_undelivered_records());
  membership.hosts.erase(membership.hosts.begin());
  for (const int host : {1, 2}) adopt_membership(host);
  EXPECT_TRUE(get_agent(2).has_undelivered_records());
  exchange_messages([](int sender, int /*receiver*/) { return sender == 0; });
  EXPECT_FALSE(get_agent(2).has_undelivered_records());
  EXPECT_THAT(stored_values[1], ElementsAre(7));
}

TEST_F(RecordReplication, AHostForwardsItsRestoredRecordsOnceItHasNoRanks) {
  get_origin().append_record(0, encode_fields(7), RecordLogKind::kRestored);
  exchange_messages();
  EXPECT_THAT(stored_values, IsEmpty());
  membership.hosts.erase(membership.hosts.begin());
  for (const int host : {0, 1, 2}) adopt_membership(host);
  EXPECT_TRUE(get_origin().has_undelivered_records());
  exchange_messages();
  EXPECT_FALSE(get_origin().has_undelivered_records());
  EXPECT_THAT(stored_values[1], ElementsAre(7));
}

TEST_F(RecordReplication, ARecordOutlivesTheMajorityThatHasStoredIt) {
  append_value(7);
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  ASSERT_TRUE(get_origin().is_replicated());
  EXPECT_FALSE(get_agent(2).needs_handover());
  membership.hosts.erase(membership.hosts.begin());  // Host 1 could then take over from host 2.
  accept_proposal(2);
  hand_over_value(2, stored_values[2].at(0));
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  EXPECT_FALSE(get_agent(2).is_handed_over());
  exchange_messages([](int sender, int /*receiver*/) { return sender == 0; });
  EXPECT_TRUE(get_agent(2).is_handed_over());
  EXPECT_THAT(stored_values[1], ElementsAre(7));
}

TEST_F(RecordReplication, ARestartedHostHandsOverItsRecordsTooAndWaitsForNoMinority) {
  membership.hosts[0].incarnation = 9;
  start_agent(0);
  accept_proposal(0);
  hand_over_value(0, 7);
  EXPECT_FALSE(get_origin().is_handed_over());
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  EXPECT_TRUE(get_origin().is_handed_over());
}

// Those hosts may have reported their acceptance before they had the record.
TEST_F(RecordReplication, AnAcknowledgementAfterAProposalCountsOnlyInTheNextMembership) {
  for (const int host : {1, 2}) accept_proposal(host);
  append_value(7);
  exchange_messages();
  EXPECT_FALSE(get_origin().is_replicated());
  adopt_membership(0);
  EXPECT_TRUE(get_origin().is_replicated());
}

TEST_F(RecordReplication, EqualHandoversAreNotCopied) {
  for (const int host : {0, 1, 2}) {
    accept_proposal(host);
    hand_over_value(host, 7);
  }
  exchange_messages();
  EXPECT_TRUE(get_origin().is_handed_over());
  EXPECT_THAT(stored_values, IsEmpty());
  hand_over_value(0, 8);
  EXPECT_FALSE(get_origin().is_replicated());
  exchange_messages();
  EXPECT_TRUE(get_origin().is_replicated());
  EXPECT_THAT(stored_values[1], testing::Contains(8));
}

TEST_F(RecordReplication, AnIdleVoterDeliversAHandoverToAHostWithRanks) {
  membership.hosts.pop_back();
  membership.idle_hosts = {{make_peer(2), true}};
  accept_proposal(0);
  hand_over_value(0, 7);
  exchange_messages([](int /*sender*/, int receiver) { return receiver == 1; });
  for (const int host : {1, 2}) adopt_membership(host);
  hand_over_value(2, stored_values[2].at(0));
  EXPECT_TRUE(get_agent(2).has_undelivered_records());
  exchange_messages([](int sender, int /*receiver*/) { return sender == 0; });
  EXPECT_FALSE(get_agent(2).has_undelivered_records());
  EXPECT_THAT(stored_values[1], ElementsAre(7));
}

using KnownIssueRecordHandover = RecordReplication;

// Only the links of host 0 work. See journal/handover-needs-direct-links.md.
TEST_F(KnownIssueRecordHandover, ReachesAMajorityThroughAnotherHost) {
  for (const int host : {3, 4}) membership.hosts.push_back(make_peer(host));
  for (const int host : {0, 1, 2, 3, 4}) start_agent(host);
  for (const int host : {0, 1, 2, 3, 4}) {
    accept_proposal(host);
    hand_over_value(host, 7);
  }
  exchange_messages([](int sender, int receiver) { return sender != 0 && receiver != 0; });
  ASSERT_TRUE(get_origin().is_handed_over());
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(get_agent(1).is_handed_over()), "is_handed_over");
  exchange_messages();
  EXPECT_TRUE(get_agent(1).is_handed_over());
}

}  // namespace
}  // namespace rankscan::protocol
