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

// The first byte of the annotations, together with kKeptColumnFactor times the number of kept columns.
constexpr std::uint64_t kHasSourceRows = 1;
constexpr std::uint64_t kHasTimes = 2;
constexpr std::uint64_t kKeptColumnFactor = 4;

bool are_all_zero(std::span<const std::int64_t> values) {
  return std::reduce(values.begin(), values.end(), std::int64_t{0}, std::bit_or()) == 0;
}

// Trades have their own columns, because another event's quantity and price have other magnitudes.
class EventGroups {
 public:
  EventGroups(IntegerView codes, std::size_t row_count) {
    constexpr std::int64_t kDeclaredFeeCode = get_event_code({.fee_kind = FeeKind::kDeclared});
    for (std::size_t row = 0; row < row_count; ++row) {
      const bool is_trade = codes[row] == 0 || codes[row] > kLastKindCode;
      const std::array is_member{is_trade, !is_trade, codes[row] == kDeclaredFeeCode};
      for (std::size_t group = 0; group < is_member.size(); ++group) {
        rows_[group][counts_[group]] = static_cast<std::uint8_t>(row);
        counts_[group] += static_cast<std::size_t>(is_member[group]);
      }
    }
  }

  // Calls visit(rows, field) for each column, in the stored order.
  template <typename Field, typename Visitor>
  void visit_columns(Field quantity, Field price, Field declared_fee, const Visitor& visit) const {
    for (std::size_t group = 0; group < 2; ++group) {
      visit(std::span(rows_[group]).first(counts_[group]), quantity);
      visit(std::span(rows_[group]).first(counts_[group]), price);
    }
    visit(std::span(rows_[2]).first(counts_[2]), declared_fee);
  }

 private:
  std::array<std::array<std::uint8_t, kMaxRunEventCount>, 3> rows_;  // Trades, other events, and declared fees.
  std::array<std::size_t, 3> counts_{};
};

// One column of a run, as PackedWriter::write_column takes it.
struct RunColumn {
  std::span<const std::int64_t> values;
  unsigned exponent = 0;

  [[nodiscard]] IntegerView get_view() const noexcept { return {values.data(), values.size() == 1}; }
  void write_values(PackedWriter& writer) const { writer.write_column(values, exponent); }
  void write_differences(std::size_t row_count, PackedWriter& writer) const {
    if (values.size() == row_count) return writer.write_differences(values);
    writer.write_differences(std::array{values[0], values[0]});
  }
};

RunColumn select_rows(const IntegerColumn& column, EventRange rows) {
  return {column.get_view().select_rows(rows), column.exponent};
}

// Copies fields of the rows of one run. Each result is valid until the buffer is destroyed.
template <std::size_t kColumnCount>
class ColumnBuffer {
 public:
  explicit ColumnBuffer(EventRange rows) : rows_(rows) {}

  template <typename Rows, typename Getter>
  RunColumn gather_column(const Rows& all_rows, const Getter& get_value) {
    const auto values = std::span(columns_[column_count_++]).first(rows_.end - rows_.begin);
    const auto* row = all_rows.data() + rows_.begin;
    for (std::int64_t& value : values) value = static_cast<std::int64_t>(std::invoke(get_value, *row++));
    return {values};
  }

 private:
  EventRange rows_;
  std::size_t column_count_ = 0;
  std::array<std::array<std::int64_t, kMaxRunEventCount>, kColumnCount> columns_;  // Not initialized.
};

// `get_declared_fees` returns a RunColumn.
template <typename Function>
void write_event_columns(std::size_t row_count, RunColumn codes, RunColumn books, RunColumn quantities,
                         RunColumn prices, const Function& get_declared_fees, PackedWriter& writer) {
  codes.write_values(writer);
  books.write_values(writer);
  if (are_all_zero(codes.values)) {
    quantities.write_values(writer);
    return prices.write_values(writer);
  }
  const auto write_group = [&](std::span<const std::uint8_t> rows, RunColumn column) {
    if (rows.size() == row_count) return column.write_values(writer);
    PackedValues values;  // Not initialized.
    std::ranges::transform(rows, values.begin(), [view = column.get_view()](std::size_t row) { return view[row]; });
    writer.write_column(std::span(values).first(rows.size()), column.exponent);
  };
  EventGroups(codes.get_view(), row_count).visit_columns(quantities, prices, get_declared_fees(), write_group);
}

void write_events(std::span<const Event> events, EventRange rows, PackedWriter& writer) {
  if (events.empty()) return;
  ColumnBuffer<5> buffer(rows);
  const auto get_code = [](const Event& event) {
    RANKSCAN_ASSERT(event.fee_kind == FeeKind::kComputed || event.kind == EventKind::kTrade);
    return get_event_code(event);
  };
  write_event_columns(
      rows.end - rows.begin, buffer.gather_column(events, get_code), buffer.gather_column(events, &Event::book),
      buffer.gather_column(events, &Event::quantity), buffer.gather_column(events, &Event::price),
      [&] { return buffer.gather_column(events, &Event::declared_fee); }, writer);
}

