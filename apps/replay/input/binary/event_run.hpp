// Consecutive events with their annotations, as a cell of the replay's data set and a record extent store them.
// docs/reference/stored-formats.md specifies the encoding.
//
// A run is self-delimiting and depends on no other, so runs may be concatenated freely. It has no checksum.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/binary/packed_column.hpp"
#include "replay/input/event_columns.hpp"

namespace rankscan::replay {

inline constexpr std::size_t kMaxRunEventCount = 256;

// Appends the `rows` of `batch`, which index batch.events, as one run for each kMaxRunEventCount of them. The events
// are valid, and only a trade has a fee.
void append_event_run(const EventBatch& batch, EventRange rows, std::vector<std::byte>& bytes);
void append_event_run(const EventColumns& columns, EventRange rows, std::vector<std::byte>& bytes);
// Likewise for events without annotations.
void append_event_run(std::span<const Event> events, std::vector<std::byte>& bytes);
// Likewise for the `rows` of annotations alone. Only decode_annotations can read such a run.
void append_annotation_run(const EventAnnotations& annotations, EventRange rows, std::vector<std::byte>& bytes);

// A run of trades in place, whose fees are all computed or all declared. Its values have not been checked.
struct PackedTrades {
  std::size_t trade_count = 0;
  PackedColumn books;
  PackedColumn quantities;
  PackedColumn prices;
  std::optional<PackedColumn> declared_fees;
};

// A view of one encoded run. Its functions throw InputError if the bytes are malformed.
class EventRun {
 public:
  // Removes the first run from `bytes`, which is not empty and outlives the result. To visit a cell:
  //   while (!cell.empty()) { const EventRun run = EventRun::take_run(cell); ... }
  [[nodiscard]] static EventRun take_run(Bytes& bytes);

  // From 1 to kMaxRunEventCount.
  [[nodiscard]] std::size_t get_event_count() const noexcept { return event_count_; }
  // The whole run.
  [[nodiscard]] Bytes get_bytes() const noexcept { return bytes_; }

  // Fills and returns the first get_event_count() elements of `events`. Each satisfies is_valid_event.
  std::span<Event> decode_events(std::size_t book_count, std::span<Event> events) const;
  // Returns false if the run has other events. The columns can refer to `padded_copy`, which it overwrites.
  [[nodiscard]] bool view_trades(PackedTrades& trades, std::vector<std::byte>& padded_copy) const;
  // Appends the annotations to `target`, which has `target_row_count` rows, as append_annotations does.
  void decode_annotations(EventAnnotations& target, std::size_t target_row_count) const;
  // Appends both to `batch`.
  void decode_rows(std::size_t book_count, EventBatch& batch) const;

 private:
  EventRun() = default;

  Bytes bytes_;
  Bytes events_;
  Bytes annotations_;
  std::size_t event_count_ = 0;
};

}  // namespace rankscan::replay
