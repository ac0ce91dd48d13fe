#include "loop/storage/output_auditor.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {
namespace {

// Ends a job whose files are removed as fast as it writes them.
constexpr int kMaxStalledRepairCount = 5;

}  // namespace

std::optional<MissingOutput> OutputAuditor::audit_output() {
  log_entries_.reset();
  const bool is_complete = io_.run_task([files = files_] {
    files->parts.verify_files();
    files->parts.sync_files();
    return files->parts.get_own_steps().contains({0, files->manifest.step_count});
  });
  if (io_.group.reduce_max(is_complete ? 0 : 1) == 0) return std::nullopt;
  MissingOutput missing = gather_missing_output();
  // The job succeeds if there are no steps to run, which must mean that no rank has a gap.
  RANKSCAN_ASSERT(missing.next_steps.is_empty() == missing.incomplete_ranks.empty());
  report_missing_output(missing);
  return missing;
}

MissingOutput OutputAuditor::gather_missing_output() {
  const auto [own_parts, own_logs] =
      io_.run_task([files = files_, ranks = assign_orphaned_ranks(survey_, io_.group.get_rank())] {
        for (const std::uint32_t rank : ranks) {
          files->parts.inherit_orphaned_files(rank);
          files->logs.inherit_orphaned_files(rank);
        }
        files->logs.verify_files();
        return std::pair(files->parts.list_stored_steps(), files->logs.list_stored_steps());
      });
  std::vector<StoredSteps> parts = io_.group.all_gather<StoredSteps>(own_parts);
  return find_missing_output(std::move(parts), io_.group.all_gather<StoredSteps>(own_logs), step_count_,
                             io_.group.get_rank_count(), io_.group.get_rank());
}

void OutputAuditor::report_missing_output(const MissingOutput& missing) {
  stalled_repair_count_ = missing.missing_extent_count < min_missing_extent_count_ ? 0 : stalled_repair_count_ + 1;
  min_missing_extent_count_ = std::min(min_missing_extent_count_, missing.missing_extent_count);
  if (missing.incomplete_ranks.empty() || missing.incomplete_ranks.front() != io_.group.get_rank()) return;
  const std::string description =
      fmt::format("output of {} of {} ranks is missing or corrupt from step {} on; the lowest is rank {}, in {}",
                  missing.incomplete_ranks.size(), io_.group.get_rank_count(), missing.next_steps.begin,
                  io_.group.get_rank(), files_->directory.get_path());
  if (stalled_repair_count_ >= kMaxStalledRepairCount) {
    throw std::runtime_error(
        fmt::format("{}, although it was recomputed {} times", description, stalled_repair_count_));
  }
  print_diagnostic(fmt::format("{}; recomputing it", description));
}

std::optional<LogEntries> OutputAuditor::read_state_log(std::uint32_t log_rank, StepRange steps) {
  if (!log_entries_) {
    log_entries_ = std::make_shared<LogEntries>();
    log_ticket_ = io_.io_thread.submit_task([files = files_, entries = log_entries_, log_rank, steps] {
      *entries = files->logs.read_extents(log_rank, steps);
    });
  }
  if (!io_.io_thread.wait_for_task(log_ticket_, io_.max_blocking_time)) return std::nullopt;
  return std::move(*std::exchange(log_entries_, nullptr));
}

}  // namespace rankscan::storage
