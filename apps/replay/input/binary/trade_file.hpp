// Random access to a binary trade file of any version, with bounded memory; see docs/reference/stored-formats.md.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>

#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

class TradeFile final : public EventReader {
 public:
  // Checks the header, the file size and the book names. Each event is checked when it is read, so the events that are
  // returned are those of the file as it was opened.
  explicit TradeFile(const std::filesystem::path& path);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return parts_.summary; }
  void check_fingerprint() override;
  [[nodiscard]] EventAnnotations read_annotations(EventRange range) override;
  void prepare_reads(const ReadPlan& plan) override;

 private:
  // A rank's part of a step may be a fraction of a page, but the parts of a host's ranks are adjacent. Those ranks take
  // turns to request the host's whole part of a later step.
  struct ReadAhead {
    Partition partition;
    std::uint64_t first_rank = 0;  // Of the host.
    std::uint64_t local_rank_count = 1;
    std::uint64_t distance_steps = 1;
    std::uint64_t next_step = 0;  // That this rank requests.
  };

  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] const StoredMetadata* get_stored_metadata() const noexcept override { return parts_.metadata.get(); }
  void prefetch_after(std::uint64_t event_index, ReadAhead& state) const;

  TradeFileParts parts_;
  std::uint64_t part_event_count_ = 0;  // Of a rank in a step, which its caller requests in pieces.
  EventBuffer buffer_;
  AnnotationBuffer annotations_;
  std::optional<ReadAhead> read_ahead_;
};

}  // namespace rankscan::replay