void write_events(const EventColumns& columns, EventRange rows, PackedWriter& writer) {
  write_event_columns(
      rows.end - rows.begin, select_rows(columns.codes, rows), select_rows(columns.books, rows),
      select_rows(columns.quantities, rows), select_rows(columns.prices, rows),
      [&] { return select_rows(columns.declared_fees, rows); }, writer);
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

// Those that are absent have no values.
struct AnnotationColumns {
  RunColumn file_indices{}, lines{}, time_formats{}, precisions{}, nanoseconds{};
};

template <typename Texts>
void write_annotation_columns(const AnnotationColumns& columns, const Texts& keys,
                              const std::vector<Texts>& kept_columns, EventRange rows, PackedWriter& writer) {
  const std::uint64_t header = (columns.lines.values.empty() ? 0 : kHasSourceRows) +
                               (columns.nanoseconds.values.empty() ? 0 : kHasTimes) +
                               kKeptColumnFactor * kept_columns.size();
  if (header == 0 && keys.empty()) return;
  writer.write_varint(header);
  if ((header & kHasSourceRows) != 0) {
    columns.file_indices.write_values(writer);
    columns.lines.write_differences(rows.end - rows.begin, writer);
  }
  if ((header & kHasTimes) != 0) {
    columns.time_formats.write_values(writer);
    columns.precisions.write_values(writer);
    columns.nanoseconds.write_differences(rows.end - rows.begin, writer);
  }
  write_texts(keys, rows, writer);
  for (const Texts& column : kept_columns) write_texts(column, rows, writer);
}

void write_annotations(const EventAnnotations& annotations, EventRange rows, PackedWriter& writer) {
  ColumnBuffer<5> buffer(rows);
  AnnotationColumns columns;
  if (!annotations.source_rows.empty()) {
    columns.file_indices = buffer.gather_column(annotations.source_rows, &SourceRow::file_index);
    columns.lines = buffer.gather_column(annotations.source_rows, &SourceRow::line);
  }
  if (!annotations.times.empty()) {
    columns.time_formats = buffer.gather_column(annotations.times, get_time_format);
    columns.precisions = buffer.gather_column(annotations.times, &EventTime::precision_ns);
    columns.nanoseconds = buffer.gather_column(annotations.times, &EventTime::nanoseconds);
  }
  write_annotation_columns(columns, annotations.keys, annotations.kept_columns, rows, writer);
}

void write_annotations(const EventColumns& annotations, EventRange rows, PackedWriter& writer) {
  AnnotationColumns columns{select_rows(annotations.file_indices, rows), select_rows(annotations.lines, rows)};
  if (annotations.has_times) {
    columns.time_formats = select_rows(annotations.time_formats, rows);
    columns.precisions = select_rows(annotations.precisions, rows);
    columns.nanoseconds = select_rows(annotations.nanoseconds, rows);
  }
  write_annotation_columns(columns, annotations.keys, annotations.kept_columns, rows, writer);
}

template <typename Events, typename Annotations>
void write_runs(const Events& events, const Annotations& annotations, EventRange rows, std::vector<std::byte>& bytes) {
  PackedWriter writer(bytes);
  while (rows.begin < rows.end) {
    const std::size_t event_count = std::min(rows.end - rows.begin, kMaxRunEventCount);
    const std::size_t event_offset = writer.get_size();
    write_events(events, {rows.begin, rows.begin + event_count}, writer);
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

void append_event_run(const EventColumns& columns, EventRange rows, std::vector<std::byte>& bytes) {
  write_runs(columns, columns, rows, bytes);
}

void append_event_run(std::span<const Event> events, std::vector<std::byte>& bytes) {
  write_runs(events, EventAnnotations(), {0, events.size()}, bytes);
}

void append_annotation_run(const EventAnnotations& annotations, EventRange rows, std::vector<std::byte>& bytes) {
  write_runs(std::span<const Event>(), annotations, rows, bytes);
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
    events[row] = {.book = static_cast<std::uint32_t>(values[row])};
    assign_event_code(codes[row], events[row]);
  }
  const auto read_group = [&](std::span<const std::uint8_t> rows, std::int64_t Event::*field) {
    reader.read_column(std::span(values).first(rows.size()));
    for (std::size_t index = 0; index < rows.size(); ++index) events[rows[index]].*field = values[index];
  };
  EventGroups({codes.data(), false}, event_count_)
      .visit_columns(&Event::quantity, &Event::price, &Event::declared_fee, read_group);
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
  for (std::size_t row = 0; row < times.size(); ++row) {
    assign_time_format(values[row], times[row]);
    if (times[row].base > kLastTimeBase) PackedReader::throw_malformed();
  }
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
