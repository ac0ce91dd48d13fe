#include "replay/export/export_plan.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "loop/output/running_output.hpp"
#include "replay/export/record_fields.hpp"
#include "replay/hash.hpp"
#include "replay/input/parquet_helper.hpp"
#include "replay/output/metadata.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

// Change it with the bytes of the files, so that no file of another version is reused.
constexpr std::string_view kExportVersion = "rankscan-export 3";

// The zeros are a part of the names that release 0.4.0 has given to its files.
struct PlanIdFields {
  const ExportPlan& plan;
  RunDescription run = plan.run;
  std::array<std::uint64_t, 3> zeros{};

  static auto get_fields(auto& self) {
    return std::tie(self.run, self.plan.encoder_version, self.plan.files, self.plan.export_id, self.zeros);
  }
};

// Release 0.4.0 has omitted these columns, so its files belong to another export.
std::uint64_t count_byte_columns(const SavedOutput& output) {
  if (decode_metadata(output.get_metadata())) return 0;
  return std::ranges::count(parse_record_fields(output.get_metadata()).fields, 'V', &RecordField::kind);
}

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

std::uint64_t count_step_ranges(const SavedOutput& output, const FileGrid& grid) {
  // A cursor reads the block headers before its first step, which should remain a small part of the work.
  constexpr std::uint64_t kMaxStepRangeCount = 64;
  std::uint64_t group_count = 0;
  for (std::uint32_t partition = 0; partition < grid.partition_count; ++group_count)
    partition = loop::find_output_group(output, grid.partition_count, partition).end_partition;
  const std::uint64_t count = std::min(
      {grid.file_count / std::max<std::uint64_t>(group_count, 1), kMaxStepRangeCount, output.get_step_count()});
  return count >= FileGrid::kMinFileCount ? count : 0;
}

// Returns nothing if the grid is too coarse.
std::vector<ExportFile> divide_by_grid(const SavedOutput& output, const FileGrid& grid) {
  std::vector<ExportFile> files;
  if (count_step_ranges(output, grid) == 0) return files;
  for (const StoredOutputRange& stored : output.divide_output(UINT64_MAX)) {
    for (OutputRange& range : divide_range(output, stored.range, grid))
      files.push_back({std::move(range), stored.copy_count});
  }
  return files;
}

std::vector<ExportFile> divide_by_bytes(const SavedOutput& output, std::uint64_t range_bytes,
                                        std::uint64_t record_count) {
  std::vector<ExportFile> files;
  for (StoredOutputRange& stored : output.divide_output(range_bytes, record_count * kMinRecordWeight / range_bytes))
    files.push_back({std::move(stored.range), stored.copy_count});
  return files;
}

bool has_all_ranges(const SavedOutput& output) {
  return std::ranges::all_of(output.divide_output(UINT64_MAX),
                             [&](const StoredOutputRange& stored) { return output.contains_range(stored.range); });
}

}  // namespace

std::vector<OutputRange> divide_range(const SavedOutput& output, const OutputRange& range, const FileGrid& grid) {
  const std::uint64_t range_count = count_step_ranges(output, grid);
  const auto get_boundary = [&](std::uint64_t index) {
    const auto step = static_cast<std::uint64_t>(__uint128_t{output.get_step_count()} * index / range_count);
    return std::clamp(step, range.first_step, range.end_step);
  };
  std::vector<OutputRange> parts;
  for (auto begin = range.partitions.begin(); begin != range.partitions.end();) {
    const PartitionGroup group = loop::find_output_group(output, range.partition_count, *begin);
    const auto end = std::lower_bound(begin, range.partitions.end(), group.end_partition);
    for (std::uint64_t index = 0; index < range_count; ++index) {
      if (get_boundary(index) < get_boundary(index + 1))
        parts.push_back({get_boundary(index), get_boundary(index + 1), range.partition_count, {begin, end}});
    }
    begin = end;
  }
  return parts;
}

std::string get_encoder_version(ExportFormat format) {
  return fmt::format("{}, {}", kExportVersion, format == ExportFormat::kParquet ? check_parquet_helper() : "CSV");
}

std::uint64_t compute_export_id(const SavedOutput& output, const ExportContent& content,
                                const std::vector<ExportFile>& files) {
  return hash_object(std::array{output.get_run_id(), output.get_digest(), hash_bytes(output.get_carry()),
                                hash_bytes(encode_fields(content)) + count_byte_columns(output),
                                content.is_local ? hash_bytes(encode_fields(files)) : 0});
}

std::uint64_t compute_plan_id(const ExportPlan& plan) {
  PlanIdFields fields{plan};
  fields.run.metadata = remove_run_version(plan.run.metadata);  // No byte of a file depends on it.
  return hash_bytes(encode_fields(fields));
}

ExportPlan make_export_plan(const SavedOutput& output, const ExportContent& content, std::string encoder_version,
                            std::uint64_t range_bytes, const FileGrid& grid) {
  ExportPlan plan{describe_run(output), std::move(encoder_version)};
  const std::unique_ptr<RecordSource> source = make_record_source(plan.run, content.selection);
  // A replay's extents of an earlier format have not stored their offsets.
  const bool lacks_offsets = !content.is_local && plan.run.totals && output.has_earlier_format();
  plan.needs_offsets = lacks_offsets && output.has_commit_record() && !has_all_ranges(output);
  if (content.is_local || plan.needs_offsets || (output.has_commit_record() && !lacks_offsets)) {
    plan.files = divide_by_grid(output, grid);
    if (plan.files.empty())
      plan.files = divide_by_bytes(output, range_bytes, plan.run.totals.value_or(RecordTotals()).record_count);
    std::erase_if(plan.files,
                  [&](const ExportFile& file) { return content.is_local && !output.contains_range(file.range); });
  } else {
    plan.files = divide_by_steps(output, *source, range_bytes);
  }
  // A file without rows still has the columns.
  if (plan.files.empty()) plan.files.push_back({.range = {.end_step = 0}});
  plan.export_id = compute_export_id(output, content, plan.files);
  plan.plan_id = compute_plan_id(plan);
  if (!plan.run.totals) plan.content_hash = output.compute_content_hash();
  plan.job_id = generate_random_id();
  return plan;
}

}  // namespace rankscan::replay
