#include "agent/agent_socket.hpp"

#include <gtest/gtest.h>

#include <chrono>
#include <numeric>
#include <thread>

#include "agent/job_overlay.hpp"

namespace rankscan::agent {
namespace {

// More than one call of receive delivers, and fewer than a socket with the kernel's default limit holds.
constexpr std::uint64_t kSubgroupCount = 300;

// Records the order of the deliveries: each message's communicator, and kEpochMarker for an epoch's datagram.
class AgentSocketTest : public testing::Test, protected EpochReceiver {
 protected:
  static constexpr std::uint64_t kEpochMarker = UINT64_MAX;

  std::optional<protocol::Datagram> open(Bytes sealed) override { return protocol::Datagram{sealed}; }
  void on_datagram(Nanoseconds /*now*/, Bytes /*plaintext*/) override { deliveries_.push_back(kEpochMarker); }

  void send_message(std::uint64_t communicator_id) {
    sender_.send(address_, protocol::FormationMessage{.communicator_id = communicator_id, .body = protocol::Query{}});
  }

  void send_epoch_datagram() const {
    const protocol::EpochSettings settings;
    transport::EpochLink link(options_.network.socket.get(), settings, transport::get_agent_sender_id(0));
    const std::array<std::byte, 1> payload{};
    link.send(address_, std::array{Bytes(payload)});
    link.flush();
  }

  AgentOptions options_{.network = bind_loopback_network()};
  protocol::Address address_ = transport::get_bound_address(options_.network.socket.get());
  AgentOptions sender_options_{.network = bind_loopback_network()};
  AgentSocket sender_{sender_options_, {}};
  std::vector<std::uint64_t> deliveries_;
  AgentSocket socket_{options_,
                      {[this](std::uint64_t /*epoch_id*/) -> EpochReceiver* { return this; },
                       [this](const protocol::Address& /*source*/, const ControlMessage& message) {
                         deliveries_.push_back(std::get<protocol::FormationMessage>(message).communicator_id);
                       }}};
};

TEST_F(AgentSocketTest, ViewChangesAndTheJobOvertakeABacklogOfSubgroupMessages) {
  std::vector<std::uint64_t> subgroup_ids(kSubgroupCount);
  std::iota(subgroup_ids.begin(), subgroup_ids.end(), 1);
  for (const std::uint64_t id : subgroup_ids) send_message(id);
  EXPECT_EQ(sender_.get_next_deadline(), 0);
  sender_.receive();
  EXPECT_EQ(sender_.get_next_deadline(), kNever);
  send_epoch_datagram();
  send_message(0);
  // The kernel may deliver on the loopback interface after the send has returned.
  std::this_thread::sleep_for(std::chrono::milliseconds(200));

  socket_.receive();
  EXPECT_EQ(std::erase(deliveries_, kEpochMarker), 1U);
  EXPECT_EQ(std::erase(deliveries_, 0U), 1U);
  EXPECT_LT(deliveries_.size(), kSubgroupCount);
  EXPECT_EQ(socket_.get_next_deadline(), 0);

  socket_.receive();
  EXPECT_EQ(deliveries_, subgroup_ids);
  EXPECT_EQ(socket_.get_next_deadline(), kNever);
}

TEST(SubgroupBacklog, ARunningSubgroupOvertakesThoseThatEnd) {
  std::vector<std::uint64_t> handled_ids;
  SubgroupBacklog backlog([&](const protocol::Address& /*peer*/, const protocol::FormationMessage& message) {
    handled_ids.push_back(message.communicator_id);
  });
  const auto add_message = [&](std::uint64_t id, protocol::JobPhase phase) {
    backlog.add_message({}, {.communicator_id = id, .view = protocol::SenderView{.phase = phase}});
  };
  for (std::uint64_t id = 1; id <= kSubgroupCount; ++id) add_message(id, protocol::JobPhase::kAborting);
  add_message(kSubgroupCount + 1, protocol::JobPhase::kRunning);
  handled_ids.clear();
  backlog.begin_turn();
  ASSERT_GT(handled_ids.size(), 1U);
  EXPECT_EQ(handled_ids.front(), kSubgroupCount + 1);
  EXPECT_TRUE(backlog.is_empty());
}

}  // namespace
}  // namespace rankscan::agent
