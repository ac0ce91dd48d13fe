// Writes the files of an export on one thread.
#pragma once

#include <filesystem>
#include <stdexcept>
#include <stop_token>

#include "base/aligned_buffer.hpp"
#include "replay/export/export_marker.hpp"
#include "replay/export/idle_task.hpp"
#include "replay/export/table_encoder.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// This host's copy of the output is missing or corrupt.
class UnreadableOutput : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// After an exception it must not be used again.
class FileExporter {
 public:
  FileExporter(const RunDescription& run, const ExportContent& content);

  // Returns the counts and the checksum of `file`, which is empty before and not synchronised after.
  [[nodiscard]] ExportedFile write_file(
      const SavedOutput& output, const ExportFile& planned, File& file, const std::stop_token& stop_token,
      const IoRunner& run_io = [](const auto& operation) { operation(); });

 private:
  std::unique_ptr<RecordSource> source_;
  std::unique_ptr<TableEncoder> encoder_;
  TableBatch batch_;
  AlignedBuffer write_buffer_;
};

// Whether the file has the size and the checksum of `expected`. It also synchronises the file, which may be a copy.
[[nodiscard]] bool is_file_intact(const std::filesystem::path& path, const ExportedFile& expected);

}  // namespace rankscan::replay
