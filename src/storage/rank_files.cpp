#include "storage/rank_files.hpp"

#include <unistd.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "storage/migration/version_1.hpp"

namespace rankscan::storage {
namespace {

// The latest step at which the job can start without leaving a new gap in this rank's output. A rank that has lost its
// disk has a gap anyway, and does not make the job repeat anything now.
std::uint64_t get_max_first_step(const PartSet& parts, std::uint64_t checkpoint_step, std::uint64_t step_count) {
  if (!parts.has_own_files()) return step_count;
  const StepSet steps = parts.get_own_steps();
  if (steps.get_ranges().empty()) return checkpoint_step;
  const std::uint64_t end_step = steps.get_ranges().back().end;
  return end_step < checkpoint_step ? step_count : end_step;
}

}  // namespace

void flush_stored_files(const Directory& directory, bool includes_output) {
  for (const std::string& name : directory.list_files()) {
    if (name == kManifestName || name == kVersion1CheckpointName ||
        parse_checkpoint_name(name, CheckpointKind::kSnapshot) || (includes_output && parse_part_name(name))) {
      directory.flush_file(name);
    }
  }
}

RankFiles::RankFiles(FileSystem& file_system, const RankGroup& group, const OutputOptions& options, const Manifest& run)
    : watchdog(std::make_shared<IoWatchdog>(options.io_timeout)),
      directory(file_system, options.directory, watchdog),
      manifest{.identity_id = run.identity_id,
               .identity = run.identity,
               .step_count = run.step_count,
               .added_identity = run.added_identity},
      parts(directory, PartKind::kOutput, group.get_rank(), group.get_rank_count()),
      logs(directory, PartKind::kStateLog, group.get_rank(), group.get_rank_count()),
      recomputed(directory, PartKind::kRecomputed, group.get_rank(), group.get_rank_count()) {}

OpenedFiles RankFiles::open_files(const SurveyResult& survey, bool writes_checkpoints, bool needs_log,
                                  std::uint64_t first_begun_step) {
  manifest.run_id = survey.run_start.run_id;
  manifest.origin_id = survey.run_start.origin_id;
  if (!checkpoint_writer) {
    checkpoint_writer.emplace(directory, manifest.run_id, manifest.step_count);
    snapshot_writer.emplace(directory, manifest.run_id, manifest.step_count, CheckpointKind::kSnapshot);
  }
  has_gap = true;
  // The directory may be a copy that nothing has synchronised.
  if (writes_checkpoints && !std::exchange(is_directory_flushed, true) && !survey.is_new_run) {
    flush_stored_files(directory, false);
    directory.sync_with_ancestors();
    retire_corrupt_checkpoints(directory, manifest.run_id, manifest.step_count);
  }
  manifest.version_1_parts = survey.version_1_parts;
  // The page cache lets a few ranks keep a disk busy, but takes up to ten times the processor time of direct I/O.
  const bool uses_direct_io = survey.host_rank_count > ::sysconf(_SC_NPROCESSORS_ONLN);
  if (parts.open(manifest, survey.generations, uses_direct_io)) is_new_on_disk = !parts.has_own_files();
  recomputed.open(manifest, survey.generations, uses_direct_io);
  const bool is_new_process = logs.open(manifest, survey.generations, uses_direct_io);
  // A log continues after its rank has ceased to be the last on the disk, so that it covers all steps.
  OpenedFiles opened{get_max_first_step(parts, survey.checkpoint_step, manifest.step_count), parts.get_own_steps(),
                     needs_log || logs.has_own_files(), logs.get_own_steps()};
  if (is_new_on_disk) {
    // The gap before its first step is no new one.
    opened.max_first_step = std::max(opened.max_first_step, first_begun_step);
  }
  if (is_new_process) {
    opened.max_first_step =
        std::min(opened.max_first_step, get_max_first_step(logs, survey.checkpoint_step, manifest.step_count));
  }
  // Even an empty file tells this rank's successor that the disk was not lost.
  if (survey.checkpoint_step < manifest.step_count) {
    parts.create_file();
    if (opened.has_log) logs.create_file();
  }
  return opened;
}

void RankFiles::inherit_orphaned_files(std::span<const std::uint32_t> ranks) {
  if (ranks.empty()) return;  // As on a shared file system, where the directory is large.
  for (const std::string& name : directory.list_files()) {
    const std::optional<PartName> part = parse_part_name(name);
    if (!part || !std::ranges::binary_search(ranks, part->rank)) continue;
    for (PartSet* const set : get_part_sets()) set->inherit_orphaned_file(*part);
  }
}

void RankFiles::sync_files() {
  for (PartSet* const set : get_part_sets()) set->sync_files();
}

void RankFiles::check_manifest() const {
  const std::optional<Manifest> found = read_manifest(directory);
  if (!found) throw std::runtime_error(directory.get_path(kManifestName) + " was removed while the job ran");
  check_same_run(*found, manifest, directory.get_path());
  check_same_start(found->get_start(), manifest.get_start(), manifest, directory.get_path());
}

}  // namespace rankscan::storage
