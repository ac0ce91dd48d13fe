// What the storage layer needs to know about a rank's host in the current epoch.
#pragma once

#include <array>
#include <cstdint>

namespace rankscan::detail {

struct HostDescription {
  // Those of the rank's UDP endpoint, as in protocol::Address.
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;
  std::uint32_t link_local_interface = 0;
  int job_machine_count = 1;      // With which the job was started. Virtual nodes are one machine.
  bool has_shared_cores = false;  // The host has more ranks than the job may use cores.
  bool is_draining = false;
};

}  // namespace rankscan::detail
