#include "protocol/shared_region/shared_region.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "protocol/shared_region/region_layout.hpp"

namespace rankscan::protocol {

std::optional<ExecutionDescriptor> LaneView::read_descriptor(int entry, ExecutionIndex execution) const {
  const std::atomic<ExecutionIndex>& started_execution = entries[entry].started_execution;
  if (execution == 0 || started_execution.load() != execution) return std::nullopt;
  const ExecutionDescriptor descriptor = descriptors[entry];
  // A read-modify-write orders the copy before the second check; an acquire load would not.
  if (entries[entry].started_execution.fetch_add(0) != execution) return std::nullopt;
  return descriptor;
}

std::optional<ExecutionDescriptor> LaneView::find_descriptor(ExecutionIndex execution) const {
  for (int entry = 0; entry < kEntryCount; ++entry) {
    if (auto descriptor = read_descriptor(entry, execution)) return descriptor;
  }
  return std::nullopt;
}

SharedRegion::SharedRegion(std::byte* memory) : header_(reinterpret_cast<Header*>(memory)) {}

SharedRegion SharedRegion::attach(std::byte* memory) {
  const SharedRegion region(memory);
  if (region.header_->layout_hash != compute_layout_hash()) {
    throw Error(StatusCode::kInvalidArgument,
                "this rank and its agent are different builds of rankscan, with different layouts of shared memory; "
                "was the executable or the library replaced during the job?");
  }
  return region;
}

SharedRegion SharedRegion::create(std::byte* memory, const EpochConfig& config) {
  const SharedRegion region(memory);
  const TableOffsets offsets = compute_table_offsets(config);
  region.header_->layout_hash = compute_layout_hash();
  region.header_->settings = derive_settings(config);
  region.header_->endpoint_count = static_cast<int>(config.endpoints.size());
  region.header_->offsets = offsets;
  std::ranges::copy(config.endpoints, region.get_address<plan::EndpointLayout>(offsets.endpoints));
  int lane_count = 0;
  std::ranges::transform(config.endpoints, region.get_address<plan::EndpointLayout>(offsets.lane_endpoints),
                         [&](plan::EndpointLayout endpoint) {
                           endpoint.first_rank = std::exchange(lane_count, lane_count + endpoint.lane_count);
                           endpoint.rank_count = endpoint.lane_count;
                           return endpoint;
                         });
  std::ranges::copy(config.endpoint_addresses, region.get_address<Address>(offsets.endpoint_addresses));
  std::ranges::copy(config.agent_addresses, region.get_address<Address>(offsets.agent_addresses));
  std::copy_n(compute_endpoint_bases(config).begin(), config.endpoints.size(),
              region.get_address<std::uint64_t>(offsets.endpoint_bases));
  region.get_send_limit() = UINT32_MAX;
  for (int endpoint = 0; endpoint < region.header_->endpoint_count; ++endpoint) {
    region.get_path_limits(endpoint) = PathLimits{UINT32_MAX, config.settings.max_datagram_bytes};
  }
  return region;
}

const EpochSettings& SharedRegion::get_settings() const { return header_->settings; }

plan::Topology SharedRegion::get_topology(detail::BatchScope scope) const {
  const TableOffsets& offsets = header_->offsets;
  return {{get_address<const plan::EndpointLayout>(scope == detail::BatchScope::kLane ? offsets.lane_endpoints
                                                                                      : offsets.endpoints),
           static_cast<std::size_t>(header_->endpoint_count)}};
}

plan::PlanningContext SharedRegion::get_planning_context(detail::BatchScope scope) const {
  return {get_topology(scope), get_settings().plan, get_settings().costs, get_settings().timeout_ns != kNever};
}

const Address& SharedRegion::get_endpoint_address(int endpoint) const {
  return get_address<Address>(header_->offsets.endpoint_addresses)[endpoint];
}

const Address& SharedRegion::get_agent_address(int host) const {
  return get_address<Address>(header_->offsets.agent_addresses)[host];
}

bool SharedRegion::is_local(int endpoint) const {
  return get_topology().endpoints[endpoint].host == get_settings().host;
}

std::atomic<PathLimits>& SharedRegion::get_path_limits(int receiver_endpoint) const {
  return get_address<std::atomic<PathLimits>>(header_->offsets.path_limits)[receiver_endpoint];
}

std::atomic<std::uint32_t>& SharedRegion::get_send_limit() const { return header_->send_limit; }

[[gnu::hot]] JobRequestWord& SharedRegion::get_job_request() const { return header_->job_request; }

LoopSignalCounts& SharedRegion::get_loop_signals() const { return header_->loop_signals; }

SharedStageWork& SharedRegion::get_stage_work() const { return header_->stage_work; }

LaneView SharedRegion::get_lane(int endpoint, int lane) const {
  const plan::EndpointLayout& layout = get_topology().endpoints[endpoint];
  const EndpointOffsets offsets(get_topology(), endpoint, get_settings());
  const std::uint64_t base = get_address<std::uint64_t>(header_->offsets.endpoint_bases)[endpoint];
  const std::uint64_t block = base + offsets.get_control_offset(lane);
  const int first_rank = layout.get_first_rank(lane);
  return {.control = get_address<LaneControl>(block),
          .entered_executions = get_address<std::atomic<ExecutionIndex>>(block + offsets.entered_executions),
          .entries = get_address<EntryControl>(block + offsets.entries),
          .descriptors = get_address<ExecutionDescriptor>(block + offsets.descriptors),
          .rank_states = get_address<SharedRankState>(base + offsets.rank_states) + (first_rank - layout.first_rank),
          .origin = get_address<std::byte>(base + offsets.slots + offsets.entry_bytes * kOrdinaryEntryCount * lane +
                                           offsets.input_bytes),
          .batch_areas = get_address<std::byte>(base + offsets.batch_areas + lane * offsets.lane_batch_bytes),
          .batch_slot_bytes = offsets.batch_slot_bytes,
          .entry_bytes = offsets.entry_bytes,
          .control_bytes = offsets.control_bytes,
          .first_rank = first_rank,
          .rank_count = layout.get_rank_count(lane),
          .index = get_topology(detail::BatchScope::kLane).endpoints[endpoint].first_rank + lane,
          .turns = get_address<TurnState>(block + offsets.turns),
          .lane_entries =
              get_address<std::byte>(base + offsets.lane_entries + offsets.lane_entry_bytes * kLaneEntryCount * lane),
          .lane_entry_bytes = offsets.lane_entry_bytes,
          .lane_input_bytes = offsets.lane_input_bytes};
}

LaneView SharedRegion::find_lane(int rank) const {
  const int endpoint = get_topology().find_endpoint(rank);
  return get_lane(endpoint, get_topology().endpoints[endpoint].find_lane(rank));
}

std::byte* SharedRegion::get_mailbox_memory(int endpoint) const {
  const std::uint64_t base = get_address<std::uint64_t>(header_->offsets.endpoint_bases)[endpoint];
  return get_address<std::byte>(base + EndpointOffsets(get_topology(), endpoint, get_settings()).mailbox);
}

std::span<std::byte> SharedRegion::get_outbox(int endpoint, int entry) const {
  const std::uint64_t base = get_address<std::uint64_t>(header_->offsets.endpoint_bases)[endpoint];
  const ByteRange inbox = get_inbox_range(get_settings(), entry);
  const std::uint64_t outboxes = base + EndpointOffsets(get_topology(), endpoint, get_settings()).outboxes;
  return {get_address<std::byte>(outboxes + inbox.offset + entry * kOutboxIndexBytes),
          inbox.byte_count + kOutboxIndexBytes};
}

std::span<std::byte> SharedRegion::get_host_memory() const {
  return {get_address<std::byte>(header_->offsets.host_memory), get_host_memory_bytes(header_->settings)};
}

std::span<std::byte> SharedRegion::get_lane_memory(int rank) const {
  const int endpoint = get_topology().find_endpoint(rank);
  const EndpointOffsets offsets(get_topology(), endpoint, get_settings());
  const std::uint64_t base = get_address<std::uint64_t>(header_->offsets.endpoint_bases)[endpoint];
  const int lane = get_topology().endpoints[endpoint].find_lane(rank);
  return {get_address<std::byte>(base + offsets.lane_memory + lane * offsets.lane_memory_bytes),
          offsets.lane_memory_bytes};
}

std::span<std::byte> SharedRegion::get_total_area() const {
  if (header_->endpoint_count > 1) return {};
  const EndpointOffsets offsets(get_topology(), 0, get_settings());
  const std::uint64_t base = *get_address<std::uint64_t>(header_->offsets.endpoint_bases);
  return {get_address<std::byte>(base + offsets.total_area), offsets.total_area_bytes};
}

std::vector<LaneView> SharedRegion::list_lanes(int endpoint) const {
  std::vector<LaneView> lanes(get_topology().endpoints[endpoint].lane_count);
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) lanes[lane] = get_lane(endpoint, static_cast<int>(lane));
  for (const int linked : get_topology().list_linked_endpoints(endpoint))
    lanes.push_back(get_lane(linked, plan::kNetworkLane));
  return lanes;
}

