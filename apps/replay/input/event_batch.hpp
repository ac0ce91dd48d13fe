// The final events of an input on their way to a writer, and what the input states about them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "replay/input/binary/block_list.hpp"
#include "replay/input/event.hpp"
#include "replay/input/event_time.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

// A sequence of strings in one allocation, of less than 4 GiB.
class TextColumn {
 public:
  void push_back(std::string_view value) {
    if (value.size() > UINT32_MAX - bytes_.size()) throw_too_long();
    bytes_.append(value);
    end_offsets_.push_back(static_cast<std::uint32_t>(bytes_.size()));
  }
  // Appends the values bytes[offsets[i], offsets[i + 1]).
  void append_values(std::string_view bytes, std::span<const std::uint32_t> offsets) {
    bytes = bytes.substr(offsets.front(), offsets.back() - offsets.front());
    if (bytes.size() > UINT32_MAX - bytes_.size()) throw_too_long();
    const std::uint32_t shift = static_cast<std::uint32_t>(bytes_.size()) - offsets.front();
    bytes_.append(bytes);
    const auto first = end_offsets_.insert(end_offsets_.end(), offsets.begin() + 1, offsets.end());
    for (std::uint32_t& offset : std::span(first, end_offsets_.end())) offset += shift;
  }
  [[nodiscard]] std::string_view operator[](std::size_t index) const noexcept {
    const std::uint32_t begin = index == 0 ? 0 : end_offsets_[index - 1];
    return {bytes_.data() + begin, end_offsets_[index] - begin};
  }
  [[nodiscard]] std::size_t size() const noexcept { return end_offsets_.size(); }
  [[nodiscard]] bool empty() const noexcept { return end_offsets_.empty(); }
  [[nodiscard]] std::string_view get_bytes() const noexcept { return bytes_; }
  [[nodiscard]] const std::vector<std::uint32_t>& get_end_offsets() const noexcept { return end_offsets_; }
  void reserve(std::size_t value_count, std::size_t byte_count) {
    end_offsets_.reserve(value_count);
    bytes_.reserve(byte_count);
  }
  // Keeps the capacity.
  void clear() noexcept {
    bytes_.clear();
    end_offsets_.clear();
  }

  friend bool operator==(const TextColumn&, const TextColumn&) = default;

 private:
  [[noreturn]] static void throw_too_long();

  std::string bytes_;
  std::vector<std::uint32_t> end_offsets_;
};

struct SourceRow {
  std::uint32_t file_index = 0;  // Into InputMetadata::source_files.
  std::uint64_t line = 0;        // From 1, or 0 if the event has no source row.

  static auto get_fields(auto& self) { return std::tie(self.file_index, self.line); }
  friend bool operator==(const SourceRow&, const SourceRow&) = default;
};

// What the rows of consecutive events state apart from the events. No result depends on it. Each column has one value
// for each event, or none if all its values are the default one.
struct EventAnnotations {
  std::vector<SourceRow> source_rows;
  std::vector<EventTime> times;
  TextColumn keys;
  std::vector<TextColumn> kept_columns;  // As InputMetadata::kept_column_names. Trailing ones may be omitted.

  friend bool operator==(const EventAnnotations&, const EventAnnotations&) = default;
};

struct EventBatch {
  std::uint64_t first_index = 0;  // Of events[0] in the whole input.
  std::vector<Event> events;
  EventAnnotations annotations{};
};

// Appends the `rows` of `source` to `target`, which has `target_row_count` rows.
void append_annotations(EventAnnotations& target, std::size_t target_row_count, const EventAnnotations& source,
                        EventRange rows);
void append_rows(EventBatch& target, const EventBatch& source, EventRange rows);

// Takes batches of any size in ascending order, one call at a time, from any thread. It encodes them on its own
// threads, so a later call may throw the error of an earlier batch.
using BatchSink = std::function<void(EventBatch)>;

// Returns whether any of the events is of interest.
using EventFilter = std::function<bool(std::span<const Event>)>;

struct BookMetadata {
  std::string currency;  // Empty if no row states it.
  // Of those events of the book that have a time.
  EventTime first_time{};
  EventTime last_time{};
  EventTime last_position_event_time{};  // As in BookRow.
  std::uint64_t last_event_hash = 0;     // Likewise.

  [[nodiscard]] bool has_valid_times() const noexcept {
    return first_time.base <= kLastTimeBase && last_time.base <= kLastTimeBase &&
           last_position_event_time.base <= kLastTimeBase;
  }
  static auto get_fields(auto& self) {
    return std::tie(self.currency, self.first_time, self.last_time, self.last_position_event_time,
                    self.last_event_hash);
  }
  friend bool operator==(const BookMetadata&, const BookMetadata&) = default;
};

// What is known of an input once all its events have been produced.
struct InputMetadata {
  std::vector<std::string> book_names;  // In order of first appearance.
  std::vector<BookMetadata> books{};    // By book. Books beyond its end have the default value.
  std::vector<std::string> source_files{};
  std::vector<std::string> key_column_names{};
  std::vector<std::string> kept_column_names{};
  // The state of the checks that also need other input or the opening books, by a name that its producer chooses. The
  // writers store it as opaque blocks in every copy of the input.
  std::map<std::string, BlockList> attachments{};
  // Set if the events and names are those of one stored input. A writer keeps its fingerprint, whichever release has
  // computed that.
  std::optional<std::uint64_t> stored_fingerprint{};
  std::uint64_t annotation_hash = 0;  // The sum of hash_annotations over all events. A writer computes it.
};

// Passes all events of an input to the sink.
using BatchProducer = std::function<InputMetadata(const BatchSink&)>;

}  // namespace rankscan::replay
