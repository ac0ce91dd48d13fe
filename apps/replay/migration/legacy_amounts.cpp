#include "replay/migration/legacy_amounts.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <vector>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// The tolerances with which those versions accepted an amount.
constexpr double kRoundingTolerance = 0.5;
constexpr double kMaxUnlistedCharge = 50;
constexpr double kMaxChargedRatio = 1.9;
constexpr double kChargeTolerance = 0.005;

struct SourceFile {
  std::string name;
  std::vector<std::uint8_t> is_signed;  // By amount column.

  static auto get_fields(auto& self) { return std::tie(self.name, self.is_signed); }
};

// An amount under one decimal separator and exchange rate.
struct Reading {
  float value = 0;
  std::uint32_t column = 0;
};

struct AmountRow {
  std::uint64_t payment_index = 0;
  std::uint64_t line = 0;
  std::vector<Reading> readings;
  float listed_charges = 0;
  bool may_have_other_currency = false;
  std::uint32_t file_index = 0;
  std::uint32_t book = 0;
  EventKind kind = EventKind::kDividend;
  std::int64_t price = 0;
  // The position is factor * opening position + offset, modulo 2^128.
  __uint128_t factor = 1;
  __uint128_t offset = 0;

  static auto get_fields(auto& self) {
    return std::tie(self.payment_index, self.line, self.readings, self.listed_charges, self.may_have_other_currency,
                    self.file_index, self.book, self.kind, self.price, self.factor, self.offset);
  }
};

// A row table has these fields in order. Only their sizes matter.
template <typename... Fields>
struct Skipped {
  std::tuple<Fields...> fields;

  static auto get_fields(auto& self) {
    return std::apply([](auto&... field) { return std::tie(field...); }, self.fields);
  }
};
template <std::size_t kSize>
using Opaque = std::array<std::byte, kSize>;
using Strings = std::vector<std::string>;
using BookEventLog = Skipped<Strings, std::vector<Skipped<Opaque<50>, std::string, Opaque<8>, std::string>>>;
using OwnerTable = Skipped<std::vector<Skipped<std::string, Strings>>, Strings>;
using IdentifierSample = std::vector<Opaque<12>>;
template <std::size_t kFileBytes>
using IdentifierIndex =
    Skipped<std::vector<Skipped<std::string, Opaque<kFileBytes>>>, std::vector<Opaque<4>>, Opaque<8>>;

constexpr std::array kVersion7Suffix{std::byte{7}, std::byte{0}, std::byte{0}, std::byte{0x7F}};

[[noreturn]] void throw_invalid_table() {
  throw InputError("the stated amounts of the converted input are invalid; convert it again");
}

template <typename Value>
Value read_value(FieldReader& reader) {
  Value value{};
  if (!reader.read(value)) throw_invalid_table();
  return value;
}

bool fits_payment(const AmountRow& row, double value, double payment) {
  const double slack =
      row.listed_charges + kRoundingTolerance + (row.kind == EventKind::kCloseOut ? kMaxUnlistedCharge : 0);
  return std::abs(payment) > (std::abs(value) - slack) / kMaxChargedRatio &&
         std::abs(payment) < (std::abs(value) + slack) * kMaxChargedRatio;
}

// Before or after the listed charges.
bool equals_payment(const AmountRow& row, double value, double payment, double relative_tolerance) {
  const double difference = std::abs(std::abs(payment) - std::abs(value));
  return std::min(difference, std::abs(difference - row.listed_charges)) < std::abs(value) * relative_tolerance;
}

bool may_be_payment(const AmountRow& row, double payment) {
  const auto is_fitting = [&](const Reading& reading) { return fits_payment(row, reading.value, payment); };
  const auto has_fitting_column = [&](const Reading& reading) {
    return std::ranges::any_of(
        row.readings, [&](const Reading& other) { return other.column == reading.column && is_fitting(other); });
  };
  if (payment == 0) return std::ranges::all_of(row.readings, has_fitting_column);  // Any small amount fits it.
  const auto is_in_cents = [&](const Reading& reading) {
    return equals_payment(row, reading.value, payment / 100, kChargeTolerance) && !has_fitting_column(reading);
  };
  if (std::ranges::none_of(row.readings, is_in_cents)) {
    return row.may_have_other_currency || std::ranges::any_of(row.readings, is_fitting);
  }
  // That amount is a charge of 1% only if another one is the payment, before or after that charge.
  return std::ranges::any_of(row.readings, [&](const Reading& reading) {
    return is_fitting(reading) &&
           (row.may_have_other_currency || equals_payment(row, reading.value, payment, 0.01 + kChargeTolerance));
  });
}

