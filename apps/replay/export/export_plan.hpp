// The division of an export into files; see docs/reference/output-directory.md.
#pragma once

#include "replay/export/record_source.hpp"

namespace rankscan::replay {

enum class ExportFormat : std::uint8_t { kParquet, kCsv };

// All that a user chooses about the files' content.
struct ExportContent {
  ExportFormat format = ExportFormat::kParquet;
  RecordSelection selection{};
  bool is_local = false;  // Only the ranges that the given directories have.

  static auto get_fields(auto& self) { return std::tie(self.format, self.selection, self.is_local); }
};

// Of stored output, for one file.
inline constexpr std::uint64_t kDefaultRangeBytes = std::uint64_t{8} << 20U;

// A division that is known before the output exists: a file has one group of partitions in one of equal step ranges.
struct FileGrid {
  static constexpr std::uint64_t kMinFileCount = 2;  // For each group.

  std::uint32_t partition_count = 0;
  std::uint64_t file_count = 0;  // Roughly.
};

struct ExportFile {
  OutputRange range;
  std::uint64_t copy_count = 1;
  std::optional<std::uint64_t> first_offset{};  // If it was counted. The range then has whole steps.
  // For ExportPlan::needs_offsets, by RangeSegments. The range determines them, so they are not encoded.
  std::vector<std::uint64_t> segment_offsets{};

  static auto get_fields(auto& self) {
    return std::tie(self.range.first_step, self.range.end_step, self.range.partition_count, self.range.partitions,
                    self.copy_count, self.first_offset);
  }
};

// One host makes it for all.
struct ExportPlan {
  RunDescription run;
  std::string encoder_version;
  std::vector<ExportFile> files{};
  std::uint64_t export_id = 0;       // Determines the rows.
  std::uint64_t plan_id = 0;         // Determines the names and the bytes of the files.
  std::uint64_t job_id = 0;          // Random.
  std::uint64_t attempt_number = 0;  // See ExportOptions.
  // Of a program's own records, which neither the run's identity nor its digest need to cover.
  std::optional<std::uint64_t> content_hash{};
  bool needs_offsets = false;  // Some extents have stored none, and no host could count the records of all.
  // The files are those of a marker whose plan has no record. Their ranges are unknown, so none can be written.
  bool has_only_committed_files = false;

  static auto get_fields(auto& self) {
    return std::tie(self.run, self.encoder_version, self.files, self.export_id, self.plan_id, self.job_id,
                    self.attempt_number, self.content_hash, self.needs_offsets, self.has_only_committed_files);
  }
};

// Throws if the format's encoder is missing.
[[nodiscard]] std::string get_encoder_version(ExportFormat format);
// Cuts `range` at the boundaries of `grid`. Returns nothing if the grid has fewer than kMinFileCount files for a group.
[[nodiscard]] std::vector<OutputRange> divide_range(const SavedOutput& output, const OutputRange& range,
                                                    const FileGrid& grid);
// The files follow `grid` if it is fine enough, and otherwise have about `range_bytes` of stored output each.
[[nodiscard]] ExportPlan make_export_plan(const SavedOutput& output, const ExportContent& content,
                                          std::string encoder_version, std::uint64_t range_bytes, const FileGrid& grid);
// `files` counts only for ExportContent::is_local.
[[nodiscard]] std::uint64_t compute_export_id(const SavedOutput& output, const ExportContent& content,
                                              const std::vector<ExportFile>& files);
[[nodiscard]] std::uint64_t compute_plan_id(const ExportPlan& plan);

}  // namespace rankscan::replay
