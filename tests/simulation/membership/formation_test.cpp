#include <gmock/gmock.h>

#include "formation_network.hpp"

namespace rankscan::protocol {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

constexpr std::uint16_t kSparePort = 20000;

const Membership& get_membership(FormationNetwork& network, std::uint16_t port) {
  return *network.get_agent(port).get_membership();
}

std::string get_termination_message(FormationNetwork& network, std::uint16_t port) {
  network.run_until([&] { return network.get_agent(port).get_termination().has_value(); });
  return network.get_agent(port).get_termination().value_or(TerminationReason{}).message;
}

void form_first_epoch(FormationNetwork& network, int host_count) {
  network.attach_hosts(0, host_count);
  ASSERT_TRUE(network.run_until_started(1));
}

TEST(Formation, DatagramCountIsLinearInTheHostCount) {
  constexpr std::size_t kCalibrationDatagramCount = 680;  // 20 times 17 pings, and their replies.
  for (const int host_count : {16, 256, 1000}) {
    FormationNetwork network(host_count, {.max_payload_bytes = 60000});
    form_first_epoch(network, host_count);
    network.run_for(60 * kSecondNs);
    RecordProperty("datagrams_" + std::to_string(host_count), static_cast<int>(network.get_datagram_count()));
    EXPECT_LE(network.get_datagram_count(), 12U * host_count + kCalibrationDatagramCount);
  }
}

TEST(Formation, NoHostSendsMoreMembershipsThanItHasChildrenOnSlowPaths) {
  constexpr int kHostCount = 1000;
  FormationNetwork network(kHostCount, {.path_setup_ns = 2 * kSecondNs, .max_payload_bytes = 60000});
  form_first_epoch(network, kHostCount);
  EXPECT_EQ(network.get_max_sent_membership_count(), 32);
}

TEST(Formation, MeasuresTheLatencyAndTakesTheLeastCapabilities) {
  FormationNetwork network(3, {});
  network.attach_hosts(0, 2);
  HostState state = network.make_ready_state(2);
  state.offer.value().cipher = Cipher::kChaCha20Poly1305;
  state.offer.value().max_payload_bytes = 1200;
  network.set_state(3, state);
  ASSERT_TRUE(network.run_until_started(1));
  EXPECT_EQ(get_membership(network, 2).costs.latency_ns, kLatencyNs);
  EXPECT_EQ(get_membership(network, 2).cipher, Cipher::kChaCha20Poly1305);
  EXPECT_EQ(get_membership(network, 2).max_payload_bytes, 1200U);
}

TEST(Formation, AllHostsAdoptOneFragmentedMembershipUnderLossAndReordering) {
  constexpr int kHostCount = 70;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    FormationNetwork network(kHostCount, {.loss_probability = 0.3, .jitter_ns = 30'000'000, .seed = seed});
    form_first_epoch(network, kHostCount);
    for (std::uint16_t port = 2; port <= kHostCount; ++port) {
      ASSERT_EQ(encode_fields(get_membership(network, port)), encode_fields(get_membership(network, 1))) << seed;
    }
  }
}

TEST(Formation, NamesMissingHostsAndRanks) {
  FormationNetwork network(5, {});
  network.attach_hosts(0, 2);
  network.set_state(3, {.is_waiting = true, .missing_ranks = "rank 9"});
  network.run_for(kSecondNs);
  EXPECT_EQ(network.get_agent(2).describe_missing_hosts(), "hosts 3-4; rank 9 on host 2");
  network.kill_agent(1);
  network.run_for(5 * kSecondNs);
  EXPECT_THAT(network.get_agent(2).describe_missing_hosts(), HasSubstr("host 0"));
}

TEST(Formation, UnequalSettingsFailEveryHost) {
  FormationNetwork network(3, {});
  network.attach_hosts(0, 2);
  HostState state = network.make_ready_state(2);
  state.settings.value().timeout_ns = 3 * kSecondNs;
  network.set_state(3, state);
  for (std::uint16_t port = 1; port <= 3; ++port) {
    EXPECT_THAT(get_termination_message(network, port), HasSubstr("--timeout is 0s on host 0 and 3s on host 2"));
  }
}

