// The files of one rank. The tasks of its I/O thread share this object, and no other thread uses it.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "storage/catalog/directory_survey.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/part_set.hpp"

namespace rankscan::storage {

// Calls flush_file() for the manifest and the checkpoints, and for the files with output if includes_output is set.
void flush_stored_files(const Directory& directory, bool includes_output);

struct OpenedFiles {
  std::uint64_t max_first_step = 0;  // A later start would leave a new gap in this rank's files.
  StepSet output_steps;
  bool has_log = false;
  StepSet log_steps;
};

struct RankFiles {
  RankFiles(FileSystem& file_system, const RankGroup& group, const OutputOptions& options, const Manifest& run);

  // first_begun_step is the earliest at which this process has begun steps, or the step count.
  OpenedFiles open_files(const SurveyResult& survey, bool writes_checkpoints, bool needs_log,
                         std::uint64_t first_begun_step);
  [[nodiscard]] std::array<PartSet*, 3> get_part_sets() noexcept { return {&logs, &recomputed, &parts}; }
  // `ranks` is ascending.
  void inherit_orphaned_files(std::span<const std::uint32_t> ranks);
  void sync_files();
  // True if the latest audit found no gap in any rank's output, and this rank has lost no output since open_files().
  [[nodiscard]] bool is_output_complete() const noexcept {
    return !has_gap && !parts.has_dropped_steps() && !recomputed.has_dropped_steps();
  }
  // Throws if the directory's manifest was removed, or replaced by that of another run.
  void check_manifest() const;

  std::shared_ptr<IoWatchdog> watchdog;
  Directory directory;
  Manifest manifest;
  PartSet parts;
  PartSet logs;
  PartSet recomputed;
  // open_files() sets both.
  std::optional<CheckpointWriter> checkpoint_writer;
  std::optional<CheckpointWriter> snapshot_writer;
  bool has_gap = true;
  bool is_directory_flushed = false;
  bool is_new_on_disk = false;  // This process has found no file of its rank.
};

}  // namespace rankscan::storage
