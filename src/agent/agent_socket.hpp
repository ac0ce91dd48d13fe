// The agent's UDP socket. It carries the control messages and the epoch datagrams of all communicators.
#pragma once

#include <functional>
#include <map>

#include "agent/agent_options.hpp"
#include "agent/subgroup_backlog.hpp"
#include "base/fragments.hpp"
#include "protocol/membership/formation_messages.hpp"
#include "protocol/status/status_messages.hpp"
#include "protocol/termination/idle_host_notice.hpp"
#include "transport/control_channel.hpp"

namespace rankscan::agent {

class EpochReceiver;

// Sealed with the job key.
using ControlMessage = std::variant<protocol::FormationMessage, protocol::StatusMessage, protocol::StatusRequest,
                                    protocol::StatusResponse, protocol::NoticeMessage>;

// Of the path to `peer`, or UINT32_MAX if this host has no route to it.
std::uint32_t get_max_payload_bytes(const protocol::Address& peer);

class AgentSocket {
 public:
  struct Handlers {
    std::function<EpochReceiver*(std::uint64_t epoch_id)> find_receiver;  // May return null.
    std::function<void(const protocol::Address& source, const ControlMessage& message)> on_message;
  };

  AgentSocket(const AgentOptions& options, Handlers handlers);
  AgentSocket(const AgentSocket&) = delete;
  AgentSocket& operator=(const AgentSocket&) = delete;

  // Begins a turn of the agent. Delivers a bounded number of received datagrams, and those whose emulated delay has
  // ended. In both directions, other datagrams overtake a SubgroupBacklog.
  void receive();
  void send(const protocol::Address& destination, const ControlMessage& message);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] std::optional<std::string> describe_mismatch() const { return channel_.describe_mismatch(); }
  [[nodiscard]] bool is_rejected() const { return channel_.is_rejected(); }

 private:
  struct DelayedDatagram {
    std::optional<std::uint64_t> epoch_id;
    protocol::Address source;
    std::vector<std::byte> plaintext;
  };

  std::optional<protocol::Datagram> open(std::optional<std::uint64_t> epoch_id, const transport::RawDatagram& sealed);
  void deliver(std::optional<std::uint64_t> epoch_id, const protocol::Address& source, Bytes plaintext);
  void send_fragments(const protocol::Address& destination, const ControlMessage& message);

  int socket_;
  Handlers handlers_;
  transport::ControlChannel channel_;
  Reassembler reassembler_;
  std::vector<std::byte> buffer_;
  std::multimap<Nanoseconds, DelayedDatagram> delayed_;
  SubgroupBacklog receive_backlog_;
  SubgroupBacklog send_backlog_;
};

}  // namespace rankscan::agent
