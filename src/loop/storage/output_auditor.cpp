#include "loop/storage/output_auditor.hpp"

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

void check_files(PartSet& set, bool is_final) {
  set.close_cursors();
  if (is_final) {
    set.sync_files();
  } else {
    set.drop_damaged_files();
  }
}

}  // namespace

MissingOutput OutputAuditor::gather_missing_output(std::uint64_t end_step, bool is_final) {
  // A run that has found no files has inherited none.
  const bool must_verify = is_final && !survey_.generations.stored.empty();
  if (must_verify) io_.run_long_task([files = files_] { files->parts.verify_files(); });
  const bool is_complete = io_.run_task([files = files_, end_step, is_final] {
    check_files(files->parts, is_final);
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
  const auto [own_parts, own_logs] = io_.run_task([files = files_, is_final] {
    for (PartSet* const set : files->get_part_sets()) check_files(*set, is_final);
    std::vector<StoredSteps> parts = files->parts.list_stored_steps();
    std::ranges::copy(files->recomputed.list_stored_steps(), std::back_inserter(parts));
    return std::pair(std::move(parts), files->logs.list_stored_steps());
  });
  const std::vector<StoredSteps> parts = io_.group.all_gather<StoredSteps>(own_parts);
  MissingOutput missing =
      find_missing_output(parts, io_.group.all_gather<StoredSteps>(own_logs), end_step, io_.group.get_rank_count());
  // The job succeeds if there are no steps to run, which must mean that no rank has a gap.
  RANKSCAN_ASSERT(missing.next_steps.is_empty() == (missing.extent_count == 0));
  if (is_final) {
    stalled_repair_count_ = missing.extent_count < min_missing_extent_count_ ? 0 : stalled_repair_count_ + 1;
    min_missing_extent_count_ = std::min(min_missing_extent_count_, missing.extent_count);
  }
  report_missing_output(missing);
  return missing;
}

void OutputAuditor::report_missing_output(const MissingOutput& missing) const {
  const auto has_steps = [](const StepSet& steps) { return !steps.get_ranges().empty(); };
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
