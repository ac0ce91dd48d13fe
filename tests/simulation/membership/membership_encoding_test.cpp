#include <gmock/gmock.h>

#include "formation_network.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 1000;
constexpr int kRankCount = 4096;

// The addresses are scattered over an IPv4 /16 network.
Membership make_membership(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Membership membership{.version = {1, random()}, .max_payload_bytes = 1472};
  for (int host = 0; host < kHostCount; ++host) {
    Address address{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 192, 168}, .port = 7000};
    address.ip[14] = static_cast<std::uint8_t>(random());
    address.ip[15] = static_cast<std::uint8_t>(random());
    membership.hosts.push_back({host, random() | 1U, address});
    const int first_rank = host * kRankCount / kHostCount;
    membership.endpoints.push_back({first_rank, (host + 1) * kRankCount / kHostCount - first_rank, 2, host});
    membership.ports.push_back(7001);
  }
  return membership;
}

Membership make_next_membership(Membership membership, int replaced_host) {
  ++membership.version.generation;
  ++membership.version.id;
  membership.ports.assign(kHostCount, 7002);
  membership.ports[replaced_host] = 7001;
  membership.hosts[replaced_host] = {replaced_host, 99, {.port = 7005}};
  return membership;
}

TEST(ColumnCodec, RestoresTablesWithRunsOfEveryLength) {
  for (std::size_t row_count = 0; row_count <= 400; ++row_count) {
    std::mt19937_64 random(row_count);
    const std::size_t row_bytes = 1 + row_count % 5;
    std::vector<std::byte> table(row_count * row_bytes);
    for (const std::uint64_t value_count : {1, 2, 256}) {
      for (std::byte& byte : table) byte = static_cast<std::byte>(random() % value_count);
      ASSERT_EQ(unpack_columns(pack_columns(table, row_bytes), row_bytes), table) << row_count;
    }
  }
}

TEST(ColumnCodec, RejectsTruncatedRunsAndPartialRows) {
  EXPECT_FALSE(unpack_columns(std::vector{std::byte{1}, std::byte{7}}, 1));
  EXPECT_FALSE(unpack_columns(std::vector{std::byte{200}}, 1));
  EXPECT_FALSE(unpack_columns(std::vector{std::byte{130}, std::byte{7}}, 2));
  EXPECT_EQ(unpack_columns(std::vector{std::byte{130}, std::byte{7}}, 1),
            (std::vector{std::byte{7}, std::byte{14}, std::byte{21}}));
}

TEST(MembershipEncoding, TakesAtMostTwelveBytesForEachHost) {
  const Membership membership = make_membership(1);
  const std::vector<std::byte> bytes = encode_fields(membership);
  RecordProperty("membership_bytes", static_cast<int>(bytes.size()));
  EXPECT_LE(bytes.size(), 12U * kHostCount);
  const Membership decoded = decode_fields<Membership>(bytes).value();
  EXPECT_EQ(decoded.hosts, membership.hosts);
  EXPECT_EQ(encode_fields(decoded.endpoints), encode_fields(membership.endpoints));
  EXPECT_EQ(decoded.ports, membership.ports);
  for (std::size_t size = 0; size < bytes.size(); size += 7) {
    ASSERT_FALSE(decode_fields<Membership>(Bytes(bytes).first(size))) << size;
  }
}

TEST(MembershipEncoding, UpdateRestoresTheMembershipFromAFewHundredBytes) {
  const Membership base = make_membership(1);
  const Membership next = make_next_membership(base, 500);
  const std::vector<std::byte> bytes = encode_fields(make_membership_update(base, next));
  RecordProperty("update_bytes", static_cast<int>(bytes.size()));
  EXPECT_LE(bytes.size(), 256U);
  EXPECT_EQ(encode_fields(apply_membership_update(base, decode_fields<MembershipUpdate>(bytes).value()).value()),
            encode_fields(next));
}

TEST(MembershipEncoding, UpdateNeedsItsOwnBaseAndCarriesChangedHostsAndEndpoints) {
  const Membership base = make_membership(1);
  Membership next = make_next_membership(base, kHostCount - 1);
  next.hosts.back().host_id = kHostCount;
  next.endpoints.back().lane_count = 1;
  MembershipUpdate update = make_membership_update(base, next);
  EXPECT_EQ(encode_fields(apply_membership_update(base, update).value()), encode_fields(next));
  EXPECT_FALSE(apply_membership_update(make_membership(2), update));
  update.removed_host_ids.push_back(0);
  EXPECT_FALSE(apply_membership_update(base, update));
}

// A root that died while it distributed a membership can leave a host with another membership of the same generation.
TEST(MembershipEncoding, HostWithAnotherBaseGetsTheWholeMembership) {
  FormationNetwork network(2, {});
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(1).is_member(); }));
  Membership other = *network.get_agent(1).get_membership();
  ++other.version.id;
  network.get_agent(2).on_message(network.get_time(), {.port = 1},
                                  {.sender_incarnation = other.hosts[0].incarnation,

                                   .receiver_incarnation = other.hosts[1].incarnation,
                                   .view = SenderView{other.job_id, other.version},
                                   .body = other});
  ASSERT_TRUE(network.run_until_started(1));
  ASSERT_EQ(network.get_agent(2).get_membership()->version.id, other.version.id);
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until_started(2));
  EXPECT_EQ(encode_fields(*network.get_agent(2).get_membership()),
            encode_fields(*network.get_agent(1).get_membership()));
}

TEST(MembershipEncoding, RecoveriesAgreeOnOneMembershipUnderLossAndReordering) {
  constexpr int kTreeHostCount = 70;  // Hosts 1 and 2 are relays.
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    FormationNetwork network(kTreeHostCount, {.loss_probability = 0.3, .jitter_ns = 30'000'000, .seed = seed});
    for (int generation = 1; generation <= 4; ++generation) {
      const int restarted_host = generation - 2;
      if (restarted_host >= 0) network.start_agent(restarted_host, FormationNetwork::get_port(restarted_host), 1);
      network.attach_hosts(0, kTreeHostCount);
      ASSERT_TRUE(network.run_until_started(generation)) << seed;
      for (std::uint16_t port = 2; port <= kTreeHostCount; ++port) {
        ASSERT_EQ(encode_fields(*network.get_agent(port).get_membership()),
                  encode_fields(*network.get_agent(1).get_membership()))
            << seed;
      }
    }
  }
}

TEST(MembershipEncoding, RelayThatDiesInARecoveryDoesNotBlockItsSubtree) {
  constexpr int kTreeHostCount = 40;
  FormationNetwork network(kTreeHostCount, {});
  network.attach_hosts(0, kTreeHostCount);
  ASSERT_TRUE(network.run_until_started(1));
  network.attach_hosts(1, kTreeHostCount);
  network.run_for(kSecondNs);
  network.kill_agent(2);
  network.attach_hosts(0, 1);
  EXPECT_TRUE(network.run_until_started(2));
}

}  // namespace
}  // namespace rankscan::protocol
