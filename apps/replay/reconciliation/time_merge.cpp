#include "replay/reconciliation/time_merge.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kPieceRowCount = 2048;
constexpr std::size_t kPieceTextBytes = 128 << 10;

// Whether their nanoseconds order any two times of these forms. A date has no order within its day.
bool are_comparable(const EventTime& left, const EventTime& right) noexcept {
  return left.has_value() && left.base == right.base && left.zone_hash == right.zone_hash &&
         left.is_date() == right.is_date() && !left.is_ambiguous() && !right.is_ambiguous();
}

// Calls visit(rows, row, key, replacement, is_event) for each final event, and for each reversal with a time that has
// become none. Such a reversal counts for the hashes of its book, as it would if its trade were of an earlier night.
template <typename Visitor>
void visit_final_rows(const EditedBlock& block, const Visitor& visit) {
  for (const BlockIndex::Batch& batch : block.rows.get_batches()) {
    const PackedBatch rows = block.rows.load_batch(batch);
    const FinalRows selected = select_final_rows(block, batch, rows);
    const auto visit_row = [&](std::uint32_t row, const Row* replacement, bool is_event) {
      const MergeKey key{rows.get_time(row).nanoseconds, block.rows.get_entry().rows.begin + batch.first_row + row};
      visit(rows, row, key, replacement, is_event);
    };
    auto special = selected.special_rows.begin();
    const auto visit_reversals_before = [&](std::uint32_t end_row) {
      for (; special != selected.special_rows.end() && *special <= end_row; ++special) {
        if (*special < end_row && rows.get_action(*special) == RowAction::kReverse &&
            rows.get_time(*special).has_value())
          visit_row(*special, nullptr, false);
      }
    };
    auto edited = selected.edited_events.begin();
    for (std::size_t index = 0; index < selected.event_rows.size(); ++index) {
      visit_reversals_before(selected.event_rows[index]);
      const bool is_edited = edited != selected.edited_events.end() && edited->event_index == index;
      visit_row(selected.event_rows[index], is_edited ? (edited++)->replacement : nullptr, true);
    }
    visit_reversals_before(UINT32_MAX);
  }
}

// The result may be in `buffer`.
std::string_view get_final_value(const PackedBatch& rows, std::size_t row, const Row* replacement, std::size_t column,
                                 std::string& buffer) {
  return replacement != nullptr ? replacement->kept_values.at(column) : rows.get_kept_value(column, row, buffer);
}

// Rows without their sequence numbers, which order only the rows of one file.
struct CollectedRows {
  RowBatch batch;
  std::vector<SourceRow> source_rows;
  std::string text_buffer;

  [[nodiscard]] bool is_full() const noexcept {
    std::size_t text_bytes = batch.keys.get_bytes().size();
    for (const TextColumn& column : batch.kept_columns) text_bytes += column.get_bytes().size();
    return source_rows.size() == kPieceRowCount || text_bytes >= kPieceTextBytes;
  }

  // `event` and `source` are the row's own, with the numbers of the whole input.
  void append_row(const PackedBatch& rows, std::size_t row, const Event& event, const SourceRow& source,
                  const Row* replacement) {
    const auto index = static_cast<std::uint32_t>(batch.get_row_count());
    batch.events.push_back(replacement != nullptr ? replacement->event : event);
    source_rows.push_back(replacement != nullptr ? replacement->source : source);
    batch.actions.push_back(rows.get_action(row));
    batch.keys.push_back(rows.get_key(row, text_buffer));
    batch.times.push_back(rows.get_time(row));
    const bool replaces_currency = replacement != nullptr && !replacement->currency.empty();
    batch.currencies.push_back(replaces_currency ? replacement->currency : rows.get_currency(row));
    batch.kept_columns.resize(rows.get_kept_column_count());
    for (std::size_t column = 0; column < batch.kept_columns.size(); ++column) {
      batch.kept_columns[column].push_back(get_final_value(rows, row, replacement, column, text_buffer));
    }
    if (batch.actions.back() != RowAction::kBook) batch.amendments.emplace_back(*rows.find_amendment(row)).row = index;
    if (const StatedPayment* const payment = event.kind != EventKind::kTrade ? rows.find_payment(row) : nullptr) {
      batch.position_payments.push_back({index, *payment});
    }
  }

  void clear_rows() noexcept {
    batch.clear_rows();
    batch.new_book_names.clear();
    source_rows.clear();
  }
};

}  // namespace

TimeSample sample_times(const EditedBlock& block, std::uint64_t interval) {
  TimeSample sample;
  std::string buffer;
  visit_final_rows(
      block, [&](const PackedBatch& rows, std::size_t row, const MergeKey& key, const Row* replacement, bool is_event) {
        const TimedRow event{rows.get_time(row), block.rows.get_source_row(rows, row)};
        if (is_event && !sample.first_event) sample.first_event = event;
        if (is_event && !sample.incomparable_event && !are_comparable(event.time, sample.first_event->time)) {
          sample.incomparable_event = event;
        }
        std::size_t text_bytes = rows.get_key(row, buffer).size();
        for (std::size_t column = 0; column < rows.get_kept_column_count(); ++column) {
          text_bytes += get_final_value(rows, row, replacement, column, buffer).size();
        }
        const std::uint64_t weight = std::clamp<std::uint64_t>(text_bytes / kSampledRowBytes, 1, interval);
        if (hash_object(key.row_index) <= UINT64_MAX / interval * weight) sample.keys.push_back(key);
      });
  return sample;
}

