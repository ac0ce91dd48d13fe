#include "protocol/shared_region/region_layout.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>

namespace rankscan::protocol {
namespace {

// A pattern that slices its vector has up to about 100 slots.
constexpr std::uint64_t kLaneEntryScalePerRank = 3;
constexpr std::uint64_t kMaxSingleHostShare = 16;
constexpr std::uint64_t kSubgroupScale = 8;  // An agent maps the subgroups of all its ranks, possibly thousands.
constexpr std::uint64_t kHostMemorySegmentCount = 4;
constexpr std::uint64_t kTotalAreaSegments = 64;  // The pages that a call has used stay allocated.

std::uint64_t find_max_host_lane_count(const EpochConfig& config) {
  std::map<int, std::uint64_t> lane_counts;
  std::uint64_t max_count = 1;
  for (const plan::EndpointLayout& endpoint : config.endpoints) {
    max_count = std::max(max_count, lane_counts[endpoint.host] += endpoint.lane_count);
  }
  return max_count;
}

// Assigns consecutive, aligned offsets.
class OffsetCounter {
 public:
  std::uint64_t reserve(std::uint64_t byte_count, std::uint64_t alignment = kCacheLineBytes) {
    const std::uint64_t offset = round_up(end_, alignment);
    end_ = offset + byte_count;
    return offset;
  }
  [[nodiscard]] std::uint64_t get_page_aligned_end() const { return round_up(end_, kPageBytes); }

