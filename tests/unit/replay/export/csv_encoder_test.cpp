#include <gtest/gtest.h>

#include <random>

#include "replay/export/table_encoder.hpp"
#include "replay/input/decimal.hpp"

namespace rankscan::replay {
namespace {

std::string encode_column(const Column& column, const TableBatch& batch) {
  const std::unique_ptr<TableEncoder> encoder = make_csv_encoder({column}, false);
  const auto text = view_values<char>(encoder->encode_batch(batch).front());
  return {text.begin(), text.end()};
}

TEST(CsvEncoder, WritesEachDecimalAsFormatDecimalDoes) {
  std::mt19937_64 random(1);
  for (int scale = 0; scale <= 38; ++scale) {
    TableBatch batch{std::vector<ColumnValues>(1), 2000};
    std::string expected;
    for (std::size_t row = 0; row < batch.row_count; ++row) {
      auto value = static_cast<Int128>(__uint128_t{random()} << 64U | random()) >> random() % 128;
      Int128 unit = 1;
      for (std::uint64_t count = random() % 2 * (random() % 25); count > 0; --count) unit *= 10;
      value = value / unit * unit;
      batch.columns[0].values.add_value(value);
      expected += format_decimal(value, scale) + '\n';
    }
    ASSERT_EQ(encode_column({"amount", ColumnType::kDecimal, 38, scale}, batch), expected) << scale;
  }
}

TEST(CsvEncoder, WritesTimesBefore1970AndANullAsAnOnlyField) {
  TableBatch batch{std::vector<ColumnValues>(1), 3};
  for (const std::int64_t value : {std::int64_t{-1}, INT64_MAX}) batch.columns[0].values.add_value(value);
  batch.columns[0].null_rows.add_value(std::uint32_t{1});
  EXPECT_EQ(encode_column({"time", ColumnType::kTimestamp}, batch),
            "1969-12-31T23:59:59.999999999\n\"\"\n2262-04-11T23:47:16.854775807\n");
}

}  // namespace
}  // namespace rankscan::replay
