#include "replay/input/event_columns.hpp"

#include <utility>

namespace rankscan::replay {
namespace {

TextColumn take_texts(TextValues& values) {
  values.join_texts();
  return std::exchange(values.texts, {});
}

}  // namespace

void EventColumns::set_event(std::size_t row, const Event& event) {
  codes.set_value(row_count, row, get_event_code(event));
  books.set_value(row_count, row, event.book);
  quantities.set_value(row_count, row, event.quantity);
  prices.set_value(row_count, row, event.price);
  declared_fees.set_value(row_count, row, event.declared_fee);
}

EventBatch EventColumns::take_batch() {
  EventBatch batch{first_index, std::vector<Event>(row_count)};
  EventAnnotations& annotations = batch.annotations;
  annotations.source_rows.resize(row_count);
  annotations.times.resize(has_times ? row_count : 0);
  const EventView events = get_events();
  for (std::size_t row = 0; row < row_count; ++row) {
    batch.events[row] = events[row];
    annotations.source_rows[row] = {static_cast<std::uint32_t>(file_indices.get_view()[row]),
                                    static_cast<std::uint64_t>(lines.get_view()[row])};
    if (has_times) annotations.times[row] = get_time(row);
  }
  annotations.keys = take_texts(keys);
  for (TextValues& column : kept_columns) annotations.kept_columns.push_back(take_texts(column));
  return batch;
}

}  // namespace rankscan::replay
