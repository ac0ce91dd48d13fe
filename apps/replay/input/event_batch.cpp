#include "replay/input/event_batch.hpp"

#include <algorithm>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

template <typename Value>
void append_values(std::vector<Value>& target, const std::vector<Value>& source, EventRange rows) {
  target.insert(target.end(), source.begin() + rows.begin, source.begin() + rows.end);
}

void append_values(TextColumn& target, const TextColumn& source, EventRange rows) {
  for (std::size_t row = rows.begin; row < rows.end; ++row) target.push_back(source[row]);
}

template <typename Column>
void pad_column(Column& column, std::size_t row_count) {
  while (column.size() < row_count) column.push_back({});
}

template <typename Column>
void append_column(Column& target, std::size_t target_row_count, const Column& source, EventRange rows) {
  if (!source.empty()) {
    pad_column(target, target_row_count);
    append_values(target, source, rows);
  } else if (!target.empty()) {
    pad_column(target, target_row_count + (rows.end - rows.begin));
  }
}

}  // namespace

void TextColumn::throw_too_long() { throw InputError("the values of one column in a batch of rows exceed 4 GiB"); }

void append_annotations(EventAnnotations& target, std::size_t target_row_count, const EventAnnotations& source,
                        EventRange rows) {
  append_column(target.source_rows, target_row_count, source.source_rows, rows);
  append_column(target.times, target_row_count, source.times, rows);
  append_column(target.keys, target_row_count, source.keys, rows);
  target.kept_columns.resize(std::max(target.kept_columns.size(), source.kept_columns.size()));
  const TextColumn omitted_column;
  for (std::size_t column = 0; column < target.kept_columns.size(); ++column) {
    append_column(target.kept_columns[column], target_row_count,
                  column < source.kept_columns.size() ? source.kept_columns[column] : omitted_column, rows);
  }
}

void append_rows(EventBatch& target, const EventBatch& source, EventRange rows) {
  append_annotations(target.annotations, target.events.size(), source.annotations, rows);
  append_values(target.events, source.events, rows);
}

}  // namespace rankscan::replay
