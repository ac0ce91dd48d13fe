#include "replay/csv/parquet_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <span>
#include <system_error>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_scanner.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

using parquet_input::ColumnType;
using parquet_input::ColumnUse;
using parquet_input::FrameKind;

constexpr RoleSet kNumberRoles{Role::kQuantity, Role::kPrice,  Role::kMultiplier,
                               Role::kFee,      Role::kAmount, Role::kCharge};

[[noreturn]] void throw_unreadable_file(std::string_view cause) {
  throw InputError(fmt::format("the Parquet file cannot be read, and may be truncated or corrupt: {}", cause));
}

// Whether `text` has the form of `sample`, a value of a temporal or boolean column.
bool has_typed_form(std::string_view text, std::string_view sample, ColumnType type) {
  if (type == ColumnType::kBoolean) return equals_ignoring_case(text, "true") || equals_ignoring_case(text, "false");
  const auto fold_character = [](char character) { return is_digit(character) ? '0' : to_upper(character); };
  return std::ranges::equal(text, sample, {}, fold_character, fold_character);
}

// A filter compares text, and the user cannot see that of a typed value. Another file may need a filter in another
// form.
void check_filter_form(const BoundColumn& column, ColumnType type) {
  const std::string_view sample = !column.sample_values.empty()  ? std::string_view(column.sample_values.front())
                                  : type == ColumnType::kBoolean ? "true"
                                                                 : "";
  for (const RowFilter& filter : column.filters) {
    const auto can_match = [&](const RowFilter& other) {
      return other.is_excluding == filter.is_excluding && has_typed_form(other.value, sample, type);
    };
    if (!filter.value.empty() && !sample.empty() && std::ranges::none_of(column.filters, can_match)) {
      throw InputError(fmt::format("column {} has values such as {}, so none can equal the filter's {}; use that form",
                                   quote_value(column.name), quote_value(sample), quote_value(filter.value)));
    }
  }
}

std::optional<std::string> find_time_format(ColumnType type) {
  switch (type) {
    case ColumnType::kTemporal:
    case ColumnType::kUtcTime:
      return "";
    case ColumnType::kSeconds:
      return "seconds";
    case ColumnType::kMilliseconds:
      return "milliseconds";
    case ColumnType::kMicroseconds:
      return "microseconds";
    case ColumnType::kNanoseconds:
      return "nanoseconds";
    default:
      return std::nullopt;
  }
}

// Some writers mark every time of day as UTC, so that mark cannot override another statement.
void check_utc_time(const BoundColumn& column, const csv::FileLayout& layout) {
  const bool has_other_zone = layout.named_zone.empty() ? !layout.binding.get_columns(Role::kZone).empty()
                                                        : scan_zone(layout.named_zone) != Zone{0};
  if (has_other_zone) {
    throw InputError(fmt::format(
        "the type of column {} says that its times are in UTC, but {} may state another zone; write the "
        "times without isAdjustedToUTC if that zone applies, or else {}",
        quote_value(column.name), layout.named_zone.empty() ? "the zone column" : "a column's name",
        layout.named_zone.empty() ? "pass --ignore-column for the zone column" : "declare its \"zone\" in a --schema"));
  }
}

}  // namespace

ParquetRowReader::ParquetRowReader(std::vector<std::string> arguments, std::string file_name)
    : arguments_(std::move(arguments)), file_name_(std::move(file_name)) {
  start_helper();
}

void ParquetRowReader::start_helper() try { helper_.emplace(arguments_); } catch (const HostError& error) {
  if (error.code().value() == ENOENT) check_parquet_helper();  // Its message says how to get the program.
  throw;
}

std::optional<FrameKind> ParquetRowReader::read_frame(std::string& payload) {
  const std::uint64_t frame_index = frame_count_++;
  try {
    return receive_frame(payload);
  } catch (const ParquetHelperDeath& death) {
    print_diagnostic(fmt::format("warning: {}; starting it again for {}", death.what(), file_name_));
  }
  try {
    start_helper();
    for (std::uint64_t index = 0; index < frame_index; ++index) {
      if (!receive_frame(payload)) throw InputError("the Parquet file has changed while it was read");
    }
    return receive_frame(payload);
  } catch (const ParquetHelperDeath& death) {
    if (!death.is_crash()) throw;
    throw_unreadable_file(death.what());
  }
}

