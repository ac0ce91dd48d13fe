// The layout of one epoch's shared memory on one host.
//
//   header | tables | repair mailbox | host memory | for each local endpoint: lane blocks, rank states, mailbox,
//   lane slots, batch areas, lane memory, lane entries, outboxes, total area
//   lane block: packed area 1 | lane controls | packed area 0
//
// Capacities are for the largest execution. Small executions touch only a few pages around each entry's origin.
#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "context/loop_reporter.hpp"
#include "context/stage_work.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/shared_region/shared_state.hpp"

namespace rankscan::protocol {

inline constexpr std::size_t kPageBytes = 4096;
inline constexpr std::uint64_t kMaxLaneEntryScale = 96;  // A message stays below 4 GiB.

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t power_of_two) {
  return (value + power_of_two - 1) & ~(power_of_two - 1);
}

// Where an execution of an in-place routine keeps its inputs and outputs. The slots of a packed area are adjacent, so
// they move with the stride. Those of a batch area are fixed, so a rank can reuse its own while other ranks read
// theirs.
struct InPlaceArea {
  // A packed area's changes with the stride, so that no input overwrites another rank's output.
  std::uint8_t index = 0;
  // A packed area's changes in each execution, so that a total outlives the next execution.
  std::uint8_t total_index = 0;
  bool is_batch_area = false;
};

struct LaneView {
  LaneControl* control = nullptr;
  std::atomic<ExecutionIndex>* entered_executions = nullptr;  // One for each rank of the lane.
  EntryControl* entries = nullptr;
  ExecutionDescriptor* descriptors = nullptr;
  SharedRankState* rank_states = nullptr;
  std::byte* origin = nullptr;  // Of entry 0.
  std::byte* batch_areas = nullptr;
  std::uint64_t batch_slot_bytes = 0;
  std::uint64_t entry_bytes = 0;
  std::uint64_t control_bytes = 0;
  int first_rank = 0;
  int rank_count = 0;
  int index = 0;               // Among the lanes of all hosts.
  TurnState* turns = nullptr;  // One for each rank of the lane.
  std::byte* lane_entries = nullptr;
  std::uint64_t lane_entry_bytes = 0;
  std::uint64_t lane_input_bytes = 0;

  // Inputs grow down from the entry's origin and other slots grow up, so that inputs never overwrite the outputs of
  // the entry's previous execution, whatever the two strides. A lane entry has one input, with room of its own.
  [[nodiscard]] std::byte* get_slot(int entry, int slot, std::uint64_t stride) const {
    if (entry >= kOrdinaryEntryCount) {
      std::byte* input = lane_entries + (entry - kOrdinaryEntryCount) * lane_entry_bytes;
      return slot == 0 ? input : input + lane_input_bytes + (slot - 1) * stride;
    }
    std::byte* entry_origin = origin + entry * entry_bytes;
    return slot < rank_count ? entry_origin - (slot + 1) * stride : entry_origin + (slot - rank_count) * stride;
  }

  // Slots 0 to rank_count of an in-place routine. Packed areas start at the controls, to share their page tables.
  [[nodiscard]] std::byte* get_slot(InPlaceArea area, int slot, std::uint64_t stride) const {
    if (area.is_batch_area) return batch_areas + (slot * kMaxBatchConcurrency + area.index) * batch_slot_bytes;
    const int position = slot == rank_count ? area.total_index : slot + 2;
    auto* block = reinterpret_cast<std::byte*>(control);
    return area.index == 0 ? block + control_bytes + position * stride : block - (position + 1) * stride;
  }

  // Returns nullopt unless the lane has started `execution` in `entry` and has not reused the entry.
  [[nodiscard]] std::optional<ExecutionDescriptor> read_descriptor(int entry, ExecutionIndex execution) const;
  // Searches all entries, because mismatched calls can choose different ones.
  [[nodiscard]] std::optional<ExecutionDescriptor> find_descriptor(ExecutionIndex execution) const;
};

// A view of initialized shared memory. Copies refer to the same memory.
class SharedRegion {
 public:
  explicit SharedRegion(std::byte* memory);
  // `memory` has get_shared_region_bytes(config) zero bytes.
  static SharedRegion create(std::byte* memory, const EpochConfig& config);
  // For memory that another process has initialized. Throws Error if that process lays it out differently.
  static SharedRegion attach(std::byte* memory);

