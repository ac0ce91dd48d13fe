// What the storage and input layers need to know about a rank's host in the current epoch.
#pragma once

#include <array>
#include <bitset>
#include <cstdint>

#include "base/time.hpp"

namespace rankscan::detail {

// What the agent knows, and a stage of tasks needs.
struct HostResources {
  std::bitset<1024> cores;  // Those that this host may use, if their indices fit. A rank can be bound to one of them.
  Nanoseconds recover_timeout_ns = kNever;
  bool has_absent_hosts = false;  // A machine with a node rank, or a spare that has joined, has no ranks.
  // The job has evicted this host for its disk, and has recalled it for its files. It runs tasks, but stores nothing.
  bool has_failed_disk = false;
  bool has_explicit_eviction = false;  // The job's options allow evictions, whatever calls the program makes.
  int agent_process_id = 0;
};

struct HostDescription {
  // Those of the rank's UDP endpoint, as in protocol::Address.
  std::array<std::uint8_t, 16> ip{};
  std::uint16_t port = 0;
  std::uint32_t link_local_interface = 0;
  // Those that have ranks of the job, but at least initial_machine_count. Virtual nodes are one machine.
  int job_machine_count = 1;
  int initial_machine_count = 1;  // With which the job was started.
  bool has_shared_cores = false;  // The host has more ranks than the job may use cores.
  bool is_draining = false;
  std::uint16_t agent_port = 0;
  std::uint64_t epoch_id = 0;
  HostResources resources{};
};

}  // namespace rankscan::detail
