// The offsets of the parts of a SharedRegion. Only that class includes this file.
#pragma once

#include <cstdint>
#include <vector>

#include "context/stage_work.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

inline constexpr std::uint64_t kOutboxIndexBytes = 2 * kPageBytes;

struct TableOffsets {
  std::uint64_t endpoints, lane_endpoints, endpoint_addresses, agent_addresses, path_limits, endpoint_bases,
      failed_ranks, repair_mailbox, host_memory, end;
};

// Offsets inside a lane's control block, then inside the endpoint's part.
struct EndpointOffsets {
  std::uint64_t entered_executions, turns, entries, descriptors, control_bytes, area_bytes, block_bytes;
  std::uint64_t rank_states, mailbox, slots, input_bytes, entry_bytes, batch_areas, batch_slot_bytes, lane_batch_bytes;
  std::uint64_t lane_memory, lane_memory_bytes, lane_entries, lane_input_bytes, lane_entry_bytes, outboxes;
  std::uint64_t total_area, total_area_bytes, end;

  EndpointOffsets(const plan::Topology& topology, std::size_t endpoint_index, const EpochSettings& settings);

  [[nodiscard]] std::uint64_t get_control_offset(int lane) const { return lane * block_bytes + area_bytes; }
};

struct SharedRegion::Header {
  std::uint64_t layout_hash;  // It comes first in every version.
  EpochSettings settings;
  int endpoint_count;
  TableOffsets offsets;
  std::atomic<std::uint32_t> send_limit;
  alignas(kCacheLineBytes) LoopSignalCounts loop_signals;
  SharedStageWork stage_work;
  alignas(kCacheLineBytes) JobRequestWord job_request;
  std::atomic<int> cause_rank_end;  // One more than the rank whose state has the cause, or 0.
  std::atomic<bool> has_timeout;
  std::atomic<Nanoseconds> timeout_extension_ns;
  ExecutionIndex commit_index;
  std::uint64_t commit_hash;
  int repair_host;
  StatusCode code;
  FailureCause failure_cause;
  SharedText message;
  std::uint32_t failed_rank_count;
  std::uint64_t endpoint_inputs_offset;
  std::atomic<std::uint64_t> endpoint_inputs_bytes;
};

// Returns config.settings with their lane_entry_scale.
[[nodiscard]] EpochSettings derive_settings(const EpochConfig& config);
[[nodiscard]] std::uint64_t get_host_memory_bytes(const EpochSettings& settings);
[[nodiscard]] TableOffsets compute_table_offsets(const EpochConfig& config);
// Returns the offset of each endpoint's part, and the end of the last. A remote endpoint's part is empty.
[[nodiscard]] std::vector<std::uint64_t> compute_endpoint_bases(const EpochConfig& config);
// Differs between two builds whose layouts differ.
[[nodiscard]] std::uint64_t compute_layout_hash();

}  // namespace rankscan::protocol