  [[nodiscard]] const EpochSettings& get_settings() const;
  // With BatchScope::kLane, each lane counts as one rank.
  [[nodiscard]] plan::Topology get_topology(detail::BatchScope scope = detail::BatchScope::kRanks) const;
  [[nodiscard]] plan::PlanningContext get_planning_context(detail::BatchScope scope = detail::BatchScope::kRanks) const;
  [[nodiscard]] const Address& get_endpoint_address(int endpoint) const;
  [[nodiscard]] const Address& get_agent_address(int host) const;
  [[nodiscard]] bool is_local(int endpoint) const;
  // The agent writes both. The send limit bounds the bytes in flight from this host to all others.
  [[nodiscard]] std::atomic<PathLimits>& get_path_limits(int receiver_endpoint) const;
  [[nodiscard]] std::atomic<std::uint32_t>& get_send_limit() const;
  [[nodiscard]] JobRequestWord& get_job_request() const;
  [[nodiscard]] LoopSignalCounts& get_loop_signals() const;
  [[nodiscard]] SharedStageWork& get_stage_work() const;
  // `endpoint` is local.
  [[nodiscard]] LaneView get_lane(int endpoint, int lane) const;
  [[nodiscard]] LaneView find_lane(int rank) const;
  [[nodiscard]] std::byte* get_mailbox_memory(int endpoint) const;
  // For the encoded messages that `endpoint` sends in the execution that uses `entry`. It is a little larger than the
  // inbox.
  [[nodiscard]] std::span<std::byte> get_outbox(int endpoint, int entry) const;
  // What all ranks of this host share for their own use.
  [[nodiscard]] std::span<std::byte> get_host_memory() const;
  // What the ranks of the lane of `rank` share for their own use.
  [[nodiscard]] std::span<std::byte> get_lane_memory(int rank) const;
  // The whole total of a pipelined call with LaneShape::kSliced, which all ranks share until their outputs are written.
  [[nodiscard]] std::span<std::byte> get_total_area() const;
  // Indexed by plan::ValueRef::lane: the endpoint's lanes, then the network lanes of its linked endpoints.
  [[nodiscard]] std::vector<LaneView> list_lanes(int endpoint) const;
  [[nodiscard]] std::vector<LaneView> list_local_lanes() const;

  // Offers `cause` for the host's report. The first cause other than a timeout wins. A rank calls it at most once.
  void write_cause(int rank, const Cause& cause) const;
  [[nodiscard]] Cause read_cause() const;
  // Whether a rank has written a kTimeout.
  [[nodiscard]] bool has_timeout() const;
  // What the ranks add to the view change timeout, because their agent works on many view changes.
  // The ranks raise LoopSignal::kSupervised, and the timeout is the default.
  [[nodiscard]] bool is_supervised() const {
    return get_settings().has_default_timeout && get_loop_signals().get_count(LoopSignal::kSupervised) > 0;
  }
  void set_timeout_extension(Nanoseconds extension_ns) const;
  [[nodiscard]] Nanoseconds get_timeout_extension() const;

  // The writer sets LaneControl::kDecided afterwards, and a reader has seen it.
  void write_decision(const Decision& decision) const;
  [[nodiscard]] Decision read_decision() const;

  // Agreement::kSurvivors only. The agent receives every endpoint's input of the commit index in this mailbox, and then
  // publishes `inputs`, a part of it. get_endpoint_inputs() is empty until then.
  [[nodiscard]] std::byte* get_repair_mailbox_memory() const;
  void publish_endpoint_inputs(Bytes inputs) const;
  [[nodiscard]] Bytes get_endpoint_inputs() const;

  struct Header;

 private:
  [[nodiscard]] SharedRankState& get_rank_state(int rank) const;
  template <typename T>
  [[nodiscard]] T* get_address(std::uint64_t offset) const {
    return reinterpret_cast<T*>(reinterpret_cast<std::byte*>(header_) + offset);
  }

  Header* header_;
};

std::size_t get_shared_region_bytes(const EpochConfig& config);
int find_max_lane_rank_count(std::span<const plan::EndpointLayout> endpoints);

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
};

// Of the payloads of one mailbox, and the part of it for one entry.
std::uint64_t get_mailbox_bytes(const EpochSettings& settings);
ByteRange get_inbox_range(const EpochSettings& settings, int entry);

// The tables and the lane controls. To freeze and to publish, the agent accesses no other page first.
std::vector<ByteRange> list_control_ranges(const EpochConfig& config);

}  // namespace rankscan::protocol
