// A host's agent: the production HostControl, OverlayNode and ViewChange, connected as in the runtime.
#pragma once

#include <vector>

#include "protocol/engine/host_control.hpp"
#include "protocol/view_change/view_change.hpp"
#include "simulation/simulated_process.hpp"

namespace rankscan::simulation {

// Zeroed, sparse memory.
class SparseMemory {
 public:
  explicit SparseMemory(std::size_t byte_count);
  SparseMemory(const SparseMemory&) = delete;
  SparseMemory& operator=(const SparseMemory&) = delete;
  ~SparseMemory();

  [[nodiscard]] std::byte* get_address() const { return static_cast<std::byte*>(address_); }

 private:
  std::size_t byte_count_;
  void* address_;
};

class AgentProcess final : public SimulatedProcess {
 public:
  AgentProcess(Epoch& epoch, int host);

  [[nodiscard]] protocol::SharedRegion get_region() const { return protocol::SharedRegion(memory_.get_address()); }
  [[nodiscard]] bool is_frozen() const { return view_change_.is_frozen(); }
  // The exit of a rank, or an empty cause for a rank's notification.
  void post_cause(const protocol::Cause& cause);

  void run_turn() override;
  void notify_agent() override {}

 private:
  protocol::HostReport freeze_host();
  void deliver_datagram(Bytes datagram);
  void run_view_change();

  protocol::EpochConfig config_;
  SparseMemory memory_;
  protocol::HostControl control_;
  protocol::OverlayNode overlay_;
  protocol::ViewChange view_change_;
  std::vector<protocol::Cause> causes_;
};

}  // namespace rankscan::simulation
