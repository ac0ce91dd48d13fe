#include "storage/rank_files.hpp"

#include <fmt/core.h>

#include <stdexcept>
#include <system_error>
#include <utility>

#include "base/assert.hpp"
#include "storage/catalog/directory_check.hpp"
#include "storage/merged_output.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {

RankFiles::RankFiles(FileSystem& file_system, const OutputOptions& options)
    : watchdog(std::make_shared<IoWatchdog>(options.io_timeout)), directory(file_system, options.directory, watchdog) {}

void RankFiles::open_files(const Manifest& run, const PartWriter::Settings& settings, bool writes_checkpoints) {
  manifest_ = run;
  parts.configure(settings);
  if (!checkpoint_writer_) {
    checkpoint_writer_.emplace(directory, run.run_id, run.step_count);
    snapshot_writer_.emplace(directory, run.run_id, run.step_count, CheckpointKind::kSnapshot);
  }
  // The directory may be a copy that nothing has synchronised.
  if (writes_checkpoints && !std::exchange(is_directory_flushed_, true) && !settings.is_new_run) {
    flush_stored_files(directory, false);
    directory.sync_with_ancestors();
    retire_corrupt_checkpoints(directory, run.run_id, run.step_count);
  }
}

void RankFiles::write_checkpoint(const Checkpoint& checkpoint, CheckpointKind kind, bool is_final) {
  check_manifest(is_final);
  std::optional<CheckpointWriter>& writer = kind == CheckpointKind::kSaved ? checkpoint_writer_ : snapshot_writer_;
  RANKSCAN_ASSERT(writer.has_value());
  is_final ? writer->ensure_checkpoint(checkpoint) : writer->write_checkpoint(checkpoint);
}

void RankFiles::commit_run(const CommitRecord& record, const Checkpoint& last_checkpoint) {
  check_manifest(true);
  try {
    ensure_commit_record(directory, record);
  } catch (const std::system_error& error) {
    // A resume of a finished run only verifies it, so its directory may be read-only.
    const std::optional<SavedRun> run = is_write_forbidden(error) ? read_saved_run({&directory, 1}) : std::nullopt;
    if (!run || !run->is_finished) throw;
  }
  RANKSCAN_ASSERT(checkpoint_writer_.has_value());
  checkpoint_writer_->ensure_checkpoint(last_checkpoint);
}

void RankFiles::check_manifest(bool must_read_device) const {
  if (must_read_device) directory.flush_file(kManifestName);
  std::optional<Manifest> found = read_intact_manifest(directory);
  // A directory that is missing or empty may be that of a disk that is no longer mounted, which is a fault of the host.
  if (!found && !directory.list_files().empty()) {
    print_diagnostic(
        fmt::format("warning: {} is missing or corrupt; writing it again", directory.get_path(kManifestName)));
    Manifest manifest = make_manifest();
    if (manifest_.version_1_parts && manifest_.version_1_parts->durable_step_count != 0)
      manifest.version_1_parts = manifest_.version_1_parts;
    publish_manifest(directory, std::move(manifest));
    if (must_read_device) directory.flush_file(kManifestName);
    found = read_manifest(directory);
  }
  if (!found) throw std::runtime_error(directory.get_path(kManifestName) + " was removed while the job ran");
  check_same_run(*found, manifest_, directory.get_path());
  check_same_start(found->get_start(), manifest_.get_start(), manifest_, directory.get_path());
}

}  // namespace rankscan::storage
