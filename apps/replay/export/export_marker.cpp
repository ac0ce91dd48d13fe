#include "replay/export/export_marker.hpp"

#include <fmt/core.h>

#include <cinttypes>
#include <cstdio>
#include <nlohmann/json.hpp>

#include "replay/hash.hpp"

namespace rankscan::replay {
namespace {

using Json = nlohmann::ordered_json;

constexpr const char* kChecksumName = "marker_xxh3";

const char* get_format_name(ExportFormat format) { return format == ExportFormat::kParquet ? "parquet" : "csv"; }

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

std::string format_json(const Json& object) {
  return object.dump(1, ' ', false, Json::error_handler_t::replace) + '\n';
}

std::string compute_checksum(Json marker) {
  marker.erase(kChecksumName);
  const std::string text = format_json(marker);
  return format_id(hash_bytes(std::as_bytes(std::span(text))));
}

std::string format_part_name(std::uint64_t plan_id, ExportFormat format, std::size_t file_index) {
  return fmt::format("part-{:016x}-{:05}.{}", plan_id, file_index, get_format_name(format));
}

}  // namespace

std::string format_file_name(const ExportPlan& plan, ExportFormat format, std::size_t file_index) {
  return format_part_name(plan.plan_id, format, file_index);
}

std::uint64_t compute_commit_id(const ExportPlan& plan, std::span<const ExportedFile> files) {
  std::vector<std::uint64_t> words{plan.job_id};
  for (const ExportedFile& file : files) words.push_back(file.process_token);
  return hash_bytes(std::as_bytes(std::span(words)));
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
  Json marker{{"format", "rankscan-export"},
              {"version", 1},
              {"export_id", format_id(plan.export_id)},
              {"file_format", get_format_name(content.format)},
              {"is_local", content.is_local},
              {"books", content.selection.books},
              {"accounts", content.selection.accounts},
              {"row_count", row_count},
              {"columns", std::move(columns)},
              {"files", std::move(file_list)}};
  if (plan.content_hash) marker["content_hash"] = format_id(*plan.content_hash);
  marker[kChecksumName] = compute_checksum(marker);
  return format_json(marker);
}

std::optional<std::uint64_t> parse_plan_id(const std::string& file_name) {
  std::uint64_t plan_id = 0;
  std::size_t file_index = 0;
  // NOLINTNEXTLINE(bugprone-unchecked-string-to-number-conversion): the comparison below detects any error.
  if (std::sscanf(file_name.c_str(), "part-%16" SCNx64 "-%10zu", &plan_id, &file_index) != 2) return std::nullopt;
  for (const ExportFormat format : {ExportFormat::kParquet, ExportFormat::kCsv}) {
    if (file_name == format_part_name(plan_id, format, file_index)) return plan_id;
  }
  return std::nullopt;
}

StoredMarker parse_marker(std::string_view text) try {
  const auto parse_id = [](const Json& value) { return std::stoull(value.get<std::string>(), nullptr, 16); };
  StoredMarker marker;
  const Json object = Json::parse(text);
  if (object.contains("export_id") || object.contains(kChecksumName)) {
    if (object.at(kChecksumName) != compute_checksum(object)) return {};
    marker.export_id = parse_id(object.at("export_id"));
  }
  if (object.contains("content_hash")) marker.content_hash = parse_id(object.at("content_hash"));
  std::uint64_t row_count = 0;
  for (const Json& file : object.at("files")) {
    const ExportedFile& parsed =
        marker.files[file.at("name")] = {.host = file.value("host", ""),
                                         .directory = file.value("directory", ""),
                                         .row_count = file.at("row_count"),
                                         .byte_count = file.at("byte_count"),
                                         .checksum = parse_id(file.at("xxh3")),
                                         .totals = {file.at("record_count"), parse_id(file.at("digest"))}};
    marker.totals += parsed.totals;
    row_count += parsed.row_count;
    marker.plan_id = parse_plan_id(file.at("name"));
  }
  return object.at("row_count") == row_count ? marker : StoredMarker();
} catch (const std::exception&) {
  return {};
}

}  // namespace rankscan::replay