std::vector<LaneView> SharedRegion::list_local_lanes() const {
  std::vector<LaneView> lanes;
  for (int endpoint = 0; endpoint < header_->endpoint_count; ++endpoint) {
    const int lane_count = is_local(endpoint) ? get_topology().endpoints[endpoint].lane_count : 0;
    for (int lane = 0; lane < lane_count; ++lane) lanes.push_back(get_lane(endpoint, lane));
  }
  return lanes;
}

SharedRankState& SharedRegion::get_rank_state(int rank) const {
  const LaneView first_lane = get_lane(get_topology().find_endpoint(rank), 0);
  return first_lane.rank_states[rank - first_lane.first_rank];
}

void SharedRegion::write_cause(int rank, const Cause& cause) const {
  if (cause.code == StatusCode::kTimeout) {
    header_->has_timeout.store(true);
    return;
  }
  SharedRankState& state = get_rank_state(rank);
  state.code = cause.code;
  state.failure_cause = cause.failure_cause;
  state.invalid_execution = cause.invalid_execution;
  state.rank_count = static_cast<std::uint32_t>(std::min(cause.ranks.size(), state.ranks.size()));
  std::copy_n(cause.ranks.begin(), state.rank_count, state.ranks.begin());
  state.message.assign(cause.message);
  int expected = 0;
  header_->cause_rank_end.compare_exchange_strong(expected, rank + 1);
}

