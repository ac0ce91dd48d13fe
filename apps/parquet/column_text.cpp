#include "parquet/column_text.hpp"

#include <arrow/type.h>
#include <parquet/arrow/schema.h>
#include <parquet/exception.h>
#include <parquet/properties.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <type_traits>

namespace rankscan::parquet_helper {
namespace {

using parquet::LogicalType;
using replay::parquet_input::ColumnType;

constexpr std::size_t kBatchValueCount = 512;
constexpr std::size_t kMaxValueBytes = 1 << 20;
constexpr int kMaxScale = 76;

int count_decimals(LogicalType::TimeUnit::unit unit) {
  return unit == LogicalType::TimeUnit::MILLIS ? 3 : unit == LogicalType::TimeUnit::MICROS ? 6 : 9;
}

template <typename Number>
void append_number(std::string& text, Number value) {
  std::array<char, 32> digits{};
  text.append(digits.data(), std::to_chars(digits.begin(), digits.end(), value).ptr - digits.data());
}

bool is_utc_time(const LogicalType& type) {
  return type.is_time() && dynamic_cast<const parquet::TimeLogicalType&>(type).is_adjusted_to_utc();
}

ColumnType get_column_type(const parquet::ColumnDescriptor& column) {
  const LogicalType& type = *column.logical_type();
  const bool is_plain = type.is_none() || type.is_null() || type.is_int() || type.is_string() || type.is_enum() ||
                        type.is_JSON() || type.is_UUID() || (type.is_decimal() && column.type_scale() <= kMaxScale);
  const bool is_temporal = type.is_date() || type.is_time() || type.is_timestamp();
  if (column.max_repetition_level() > 0 || !(is_plain || is_temporal)) return ColumnType::kUnsupported;
  if (is_utc_time(type)) return ColumnType::kUtcTime;
  if (is_temporal || column.physical_type() == parquet::Type::INT96) return ColumnType::kTemporal;
  if (column.physical_type() == parquet::Type::BOOLEAN) return ColumnType::kBoolean;
  if (column.physical_type() == parquet::Type::FLOAT) return ColumnType::kShortFloat;
  const bool has_bytes = column.physical_type() == parquet::Type::BYTE_ARRAY ||
                         column.physical_type() == parquet::Type::FIXED_LEN_BYTE_ARRAY;
  return has_bytes && !type.is_decimal() ? ColumnType::kOther : ColumnType::kNumber;
}

}  // namespace

// Parquet has no type for a duration, so only the Arrow schema in the file's metadata shows one.
std::vector<ColumnType> list_column_types(const parquet::FileMetaData& metadata) {
  constexpr std::array kDurationTypes{ColumnType::kSeconds, ColumnType::kMilliseconds, ColumnType::kMicroseconds,
                                      ColumnType::kNanoseconds};  // By arrow::TimeUnit.
  parquet::arrow::SchemaManifest manifest;
  const bool has_arrow_types = parquet::arrow::SchemaManifest::Make(metadata.schema(), metadata.key_value_metadata(),
                                                                    parquet::ArrowReaderProperties(), &manifest)
                                   .ok();
  std::vector<ColumnType> types;
  for (int index = 0; index < metadata.num_columns(); ++index) {
    ColumnType& type = types.emplace_back(get_column_type(*metadata.schema()->Column(index)));
    const parquet::arrow::SchemaField* field = nullptr;
    if (type == ColumnType::kNumber && has_arrow_types && manifest.GetColumnField(index, &field).ok() &&
        field->field->type()->id() == arrow::Type::DURATION) {
      type = kDurationTypes.at(dynamic_cast<const arrow::DurationType&>(*field->field->type()).unit());
    }
  }
  return types;
}

// A value may refer to its page, so it is formatted before the next batch is read.
template <typename Type, typename Append>
void ColumnText::read_values(std::size_t row_count, const Append& append_value) {
  auto& reader = dynamic_cast<parquet::TypedColumnReader<Type>&>(*reader_);
  const std::int16_t value_level = reader.descr()->max_definition_level();
  std::array<std::int16_t, kBatchValueCount> levels{};
  std::array<typename Type::c_type, kBatchValueCount> values{};
  while (offsets_.size() <= row_count) {
    std::int64_t value_count = 0;
    const std::int64_t level_count =
        reader.ReadBatch(static_cast<std::int64_t>(std::min(kBatchValueCount, row_count + 1 - offsets_.size())),
                         levels.data(), nullptr, values.data(), &value_count);
    if (level_count == 0 || std::count(levels.begin(), levels.begin() + level_count, value_level) != value_count) {
      throw parquet::ParquetException("the column ", reader.descr()->name(), " has fewer values than its row group");
    }
    for (std::int64_t row = 0, value_index = 0; row < level_count; ++row) {
      if (levels[row] == value_level) append_value(values[value_index++]);
      offsets_.push_back(text_.size());
    }
  }
}

template <typename Type>
void ColumnText::read_integers(std::size_t row_count) {
  using Unsigned = std::make_unsigned_t<typename Type::c_type>;
  const LogicalType& type = *reader_->descr()->logical_type();
  if (type.is_date()) {
    read_values<Type>(row_count, [&](std::int64_t day) { append_date(text_, day); });
  } else if (type.is_time()) {
    const int decimals = count_decimals(dynamic_cast<const parquet::TimeLogicalType&>(type).time_unit());
    const bool is_utc = is_utc_time(type);
    read_values<Type>(row_count, [&](std::int64_t ticks) {
      append_time_of_day(text_, ticks, decimals);
      if (is_utc) text_ += 'Z';
    });
  } else if (type.is_timestamp()) {
    const auto& timestamp = dynamic_cast<const parquet::TimestampLogicalType&>(type);
    const int decimals = count_decimals(timestamp.time_unit());
    const bool is_utc = timestamp.is_adjusted_to_utc();
    read_values<Type>(row_count, [&](std::int64_t ticks) {
      append_timestamp(text_, 0, ticks, decimals);
      if (is_utc) text_ += 'Z';
    });
  } else if (type.is_int() && !dynamic_cast<const parquet::IntLogicalType&>(type).is_signed()) {
    read_values<Type>(row_count, [&](Unsigned value) { append_number(text_, value); });
  } else {
    const int scale = type.is_decimal() ? reader_->descr()->type_scale() : 0;
    read_values<Type>(row_count, [&](std::int64_t value) { append_decimal(text_, value, scale, style_); });
  }
}

void ColumnText::read_fields(std::size_t row_count) {
  text_.clear();
  offsets_.assign(1, 0);
  if (reader_) read_typed_values(row_count);
  while (offsets_.size() <= row_count) offsets_.push_back((text_ += '-').size());
  text_.append(kCopyBytes, '\0');
}

void ColumnText::read_typed_values(std::size_t row_count) {
  const parquet::ColumnDescriptor& column = *reader_->descr();
  const bool is_decimal = column.logical_type()->is_decimal();
  switch (column.physical_type()) {
    case parquet::Type::BOOLEAN:
      return read_values<parquet::BooleanType>(row_count, [&](bool value) { text_ += value ? "true" : "false"; });
    case parquet::Type::INT32:
      return read_integers<parquet::Int32Type>(row_count);
    case parquet::Type::INT64:
      return read_integers<parquet::Int64Type>(row_count);
    case parquet::Type::INT96:  // Spark's timestamp: nanoseconds and a Julian day, in an unstated zone.
      return read_values<parquet::Int96Type>(row_count, [&](const parquet::Int96& value) {
        const auto nanoseconds = static_cast<std::int64_t>(std::uint64_t{value.value[1]} << 32U | value.value[0]);
        append_timestamp(text_, value.value[2] - parquet::kJulianToUnixEpochDays, nanoseconds, 9);
      });
    case parquet::Type::FLOAT:
      return read_values<parquet::FloatType>(row_count, [&](float value) { append_number(text_, value); });
    case parquet::Type::DOUBLE:
      return read_values<parquet::DoubleType>(row_count, [&](double value) { append_double(text_, value, style_); });
    case parquet::Type::BYTE_ARRAY:
      return read_values<parquet::ByteArrayType>(row_count, [&](const parquet::ByteArray& value) {
        if (value.len > kMaxValueBytes) {
          throw parquet::ParquetException("a value of the column ", column.name(), " is longer than 1 MiB");
        }
        if (is_decimal) return append_decimal(text_, {value.ptr, value.len}, column.type_scale(), style_);
        append_csv_field(text_, std::string_view(value));
      });
    default:
      return read_values<parquet::FLBAType>(row_count, [&](const parquet::FLBA& value) {
        const std::span<const std::uint8_t> bytes(value.ptr, column.type_length());
        if (is_decimal) return append_decimal(text_, bytes, column.type_scale(), style_);
        append_hexadecimal(text_, bytes, column.logical_type()->is_UUID());
      });
  }
}

}  // namespace rankscan::parquet_helper