// The replacement has another address, fewer cores, and knows only the last host.
void check_replacement(int victim, std::uint64_t seed) {
  constexpr int kHostCount = 5;
  FormationNetwork network(kHostCount, {.loss_probability = 0.2, .jitter_ns = 50'000'000, .seed = seed});
  form_first_epoch(network, kHostCount);
  const Membership first = get_membership(network, kHostCount);
  network.kill_agent(FormationNetwork::get_port(victim));
  Formation& spare = network.start_agent(victim, kSparePort, kHostCount);
  network.set_state(kSparePort, network.make_ready_state(victim, 1));
  Formation& last_host = network.get_agent(kHostCount);
  ASSERT_TRUE(network.run_until([&] { return std::ranges::count(last_host.take_replaced_hosts(), victim) > 0; }));
  EXPECT_FALSE(spare.is_member());
  network.run_for(10 * kSecondNs);
  EXPECT_TRUE(spare.is_voter());
  EXPECT_FALSE(spare.get_membership()->has_epoch());

  network.attach_hosts(0, victim);
  network.attach_hosts(victim + 1, kHostCount);
  ASSERT_TRUE(network.run_until_started(3));
  const Membership& second = get_membership(network, kSparePort);
  EXPECT_NE(second.version.id, first.version.id);
  EXPECT_EQ(second.hosts[victim].address.port, kSparePort);
  EXPECT_EQ(encode_fields(second.endpoints), encode_fields(first.endpoints));
  EXPECT_EQ(encode_fields(second.costs), encode_fields(first.costs));
  network.run_for(kSecondNs);
  EXPECT_THAT(network.get_agent(kHostCount).take_replaced_hosts(), IsEmpty());
}

TEST(Formation, ReplacesAnyHostAndKeepsLanesAndCosts) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    check_replacement(static_cast<int>(seed % 4), seed);
  }
}

TEST(Formation, RootRestartedAtItsAddressContinuesTheGeneration) {
  FormationNetwork network(3, {});
  form_first_epoch(network, 3);
  network.start_agent(0, 1, 1);
  network.attach_hosts(0, 3);
  EXPECT_TRUE(network.run_until_started(2));
}

TEST(Formation, ReplacesTheRootAndAnotherHostTogether) {
  FormationNetwork network(5, {});
  form_first_epoch(network, 5);
  network.kill_agent(1);
  network.kill_agent(2);
  network.start_agent(1, kSparePort + 1, 4);
  network.set_state(kSparePort + 1, network.make_ready_state(1));
  network.attach_hosts(2, 5);
  network.run_for(5 * kSecondNs);
  EXPECT_TRUE(network.get_agent(kSparePort + 1).is_voter());
  network.start_agent(0, kSparePort, 5);
  network.set_state(kSparePort, network.make_ready_state(0));
  EXPECT_TRUE(network.run_until_started(3));
  EXPECT_TRUE(network.get_agent(kSparePort).get_membership()->has_epoch());
}

TEST(Formation, HostThatDiesAfterAnnouncingDoesNotBlockItsSubtree) {
  constexpr int kHostCount = 40;  // Host 1 is the parent of hosts 33 to 39.
  FormationNetwork network(kHostCount, {});
  network.attach_hosts(1, kHostCount);
  network.run_for(kSecondNs);
  network.kill_agent(2);
  network.attach_hosts(0, 1);
  EXPECT_TRUE(network.run_until_started(1));
}

