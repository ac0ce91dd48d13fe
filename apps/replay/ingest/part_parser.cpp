#include "replay/ingest/part_parser.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "replay/hash.hpp"
#include "replay/ingest/stored_source.hpp"
#include "replay/input/event_set_reader.hpp"

namespace rankscan::replay {
namespace {

void read_stored_rows(const StoredFile& stored, EventReader& reader, const FileRange& range, const RowBatchSink& sink) {
  std::vector<std::string> book_names = stored.description.metadata.book_names;
  std::vector<Currency> currencies(book_names.size());  // By book. A cancellation is compared with them.
  std::ranges::transform(stored.description.metadata.books, currencies.begin(),
                         [](const BookMetadata& book) { return parse_currency(book.currency).value_or(Currency()); });
  const bool has_currencies = !std::ranges::all_of(currencies, &Currency::empty);
  reader.copy_batches({range.begin, range.end}, [&](EventBatch batch) {
    EventAnnotations& annotations = batch.annotations;
    RowBatch rows;
    rows.new_book_names = std::exchange(book_names, {});
    rows.actions.assign(batch.events.size(), RowAction::kBook);
    rows.events = std::move(batch.events);
    if (has_currencies) {
      for (const Event& event : rows.events) rows.currencies.push_back(currencies[event.book]);
    }
    rows.keys = std::move(annotations.keys);
    rows.times = std::move(annotations.times);
    rows.kept_columns.resize(stored.kept_column_count);
    const std::size_t column_count = std::min(annotations.kept_columns.size(), stored.kept_indices.size());
    for (std::size_t column = 0; column < column_count; ++column) {
      rows.kept_columns[stored.kept_indices[column]] = std::move(annotations.kept_columns[column]);
    }
    sink(rows, annotations.source_rows);
  });
}

PartSummary parse_stored_part(const PlannedFile& file, const StoredFile& stored, const Part& part, TradeSource& source,
                              const RowBatchSink& sink) {
  try {
    StoredSource stored_source(source, file.input.get_data_path());
    const std::string description = encode_input_description(stored_source.describe_input());
    if (hash_bytes(std::as_bytes(std::span(description))) == stored.description_hash) {
      read_stored_rows(stored, stored_source.get_reader(), part.range, sink);
      return {};
    }
  } catch (const InputError& error) {
    return {.error = fmt::format("{}: {}", file.input.path, error.what())};
  }
  throw_changed_file(file.input.path);
}

}  // namespace

PartSummary parse_part(const PlannedFile& file, const Part& part, const Schema& schema, const ReaderOptions& options,
                       const RowBatchSink& sink, InputObserver observe_input) {
  // An error may depend on the other hosts, so it must not enter the summary, which is stored.
  if (file.stored && file.stored->events) {
    EventSetReader reader(file.stored->events);
    read_stored_rows(*file.stored, reader, part.range, sink);
    return {};
  }
  TradeSource source(file.input, schema, is_stored_format, std::move(observe_input));
  if (source.get_kind() != (file.stored ? SourceKind::kOtherFormat : SourceKind::kRows)) {
    throw_changed_file(file.input.path);
  }
  if (file.stored) return parse_stored_part(file, *file.stored, part, source, sink);
  TradeParser parser(schema, options);
  const BatchHandlers handlers{.consume_batch = [&](RowBatch& batch) { sink(batch, {}); }};
  if (part.is_speculative()) return {.end_state = parser.try_parse_range(source, 0, part.range, handlers)};
  try {
    csv::ParseState state =
        parser.parse_range(source, 0, part.range, part.start_state.value_or(source.make_initial_state()), handlers);
    if (!part.is_last) return {.end_state = std::move(state)};
    source.check_file_end(state);
    return {.file = std::move(state.summary)};
  } catch (const InputError& error) {
    return {.error = error.what()};
  }
}

}  // namespace rankscan::replay
