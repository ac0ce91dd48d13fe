#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/subgroup_loop_history.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::detail {
namespace {

// Each report is non-zero on one rank only, so an all-reduce gathers them.
BlockReport merge_reports(const BlockReport& lower, const BlockReport& upper) noexcept {
  return {lower.name_hash | upper.name_hash, lower.configuration_hash | upper.configuration_hash,
          lower.repeats_first_block || upper.repeats_first_block, lower.is_unnamed || upper.is_unnamed};
}

}  // namespace

Status make_sequence_error(int restarted_rank, std::string_view cause) {
  return {
      StatusCode::kInvalidArgument,
      fmt::format("rank {} {}; give each loop its own output.identity, and let a restarted rank omit finished loops",
                  restarted_rank, cause)};
}

Status check_restarted_subgroups(Communicator& job, bool is_request) {
  SubgroupLoopHistory& history = SubgroupLoopHistory::get_instance();
  std::unique_lock lock(history.mutex);
  if (!history.blocks.has_restarted_subgroup()) return {};
  const BlockHistory blocks = history.blocks;
  lock.unlock();
  const auto abandon_check = [&] {
    if (is_request) history.has_blocked_request.store(true, std::memory_order_relaxed);
    return Status();
  };

  std::vector<BlockReport> reports(job.size());
  reports[job.rank()] = blocks.make_report();
  const auto operation = make_operator("block-reports", BlockReport{}, &merge_reports, {.is_exact = true});
  if (!job.all_reduce(reports, reports, operation).ok()) return abandon_check();
  const auto report = std::ranges::find_if(reports, std::bind_front(&BlockHistory::is_earlier_block, &blocks));
  std::array<std::int64_t, 1> rank{report - reports.begin()};
  if (!job.all_reduce(rank, rank, make_min_operator<std::int64_t>()).ok()) return abandon_check();
  if (rank[0] == job.size()) return {};
  Status error = make_sequence_error(static_cast<int>(rank[0]),
                                     "of the job was restarted with all ranks of its subgroup, and may have repeated "
                                     "earlier step loops while other ranks ran later ones");
  static_cast<void>(job.fail_call(error));  // Later calls fail too.
  return error;
}

}  // namespace rankscan::detail
