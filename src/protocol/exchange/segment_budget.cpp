// A stream sends its share or the minimum quota, whichever is greater, so a segment has at most twice the budget of a
// source or an endpoint, and the headers. Both budgets are well below half of a slot and of an inbox.
#include "protocol/exchange/segment_budget.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "plan/cost_model.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kLeastQuotaBytes = 16;
// A rank reads the slots of all sources of its endpoint, and needs page tables for them. These bound the sum of those
// slots, in segments of the greatest size. Short calls have only a first segment, which therefore is denser.
constexpr std::uint64_t kMaxEndpointSlotSegments = 16;
constexpr std::uint64_t kMaxFirstEndpointSlotSegments = 1;
// Wide slots serve endpoints with few sources and many peers. With the headers and the directory, twice this budget fits
// the spare memory of a lane.
constexpr std::uint64_t kMaxWideEndpointSegments = 8;
constexpr std::uint64_t kMaxWideSourceSegments = 4;
constexpr std::uint64_t kMaxLocalSourceBytes = 131'072;  // Without messages, the slots should stay in the caches.
// A smaller socket buffer does not shorten the messages further. The receivers' grants then pace them.
constexpr std::uint64_t kMinMessageBytes = 32'768;

}  // namespace

SegmentBudget::SegmentBudget(const plan::Topology& topology, const EpochSettings& settings, const plan::Plan& plan)
    : stream_count_(plan.collective == Collective::kGather || plan.collective == Collective::kAllGather
                        ? 1
                        : topology.endpoints.size()) {
  const plan::ExchangeRoles roles(plan.collective, plan.root, topology.get_rank_count());
  const std::uint64_t source_count = roles.sources.get_size();
  const std::uint64_t endpoint_count = topology.endpoints.size();
  const std::uint64_t slot_bytes = settings.max_segment_bytes;
  const std::uint64_t inbox_bytes = plan::kSpareLaneBytes / kMaxSegmentBytes * slot_bytes;
  constexpr std::uint64_t kLeastPieceBytes = kPieceOverheadBytes + kLeastQuotaBytes + 1;
  const std::uint64_t message_overhead_bytes = endpoint_count * (sizeof(ExchangeSummary) + kCacheLineBytes);
  if (stream_count_ * kLeastPieceBytes > slot_bytes / 2 ||
      source_count * kLeastPieceBytes + message_overhead_bytes > inbox_bytes / 2) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("the headers of an exchange between {} ranks on {} endpoints exceed the shared memory",
                            topology.get_rank_count(), endpoint_count));
  }

  const std::uint64_t local_source_count = std::min<std::uint64_t>(
      source_count, std::ranges::max(topology.endpoints, {}, &plan::EndpointLayout::rank_count).rank_count);
  const std::uint64_t free_slot_bytes =
      slot_bytes - sizeof(SlotHeader) - kCacheLineBytes - stream_count_ * (kPieceOverheadBytes + 1);
  source_bytes_ = std::min(free_slot_bytes / 2, kMaxEndpointSlotSegments * slot_bytes / local_source_count);
  if (endpoint_count == 1) source_bytes_ = std::min(source_bytes_, kMaxLocalSourceBytes);
  const auto buffer_bytes = static_cast<std::uint64_t>(plan::get_usable_buffer_bytes(settings.costs));
  endpoint_bytes_ =
      std::min(std::max(buffer_bytes / plan.pipeline_depth, (endpoint_count - 1) * kMinMessageBytes), inbox_bytes / 4);
  if (getenv("RS_END")) endpoint_bytes_ = 1024 * atoi(getenv("RS_END"));//EXP
  if (getenv("RS_SRC")) source_bytes_ = std::min<std::uint64_t>(source_bytes_, 1024 * atoi(getenv("RS_SRC")));//EXP
  min_quota_ = std::min(source_bytes_, kMaxFirstEndpointSlotSegments * slot_bytes / local_source_count) / stream_count_;
  if (endpoint_count > 1) min_quota_ = std::min(min_quota_, endpoint_bytes_ / source_count);
  min_quota_ = std::max(min_quota_, kLeastQuotaBytes);

  const std::uint64_t wide_bytes = std::min({kMaxWideSourceSegments * slot_bytes, kMaxWideEndpointSegments * slot_bytes / local_source_count, endpoint_bytes_});
  if (stream_count_ > 1) source_bytes_ = std::max(source_bytes_, std::min(wide_bytes, stream_count_ * 2 * kMinMessageBytes));
}

std::uint64_t SegmentBudget::get_first_stride() const {
  return round_up(sizeof(SlotHeader) + stream_count_ * (kPieceOverheadBytes + min_quota_), kCacheLineBytes);
}

SegmentSchedule SegmentBudget::compute_schedule(const ExchangeSummary& summary) const {
  if (summary.max_unsent_bytes == 0) return {};
  const std::uint64_t segment_count = std::max(divide_rounding_up(summary.max_unsent_bytes, source_bytes_),
                                               divide_rounding_up(summary.max_inbound_bytes, endpoint_bytes_));
  // Each stream rounds its share up.
  const std::uint64_t stream_bytes = stream_count_ * (kPieceOverheadBytes + min_quota_ + 1);
  const std::uint64_t share_bytes = divide_rounding_up(summary.max_unsent_bytes, segment_count);
  return {segment_count, round_up(sizeof(SlotHeader) + stream_bytes + share_bytes, kCacheLineBytes)};
}

}  // namespace rankscan::protocol
