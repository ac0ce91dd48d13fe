#include "protocol/exchange/exchange.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <utility>

#include "base/assert.hpp"

namespace rankscan::protocol {
namespace {

std::uint64_t hash_block(int source, int destination, std::uint64_t byte_count) {
  if (byte_count == 0) return 0;
  const std::array<std::uint64_t, 2> words{(std::uint64_t{static_cast<std::uint32_t>(source)} << 32U) + destination,
                                           byte_count};
  return XXH3_64bits(words.data(), sizeof words);
}

BlockLayout make_send_layout(const Call& call, const plan::ExchangeRoles& roles) {
  const std::uint64_t element_bytes = call.operation.element_bytes;
  if (roles.is_block_shared) return BlockLayout::make_shared_block(roles.destinations, call.count * element_bytes);
  return {roles.destinations, {"input", call.count, element_bytes, "send_counts", call.send_counts}};
}

BlockLayout make_receive_layout(const Call& call, const plan::ExchangeRoles& roles) {
  return {roles.sources,
          {"output", call.output_count, call.operation.element_bytes, "receive_counts", call.receive_counts}};
}

}  // namespace

Exchange::Exchange(const SharedRegion& region, int rank)
    : region_(region),
      rank_(rank),
      endpoint_(region.get_topology().find_endpoint(rank)),
      lanes_(region.list_lanes(endpoint_)),
      lane_index_(region.get_topology().endpoints[endpoint_].find_lane(rank)) {}

CachedPlan& Exchange::find_plan(const Call& call) {
  const Signature signature = make_signature(call);
  std::unique_ptr<CachedExchange>& latest =
      latest_plans_.at(static_cast<std::size_t>(call.collective) - static_cast<std::size_t>(Collective::kAllGather));
  if (!latest || latest->cached.signature != signature) {
    const plan::Topology topology = region_.get_topology();
    const plan::Plan plan = plan::choose_exchange_plan(topology, signature.collective, signature.root);
    latest = std::make_unique<CachedExchange>(CachedExchange{{}, {topology, region_.get_settings(), plan}});
    CachedPlan& cached = latest->cached;
    cached.signature = signature;
    cached.plan = plan;
    cached.hash = XXH3_64bits_withSeed(&signature, sizeof signature, plan::hash_plan(plan));
    if (rank_ == lanes_[lane_index_].first_rank)
      cached.routines.push_back(plan::build_exchange_routine(topology, plan, endpoint_, lane_index_));
  }
  current_ = latest.get();
  return latest->cached;
}

plan::ExchangeRoles Exchange::get_roles() const {
  const plan::Plan& plan = current_->cached.plan;
  return {plan.collective, plan.root, region_.get_topology().get_rank_count()};
}

void Exchange::begin_call(PendingCall& pending) {
  const Call& call = pending.call;
  const plan::ExchangeRoles roles = get_roles();
  BlockLayout send_layout = roles.sources.contains(rank_) ? make_send_layout(call, roles) : BlockLayout();
  BlockLayout receive_layout = roles.destinations.contains(rank_) ? make_receive_layout(call, roles) : BlockLayout();
  const bool has_output = roles.destinations.contains(rank_) && call.output_count != 0;
  std::byte* const output = has_output ? pending.reserve_staging().total : nullptr;
  pending.total_value = output;

  summary_.checksum = 0;
  for (int peer = send_layout.get_peers().first; peer < send_layout.get_peers().end; ++peer) {
    summary_.checksum += hash_block(rank_, peer, send_layout.get_block_bytes(peer));
  }
  for (int peer = receive_layout.get_peers().first; peer < receive_layout.get_peers().end; ++peer) {
    summary_.checksum -= hash_block(peer, rank_, receive_layout.get_block_bytes(peer));
  }
  phase_ = Phase::kFirstBlockSegment;
  begin_transfer(static_cast<const std::byte*>(call.input), std::move(send_layout), output, std::move(receive_layout));
}

void Exchange::begin_transfer(const std::byte* input, BlockLayout send_layout, std::byte* output,
                              BlockLayout receive_layout) {
  const plan::Topology topology = region_.get_topology();
  const plan::ExchangeRoles roles = get_roles();
  const plan::Range local_ranks = topology.endpoints[endpoint_].get_ranks();
  sender_ = {topology, rank_, input, std::move(send_layout)};
  receiver_ = {};
  summary_.max_inbound_bytes = 0;
  if (roles.destinations.contains(rank_)) {
    const plan::Range local_sources = roles.sources.intersect(local_ranks);
    summary_.max_inbound_bytes = receive_layout.count_bytes(roles.sources) + roles.sources.get_size() * sizeof(PartEnd);
    if (!local_sources.is_empty()) {
      summary_.max_inbound_bytes -=
          receive_layout.count_bytes(local_sources) + local_sources.get_size() * sizeof(PartEnd);
    }
    const plan::Range destinations =
        roles.is_block_shared ? plan::Range{rank_, rank_ + 1} : roles.destinations.intersect(local_ranks);
    receiver_ = {output, std::move(receive_layout), rank_ - destinations.first, destinations.get_size()};
  }
  unwritten_segment_count_ = unread_segment_count_ = 1;
  current_->cached.stride = current_->budget.get_first_stride();
}

void Exchange::begin_size_transfer() {
  const BlockLayout& blocks = sender_.get_layout();
  const plan::Range destinations = blocks.get_peers();
  sent_sizes_.clear();
  for (int peer = destinations.first; peer < destinations.end; ++peer) {
    sent_sizes_.push_back(blocks.get_block_bytes(peer));
  }
  expected_layout_ = receiver_.get_layout();
  const plan::Range sources = expected_layout_.get_peers();
  received_sizes_.assign(sources.get_size(), 0);
  constexpr std::uint64_t kSizeBytes = sizeof(std::uint64_t);
  phase_ = Phase::kFirstSizeSegment;
  begin_transfer(std::as_bytes(std::span(sent_sizes_)).data(),
                 blocks.is_block_shared() ? BlockLayout::make_shared_block(destinations, kSizeBytes)
                                          : BlockLayout(destinations, kSizeBytes),
                 std::as_writable_bytes(std::span(received_sizes_)).data(), {sources, kSizeBytes});
}

std::optional<Cause> Exchange::compare_sizes() const {
  const plan::Range sources = expected_layout_.get_peers();
  const std::uint64_t element_bytes = current_->cached.signature.element_bytes;
  for (int source = sources.first; source < sources.end; ++source) {
    const std::uint64_t sent_bytes = received_sizes_[source - sources.first];
    const std::uint64_t expected_bytes = expected_layout_.get_block_bytes(source);
    if (sent_bytes == expected_bytes) continue;
    Cause cause{
        .code = StatusCode::kMismatch,
        .message = fmt::format("mismatched counts in {}: rank {} sends {} elements to rank {}, which expects {}",
                               get_call_name(current_->cached.signature), source, sent_bytes / element_bytes, rank_,
                               expected_bytes / element_bytes),
        .ranks = {std::min(source, rank_)}};
    if (source != rank_) cause.ranks.push_back(std::max(source, rank_));
    return cause;
  }
  return std::nullopt;
}

void Exchange::write_segment(ExecutionState& run) {
  const CachedPlan& cached = current_->cached;
  run.value_bytes = cached.stride;
  if (std::byte* slot = get_segment(run).find_slot(lanes_[lane_index_], rank_)) {
    sender_.write_segment({slot, cached.stride}, is_first_segment() ? 0 : unwritten_segment_count_,
                          current_->budget.get_min_quota(), summary_);
  }
  --unwritten_segment_count_;
}

std::optional<Cause> Exchange::read_segment(const ExecutionState& run) {
  const SegmentView segment = get_segment(run);
  if (phase_ == Phase::kFirstBlockSegment && segment.get_summary().checksum != 0) {
    begin_size_transfer();
    return std::nullopt;
  }
  receiver_.read_segment(segment);
  --unread_segment_count_;
  if (is_first_segment()) {
    const SegmentSchedule schedule = current_->budget.compute_schedule(segment.get_summary());
    unwritten_segment_count_ = unread_segment_count_ = schedule.segment_count;
    current_->cached.stride = schedule.stride;
    phase_ = phase_ == Phase::kFirstBlockSegment ? Phase::kBlocks : Phase::kSizes;
  }
  if (unread_segment_count_ != 0) return std::nullopt;
  RANKSCAN_ASSERT(receiver_.is_complete());
  return phase_ == Phase::kSizes ? compare_sizes() : std::nullopt;
}

}  // namespace rankscan::protocol
