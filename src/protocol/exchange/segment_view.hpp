// One endpoint's shared memory in one segment of an exchange: the input slots of its ranks, and its directory, which
// lists the pieces that it has for them. The network lane's leader writes the directory. No piece is copied on its way
// from a slot to the socket, or from a slot or the mailbox to its destination.
#pragma once

#include <span>
#include <vector>

#include "plan/generators/exchange.hpp"
#include "protocol/exchange/segment_format.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

class SegmentView {
 public:
  struct DirectoryEntry {
    PieceHeader header;
    std::int64_t offset = 0;  // Of the piece, from the directory.
  };

  // `lanes` begins with those of `endpoint`. A `stride` above that of input slots selects wide slots, which follow the
  // directory, and which only the sources have.
  SegmentView(const SharedRegion& region, const plan::Plan& plan, int endpoint, std::span<const LaneView> lanes,
              int entry, std::uint64_t stride);

  // Null if `rank`, which belongs to `lane`, has none.
  [[nodiscard]] std::byte* find_slot(const LaneView& lane, int rank) const;

  // Requires the inputs of all lanes. Begins the directory with the pieces that stay in this endpoint.
  void route_local_pieces() const;
  // Requires route_local_pieces(). `message` stays in the mailbox. Returns false if it is malformed.
  [[nodiscard]] bool route_message(int round, Bytes message) const;
  // Replaces `parts` with the message for endpoint `receiver`. The agent may read slots that a later execution has
  // reused; the parts are then arbitrary, but lie within the slots.
  void collect_message(int round, int receiver, std::vector<Bytes>& parts) const;

  // These require a finished execution.
  [[nodiscard]] const ExchangeSummary& get_summary() const { return directory_->summaries.back(); }
  [[nodiscard]] std::span<const DirectoryEntry> get_entries() const { return {entries_, directory_->entry_count}; }
  [[nodiscard]] const std::byte* get_piece(const DirectoryEntry& entry) const {
    return reinterpret_cast<const std::byte*>(directory_) + entry.offset;
  }

 private:
  struct Directory {
    // What the messages of each round carry: the summary of this endpoint, and that of all.
    std::array<ExchangeSummary, 2> summaries;
    std::uint64_t entry_count;
  };

  // Empty if `slot` has no piece for `endpoint`.
  [[nodiscard]] Bytes find_piece(const std::byte* slot, int endpoint) const;
  void add_entry(const std::byte* piece) const;

  std::span<const LaneView> lanes_;
  int endpoint_;
  int entry_;
  std::uint64_t stride_;
  bool has_wide_slots_;
  plan::ExchangeRoles roles_;
  Directory* directory_;
  DirectoryEntry* entries_;
};

}  // namespace rankscan::protocol