void check_comparable_times(const InputLayout& layout, std::span<const TimeSample> samples) {
  const TimedRow* first = nullptr;
  for (const TimeSample& sample : samples) {
    if (!sample.first_event) continue;
    if (first == nullptr) first = &*sample.first_event;
    const std::optional<TimedRow>& refused =
        are_comparable(sample.first_event->time, first->time) ? sample.incomparable_event : sample.first_event;
    if (!refused) continue;
    const std::string location = layout.describe_row(refused->source);
    if (!refused->time.has_value()) {
      throw InputError(fmt::format("{}: the event has no time, which --merge-by time needs", location));
    }
    if (refused->time.is_ambiguous()) {
      throw InputError(fmt::format(
          "{}: the order of day and month is open, and --merge-by time needs it; pass --date-order", location));
    }
    throw InputError(fmt::format(
        "{}: --merge-by time cannot order the time {} and times such as {} ({}); write all of them as in "
        "2031-03-14T16:00:00Z, or declare the \"zone\" of each time column in a --schema",
        location, format_time(refused->time), format_time(first->time), layout.describe_row(first->source)));
  }
}

void divide_events(const EditedBlock& block, std::span<const MergeKey> splitters,
                   const std::function<void(std::size_t partition, Bytes piece)>& write_piece) {
  BatchPacker packer;
  const auto flush_rows = [&](std::size_t partition, CollectedRows& rows) {
    if (rows.source_rows.empty()) return;
    const Bytes bytes = packer.pack_batch(rows.batch, rows.source_rows, false);
    write_piece(partition, encode_fields(std::array<std::uint64_t, 2>{bytes.size(), rows.source_rows.size()}));
    write_piece(partition, bytes);
    rows.clear_rows();
  };
  std::map<std::size_t, CollectedRows> partitions;
  visit_final_rows(block, [&](const PackedBatch& rows, std::size_t row, const MergeKey& key, const Row* replacement,
                              bool is_event) {
    const std::size_t partition = std::ranges::upper_bound(splitters, key) - splitters.begin();
    CollectedRows& collected = partitions[partition];
    collected.append_row(rows, row, block.rows.get_event(rows, row), block.rows.get_source_row(rows, row), replacement);
    // For edit_merged_block.
    if (rows.get_action(row) == RowAction::kReverse) collected.batch.amendments.back().is_omitted = !is_event;
    if (collected.is_full()) flush_rows(partition, collected);
  });
  for (auto& [partition, rows] : partitions) flush_rows(partition, rows);
}

void PieceMerger::add_pieces(Bytes pieces) {
  while (!pieces.empty()) {
    const auto [byte_count, row_count] = take_intermediate<std::array<std::uint64_t, 2>>(pieces);
    if (byte_count > pieces.size()) throw_corrupt_intermediate();
    const PackedBatch& piece = pieces_.emplace_back(
        byte_count, [&](std::span<std::byte> bytes) { std::copy_n(pieces.data(), bytes.size(), bytes.data()); });
    pieces = pieces.subspan(byte_count);
    for (std::uint32_t row = 0; row < row_count; ++row) {
      entries_.push_back({piece.get_time(row).nanoseconds, static_cast<std::uint32_t>(pieces_.size() - 1), row});
    }
  }
}

std::optional<BlockSummary> PieceMerger::write_block(const InputLayout& layout,
                                                     std::function<void(Bytes)> write_bytes) {
  if (entries_.empty()) return std::nullopt;
  std::ranges::stable_sort(entries_, {}, &Entry::nanoseconds);
  BlockBuilder builder(layout.schema, false, std::move(write_bytes));
  CollectedRows collected;
  collected.batch.new_book_names = layout.books.get_names();
  for (const Entry& entry : entries_) {
    const PackedBatch& piece = pieces_[entry.piece];
    collected.append_row(piece, entry.row, piece.get_event(entry.row), piece.get_source_row(entry.row), nullptr);
    if (!collected.is_full() && &entry != &entries_.back()) continue;
    builder.append_batch(collected.batch, collected.source_rows);
    collected.clear_rows();
  }
  return builder.finish_block();
}

EditedBlock edit_merged_block(NumberedBlock block) {
  std::vector<RowEdit> edits;
  for (const BlockIndex::Batch& batch : block.get_batches()) {
    if (batch.amendment_count == 0) continue;
    const PackedBatch rows = block.load_batch(batch);
    for (const Amendment& reversal : rows.get_amendments()) {
      if (reversal.is_omitted) continue;
      edits.push_back({block.get_entry().rows.begin + batch.first_row + reversal.row, RowEdit::Kind::kReverse});
    }
  }
  return {std::move(block), std::move(edits)};
}

}  // namespace rankscan::replay
