// Random access to a binary trade file, with bounded memory. docs/trade-files.md specifies the format.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "replay/input/binary/event_buffer.hpp"
#include "replay/input/binary/file_section.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

class TradeFile final : public EventReader {
 public:
  // Checks the header, the file size and the tables. Each event is checked when it is read, so the events that are
  // returned are those of the file as it was opened.
  explicit TradeFile(const std::filesystem::path& path);

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return summary_; }
  void check_fingerprint() override;
  [[nodiscard]] std::vector<std::byte> read_row_table() const override { return read_section(file_, row_table_); }
  [[nodiscard]] BlockList open_row_list(RowListKind kind, const BlockDigest& digest) const override;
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
  [[nodiscard]] TradeFileHeader read_header() const;
  // Returns the offset of their end.
  [[nodiscard]] std::uint64_t locate_row_lists(std::uint64_t offset);
  [[nodiscard]] bool has_keys() const noexcept { return header_.version >= 3; }
  [[nodiscard]] std::uint64_t count_blocks() const noexcept;
  [[nodiscard]] BlockKey read_key(std::uint64_t block);
  void check_not_modified();
  void prefetch_after(std::uint64_t event_index, ReadAhead& state) const;

  File file_;
  FileTimes times_;  // Read before the header.
  TradeFileHeader header_;
  std::uint64_t key_table_offset_ = 0;
  std::uint64_t first_cached_block_ = 0;
  std::vector<BlockKey> cached_keys_;  // A part of the key table.
  std::array<std::uint64_t, kRowListCount> row_list_offsets_{};
  FileSection row_table_;
  EventSummary summary_;
  EventBuffer buffer_;
  std::optional<ReadAhead> read_ahead_;
};

}  // namespace rankscan::replay
