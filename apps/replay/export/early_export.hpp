// Writes a replay's export files while its steps run, in time that this host's cores would otherwise spend idle.
//
// The files have no names, so nothing becomes visible or outlives the process. The export's stage takes one only for a
// range of its plan, and checks its records like those of any other. A failure here therefore only leaves work to it.
#pragma once

#include <future>
#include <memory>
#include <optional>
#include <stop_token>

#include "rankscan/data_set.hpp"
#include "replay/export/export_marker.hpp"

namespace rankscan::replay {

struct EarlyExportOptions {
  std::filesystem::path output_directory;
  std::filesystem::path export_directory;
  ExportContent content{};
  std::uint64_t book_count = 0;
  std::uint64_t record_count = 0;  // An estimate.
  std::uint64_t range_bytes = kDefaultRangeBytes;
};

class EarlyExport {
 public:
  // `events` is the input of the loop.
  EarlyExport(EarlyExportOptions options, DataSet events);
  EarlyExport(const EarlyExport&) = delete;
  EarlyExport& operator=(const EarlyExport&) = delete;
  ~EarlyExport();

  // Equal on all ranks. The plan must follow it.
  [[nodiscard]] const FileGrid& get_grid() const noexcept;

  // For the loop's on_start and on_progress, on every rank. Neither blocks.
  void begin_steps(std::uint64_t first_step);
  void record_progress(std::uint64_t step_count) noexcept;

  // The remaining methods are thread-safe. This one ends the writing for good, and keeps the files of `plan`.
  void select_files(const ExportPlan& plan, std::uint64_t run_id);
  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] bool has_file(const OutputRange& range) const;
  // Gives the range's file the name `path`, and synchronises it. Returns nullopt if there is no such file.
  [[nodiscard]] std::optional<ExportedFile> take_file(const OutputRange& range, const std::filesystem::path& path);

 private:
  struct State;
  class Writer;

  DataSet events_;
  std::shared_ptr<State> state_;
  std::stop_source stop_source_;  // For the writers of the current epoch.
  std::vector<std::future<void>> writers_;
};

}  // namespace rankscan::replay