bool has_opposite_sign(const AmountRow& row, const SourceFile& file, double payment) {
  // Financing changes no cash, and charges may exceed the proceeds of a small position.
  if (row.kind == EventKind::kFinancing || (payment >= 0 && fits_payment(row, 0, payment))) return false;
  bool has_fitting_amount = false;
  for (const auto& [value, column] : row.readings) {
    if (file.is_signed[column] != 0 && fits_payment(row, value, payment)) {
      if ((value < 0) == (payment < 0)) return false;
      has_fitting_amount = true;
    }
  }
  return has_fitting_amount;
}

void check_row(const AmountRow& row, const SourceFile& file, Int128 opening_position) {
  const auto scaled_position =
      static_cast<Int128>(row.factor * static_cast<__uint128_t>(opening_position) + row.offset);
  const double position = static_cast<double>(scaled_position) / kQuantityScale;
  const double price = static_cast<double>(row.price) / kPriceScale;
  const bool is_opposite = has_opposite_sign(row, file, position * price);
  if (is_opposite || !may_be_payment(row, position * price)) {
    throw InputError(fmt::format(
        "{}: line {}: the position {:.12g} times the price {:.12g} {} the amount of the row; pass --opening if the "
        "book has an opening position, or correct that file and convert it again",
        file.name, row.line, position, price, is_opposite ? "has another sign than" : "does not fit"));
  }
}

}  // namespace

// The attachment has a block with the source files, and then blocks of rows.
BlockList extract_legacy_amounts(Bytes row_table,
                                 const std::function<BlockList(const BlockDigest&)>& open_later_amounts) {
  FieldReader reader(row_table);
  const auto files = read_value<std::vector<SourceFile>>(reader);
  const auto first_rows = read_value<std::vector<AmountRow>>(reader);
  BlockList amounts;
  if (!first_rows.empty()) {
    amounts.append_block(encode_fields(files));
    amounts.append_block(encode_fields(first_rows));
  }
  read_value<Skipped<BookEventLog, OwnerTable, IdentifierSample>>(reader);
  if (reader.get_remaining_bytes().empty()) return amounts;  // Version 5 has no later amounts.
  if (std::ranges::equal(row_table.last(kVersion7Suffix.size()), kVersion7Suffix)) {
    read_value<IdentifierIndex<34>>(reader);
  } else {
    read_value<IdentifierIndex<2>>(reader);
  }
  if (const auto digest = read_value<BlockDigest>(reader); digest.byte_count != 0) {
    for (BlockList later = open_later_amounts(digest); later.has_next_block();) {
      amounts.append_block(later.read_next_block());
    }
  }
  return amounts;
}

void check_legacy_amounts(const InputMetadata& metadata,
                          const std::function<Int128(std::uint32_t book)>& get_opening_position) {
  const auto attachment = metadata.attachments.find(kLegacyAmountsAttachment);
  if (attachment == metadata.attachments.end()) return;
  BlockList blocks = attachment->second;
  const auto files = decode_fields<std::vector<SourceFile>>(blocks.read_next_block());
  if (!files) throw_invalid_table();
  while (blocks.has_next_block()) {
    const auto rows = decode_fields<std::vector<AmountRow>>(blocks.read_next_block());
    if (!rows) throw_invalid_table();
    for (const AmountRow& row : *rows) {
      if (row.book >= metadata.book_names.size() || row.file_index >= files->size()) throw_invalid_table();
      const SourceFile& file = (*files)[row.file_index];
      const auto has_column = [&](const Reading& reading) { return reading.column < file.is_signed.size(); };
      if (!std::ranges::all_of(row.readings, has_column)) throw_invalid_table();
      check_row(row, file, get_opening_position(row.book));
    }
  }
}

}  // namespace rankscan::replay
