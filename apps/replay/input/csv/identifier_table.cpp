#include "replay/input/csv/identifier_table.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <limits>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/binary/row_blocks.hpp"
#include "replay/input/csv/row_time.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kBlockRowCount = 1 << 14;
constexpr int kMaxLostDigitCount = std::numeric_limits<std::int64_t>::digits10;

constexpr std::size_t kIrregularIdBitCount = 1 << 24;

std::size_t get_irregular_bit(std::uint64_t id_hash) { return hash_object(id_hash) % kIrregularIdBitCount; }

std::uint64_t hash_trade(const Event& trade, std::uint64_t id_hash) {
  return hash_object(
      std::array<std::int64_t, 4>{trade.quantity, trade.price, trade.book, static_cast<std::int64_t>(trade.kind)},
      id_hash);
}

}  // namespace

TimeForm get_time_form(const RowTime& time) {
  return {time.scale, time.values[kDayFirst] == time.values[kYearFirst], time.zone_minutes};
}

std::uint64_t make_nonunique_key(const IdHash& id, const Event& event, const RowTime& time) {
  const std::uint64_t seed = hash_object(split_time(time).rest, id.value ^ id.case_mask);
  return (hash_object(std::array{event.quantity, event.price}, seed) | 1U << IdentifierLog::kTagBits) ^ id.case_mask;
}

std::uint64_t hash_rounded_id(std::uint64_t id_hash, unsigned digit_count, std::uint64_t seed) {
  const auto unit = static_cast<std::uint64_t>(std::llround(std::pow(10.0, digit_count)));
  return hash_object(std::array{(id_hash + unit / 2) / unit, unit}, seed);
}

std::uint32_t IdentifierTable::add_csv_file(std::string name, bool has_both_id_columns) {
  files_.push_back(
      {.name = std::move(name), .has_both_id_columns = has_both_id_columns, .input_index = input_count_++});
  return static_cast<std::uint32_t>(files_.size() - 1);
}

void IdentifierTable::add_converted_file(const std::string& name, const Index& index, BlockList blocks,
                                         std::span<const std::uint32_t> books, std::uint64_t end_row_index) {
  const auto first_file_index = static_cast<std::uint32_t>(files_.size());
  for (CsvFile file : index.files) {
    file.input_index = input_count_;
    file.converted_name = name;
    latest_converted_file_index_ = static_cast<std::uint32_t>(files_.size());
    files_.push_back(std::move(file));
  }
  ++input_count_;
  const auto is_valid = [&](const IdentifiedRow& row) {
    return row.csv_file_index < index.files.size() && row.book < (index.books.empty() ? books : index.books).size();
  };
  while (blocks.has_next_block()) {
    for (IdentifiedRow& row : read_next_rows<IdentifiedRow>(blocks, is_valid)) {
      if (const std::uint32_t book = index.books.empty() ? row.book : index.books[row.book]; book != kRemovedBook) {
        row.book = books[book];
        row.csv_file_index += first_file_index;
        // The stored indices also count the rows that left no event.
        const std::uint64_t distance = index.books.empty() ? index.row_count - row.row_index : row.row_index + 1;
        row.row_index = end_row_index - std::min(distance, end_row_index);
        add_row(row);
      }
    }
  }
}

void IdentifierTable::add_row(const IdentifiedRow& row) {
  CsvFile& file = files_[row.csv_file_index];
  for (std::size_t order = 0; order < kDateOrderCount; ++order) {
    if (std::isnan(row.time.values[order])) {
      file.date_orders &= ~(1U << order);
    }
  }
  if (row.lost_digit_count != 0 && row.lost_digit_count <= kMaxLostDigitCount) {
    lost_digit_counts_.insert(row.lost_digit_count);
  }
  if (row.book >= greatest_ids_.size()) {
    greatest_ids_.resize(row.book + 1);
  }
  GreatestIds& greatest = greatest_ids_[row.book];
  if (std::exchange(greatest.input_index, file.input_index) != file.input_index) {
    greatest.earlier_id = greatest.id;
  }
  const std::uint64_t id_hash = row.id.value ^ row.id.case_mask;
  may_repeat_ids_ =
      may_repeat_ids_ || id_hash <= greatest.id || row.state == IdentifiedRow::State::kUnlinkedCancellation;
  greatest.id = std::max(greatest.id, id_hash);
  has_descending_ids_ = has_descending_ids_ || id_hash <= greatest.earlier_id;
  has_nonunique_ids_ = has_nonunique_ids_ || !row.is_id_unique;
  has_execution_ids_ = has_execution_ids_ || row.id_kind == IdentifierLog::Kind::kExecutionId;
  has_trade_ids_ = has_trade_ids_ || row.id_kind == IdentifierLog::Kind::kTradeId;
  has_unlinked_cancellations_ = has_unlinked_cancellations_ || row.state == IdentifiedRow::State::kUnlinkedCancellation;
  record_irregular_row(row);
  unwritten_rows_.push_back(row);
  if (unwritten_rows_.size() == kBlockRowCount) {
    write_rows();
  }
}

void IdentifierTable::record_irregular_row(const IdentifiedRow& row) {
  const TimeForm time_form = get_time_form(row.time);
  if (!first_time_form_) {
    first_time_form_ = time_form;
  }
  if (row.state != IdentifiedRow::State::kLive || time_form != first_time_form_) {
    irregular_ids_.resize(kIrregularIdBitCount);
    irregular_ids_[get_irregular_bit(row.id.value ^ row.id.case_mask)] = true;
  }
}

