#include "replay/input/stated_amounts.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "replay/input/binary/row_blocks.hpp"
#include "replay/input/csv/amount_check.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kSpillBlockRowCount = 1 << 14;

void check_row(const StatedAmounts::Row& row, const StatedAmounts::InputFile& file, double position) {
  const double price = static_cast<double>(row.price) / kPriceScale;
  if (has_opposite_sign(row.amount, row.kind, position * price, file.is_signed)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} has another sign than the amount of the row; pass "
        "--opening if the book has an opening position, give a dividend its quantity, or write a close-out as a trade",
        file.name, row.line, position, price));
  }
  if (!may_be_payment(row.amount, row.kind, position * price)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} does not fit the amount of the row; pass --opening "
        "if "
        "the book has an opening position, write the price of one unit in the book's currency, or write a dividend's "
        "total as its price, with quantity 1. Pass --ignore-column for the amount only if it is not that of this book",
        file.name, row.line, position, price));
  }
}

}  // namespace

bool StatedAmounts::Table::is_valid_row(const Row& row, std::size_t book_count) const {
  return row.book < book_count && row.file_index < files.size() && !row.amount.readings.empty() &&
         std::ranges::all_of(row.amount.readings, [&](const StatedAmount::Reading& reading) {
           return reading.amount_index < files[row.file_index].is_signed.size();
         });
}

void StatedAmounts::Table::check_positions(
    BlockList later_rows, std::size_t book_count,
    const std::function<Int128(std::uint32_t book)>& get_opening_position) const {
  const auto check_position = [&](const Row& row) {
    const auto position = static_cast<Int128>(
        row.position.factor * static_cast<__uint128_t>(get_opening_position(row.book)) + row.position.offset);
    check_row(row, files[row.file_index], static_cast<double>(position) / kQuantityScale);
  };
  const auto is_valid = [&](const Row& row) { return is_valid_row(row, book_count); };
  std::ranges::for_each(rows, check_position);
  while (later_rows.has_next_block()) {
    std::ranges::for_each(read_next_rows<Row>(later_rows, is_valid), check_position);
  }
}

void StatedAmounts::add_table(Table table, BlockList later_rows) {
  converted_file_ = {
      {table.files, {}}, std::move(later_rows), payment_count_, static_cast<std::uint32_t>(table_.files.size())};
  table_.files.insert(table_.files.end(), table.files.begin(), table.files.end());
  for (Row& row : table.rows) {
    add_stored_row(std::move(row));
  }
}

void StatedAmounts::add_stored_row(Row row) {
  row.payment_index += converted_file_.first_payment_index;
  row.file_index += converted_file_.first_file_index;
  converted_file_.end_payment_index = row.payment_index + 1;
  const std::scoped_lock lock(mutex_);
  pending_rows_.push_back(std::move(row));
}

void StatedAmounts::add_events(std::span<const Event> events) {
  payment_count_ += std::ranges::count_if(events, pays_for_position);
  // apply_events() replaces the book of each row.
  const auto is_valid = [&](const Row& row) { return converted_file_.table.is_valid_row(row, kMaxBookCount); };
  while (converted_file_.later_rows.has_next_block() && converted_file_.end_payment_index < payment_count_) {
    for (Row& row : read_next_rows<Row>(converted_file_.later_rows, is_valid)) {
      add_stored_row(std::move(row));
    }
  }
}

void StatedAmounts::add_row(const Event& event, const StatedAmount& amount, std::uint64_t line) {
  if (!pays_for_position(event)) {
    return;
  }
  if (!amount.readings.empty()) {
    const std::scoped_lock lock(mutex_);
    pending_rows_.push_back({payment_count_, line, amount, static_cast<std::uint32_t>(table_.files.size() - 1)});
    if (is_reversed_ && pending_rows_.size() == kSpillBlockRowCount) {
      spill_pending_rows();
    }
  }
  ++payment_count_;
}

void StatedAmounts::spill_pending_rows() {
  if (!spill_file_) {
    spill_file_.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
  }
  const std::vector<std::byte> bytes = encode_fields(Table{{}, std::exchange(pending_rows_, {})});
  spill_file_->write_at(spill_offsets_.back(), bytes);
  spill_offsets_.push_back(spill_offsets_.back() + bytes.size());
}

StatedAmounts::Row* StatedAmounts::peek_pending_row() {
  if (pending_rows_.empty() && spill_file_ && spill_offsets_.size() > 1) {
    std::vector<std::byte> bytes(spill_offsets_.back() - spill_offsets_.end()[-2]);
    spill_offsets_.pop_back();
    bytes.resize(spill_file_->read_at(spill_offsets_.back(), bytes));
    std::optional<Table> block = decode_fields<Table>(bytes);
    if (!block) {
      throw InputError("the temporary file of the amounts for --row-order reverse is corrupt");
    }
    for (Row& row : block->rows) {
      row.payment_index = payment_count_ - 1 - row.payment_index;
      pending_rows_.push_front(std::move(row));
    }
  }
  return pending_rows_.empty() ? nullptr : &pending_rows_.front();
}

void StatedAmounts::retain_row(Row row) {
  if (table_.rows.size() < kFirstRowCount) {
    table_.rows.push_back(std::move(row));
    return;
  }
  unwritten_rows_.push_back(std::move(row));
  if (unwritten_rows_.size() == kSpillBlockRowCount) {
    write_later_rows();
  }
}

void StatedAmounts::write_later_rows() {
  if (!unwritten_rows_.empty()) {
    later_rows_.append_block(encode_fields(unwritten_rows_));
    unwritten_rows_.clear();
  }
}

std::pair<StatedAmounts::Table, BlockList> StatedAmounts::take_rows() {
  write_later_rows();
  return {std::move(table_), std::move(later_rows_)};
}

void StatedAmounts::apply_events(std::span<const Event> events) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(is_reversed_, false) && !pending_rows_.empty()) {
    spill_pending_rows();
  }
  for (const Event& event : events) {
    if (event.book >= positions_.size()) {
      positions_.resize(event.book + 1);
    }
    Position& position = positions_[event.book];
    if (pays_for_position(event)) {
      if (Row* const row = peek_pending_row(); row != nullptr && row->payment_index == applied_payment_count_) {
        row->book = event.book;
        row->kind = event.kind;
        row->price = event.price;
        row->position = position;
        retain_row(std::move(*row));
        pending_rows_.pop_front();
      }
      ++applied_payment_count_;
    }
    const auto quantity = static_cast<__uint128_t>(event.quantity);  // That of a close-out is 0.
    if (event.kind == EventKind::kTrade) {
      position.offset += quantity;
    } else if (event.kind == EventKind::kSplit || event.kind == EventKind::kCloseOut) {
      position = {position.factor * quantity, position.offset * quantity};
    }
  }
}

}  // namespace rankscan::replay
