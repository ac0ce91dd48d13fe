// The names of an export's files, and the marker that lists them; see docs/reference/output-directory.md.
#pragma once

#include <map>

#include "replay/export/export_plan.hpp"

namespace rankscan::replay {

struct ExportedFile {
  std::string host;
  std::string directory;
  std::uint64_t process_token = 0;  // Of the process that has written or verified it.
  std::uint64_t row_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
  RecordTotals totals{};

  static auto get_fields(auto& self) {
    return std::tie(self.host, self.directory, self.process_token, self.row_count, self.byte_count, self.checksum,
                    self.totals);
  }
};

struct StoredMarker {
  std::optional<std::uint64_t> export_id;  // Release 0.4.0 has written none.
  std::optional<std::uint64_t> plan_id;
  std::optional<std::uint64_t> content_hash;  // As in ExportPlan.
  std::map<std::string, ExportedFile> files;  // By name, and without their tokens.
  RecordTotals totals;
};

[[nodiscard]] std::string format_file_name(const ExportPlan& plan, ExportFormat format, std::size_t file_index);
// Returns nullopt unless format_file_name can give this name.
[[nodiscard]] std::optional<std::uint64_t> parse_plan_id(const std::string& file_name);

// Unlike the marker, it tells apart hosts that have one name, and jobs that keep the same files.
[[nodiscard]] std::uint64_t compute_commit_id(const ExportPlan& plan, std::span<const ExportedFile> files);
[[nodiscard]] std::string format_marker(const ExportPlan& plan, const ExportContent& content,
                                        std::span<const ExportedFile> files);
// The result is empty if `text` is malformed or damaged.
[[nodiscard]] StoredMarker parse_marker(std::string_view text);

}  // namespace rankscan::replay