bool SharedRegion::has_timeout() const { return header_->has_timeout.load(); }

void SharedRegion::set_timeout_extension(Nanoseconds extension_ns) const {
  header_->timeout_extension_ns.store(extension_ns);
}

Nanoseconds SharedRegion::get_timeout_extension() const { return header_->timeout_extension_ns.load(); }

Cause SharedRegion::read_cause() const {
  const int cause_rank_end = header_->cause_rank_end.load();
  if (cause_rank_end == 0) return {.code = has_timeout() ? StatusCode::kTimeout : StatusCode::kOk};
  const SharedRankState& state = get_rank_state(cause_rank_end - 1);
  return {.code = state.code,
          .message = state.message.get_string(),
          .ranks = {state.ranks.begin(), state.ranks.begin() + state.rank_count},
          .invalid_execution = state.invalid_execution,
          .failure_cause = state.failure_cause};
}

void SharedRegion::write_decision(const Decision& decision) const {
  header_->commit_index = decision.commit_index;
  header_->commit_hash = decision.commit_hash;
  header_->repair_host = decision.repair_host;
  header_->code = decision.code;
  header_->failure_cause = decision.failure_cause;
  header_->message.assign(decision.message);
  const std::size_t capacity = get_topology().get_rank_count();
  header_->failed_rank_count = static_cast<std::uint32_t>(std::min(decision.failed_ranks.size(), capacity));
  std::copy_n(decision.failed_ranks.begin(), header_->failed_rank_count,
              get_address<int>(header_->offsets.failed_ranks));
}

Decision SharedRegion::read_decision() const {
  const int* failed_ranks = get_address<int>(header_->offsets.failed_ranks);
  return {.commit_index = header_->commit_index,
          .code = header_->code,
          .message = header_->message.get_string(),
          .failed_ranks = {failed_ranks, failed_ranks + header_->failed_rank_count},
          .repair_host = header_->repair_host,
          .commit_hash = header_->commit_hash,
          .failure_cause = header_->failure_cause};
}

std::byte* SharedRegion::get_repair_mailbox_memory() const {
  return get_address<std::byte>(header_->offsets.repair_mailbox);
}

void SharedRegion::publish_endpoint_inputs(Bytes inputs) const {
  header_->endpoint_inputs_offset = static_cast<std::uint64_t>(inputs.data() - get_address<std::byte>(0));
  header_->endpoint_inputs_bytes.store(inputs.size());
}

Bytes SharedRegion::get_endpoint_inputs() const {
  const std::uint64_t byte_count = header_->endpoint_inputs_bytes.load();
  return byte_count == 0 ? Bytes() : Bytes(get_address<std::byte>(header_->endpoint_inputs_offset), byte_count);
}

}  // namespace rankscan::protocol