 private:
  std::uint64_t end_ = 0;
};

}  // namespace

EndpointOffsets::EndpointOffsets(const plan::Topology& topology, std::size_t endpoint_index,
                                 const EpochSettings& settings) {
  const plan::EndpointLayout& endpoint = topology.endpoints[endpoint_index];
  const std::uint64_t max_lane_ranks = find_max_lane_rank_count({&endpoint, 1});
  const std::uint64_t mailbox_bytes = topology.get_endpoint_count() == 1 ? 0 : get_mailbox_bytes(settings);
  OffsetCounter block;
  block.reserve(sizeof(LaneControl));
  entered_executions = block.reserve(max_lane_ranks * sizeof(ExecutionIndex));
  entries = block.reserve(kEntryCount * sizeof(EntryControl));
  turns = block.reserve(max_lane_ranks * sizeof(TurnState));
  descriptors = block.reserve(kEntryCount * sizeof(ExecutionDescriptor));
  control_bytes = block.get_page_aligned_end();
  area_bytes = max_lane_ranks == 1 ? 0 : round_up((max_lane_ranks + 2) * settings.max_segment_bytes, kPageBytes);
  block_bytes = control_bytes + 2 * area_bytes;

  const std::uint64_t spare_bytes = plan::kSpareLaneBytes / kMaxSegmentBytes * settings.max_segment_bytes;
  input_bytes = round_up(max_lane_ranks * settings.max_segment_bytes, kPageBytes);
  entry_bytes = 3 * input_bytes + round_up(spare_bytes, kPageBytes);
  OffsetCounter counter;
  counter.reserve(endpoint.lane_count * block_bytes);
  rank_states = counter.reserve(endpoint.rank_count * sizeof(SharedRankState));
  mailbox = counter.reserve(mailbox_bytes, kPageBytes);
  slots = counter.reserve(entry_bytes * kOrdinaryEntryCount * endpoint.lane_count, kPageBytes);
  // The additional page spreads the slots over the sets of the TLB.
  batch_slot_bytes = max_lane_ranks == 1 ? 0 : round_up(settings.max_segment_bytes, kPageBytes) + kPageBytes;
  lane_batch_bytes = (max_lane_ranks + 1) * kMaxBatchConcurrency * batch_slot_bytes;
  batch_areas = counter.reserve(lane_batch_bytes * endpoint.lane_count, kPageBytes);
  lane_input_bytes = round_up(settings.lane_entry_scale * settings.max_segment_bytes, kPageBytes);
  lane_entry_bytes = 3 * lane_input_bytes + round_up(settings.lane_entry_scale * spare_bytes, kPageBytes);
  const std::uint64_t lane_memory_segments =
      detail::kLaneMemoryBatchCount * std::max<std::uint64_t>(settings.lane_entry_scale, 1) +
      detail::kLaneMemoryBytesPerRank / kMaxSegmentBytes * max_lane_ranks;
  lane_memory_bytes = round_up(lane_memory_segments * settings.max_segment_bytes, kPageBytes);
  lane_memory = counter.reserve(lane_memory_bytes * endpoint.lane_count, kPageBytes);
  lane_entries = counter.reserve(lane_entry_bytes * kLaneEntryCount * endpoint.lane_count, kPageBytes);
  outboxes = counter.reserve(mailbox_bytes + kEntryCount * kOutboxIndexBytes, kPageBytes);
  const bool can_slice = topology.get_endpoint_count() == 1 && max_lane_ranks == 1 && endpoint.lane_count > 1;
  total_area_bytes = can_slice ? kTotalAreaSegments * settings.max_segment_bytes : 0;
  total_area = counter.reserve(total_area_bytes, kPageBytes);
  end = counter.get_page_aligned_end();
}

// The address space grows with the ranks, as that of the ordinary entries does. Sparse blocks need long batches in
// small lanes too, so the lanes of a host share at least a fixed scale. Without a network, shorter ones suffice.
EpochSettings derive_settings(const EpochConfig& config) {
  EpochSettings settings = config.settings;
  const std::uint64_t rank_count = find_max_lane_rank_count(config.endpoints);
  std::uint64_t scale = rank_count == 1 ? 0 : std::min(kLaneEntryScalePerRank * rank_count, kMaxLaneEntryScale);
  const std::uint64_t share =
      (config.is_subgroup ? kSubgroupScale : kMaxLaneEntryScale) / find_max_host_lane_count(config);
  scale = std::max(scale, settings.host_count > 1 ? share : std::min(share, kMaxSingleHostShare));
  // An ordinary entry serves a lane of one rank.
  if (settings.has_mapping_limit) scale = rank_count == 1 ? 0 : 1;
  settings.lane_entry_scale = scale;
  return settings;
}

std::uint64_t get_host_memory_bytes(const EpochSettings& settings) {
  return round_up(kHostMemorySegmentCount * settings.max_segment_bytes, kPageBytes);
}

TableOffsets compute_table_offsets(const EpochConfig& config) {
  const std::size_t endpoint_count = config.endpoints.size();
  const bool has_survivors = config.settings.plan.agreement == Agreement::kSurvivors;
  OffsetCounter counter;
  counter.reserve(sizeof(SharedRegion::Header));
  return {.endpoints = counter.reserve(endpoint_count * sizeof(plan::EndpointLayout)),
          .lane_endpoints = counter.reserve(endpoint_count * sizeof(plan::EndpointLayout)),
          .endpoint_addresses = counter.reserve(config.endpoint_addresses.size() * sizeof(Address)),
          .agent_addresses = counter.reserve(config.agent_addresses.size() * sizeof(Address)),
          .path_limits = counter.reserve(endpoint_count * sizeof(PathLimits)),
          .endpoint_bases = counter.reserve(endpoint_count * sizeof(std::uint64_t)),
          .failed_ranks = counter.reserve(plan::Topology{config.endpoints}.get_rank_count() * sizeof(int)),
          .repair_mailbox = counter.reserve(has_survivors ? get_mailbox_bytes(derive_settings(config)) : 0),
          .host_memory = counter.reserve(get_host_memory_bytes(config.settings), kPageBytes),
          .end = counter.get_page_aligned_end()};
}

std::vector<std::uint64_t> compute_endpoint_bases(const EpochConfig& config) {
  std::vector<std::uint64_t> offsets{compute_table_offsets(config).end};
  const EpochSettings settings = derive_settings(config);
  for (std::size_t index = 0; index < config.endpoints.size(); ++index) {
    const bool is_local = config.endpoints[index].host == settings.host;
    offsets.push_back(offsets.back() + (is_local ? EndpointOffsets({config.endpoints}, index, settings).end : 0));
  }
  return offsets;
}

// Each process computes the offsets itself. Those of one sample job and the sizes of the shared types stand for all.
std::uint64_t compute_layout_hash() {
  const EpochConfig sample{.settings = {.host_count = 2}, .endpoints = {{0, 5, 2, 0}, {5, 3, 1, 1}}};
  const EndpointOffsets offsets({sample.endpoints}, 0, derive_settings(sample));
  const std::array sizes{
      sizeof(SharedRegion::Header), sizeof(plan::EndpointLayout), sizeof(LaneControl),    sizeof(TurnState),
      sizeof(EntryControl),         sizeof(ExecutionDescriptor),  sizeof(SharedRankState)};
  return XXH3_64bits_withSeed(&offsets, sizeof offsets, XXH3_64bits(sizes.data(), sizeof sizes));
}

std::size_t get_shared_region_bytes(const EpochConfig& config) { return compute_endpoint_bases(config).back(); }

int find_max_lane_rank_count(std::span<const plan::EndpointLayout> endpoints) {
  int rank_count = 1;
  for (const plan::EndpointLayout& endpoint : endpoints) {
    rank_count = std::max(rank_count, (endpoint.rank_count + endpoint.lane_count - 1) / endpoint.lane_count);
  }
  return rank_count;
}

std::uint64_t get_mailbox_bytes(const EpochSettings& settings) { return get_inbox_range(settings, kEntryCount).offset; }

ByteRange get_inbox_range(const EpochSettings& settings, int entry) {
  const std::uint64_t payload_bytes = plan::kSpareLaneBytes / kMaxSegmentBytes * settings.max_segment_bytes;
  const std::uint64_t inbox_bytes = round_up(payload_bytes + kCacheLineBytes * plan::kMaxReceiveCount, kCacheLineBytes);
  if (entry < kOrdinaryEntryCount) return {entry * inbox_bytes, inbox_bytes};
  const std::uint64_t lane_inbox_bytes = settings.lane_entry_scale * inbox_bytes;
  return {kOrdinaryEntryCount * inbox_bytes + (entry - kOrdinaryEntryCount) * lane_inbox_bytes, lane_inbox_bytes};
}

std::vector<ByteRange> list_control_ranges(const EpochConfig& config) {
  std::vector<ByteRange> ranges{{0, compute_table_offsets(config).repair_mailbox}};
  const std::vector<std::uint64_t> offsets = compute_endpoint_bases(config);
  const EpochSettings settings = derive_settings(config);
  for (std::size_t index = 0; index < config.endpoints.size(); ++index) {
    if (config.endpoints[index].host != config.settings.host) continue;
    const EndpointOffsets layout({config.endpoints}, index, settings);
    for (int lane = 0; lane < config.endpoints[index].lane_count; ++lane) {
      ranges.push_back({offsets[index] + layout.get_control_offset(lane), layout.control_bytes});
    }
  }
  return ranges;
}

}  // namespace rankscan::protocol