// The reference of a cancellation has no case mask.
bool IdentifierTable::has_id_of_irregular_row(const IdentifiedRow& row) const {
  return !irregular_ids_.empty() && (irregular_ids_[get_irregular_bit(row.id.value)] ||
                                     irregular_ids_[get_irregular_bit(row.id.value ^ row.id.case_mask)]);
}

bool IdentifierTable::has_mixed_id_columns() const {
  std::set<std::uint64_t> hashes;
  for (const CsvFile& file : files_) {
    hashes.insert(file.id_column_hashes.begin(), file.id_column_hashes.end());
  }
  hashes.erase(0);
  return input_count_ > 1 && (hashes.size() > 1 || (has_execution_ids_ && has_trade_ids_)) &&
         std::ranges::any_of(files_, [](const CsvFile& file) { return !file.converted_name.empty(); });
}

void IdentifierTable::write_rows() {
  wait_for_block();
  pending_block_ =
      std::async(std::launch::async | std::launch::deferred,
                 [this, rows = std::exchange(unwritten_rows_, {})] { blocks_.append_block(encode_fields(rows)); });
  unwritten_rows_.reserve(kBlockRowCount);
}

void IdentifierTable::wait_for_block() {
  if (pending_block_.valid()) {
    pending_block_.get();
  }
}

void IdentifierTable::cancel_stored_row(const Event& trade, std::uint64_t id_hash, std::uint64_t first_row_index) {
  cancelled_rows_[hash_trade(trade, id_hash)] = {files_.size() - 1, first_row_index};
}

void IdentifierTable::cancel_csv_row(std::uint32_t csv_file_index, std::uint64_t row_index) {
  if (csv_file_index < latest_converted_file_index_) {
    intervening_file_indices_[row_index] = latest_converted_file_index_;
  }
}

std::uint32_t IdentifierTable::get_converted_file_before_cancellation(const IdentifiedRow& row) const {
  const auto entry = intervening_file_indices_.find(row.row_index);
  const bool is_csv_row = files_[row.csv_file_index].converted_name.empty();
  return is_csv_row && entry != intervening_file_indices_.end() ? entry->second : 0;
}

void IdentifierTable::add_opposite_cancellation(const Event& trade, std::uint64_t id_hash, std::uint64_t line) {
  opposite_cancellations_[hash_trade(trade, id_hash)] = {files_.size() - 1, line};
}

const IdentifierTable::RowPosition* IdentifierTable::find_opposite_cancellation(const IdentifiedRow& row) const {
  const auto entry = opposite_cancellations_.find(hash_trade(row.get_event(), row.id.value));
  const bool is_found = entry != opposite_cancellations_.end() && row.csv_file_index < entry->second.csv_file_index;
  return is_found ? &entry->second : nullptr;
}

void IdentifierTable::finish_rows() {
  if (!unwritten_rows_.empty()) {
    write_rows();
  }
  wait_for_block();
}

void IdentifierTable::visit_rows(const std::function<void(const IdentifiedRow&)>& visit_row) const {
  const auto is_valid = [&](const IdentifiedRow& row) { return row.csv_file_index < files_.size(); };
  for (BlockList blocks = blocks_; blocks.has_next_block();) {
    for (IdentifiedRow& row : read_next_rows<IdentifiedRow>(blocks, is_valid)) {
      if (!cancelled_rows_.empty() && row.state == IdentifiedRow::State::kLive) {
        const auto entry = cancelled_rows_.find(hash_trade(row.get_event(), row.id.value));
        if (entry != cancelled_rows_.end() && row.csv_file_index < entry->second.csv_file_index &&
            row.row_index >= entry->second.first_row_index) {
          row.state = IdentifiedRow::State::kCancelledAfterConversion;
        }
      }
      visit_row(row);
    }
  }
}

// A cancellation removes one trade. If it matches several rows, each of them may still be live.
BlockList IdentifierTable::get_blocks() const {
  using enum IdentifiedRow::State;
  std::unordered_map<std::uint64_t, std::uint64_t> match_counts;
  if (!cancelled_rows_.empty()) {
    std::pair<std::uint32_t, std::uint64_t> previous_position;  // Both identifiers of a row may match.
    visit_rows([&](const IdentifiedRow& row) {
      const std::pair position(row.csv_file_index, row.line);
      if (row.state == kCancelledAfterConversion && std::exchange(previous_position, position) != position) {
        ++match_counts[hash_trade(row.get_event(), row.id.value)];
      }
    });
  }
  if (match_counts.empty()) {
    return blocks_;
  }
  BlockList blocks;
  std::vector<IdentifiedRow> rows;
  visit_rows([&](const IdentifiedRow& row) {
    if (rows.size() == kBlockRowCount) {
      blocks.append_block(encode_fields(rows));
      rows.clear();
    }
    rows.push_back(row);
    if (row.state == kCancelledAfterConversion) {
      rows.back().state = match_counts[hash_trade(row.get_event(), row.id.value)] == 1 ? kStoredAsCancelled : kLive;
    }
  });
  blocks.append_block(encode_fields(rows));
  return blocks;
}

}  // namespace rankscan::replay
