#include "replay/reconciliation/row_spool.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <utility>
#include <variant>

#include "replay/hash.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kFetchedBatchCount = 16;  // For one task.

// Gives a RowBatch the accessors of a PackedBatch.
struct ParsedRows {
  const RowBatch& batch;

  [[nodiscard]] const Event& get_event(std::size_t row) const noexcept { return batch.events[row]; }
  [[nodiscard]] RowAction get_action(std::size_t row) const noexcept { return batch.actions[row]; }
  [[nodiscard]] std::string_view get_key(std::size_t row) const noexcept {
    return batch.keys.empty() ? std::string_view() : batch.keys[row];
  }
  [[nodiscard]] std::span<const Amendment> get_amendments() const noexcept { return batch.amendments; }
};

}  // namespace

RowSpool::RowSpool(const Schema& schema, const ReconciliationLimits& limits, std::size_t parser_count)
    : schema_(schema),
      limits_(limits),
      has_global_keys_(schema.has_global_keys()),
      store_(limits.spill_memory_bytes),
      key_filter_(store_, limits),
      join_candidates_(make_row_index_sorter(store_, limits)),
      numbering_(schema.symbol_case),
      parsers_(parser_count) {}

void RowSpool::begin_file(std::string path, std::vector<std::string> key_names, bool may_name_owners) {
  files_.push_back({path, std::move(key_names), std::nullopt, static_cast<std::uint32_t>(source_files_.size()),
                    batches_.size(), batches_.size(), may_name_owners});
  source_files_.push_back(std::move(path));
}

void RowSpool::begin_stored_file(std::string path, const InputMetadata& metadata, InputHistory history,
                                 std::uint32_t parser_index) {
  Parser& parser = parsers_[parser_index];
  add_book_names(parser, metadata.book_names);
  parser.appended_name_count = parser.book_names.size();
  parser.books = numbering_.add_stored_books(metadata.book_names);
  begin_file(std::move(path), metadata.key_column_names);
  SpooledFile& file = files_.back();
  if (!metadata.source_files.empty()) {
    source_files_.pop_back();
    source_files_.insert(source_files_.end(), metadata.source_files.begin(), metadata.source_files.end());
  }
  for (auto& [book, book_history] : history.books) {
    book = parser.books[book];
    book_history.shift_source_files(file.first_source_file);
  }
  file.stored_history = std::move(history);
}

void RowSpool::add_book_names(Parser& parser, std::span<const std::string> names) {
  for (const std::string& name : names.subspan(parser.book_names.size() - parser.appended_name_count)) {
    parser.book_names.push_back(name);
    parser.name_hashes.push_back(hash_bytes(std::as_bytes(std::span(name))));
    parser.books.push_back(kUnnumbered);
  }
}

void RowSpool::prepare_batch(const RowBatch& batch, std::span<const SourceRow> source_rows) {
  Parser& parser = parsers_[batch.parser_index];
  for (const auto& [row, book] : std::exchange(parser.prepared_index, {}).new_books) parser.books[book] = kUnnumbered;
  add_book_names(parser, batch.new_book_names);
  parser.prepared_batch = {.row_count = static_cast<std::uint32_t>(batch.get_row_count()),
                           .parser_index = batch.parser_index};
  if (batch.get_row_count() == 0) return;
  const bool is_reversed = schema_.row_order == RowOrder::kReverse;
  parser.prepared_batch.block = pack_batch(batch, source_rows, is_reversed, store_);
  if (!is_reversed) parser.prepared_index = index_rows(ParsedRows{batch}, parser.prepared_batch);
}

template <typename Rows>
RowSpool::BatchIndex RowSpool::index_rows(const Rows& rows, SpooledBatch& batch) {
  constexpr std::uint32_t kListed = kUnnumbered - 1;
  Parser& parser = parsers_[batch.parser_index];
  BatchIndex index;
  index.key_hashes.reserve(batch.row_count + rows.get_amendments().size());
  auto next_amendment = rows.get_amendments().begin();
  for (std::uint32_t row = 0; row < batch.row_count; ++row) {
    const Event& event = rows.get_event(row);
    const std::string_view key = rows.get_key(row);
    const auto add_key_hash = [&](std::string_view text, bool is_opposite_side = false) {
      const bool is_sale = (event.quantity < 0) != is_opposite_side;
      const std::uint64_t scope = has_global_keys_ ? 0 : parser.name_hashes[event.book] + (is_sale ? 1 : 0);
      index.key_hashes.push_back({hash_bytes(std::as_bytes(std::span(text)), scope) & limits_.hash_mask, row});
    };
    if (!key.empty()) add_key_hash(key);
    batch.has_keyless_row |= key.empty();
    batch.has_other_event |= event.kind != EventKind::kTrade;
    if (rows.get_action(row) != RowAction::kBook) [[unlikely]] {
      const Amendment& amendment = *next_amendment++;
      index.amendment_rows.push_back(row);
      if (!amendment.referenced_key.empty() && amendment.referenced_key != key) add_key_hash(amendment.referenced_key);
      // The join also needs a trade with that key on the opposite side, which a negated cancellation would mean.
      if (!amendment.referenced_key.empty() && !has_global_keys_) add_key_hash(amendment.referenced_key, true);
      if (!amendment.has_book) continue;
    }
    if (parser.books[event.book] == kUnnumbered) [[unlikely]] {
      parser.books[event.book] = kListed;
      index.new_books.emplace_back(row, event.book);
    }
  }
  return index;
}

