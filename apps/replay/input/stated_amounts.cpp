#include "replay/input/stated_amounts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/field_codec.hpp"
#include "replay/input/csv/amount_check.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kSpillBlockRowCount = 1 << 14;

// Rows of different groups have different rules for their sign or magnitude, so neither one's bound implies the
// other's.
std::size_t get_rule_group(const StatedAmounts::Row& row) {
  if (row.amount.may_have_other_currency) {
    return 0;
  }
  if (row.kind == EventKind::kFinancing) {
    return 1;
  }
  return (row.amount.readings.front().value < 0) == (row.price < 0) ? 2 : 3;
}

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

bool StatedAmounts::Table::has_valid_indices(std::size_t book_count) const {
  return std::ranges::all_of(rows, [&](const Row& row) {
    return row.book < book_count && row.file_index < files.size() && !row.amount.readings.empty() &&
           std::ranges::all_of(row.amount.readings, [&](const StatedAmount::Reading& reading) {
             return reading.amount_index < files[row.file_index].is_signed.size();
           });
  });
}

void StatedAmounts::Table::check_positions(
    const std::function<Int128(std::uint32_t book)>& get_opening_position) const {
  for (const Row& row : rows) {
    const auto position = static_cast<Int128>(
        row.position.factor * static_cast<__uint128_t>(get_opening_position(row.book)) + row.position.offset);
    check_row(row, files[row.file_index], static_cast<double>(position) / kQuantityScale);
  }
}

void StatedAmounts::add_table(Table table) {
  const std::scoped_lock lock(mutex_);
  for (Row& row : table.rows) {
    row.payment_index += payment_count_;
    row.file_index += static_cast<std::uint32_t>(table_.files.size());
    pending_rows_.push_back(std::move(row));
  }
  table_.files.insert(table_.files.end(), table.files.begin(), table.files.end());
}

void StatedAmounts::add_events(std::span<const Event> events) {
  payment_count_ += std::ranges::count_if(events, pays_for_position);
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
  const auto update_slot = [&](std::size_t slot_index, double priority) {
    const auto [entry, is_new] = slots_.try_emplace(row.book * kSlotsPerBook + slot_index);
    if (is_new || priority > entry->second.priority) {
      entry->second.priority = priority;
      entry->second.row = row;
    }
  };
  const auto factor = static_cast<double>(row.position.factor);
  const double offset = static_cast<double>(static_cast<Int128>(row.position.offset)) / kQuantityScale;
  const double price = static_cast<double>(row.price) / kPriceScale;
  // Slots 0 to 3: the first rows that fail after a close-out, or with an opening position of 0.
  const std::size_t failure_index = factor == 0 ? 0 : 2;
  if (!may_be_payment(row.amount, row.kind, offset * price)) {
    update_slot(failure_index, 0);
  }
  // Only the end of the file shows which columns are signed. A negative amount is the more likely to be in one.
  const std::vector<std::uint8_t> is_signed(
      std::ranges::max(row.amount.readings, {}, &StatedAmount::Reading::amount_index).amount_index + 1, 1);
  if (has_opposite_sign(row.amount, row.kind, offset * price, is_signed)) {
    update_slot(failure_index + 1, offset * price > 0 ? 1 : 0);
  }
  if (factor == 0 || price == 0) {
    return;
  }
  // Four slots for each rule group: both bounds of the opening position, if the book is long and if it is short.
  const auto [min_payment, max_payment] = get_payment_bounds(row.amount, row.kind);
  std::size_t slot_index = 4 * (1 + get_rule_group(row));
  for (const double signed_offset : {offset, -offset}) {
    update_slot(slot_index++, (min_payment / std::abs(price) - signed_offset) / factor);
    update_slot(slot_index++, (signed_offset - max_payment / std::abs(price)) / factor);
  }
}

StatedAmounts::Table StatedAmounts::take_table() {
  for (auto& [key, slot] : std::exchange(slots_, {})) {
    table_.rows.push_back(std::move(slot.row));
  }
  std::ranges::sort(table_.rows, {}, &Row::payment_index);
  const auto is_same_row = [](const Row& left, const Row& right) { return left.payment_index == right.payment_index; };
  table_.rows.erase(std::unique(table_.rows.begin(), table_.rows.end(), is_same_row), table_.rows.end());
  return std::move(table_);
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
