// The files that one rank writes. The tasks of its I/O thread share this object, and no other thread uses it.
#pragma once

#include "storage/format/checkpoint_file.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/format/part_writer.hpp"

namespace rankscan::storage {

struct RankFiles {
  RankFiles(FileSystem& file_system, const OutputOptions& options);

  // `run` has the ids that the job has agreed on. Only one rank of each directory writes checkpoints.
  void open_files(const Manifest& run, const PartWriter::Settings& settings, bool writes_checkpoints);
  // Including snapshots.
  [[nodiscard]] std::optional<Checkpoint> find_latest_checkpoint(std::uint64_t max_step) const {
    return find_checkpoint(directory, manifest_.run_id, max_step, CheckpointKind::kSnapshot).checkpoint;
  }
  // With is_final, the job may end after this checkpoint, so the manifest and the file are read from the device.
  void write_checkpoint(const Checkpoint& checkpoint, CheckpointKind kind, bool is_final);
  // The record precedes the last checkpoint, which readers of a run from before commit records take for one.
  void commit_run(const CommitRecord& record, const Checkpoint& last_checkpoint);

  std::shared_ptr<IoWatchdog> watchdog;
  Directory directory;
  PartWriter parts{directory, PartKind::kOutput};
  std::function<Manifest()> make_manifest;  // See OpenedDirectories.

 private:
  // Replaces a manifest that is missing or damaged. Throws if the directory has no file, or has that of another run.
  void check_manifest(bool must_read_device) const;

  Manifest manifest_;
  std::optional<CheckpointWriter> checkpoint_writer_;
  std::optional<CheckpointWriter> snapshot_writer_;
  bool is_directory_flushed_ = false;
};

}  // namespace rankscan::storage
