#include "replay/input/binary/event_run.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/assert.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/binary/packed_column.hpp"
#include "replay/input/binary/packed_text.hpp"

namespace rankscan::replay {
namespace {

static_assert(kMaxRunEventCount <= kMaxPackedValueCount);

// The codes after those of EventKind are trades with the other values of FeeKind.
constexpr unsigned kLastKindCode = static_cast<unsigned>(kLastEventKind);
constexpr unsigned kLastEventCode = kLastKindCode + static_cast<unsigned>(kLastFeeKind);

// The first byte of the annotations, together with kKeptColumnFactor times the number of kept columns.
constexpr std::uint64_t kHasSourceRows = 1;
constexpr std::uint64_t kHasTimes = 2;
constexpr std::uint64_t kKeptColumnFactor = 4;

template <typename Row, typename Getter>
std::span<std::int64_t> gather_values(std::span<const Row> rows, PackedValues& values, const Getter& get_value) {
  for (std::size_t index = 0; index < rows.size(); ++index) {
    values[index] = static_cast<std::int64_t>(std::invoke(get_value, rows[index]));
  }
  return std::span(values).first(rows.size());
}

bool are_all_zero(std::span<const std::int64_t> values) {
  return std::reduce(values.begin(), values.end(), std::int64_t{0}, std::bit_or()) == 0;
}

// Trades have their own columns, because another event's quantity and price have other magnitudes.
class EventGroups {
 public:
  explicit EventGroups(std::span<const Event> events) {
    for (std::size_t row = 0; row < events.size(); ++row) {
      const std::array is_member{events[row].kind == EventKind::kTrade, events[row].kind != EventKind::kTrade,
                                 events[row].fee_kind == FeeKind::kDeclared};
      for (std::size_t group = 0; group < is_member.size(); ++group) {
        rows_[group][counts_[group]] = static_cast<std::uint8_t>(row);
        counts_[group] += static_cast<std::size_t>(is_member[group]);
      }
    }
  }

  // Calls visit(rows, field) for each column, in the stored order.
  template <typename Visitor>
  void visit_columns(const Visitor& visit) const {
    for (std::size_t group = 0; group < 2; ++group) {
      visit(std::span(rows_[group]).first(counts_[group]), &Event::quantity);
      visit(std::span(rows_[group]).first(counts_[group]), &Event::price);
    }
    visit(std::span(rows_[2]).first(counts_[2]), &Event::declared_fee);
  }