TEST(Formation, ReplacementContinuesAfterAMembershipThatNamesItsDeadPredecessor) {
  FormationNetwork network(3, {});
  form_first_epoch(network, 3);
  network.attach_hosts(1, 3);
  network.run_for(kSecondNs);
  Formation& replacement = network.start_agent(2, 3, 1);
  network.attach_hosts(2, 3);
  ASSERT_TRUE(network.run_until([&] { return replacement.get_membership() != nullptr; }));
  network.attach_hosts(0, 1);
  ASSERT_TRUE(network.run_until([&] { return get_membership(network, 3).version.generation == 2; }));
  EXPECT_FALSE(replacement.is_member());
  network.attach_hosts(0, 2);
  EXPECT_TRUE(network.run_until_started(3));
}

TEST(Formation, ReplacedAgentThatReturnsBecomesASpare) {
  FormationNetwork network(3, {});
  form_first_epoch(network, 3);
  Formation& spare = network.start_agent(2, kSparePort, 1);
  network.set_state(kSparePort, network.make_ready_state(2));
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until([&] { return spare.is_member(); }));
  network.attach_hosts(2, 3);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(3).is_spare(); }));
  network.run_for(10 * kSecondNs);
  EXPECT_GE(network.get_agent(3).get_self().host_id, kFirstSpareHostId);
  EXPECT_TRUE(spare.is_member());
  EXPECT_THAT(network.get_agent(1).take_replaced_hosts(), IsEmpty());
  EXPECT_FALSE(network.get_agent(1).get_termination());
}

TEST(Formation, ReplacementWithOtherSettingsFailsAlone) {
  FormationNetwork network(3, {});
  form_first_epoch(network, 3);
  network.start_agent(2, 3, 1);
  HostState state = network.make_ready_state(2);
  state.settings.value().is_flat = true;
  network.set_state(3, state);
  network.attach_hosts(0, 2);
  EXPECT_THAT(get_termination_message(network, 3),
              HasSubstr("--flat is unset on the running job and set on this host"));
  network.start_agent(2, 3, 1);
  network.attach_hosts(2, 3);
  EXPECT_TRUE(network.run_until_started(2));
}

TEST(Formation, HostsAreReleasedOnlyWhenAllHaveFinished) {
  FormationNetwork network(3, {.loss_probability = 0.2});
  form_first_epoch(network, 3);
  const HostState finished{.termination = TerminationReason{"rank 4 exited with status 3", 3}, .is_finished = true};
  network.set_state(2, finished);
  network.set_state(1, {.is_finished = true});
  EXPECT_EQ(get_termination_message(network, 3), "rank 4 exited with status 3");
  const auto is_released = [&](std::uint16_t port) { return network.get_agent(port).is_released(); };
  EXPECT_FALSE(network.run_until([&] { return is_released(1) || is_released(2); }, 5 * kSecondNs));
  network.set_state(3, finished);
  EXPECT_TRUE(network.run_until([&] { return is_released(1) && is_released(2) && is_released(3); }));
}

TEST(Formation, IgnoresAMessageForAnotherIncarnation) {
  FormationNetwork network(2, {});
  form_first_epoch(network, 2);
  const Membership& membership = get_membership(network, 2);
  const FormationMessage message{
      .sender_incarnation = membership.hosts[0].incarnation,

      .receiver_incarnation = membership.hosts[1].incarnation + 2,
      .view = SenderView{membership.job_id, membership.version},
      .body = Progress{.summary = {.termination = TerminationReason{"from an earlier job", 1}}}};
  network.get_agent(2).on_message(network.get_time(), {.port = 1}, message);
  EXPECT_FALSE(network.get_agent(2).get_termination());
}

TEST(FormationCodec, RejectsEveryTruncationAndTrailingBytes) {
  const FormationNetwork network(2, {});
  std::vector<std::byte> bytes =
      encode_fields(FormationMessage{.body = Join{.response = {.state = network.make_ready_state(1)}}});
  EXPECT_EQ(encode_fields(decode_fields<FormationMessage>(bytes).value()), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_fields<FormationMessage>(Bytes(bytes).first(size))) << size;
  }
  bytes.emplace_back();
  EXPECT_FALSE(decode_fields<FormationMessage>(bytes));
}

}  // namespace
}  // namespace rankscan::protocol