std::optional<FrameKind> ParquetRowReader::receive_frame(std::string& payload) {
  parquet_input::FrameHeader header;
  const std::size_t header_bytes = helper_.value().read_bytes(std::as_writable_bytes(std::span(&header, 1)));
  payload.resize(header_bytes == sizeof(header) ? header.payload_bytes : 0);
  if (header_bytes == 0) return std::nullopt;
  if (header_bytes + helper_.value().read_bytes(std::as_writable_bytes(std::span(payload))) !=
      sizeof(header) + payload.size()) {
    throw ParquetHelperDeath("the output of rankscan-parquet ends within a frame", false);
  }
  if (header.kind == FrameKind::kError) throw_unreadable_file(payload);
  if (header.kind == FrameKind::kSystemError)
    throw std::system_error(std::stoi(payload), std::generic_category(), "cannot read " + file_name_);
  return header.kind;
}

void ParquetRowReader::read_rows(std::string& rows) {
  if (read_frame(rows).value_or(FrameKind::kRows) != FrameKind::kRows) {
    throw std::runtime_error("rankscan-parquet has sent another frame in place of rows");
  }
}

ParquetFile::ParquetFile(const File& file)
    : name_(file.get_name()), descriptor_path_(file.get_descriptor_path()), size_(file.get_size()) {
  ParquetRowReader reader({"describe", descriptor_path_}, name_);
  std::string payload;
  while (const std::optional<FrameKind> kind = reader.read_frame(payload)) {
    if (kind == FrameKind::kColumn) {
      types_.push_back(static_cast<ColumnType>(payload.at(0)));
      names_.emplace_back(trim_field(std::string_view(payload).substr(1)));
    } else if (kind == FrameKind::kRowGroup) {
      first_rows_.push_back(first_rows_.back() + load_short_text(payload));
    } else {
      sample_rows_ += payload;
    }
  }
}

csv::FileLayout ParquetFile::detect_layout(const std::string& path, const Schema& schema) const {
  std::vector<csv::TypedColumn> columns;
  columns.reserve(types_.size());
  for (std::size_t index = 0; index < types_.size(); ++index) {
    columns.push_back({names_[index], types_[index] == ColumnType::kNumber, find_time_format(types_[index])});
  }
  return csv::make_typed_layout(columns, sample_rows_, path, schema);
}

void ParquetFile::check_column_types(const csv::FileLayout& layout) const {
  const ColumnBinding& binding = layout.binding;
  for (std::size_t index = 0; index < types_.size(); ++index) {
    const std::string name = quote_value(binding.columns[index].name);
    if (types_[index] == ColumnType::kUnsupported && binding.is_column_read(index)) {
      throw InputError(fmt::format(
          "column {} is a list, a map or of another type that has no text; cast it, or pass --ignore-column", name));
    }
    if (types_[index] == ColumnType::kShortFloat && binding.is_column_read(index) &&
        binding.columns[index].declaration.roles != RoleSet{Role::kKeep}) {
      throw InputError(fmt::format(
          "column {} has 32-bit floats, which round a value to about 7 digits; write it as DECIMAL or DOUBLE", name));
    }
    if (find_time_format(types_[index]) == "" || types_[index] == ColumnType::kBoolean) {
      check_filter_form(binding.columns[index], types_[index]);
    }
    if (types_[index] == ColumnType::kUtcTime && binding.columns[index].has_role(Role::kTime)) {
      check_utc_time(binding.columns[index], layout);
    }
  }
}

std::size_t ParquetFile::find_row_group(std::uint64_t offset) const {
  const auto begins_earlier = [&](std::uint64_t first_row) {
    return __uint128_t{first_row} * size_ < __uint128_t{offset} * first_rows_.back();
  };
  const auto groups = std::span(first_rows_).first(first_rows_.size() - 1);
  return std::ranges::partition_point(groups, begins_earlier) - groups.begin();
}

std::uint64_t ParquetFile::count_rows(csv::ByteRange range) const {
  return first_rows_[find_row_group(range.end)] - first_rows_[find_row_group(range.begin)];
}

std::unique_ptr<ParquetRowReader> ParquetFile::open_range(csv::ByteRange range, const ColumnBinding* binding,
                                                          char decimal_separator) const {
  std::string uses;
  for (std::size_t index = 0; index < types_.size(); ++index) {
    const bool is_read =
        types_[index] != ColumnType::kUnsupported && (binding == nullptr || binding->is_column_read(index));
    const bool is_number = binding != nullptr && binding->columns[index].declaration.roles.intersects(kNumberRoles);
    uses += static_cast<char>(!is_read ? ColumnUse::kUnread : is_number ? ColumnUse::kNumber : ColumnUse::kText);
  }
  return std::make_unique<ParquetRowReader>(
      std::vector<std::string>{"read", descriptor_path_, std::to_string(find_row_group(range.begin)),
                               std::to_string(find_row_group(range.end)), uses, std::string(1, decimal_separator)},
      name_);
}

}  // namespace rankscan::replay
