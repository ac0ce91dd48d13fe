#include "loop/storage/missing_output.hpp"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>

#include "loop/storage/state_codec.hpp"

namespace rankscan::storage {
namespace {

// A pass starts at a checkpoint before its first step, so a shorter gap than this fraction of the run is not skipped.
constexpr std::uint64_t kMinGapDivisor = 8;

// Returns each rank's missing steps in a job of rank_count ranks, other than complete_steps.
std::vector<StepSet> find_gaps(std::span<const StoredSteps> parts, const StepSet& complete_steps,
                               std::uint64_t end_step, std::uint32_t rank_count) {
  std::vector<StepSet> steps(rank_count, complete_steps);
  for (const StoredSteps& part : parts) {
    if (part.rank_count != rank_count) continue;
    for (std::uint32_t rank = part.first_rank; rank < part.end_rank; ++rank) steps.at(rank).insert(part.steps);
  }
  for (StepSet& set : steps) set = set.get_complement(end_step);
  return steps;
}

StepSet unite_sets(std::span<const StepSet> sets) {
  StepSet steps;
  for (const StepSet& set : sets) steps.insert(set);
  return steps;
}

// The steps that are complete in any rank count but rank_count.
StepSet find_steps_of_other_rank_counts(std::span<const StoredSteps> parts, std::uint64_t end_step,
                                        std::uint32_t rank_count) {
  std::set<std::uint32_t> other_counts;
  for (const StoredSteps& part : parts) {
    if (part.rank_count != rank_count && part.end_rank == part.rank_count) other_counts.insert(part.rank_count);
  }
  StepSet steps;
  for (const std::uint32_t count : other_counts)
    steps.insert(unite_sets(find_gaps(parts, {}, end_step, count)).get_complement(end_step));
  return steps;
}

struct GroupSearch {
  std::vector<RepairGroup> groups;
  std::optional<std::uint32_t> uncovered_rank;  // The last member of a group for which no log was left.
};

// Visits all ranks once, from top_rank downwards and then from the job's last rank. Each group extends from a rank with
// a gap down to the nearest log that covers the gaps of all its members.
GroupSearch search_repair_groups(const std::vector<StepSet>& gaps, std::span<const StoredSteps> logs,
                                 std::uint32_t top_rank) {
  const auto rank_count = static_cast<std::uint32_t>(gaps.size());
  std::multimap<std::uint32_t, const StoredSteps*> logs_by_rank;
  for (const StoredSteps& log : logs) {
    if (log.rank_count != rank_count) continue;
    for (std::uint32_t rank = log.first_rank; rank < log.end_rank; ++rank) logs_by_rank.emplace(rank, &log);
  }
  GroupSearch search;
  RepairGroup group{.rank_count = rank_count};
  for (std::uint32_t distance = 0; distance < rank_count; ++distance) {
    group.first_rank = (top_rank + rank_count - distance) % rank_count;
    group.steps.insert(gaps[group.first_rank]);
    if (group.steps.get_ranges().empty()) continue;
    ++group.member_count;
    const StepRange needed = group.get_logged_steps(group.steps.get_hull());
    const auto [begin, end] = logs_by_rank.equal_range(group.first_rank);
    const auto log = std::find_if(begin, end, [&](const auto& entry) {
      return entry.second->steps.begin <= needed.begin && needed.end <= entry.second->steps.end;
    });
    if (log == end) continue;
    group.reader_rank = log->second->reader_rank;
    search.groups.push_back(std::exchange(group, {.rank_count = rank_count}));
  }
  if (group.member_count > 0) search.uncovered_rank = group.get_member_rank(group.member_count - 1);
  return search;
}

std::vector<RepairGroup> find_repair_groups(const std::vector<StepSet>& gaps, std::span<const StoredSteps> logs) {
  GroupSearch search = search_repair_groups(gaps, logs, static_cast<std::uint32_t>(gaps.size() - 1));
  if (search.uncovered_rank) search = search_repair_groups(gaps, logs, *search.uncovered_rank);
  return search.uncovered_rank ? std::vector<RepairGroup>() : std::move(search.groups);
}

}  // namespace

StepRange RepairGroup::get_logged_steps(StepRange range) const noexcept {
  return {get_key_step(is_wrapped() && range.begin > 0 ? range.begin - 1 : range.begin), range.end};
}

std::vector<std::uint32_t> assign_orphaned_ranks(const SurveyResult& survey, std::uint32_t rank) {
  std::uint32_t user_count = 0;
  std::uint32_t user_index = 0;
  for (const auto& [begin, end] : survey.rank_ranges) {
    user_count += end - begin;
    user_index += std::clamp(rank, begin, end) - begin;
  }
  std::vector<std::uint32_t> orphaned_ranks;
  for (std::uint32_t candidate = user_index; candidate < survey.part_rank_count; candidate += user_count) {
    const auto contains_candidate = [&](const auto& range) {
      return range.first <= candidate && candidate < range.second;
    };
    if (std::ranges::none_of(survey.rank_ranges, contains_candidate)) orphaned_ranks.push_back(candidate);
  }
  return orphaned_ranks;
}

MissingOutput find_missing_output(std::span<const StoredSteps> parts, std::span<const StoredSteps> logs,
                                  std::uint64_t end_step, std::uint32_t rank_count) {
  MissingOutput missing{
      .gaps = find_gaps(parts, find_steps_of_other_rank_counts(parts, end_step, rank_count), end_step, rank_count)};
  for (const StepSet& steps : missing.gaps) missing.extent_count += steps.count_steps();
  const StepSet incomplete_steps = unite_sets(missing.gaps);
  for (const StepRange range : incomplete_steps.get_ranges()) {
    if (missing.next_steps.is_empty()) {
      missing.next_steps = range;
    } else if (range.begin - missing.next_steps.end <= end_step / kMinGapDivisor) {
      missing.next_steps.end = range.end;
    }
  }
  missing.groups = find_repair_groups(missing.gaps, logs);
  return missing;
}

}  // namespace rankscan::storage
