// The two ends between which events move: a source with random access, and a consumer that takes them in order.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/binary/event_file.hpp"
#include "replay/input/event.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

inline constexpr std::uint64_t kMaxBatchEventCount = 16'384;  // Of EventReader::copy_batches.
inline constexpr EventRange kAllPartitions{0, UINT64_MAX};

using EventSink = std::function<void(std::span<const Event>)>;

// An EventSummary without what grows with the books.
struct EventTotals {
  std::uint64_t event_count = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t book_count = 0;
};

// The fields of an InputMetadata that identify its annotations.
struct AnnotationIdentity {
  std::uint64_t annotation_hash = 0;
  std::vector<std::string> kept_column_names;
};

struct EventSummary {
  std::uint64_t event_count = 0;
  // A hash of the events and book names. CSV files that differ only in formatting have the same fingerprint.
  std::uint64_t fingerprint = 0;
  std::vector<std::string> book_names;  // In order of first appearance.

  [[nodiscard]] EventTotals get_totals() const noexcept { return {event_count, fingerprint, book_names.size()}; }
};

// The fingerprint of generated events does not cover their book count, so an input is identified by both.
[[nodiscard]] inline std::uint64_t get_input_id(const EventTotals& totals) noexcept {
  return totals.fingerprint + totals.book_count;
}
[[nodiscard]] inline std::uint64_t get_input_id(const EventSummary& summary) noexcept {
  return get_input_id(summary.get_totals());
}

// For an input that is opened more than once. Throws an InputError that calls it `name` unless it still has `input_id`.
void check_same_input(std::string_view name, const EventTotals& totals, std::uint64_t input_id);

// The events that one rank is going to read, step by step.
struct ReadPlan {
  Partition partition;
  std::uint64_t rank = 0;
  std::uint64_t host_count = 1;  // Only a hint of which ranks share a page cache.
};

// Not thread-safe. Throws InputError for missing or corrupt data, and std::system_error if a file cannot be read.
class EventReader {
 public:
  EventReader() = default;
  EventReader(const EventReader&) = delete;
  EventReader& operator=(const EventReader&) = delete;
  virtual ~EventReader() = default;

  // The first call may have to decode the names of all books, which get_totals() avoids.
  [[nodiscard]] virtual const EventSummary& get_summary() const = 0;
  [[nodiscard]] virtual EventTotals get_totals() const { return get_summary().get_totals(); }
  // The step count for which the events are arranged, if any.
  [[nodiscard]] virtual std::optional<std::uint64_t> get_stored_step_count() const noexcept { return std::nullopt; }

  // Returns the events at the start of `range`: at least one, valid until the next call. Throws std::out_of_range if
  // `range` is empty or ends after the last event.
  [[nodiscard]] std::span<const Event> read_events(EventRange range);

  // Reads all events, if only the fingerprint can show that some are from another file.
  virtual void check_fingerprint() {}

  // `range` must be within the events. Generated events and format versions 1 to 7 have no annotations.
  [[nodiscard]] virtual EventAnnotations read_annotations(EventRange /*range*/) { return {}; }
  [[nodiscard]] InputMetadata read_metadata() const;
  [[nodiscard]] virtual AnnotationIdentity read_annotation_identity() const;

  // Reads ahead of the events of `plan` from now on.
  virtual void prepare_reads(const ReadPlan& /*plan*/) {}
  // A hint: the next reads are of all of `range`, in order. Of stored partitions, they are only of `partitions`.
  virtual void select_events(EventRange /*range*/, EventRange /*partitions*/) {}

  void copy_events(EventRange range, const EventSink& sink);
  // Also passes their annotations. If `filter` is set, it omits the batches without an event that passes it.
  void copy_batches(EventRange range, const BatchSink& sink, const EventFilter& filter = {});

 private:
  void copy_selected_events(EventRange range, const EventSink& sink);
  [[nodiscard]] virtual std::span<const Event> read_valid_range(EventRange range) = 0;
  [[nodiscard]] virtual const StoredMetadata* get_stored_metadata() const noexcept { return nullptr; }
};

}  // namespace rankscan::replay
