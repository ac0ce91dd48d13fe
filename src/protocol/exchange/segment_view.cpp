#include "protocol/exchange/segment_view.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::protocol {

// SegmentBudget has checked that the slots after the inputs have room for an entry of each source.
SegmentView::SegmentView(const SharedRegion& region, const plan::Plan& plan, int endpoint, std::span<const LaneView> lanes, int entry, std::uint64_t stride)
 : lanes_(lanes.first(region.get_topology().endpoints[endpoint].lane_count)),
      endpoint_(endpoint),
      entry_(entry),
      stride_(stride),
      has_wide_slots_(stride > region.get_settings().max_segment_bytes),
      roles_(plan.collective, plan.root, region.get_topology().get_rank_count()),
      directory_(reinterpret_cast<Directory*>(
          lanes[plan::kNetworkLane].get_slot(entry, lanes[plan::kNetworkLane].rank_count, stride))),
      entries_(reinterpret_cast<DirectoryEntry*>(directory_ + 1)) {}

std::byte* SegmentView::find_slot(const LaneView& lane, int rank) const {
  if (!has_wide_slots_) return lane.get_slot(entry_, rank - lane.first_rank, stride_);
  if (!roles_.sources.contains(rank)) return nullptr;
  const std::uint64_t directory_bytes = sizeof(Directory) + roles_.sources.get_size() * sizeof(DirectoryEntry);
  const int source_index = rank - std::max(lane.first_rank, roles_.sources.first);
  return lane.get_slot(entry_, lane.rank_count + source_index, stride_) + round_up(directory_bytes, kCacheLineBytes);
}

Bytes SegmentView::find_piece(const std::byte* slot, int endpoint) const {
  if (slot == nullptr) return {};
  const std::uint64_t max_piece_count = (stride_ - sizeof(SlotHeader)) / sizeof(PieceLocation);
  const auto get_location = [&](std::uint64_t index) {
    return load_unaligned<PieceLocation>(slot + sizeof(SlotHeader) + index * sizeof(PieceLocation));
  };
  std::uint64_t first = 0;
  std::uint64_t end = std::min(load_unaligned<SlotHeader>(slot).piece_count, max_piece_count);
  while (first < end) {
    const std::uint64_t middle = (first + end) / 2;
    const PieceLocation location = get_location(middle);
    if (location.endpoint == PieceLocation::kAllEndpoints || std::cmp_equal(location.endpoint, endpoint)) {
      const bool is_within_slot = std::uint64_t{location.offset} + location.byte_count <= stride_;
      return is_within_slot ? Bytes(slot + location.offset, location.byte_count) : Bytes();
    }
    if (std::cmp_less(location.endpoint, endpoint)) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return {};
}

void SegmentView::add_entry(const std::byte* piece) const {
  entries_[directory_->entry_count++] = {load_unaligned<PieceHeader>(piece),
                                         piece - reinterpret_cast<const std::byte*>(directory_)};
}

void SegmentView::route_local_pieces() const {
  ExchangeSummary summary;
  std::uint64_t inbound_bytes = 0;
  directory_->entry_count = 0;
  for (const LaneView& lane : lanes_) {
    for (int index = 0; index < lane.rank_count; ++index) {
      const std::byte* slot = find_slot(lane, lane.first_rank + index);
      if (slot == nullptr) continue;
      const ExchangeSummary rank_summary = load_unaligned<SlotHeader>(slot).summary;
      summary.merge_summary(rank_summary);
      inbound_bytes += rank_summary.max_inbound_bytes;
      if (const Bytes piece = find_piece(slot, endpoint_); !piece.empty()) add_entry(piece.data());
    }
  }
  // The ranks of an all-gather read the same pieces.
  if (!roles_.is_block_shared) summary.max_inbound_bytes = inbound_bytes;
  directory_->summaries.fill(summary);
}

bool SegmentView::route_message(int round, Bytes message) const {
  if (message.size() < sizeof(ExchangeSummary)) return false;
  const std::uint64_t previous_entry_count = directory_->entry_count;
  for (Bytes rest = message.subspan(sizeof(ExchangeSummary)); !rest.empty();) {
    const std::optional<PieceHeader> header = read_header<PieceHeader>(rest);
    if (!header || header->get_piece_bytes() > rest.size() || std::cmp_equal(directory_->entry_count, roles_.sources.get_size())) {
      directory_->entry_count = previous_entry_count;
      return false;
    }
    add_entry(rest.data());
    rest = rest.subspan(header->get_piece_bytes());
  }
  // The second round comes from the root's endpoint, which has merged the summaries of all.
  if (round != 0) directory_->summaries.back() = {};
  directory_->summaries.back().merge_summary(load_unaligned<ExchangeSummary>(message.data()));
  return true;
}

void SegmentView::collect_message(int round, int receiver, std::vector<Bytes>& parts) const {
  parts.assign(1, std::as_bytes(std::span(&directory_->summaries.at(round), 1)));
  for (const LaneView& lane : lanes_) {
    for (int index = 0; index < lane.rank_count; ++index) {
      const Bytes piece = find_piece(find_slot(lane, lane.first_rank + index), receiver);
      if (!piece.empty()) parts.push_back(piece);
    }
  }
}

}  // namespace rankscan::protocol
