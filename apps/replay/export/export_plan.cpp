#include "replay/export/export_plan.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/field_codec.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/hash.hpp"
#include "replay/input/parquet_helper.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::ordered_json;

// Change it with the bytes of the files, so that no file of another version is reused.
constexpr std::string_view kExportVersion = "rankscan-export 3";

const char* get_format_name(ExportFormat format) { return format == ExportFormat::kParquet ? "parquet" : "csv"; }

// Reads all output, to cut it between steps and to count the records before each cut.
std::vector<ExportFile> divide_by_steps(const SavedOutput& output, RecordSource& source, std::uint64_t range_bytes) {
  std::vector<ExportFile> files{{.first_offset = 0}};
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t step = 0;
  OutputCursor cursor = output.make_cursor();
  while (const std::optional<OutputExtent> extent = cursor.read_extent()) {
    if (std::exchange(step, extent->step) != step && byte_count >= range_bytes) {
      files.back().range.end_step = step;
      files.push_back({.range = {.first_step = step}, .first_offset = offset});
      byte_count = 0;
    }
    const std::uint64_t record_count = source.begin_extent(*extent, offset).record_count;
    offset += record_count;
    byte_count += std::max(extent->bytes.size(), record_count * kMinRecordWeight);
  }
  files.back().range.end_step = output.get_saved_step_count();
  return files;
}

std::string format_sql_type(const Column& column) {
  const char* const integer_name = column.precision == 8    ? "TINYINT"
                                   : column.precision == 16 ? "SMALLINT"
                                   : column.precision == 32 ? "INTEGER"
                                                            : "BIGINT";
  switch (column.type) {
    case ColumnType::kSigned:
      return integer_name;
    case ColumnType::kUnsigned:
      return fmt::format("U{}", integer_name);
    case ColumnType::kFloat:
      return column.precision == 32 ? "FLOAT" : "DOUBLE";
    case ColumnType::kDecimal:
      return fmt::format("DECIMAL({},{})", column.precision, column.scale);
    case ColumnType::kTimestamp:
      return "TIMESTAMP_NS";
    default:
      return "VARCHAR";
  }
}

std::string format_id(std::uint64_t id) { return fmt::format("{:016x}", id); }

}  // namespace

std::string get_encoder_version(ExportFormat format) {
  return fmt::format("{}, {}", kExportVersion, format == ExportFormat::kParquet ? check_parquet_helper() : "CSV");
}

ExportPlan make_export_plan(const SavedOutput& output, const ExportContent& content, std::string encoder_version,
                            std::uint64_t range_bytes) {
  ExportPlan plan{describe_run(output), std::move(encoder_version)};
  const std::unique_ptr<RecordSource> source = make_record_source(plan.run, content.selection);
  // A replay's extents of an earlier format have not stored their offsets.
  if (content.is_local || (output.has_commit_record() && !(plan.run.totals && output.has_earlier_format()))) {
    const std::uint64_t record_count = plan.run.totals.value_or(RecordTotals()).record_count;
    for (StoredOutputRange& stored : output.divide_output(range_bytes, record_count * kMinRecordWeight / range_bytes)) {
      if (content.is_local && !output.contains_range(stored.range)) continue;
      plan.files.push_back({std::move(stored.range), stored.copy_count});
    }
  } else {
    plan.files = divide_by_steps(output, *source, range_bytes);
  }
  // A file without rows still has the columns.
  if (plan.files.empty()) plan.files.push_back({.range = {.end_step = 0}});
  plan.export_id = hash_object(std::array{output.get_run_id(), output.get_digest(), hash_bytes(output.get_carry()),
                                          hash_bytes(encode_fields(content)),
                                          content.is_local ? hash_bytes(encode_fields(plan.files)) : 0});
  plan.plan_id = hash_bytes(encode_fields(plan));
  plan.job_id = generate_random_id();
  return plan;
}

std::string format_file_name(const ExportPlan& plan, ExportFormat format, std::size_t file_index) {
  return fmt::format("part-{:016x}-{:05}.{}", plan.plan_id, file_index, get_format_name(format));
}

std::string format_marker(const ExportPlan& plan, const ExportContent& content, std::span<const ExportedFile> files) {
  std::uint64_t row_count = 0;
  Json file_list = Json::array();
  for (const ExportedFile& file : files) {
    row_count += file.row_count;
    file_list.push_back({{"name", format_file_name(plan, content.format, file_list.size())},
                         {"host", file.host},
                         {"directory", file.directory},
                         {"row_count", file.row_count},
                         {"byte_count", file.byte_count},
                         {"xxh3", format_id(file.checksum)},
                         {"record_count", file.totals.record_count},
                         {"digest", format_id(file.totals.digest)}});
  }
  Json columns = Json::object();
  const std::unique_ptr<RecordSource> source = make_record_source(plan.run, content.selection);
  for (const Column& column : source->get_schema()) columns[column.name] = format_sql_type(column);
  const Json marker{{"format", "rankscan-export"},
                    {"version", 1},
                    {"file_format", get_format_name(content.format)},
                    {"is_local", content.is_local},
                    {"books", content.selection.books},
                    {"accounts", content.selection.accounts},
                    {"row_count", row_count},
                    {"columns", std::move(columns)},
                    {"files", std::move(file_list)}};
  return marker.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::map<std::string, ExportedFile> parse_marker_files(std::string_view marker) try {
  const auto parse_id = [](const Json& value) { return std::stoull(value.get<std::string>(), nullptr, 16); };
  std::map<std::string, ExportedFile> files;
  const Json object = Json::parse(marker);
  for (const Json& file : object.at("files")) {
    files[file.at("name")] = {.row_count = file.at("row_count"),
                              .byte_count = file.at("byte_count"),
                              .checksum = parse_id(file.at("xxh3")),
                              .totals = {file.at("record_count"), parse_id(file.at("digest"))}};
  }
  return files;
} catch (const std::exception&) {
  return {};
}

}  // namespace rankscan::replay
