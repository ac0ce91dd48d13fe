#include "storage/output_auditor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// Ends a job whose files are removed as fast as it writes them.
constexpr int kMaxStalledRepairCount = 5;

void check_files(RankFiles& files, bool must_sync) {
  for (PartSet* const set : files.get_part_sets()) {
    set->close_cursors();
    must_sync ? set->sync_files() : set->drop_damaged_files();
  }
}

}  // namespace

MissingOutput OutputAuditor::find_gaps(std::uint64_t end_step) {
  MissingOutput missing = end_step == 0 ? MissingOutput() : gather_missing_output(end_step, Depth::kWritten);
  io_.io_thread.submit_task([files = files_, has_gap = missing.extent_count > 0] { files->has_gap = has_gap; });
  report_missing_output(missing);
  return missing;
}

MissingOutput OutputAuditor::audit_output(std::uint64_t step_count) {
  MissingOutput missing = gather_missing_output(step_count, Depth::kVerified);
  stalled_repair_count_ = missing.extent_count < min_missing_extent_count_ ? 0 : stalled_repair_count_ + 1;
  min_missing_extent_count_ = std::min(min_missing_extent_count_, missing.extent_count);
  report_missing_output(missing);
  return missing;
}

MissingOutput OutputAuditor::gather_missing_output(std::uint64_t end_step, Depth depth) {
  const bool must_sync = depth != Depth::kWritten;
  const bool must_verify = depth == Depth::kVerified;
  if (must_verify) io_.run_long_task([files = files_] { files->parts.verify_files(); });
  const bool is_complete = io_.run_task([files = files_, end_step, must_sync] {
    check_files(*files, must_sync);
    return files->parts.get_own_steps().contains({0, end_step});
  });
  if (io_.group.reduce_max(is_complete ? 0 : 1) == 0) return {};

  io_.io_thread.submit_task([files = files_, ranks = assign_orphaned_ranks(survey_, io_.group.get_rank())] {
    files->inherit_orphaned_files(ranks);
  });
  if (must_verify) {
    io_.run_long_task([files = files_] {
      for (PartSet* const set : files->get_part_sets()) set->verify_files();
    });
  }
  const auto [own_parts, own_logs] = io_.run_task([files = files_, must_sync] {
    check_files(*files, must_sync);
    std::vector<StoredSteps> parts = files->parts.list_stored_steps();
    std::ranges::copy(files->recomputed.list_stored_steps(), std::back_inserter(parts));
    return std::pair(std::move(parts), files->logs.list_stored_steps());
  });
  const std::vector<StoredSteps> parts = io_.group.all_gather<StoredSteps>(own_parts);
  MissingOutput missing =
      find_missing_output(parts, io_.group.all_gather<StoredSteps>(own_logs), end_step, io_.group.get_rank_count());
  // The job succeeds if there are no steps to run, which must mean that no rank has a gap.
  RANKSCAN_ASSERT(missing.next_steps.is_empty() == (missing.extent_count == 0));
  return missing;
}

void OutputAuditor::report_missing_output(const MissingOutput& missing) const {
  const auto has_steps = [](const StepSet& steps) { return !steps.get_ranges().empty(); };
  if (missing.extent_count == 0) return;
  if (std::ranges::find_if(missing.gaps, has_steps) - missing.gaps.begin() != io_.group.get_rank()) return;
  const std::string description =
      fmt::format("output of {} of {} ranks is missing or corrupt from step {} on; the lowest is rank {}, in {}",
                  std::ranges::count_if(missing.gaps, has_steps), io_.group.get_rank_count(), missing.next_steps.begin,
                  io_.group.get_rank(), files_->directory.get_path());
  if (stalled_repair_count_ >= kMaxStalledRepairCount) {
    throw std::runtime_error(
        fmt::format("{}, although it was recomputed {} times", description, stalled_repair_count_));
  }
  print_diagnostic(fmt::format("{}; recomputing it", description));
}

}  // namespace rankscan::storage