 private:
  std::array<std::array<std::uint8_t, kMaxRunEventCount>, 3> rows_;  // Trades, other events, and declared fees.
  std::array<std::size_t, 3> counts_{};
};

unsigned get_event_code(const Event& event) {
  if (event.fee_kind == FeeKind::kComputed) return static_cast<unsigned>(event.kind);
  RANKSCAN_ASSERT(event.kind == EventKind::kTrade);
  return kLastKindCode + static_cast<unsigned>(event.fee_kind);
}

void write_events(std::span<const Event> events, PackedWriter& writer) {
  PackedValues values;  // Not initialized.
  const bool has_only_plain_trades = are_all_zero(gather_values(events, values, get_event_code));
  writer.write_column(std::span(values).first(events.size()));
  writer.write_column(gather_values(events, values, &Event::book));
  if (has_only_plain_trades) {
    writer.write_column(gather_values(events, values, &Event::quantity));
    return writer.write_column(gather_values(events, values, &Event::price));
  }
  EventGroups(events).visit_columns([&](std::span<const std::uint8_t> rows, std::int64_t Event::*field) {
    writer.write_column(gather_values(rows, values, [&](std::size_t row) { return events[row].*field; }));
  });
}

// What the general case reads if all events are trades with a computed fee.
void read_plain_trades(PackedReader& reader, const PackedValues& books, std::size_t book_count,
                       std::span<Event> events) {
  PackedValues quantities;  // Not initialized, like the next.
  PackedValues prices;
  reader.read_column(std::span(quantities).first(events.size()));
  reader.read_column(std::span(prices).first(events.size()));
  reader.check_end();
  for (std::size_t row = 0; row < events.size(); ++row) {
    if (static_cast<std::size_t>(books[row]) >= book_count || quantities[row] == INT64_MIN ||
        prices[row] == INT64_MIN) {
      PackedReader::throw_malformed();
    }
    events[row] = {quantities[row], prices[row], static_cast<std::uint32_t>(books[row])};
  }
}

std::uint64_t pack_time_format(const EventTime& time) {
  return static_cast<std::uint64_t>(time.base) | std::uint64_t{time.date_layouts} << 3U |
         std::uint64_t{static_cast<std::uint16_t>(time.zone_minutes)} << 11U | std::uint64_t{time.zone_hash} << 27U;
}

void unpack_time_format(std::uint64_t format, EventTime& time) {
  time.base = static_cast<TimeBase>(format & 7U);
  if (time.base > kLastTimeBase) PackedReader::throw_malformed();
  time.date_layouts = static_cast<std::uint8_t>(format >> 3U);
  time.zone_minutes = static_cast<std::int16_t>(format >> 11U);
  time.zone_hash = static_cast<std::uint16_t>(format >> 27U);
}

void write_annotations(const EventAnnotations& annotations, EventRange rows, PackedWriter& writer) {
  const std::uint64_t header = (annotations.source_rows.empty() ? 0 : kHasSourceRows) +
                               (annotations.times.empty() ? 0 : kHasTimes) +
                               kKeptColumnFactor * annotations.kept_columns.size();
  if (header == 0 && annotations.keys.empty()) return;
  writer.write_varint(header);
  PackedValues values;  // Not initialized.
  if (!annotations.source_rows.empty()) {
    const auto source_rows = std::span(annotations.source_rows).subspan(rows.begin, rows.end - rows.begin);
    writer.write_column(gather_values(source_rows, values, &SourceRow::file_index));
    writer.write_differences(gather_values(source_rows, values, &SourceRow::line));
  }
  if (!annotations.times.empty()) {
    const auto times = std::span(annotations.times).subspan(rows.begin, rows.end - rows.begin);
    writer.write_column(gather_values(times, values, pack_time_format));
    writer.write_column(gather_values(times, values, &EventTime::precision_ns));
    writer.write_differences(gather_values(times, values, &EventTime::nanoseconds));
  }
  write_texts(annotations.keys, rows, writer);
  for (const TextColumn& column : annotations.kept_columns) write_texts(column, rows, writer);
}

void write_runs(std::span<const Event> events, const EventAnnotations& annotations, EventRange rows,
                std::vector<std::byte>& bytes) {
  PackedWriter writer(bytes);
  while (rows.begin < rows.end) {
    const std::size_t event_count = std::min(rows.end - rows.begin, kMaxRunEventCount);
    const std::size_t event_offset = writer.get_size();
    if (!events.empty()) write_events(events.subspan(rows.begin, event_count), writer);
    const std::size_t annotation_offset = writer.get_size();
    write_annotations(annotations, {rows.begin, rows.begin + event_count}, writer);
    const std::size_t end_offset = writer.get_size();
    writer.write_varint(event_count - 1);
    writer.write_varint(annotation_offset - event_offset);
    writer.write_varint(end_offset - annotation_offset);
    writer.move_tail(event_offset, end_offset);
    rows.begin += event_count;
  }
}

// Returns the new rows of a column that has `row_count` rows or none. They have default values.
template <typename Row>
std::span<Row> extend_column(std::vector<Row>& column, std::size_t row_count, std::size_t added_count, bool is_stored) {
  if (is_stored || !column.empty()) column.resize(row_count + added_count);
  return std::span(column).last(is_stored ? added_count : 0);
}

}  // namespace

void append_event_run(const EventBatch& batch, EventRange rows, std::vector<std::byte>& bytes) {
  write_runs(batch.events, batch.annotations, rows, bytes);
}

void append_event_run(std::span<const Event> events, std::vector<std::byte>& bytes) {
  write_runs(events, {}, {0, events.size()}, bytes);
}

void append_annotation_run(const EventAnnotations& annotations, EventRange rows, std::vector<std::byte>& bytes) {
  write_runs({}, annotations, rows, bytes);
}

EventRun EventRun::take_run(Bytes& bytes) {
  PackedReader reader(bytes);
  EventRun run;
  run.event_count_ = reader.read_varint(kMaxRunEventCount - 1) + 1;
  const std::uint64_t event_bytes = reader.read_varint();
  const std::uint64_t annotation_bytes = reader.read_varint();
  run.events_ = reader.read_bytes(event_bytes);
  run.annotations_ = reader.read_bytes(annotation_bytes);
  run.bytes_ = bytes.first(bytes.size() - reader.get_remaining_bytes().size());
  bytes = reader.get_remaining_bytes();
  return run;
}

std::span<Event> EventRun::decode_events(std::size_t book_count, std::span<Event> events) const {
  RANKSCAN_ASSERT(events.size() >= event_count_);
  events = events.first(event_count_);
  PackedReader reader(events_);
  PackedValues codes;  // Not initialized, like the next.
  PackedValues values;
  reader.read_column(std::span(codes).first(event_count_), kLastEventCode);
  reader.read_column(std::span(values).first(event_count_), UINT32_MAX);
  if (are_all_zero(std::span(codes).first(event_count_))) {
    read_plain_trades(reader, values, book_count, events);
    return events;
  }
  for (std::size_t row = 0; row < event_count_; ++row) {
    const bool has_fee = codes[row] > kLastKindCode;
    events[row] = {.book = static_cast<std::uint32_t>(values[row]),
                   .kind = static_cast<EventKind>(has_fee ? 0 : codes[row]),
                   .fee_kind = static_cast<FeeKind>(has_fee ? codes[row] - kLastKindCode : 0)};
  }
  EventGroups(events).visit_columns([&](std::span<const std::uint8_t> rows, std::int64_t Event::*field) {
    reader.read_column(std::span(values).first(rows.size()));
    for (std::size_t index = 0; index < rows.size(); ++index) events[rows[index]].*field = values[index];
  });
  reader.check_end();
  for (const Event& event : events) {
    if (!is_valid_event(event, book_count)) PackedReader::throw_malformed();
  }
  return events;
}

[[gnu::hot]] bool EventRun::view_trades(PackedTrades& trades, std::vector<std::byte>& padded_copy) const {
  PackedReader reader(events_);
  if (annotations_.size() < kPackedPaddingBytes) {
    padded_copy.resize(std::max(padded_copy.size(), events_.size() + kPackedPaddingBytes));
    std::ranges::copy(events_, padded_copy.begin());
    reader = PackedReader(std::span(padded_copy).first(events_.size()));
  }
  const PackedColumn codes = reader.view_column(event_count_);
  const bool has_declared_fees = codes.base == kLastKindCode + static_cast<unsigned>(FeeKind::kDeclared);
  if (codes.width != 0 || codes.exponent != 0 || (codes.base != 0 && !has_declared_fees)) return false;
  trades.trade_count = event_count_;
  trades.books = reader.view_column(event_count_);
  trades.quantities = reader.view_column(event_count_);
  trades.prices = reader.view_column(event_count_);
  trades.declared_fees.reset();
  if (has_declared_fees) trades.declared_fees = reader.view_column(event_count_);
  reader.check_end();
  return true;
}

void EventRun::decode_annotations(EventAnnotations& target, std::size_t target_row_count) const {
  if (annotations_.empty()) return append_annotations(target, target_row_count, {}, {0, event_count_});
  PackedReader reader(annotations_);
  const std::uint64_t header = reader.read_varint(kKeptColumnFactor * annotations_.size());
  PackedValues values;  // Not initialized.
  const auto rows = extend_column(target.source_rows, target_row_count, event_count_, (header & kHasSourceRows) != 0);
  reader.read_column(std::span(values).first(rows.size()), UINT32_MAX);
  for (std::size_t row = 0; row < rows.size(); ++row) rows[row].file_index = static_cast<std::uint32_t>(values[row]);
  reader.read_differences(std::span(values).first(rows.size()));
  for (std::size_t row = 0; row < rows.size(); ++row) rows[row].line = static_cast<std::uint64_t>(values[row]);

  const auto times = extend_column(target.times, target_row_count, event_count_, (header & kHasTimes) != 0);
  reader.read_column(std::span(values).first(times.size()));
  for (std::size_t row = 0; row < times.size(); ++row) unpack_time_format(values[row], times[row]);
  reader.read_column(std::span(values).first(times.size()));
  for (std::size_t row = 0; row < times.size(); ++row) times[row].precision_ns = values[row];
  reader.read_differences(std::span(values).first(times.size()));
  for (std::size_t row = 0; row < times.size(); ++row) times[row].nanoseconds = values[row];

  read_texts(reader, event_count_, target.keys, target_row_count);
  const std::size_t stored_column_count = header / kKeptColumnFactor;
  if (target.kept_columns.size() < stored_column_count) target.kept_columns.resize(stored_column_count);
  for (std::size_t index = 0; index < target.kept_columns.size(); ++index) {
    TextColumn& column = target.kept_columns[index];
    if (index < stored_column_count) read_texts(reader, event_count_, column, target_row_count);
    while (!column.empty() && column.size() < target_row_count + event_count_) column.push_back({});
  }
  reader.check_end();
}

void EventRun::decode_rows(std::size_t book_count, EventBatch& batch) const {
  const std::size_t row_count = batch.events.size();
  batch.events.resize(row_count + event_count_);
  decode_events(book_count, std::span(batch.events).subspan(row_count));
  decode_annotations(batch.annotations, row_count);
}

}  // namespace rankscan::replay
