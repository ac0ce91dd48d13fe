#include <gmock/gmock.h>

#include "formation_network.hpp"
#include "protocol/formation/roster_update.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 1000;
constexpr int kRankCount = 4096;

// The addresses are scattered over an IPv4 /16 network.
Roster make_roster(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  Roster roster{.generation = 1, .epoch_id = random(), .max_payload_bytes = 1472};
  for (int host = 0; host < kHostCount; ++host) {
    Address address{.ip = {0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff, 192, 168}, .port = 7000};
    address.ip[14] = static_cast<std::uint8_t>(random());
    address.ip[15] = static_cast<std::uint8_t>(random());
    roster.hosts.push_back({host, random() | 1U, address});
    const int first_rank = host * kRankCount / kHostCount;
    roster.endpoints.push_back({first_rank, (host + 1) * kRankCount / kHostCount - first_rank, 2, host});
    roster.ports.push_back(7001);
  }
  return roster;
}

Roster make_next_roster(Roster roster, int replaced_host) {
  ++roster.generation;
  ++roster.epoch_id;
  roster.ports.assign(kHostCount, 7002);
  roster.ports[replaced_host] = 7001;
  roster.hosts[replaced_host] = {replaced_host, 99, {.port = 7005}};
  return roster;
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

TEST(RosterEncoding, TakesAtMostTwelveBytesForEachHost) {
  const Roster roster = make_roster(1);
  const std::vector<std::byte> bytes = encode_fields(roster);
  RecordProperty("roster_bytes", static_cast<int>(bytes.size()));
  EXPECT_LE(bytes.size(), 12U * kHostCount);
  const Roster decoded = decode_fields<Roster>(bytes).value();
  EXPECT_EQ(decoded.hosts, roster.hosts);
  EXPECT_EQ(encode_fields(decoded.endpoints), encode_fields(roster.endpoints));
  EXPECT_EQ(decoded.ports, roster.ports);
  for (std::size_t size = 0; size < bytes.size(); size += 7) {
    ASSERT_FALSE(decode_fields<Roster>(Bytes(bytes).first(size))) << size;
  }
}

TEST(RosterEncoding, UpdateRestoresTheRosterFromAFewHundredBytes) {
  const Roster base = make_roster(1);
  const Roster next = make_next_roster(base, 500);
  const std::vector<std::byte> bytes = encode_fields(make_roster_update(base, next).value());
  RecordProperty("update_bytes", static_cast<int>(bytes.size()));
  EXPECT_LE(bytes.size(), 256U);
  EXPECT_EQ(encode_fields(apply_roster_update(base, decode_fields<RosterUpdate>(bytes).value()).value()),
            encode_fields(next));
}

TEST(RosterEncoding, UpdateNeedsItsOwnBaseAndTheSameHostsAndEndpoints) {
  const Roster base = make_roster(1);
  Roster next = make_next_roster(base, kHostCount - 1);
  RosterUpdate update = make_roster_update(base, next).value();
  EXPECT_FALSE(apply_roster_update(make_roster(2), update));
  update.changes.hosts.front().host_id = kHostCount;
  EXPECT_FALSE(apply_roster_update(base, update));

  next.hosts.back().host_id = kHostCount;
  EXPECT_FALSE(make_roster_update(base, next));
  next.hosts = base.hosts;
  next.endpoints.back().lane_count = 1;
  EXPECT_FALSE(make_roster_update(base, next));
}

// A root that died while it distributed a roster can leave a host with another roster of the same generation.
TEST(RosterEncoding, HostWithAnotherBaseGetsTheWholeRoster) {
  FormationNetwork network(2, {});
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until([&] { return network.get_agent(1).is_member(); }));
  Roster other = network.get_agent(1).get_roster().value();
  ++other.epoch_id;
  network.get_agent(2).on_message(network.get_time(), {.port = 1},
                                  {.sender_incarnation = other.hosts[0].incarnation,
                                   .sender_generation = 1,
                                   .receiver_incarnation = other.hosts[1].incarnation,
                                   .body = other});
  ASSERT_TRUE(network.run_until_started(1));
  ASSERT_EQ(network.get_agent(2).get_roster().value().epoch_id, other.epoch_id);
  network.attach_hosts(0, 2);
  ASSERT_TRUE(network.run_until_started(2));
  EXPECT_EQ(encode_fields(network.get_agent(2).get_roster()), encode_fields(network.get_agent(1).get_roster()));
}

TEST(RosterEncoding, RecoveriesAgreeOnOneRosterUnderLossAndReordering) {
  constexpr int kTreeHostCount = 70;  // Hosts 1 and 2 are relays.
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    FormationNetwork network(kTreeHostCount, {.loss_probability = 0.3, .jitter_ns = 30'000'000, .seed = seed});
    for (int generation = 1; generation <= 4; ++generation) {
      const int restarted_host = generation - 2;
      if (restarted_host >= 0) network.start_agent(restarted_host, FormationNetwork::get_port(restarted_host), 1);
      network.attach_hosts(0, kTreeHostCount);
      ASSERT_TRUE(network.run_until_started(generation)) << seed;
      for (std::uint16_t port = 2; port <= kTreeHostCount; ++port) {
        ASSERT_EQ(encode_fields(network.get_agent(port).get_roster()), encode_fields(network.get_agent(1).get_roster()))
            << seed;
      }
    }
  }
}

TEST(RosterEncoding, RelayThatDiesInARecoveryDoesNotBlockItsSubtree) {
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