void RowSpool::append_batch(const RowBatch& batch) {
  Parser& parser = parsers_[batch.parser_index];
  parser.appended_name_count = parser.book_names.size();
  SpooledBatch& prepared = parser.prepared_batch;
  if (prepared.row_count == 0) return;
  prepared.first_line = batch.first_line;
  prepared.file_index = static_cast<std::uint32_t>(files_.size() - 1);
  if (schema_.row_order == RowOrder::kReverse) {
    reversed_batches_.push_back(prepared);
  } else {
    number_rows(prepared, std::exchange(parser.prepared_index, {}));
  }
}

void RowSpool::number_rows(SpooledBatch batch, BatchIndex index) {
  Parser& parser = parsers_[batch.parser_index];
  std::string error_message;
  for (const auto& [row, book] : index.new_books) {
    try {
      parser.books[book] = numbering_.find_or_add_book(parser.book_names[book]);
    } catch (const InputError& error) {
      error_message = fmt::format("{}: {}", describe_row(get_source_row(batch, load_batch(batch), row)), error.what());
      batch.row_count = row;
      std::erase_if(index.key_hashes, [&](const RowHash& entry) { return entry.row >= batch.row_count; });
      std::erase_if(index.amendment_rows, [&](std::uint32_t amendment) { return amendment >= batch.row_count; });
      break;
    }
  }
  batch.first_row_index = std::exchange(row_count_, row_count_ + batch.row_count);
  key_filter_.add_hashes(batch.first_row_index, std::move(index.key_hashes));
  for (const std::uint32_t row : index.amendment_rows) join_candidates_.add_record(batch.first_row_index + row);
  SpooledFile& file = files_[batch.file_index];
  if (file.first_batch == file.end_batch) file.first_batch = batches_.size();
  batches_.push_back(batch);
  file.end_batch = batches_.size();
  if (!error_message.empty()) {
    files_.resize(batch.file_index + 1);
    files_.back().is_complete = false;
    throw InputError(error_message);
  }
}

// The first row of a reversed file is known only at its end.
void RowSpool::finish_input() {
  std::ranges::reverse(reversed_batches_);
  std::ranges::stable_sort(reversed_batches_, {}, &SpooledBatch::file_index);
  for (SpooledBatch& batch : std::exchange(reversed_batches_, {})) {
    if (!files_[batch.file_index].is_complete) return;
    BatchIndex index = index_rows(load_batch(batch), batch);
    number_rows(batch, std::move(index));
  }
}

RowIndexSorter& RowSpool::find_join_candidates() {
  key_filter_.find_repeated_hashes(
      [&](std::uint64_t row_index) { join_candidates_.add_record(std::uint64_t{row_index}); });
  return join_candidates_;
}

void RowSpool::fetch_rows(RowIndexSorter& row_indices, const std::function<void(Row)>& visit) const {
  using Request = std::pair<const SpooledBatch*, std::vector<std::uint32_t>>;
  OrderedTasks<std::monostate> tasks(limits_.thread_count, [](std::monostate) {});
  std::vector<Request> requests;
  row_indices.finish_input();
  for (auto batch = batches_.begin(); row_indices.peek_record() != nullptr; ++batch) {
    std::vector<std::uint32_t> rows;
    while (row_indices.peek_record() != nullptr &&
           *row_indices.peek_record() < batch->first_row_index + batch->row_count) {
      const auto row = static_cast<std::uint32_t>(row_indices.take_record() - batch->first_row_index);
      if (rows.empty() || rows.back() != row) rows.push_back(row);
    }
    if (!rows.empty()) requests.emplace_back(&*batch, std::move(rows));
    if (requests.size() < kFetchedBatchCount && row_indices.peek_record() != nullptr) continue;
    tasks.submit_task([this, &visit, task_requests = std::exchange(requests, {})] {
      for (const auto& [requested_batch, requested_rows] : task_requests) {
        const PackedBatch packed = load_batch(*requested_batch);
        for (const std::uint32_t row : requested_rows) visit(get_row(*requested_batch, packed, row));
      }
      return std::monostate();
    });
  }
  tasks.consume_all_results();
}

Row RowSpool::get_row(const SpooledBatch& batch, const PackedBatch& rows, std::size_t row) const {
  Row result{.index = batch.first_row_index + row,
             .file_index = batch.file_index,
             .source = get_source_row(batch, rows, row),
             .event = rows.get_event(row),
             .action = rows.get_action(row),
             .time = rows.get_time(row),
             .currency = rows.get_currency(row),
             .key = std::string(rows.get_key(row))};
  if (const Amendment* const amendment = rows.find_amendment(row)) result.amendment = *amendment;
  result.event.book = result.amendment.has_book ? get_books(batch)[result.event.book] : 0;
  for (std::size_t column = 0; column < rows.get_kept_column_count(); ++column) {
    result.kept_values.emplace_back(rows.get_kept_value(column, row));
  }
  return result;
}

std::uint64_t RowSpool::hash_values(const SpooledBatch& batch, const PackedBatch& rows, std::size_t row) const {
  const Event event = rows.get_event(row);
  const std::vector<std::uint64_t>& name_hashes = parsers_[batch.parser_index].name_hashes;
  // A cancellation may have no book.
  return hash_event(event, event.book < name_hashes.size() ? name_hashes[event.book] : 0) +
         hash_object(rows.get_time(row).nanoseconds);
}

}  // namespace rankscan::replay
