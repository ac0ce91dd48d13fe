#include "loop/storage/missing_output.hpp"

#include <algorithm>
#include <map>

#include "loop/storage/state_log.hpp"

namespace rankscan::storage {
namespace {

// A pass starts at a checkpoint before its first step, so a shorter gap than this fraction of the run is not skipped.
constexpr std::uint64_t kMinGapDivisor = 8;

StepSet find_complete_steps(std::vector<StoredSteps>& entries, std::uint64_t step_count) {
  struct Layout {
    std::uint32_t found_rank_count = 0;
    StepSet missing_steps;
  };
  const auto get_writer = [](const StoredSteps& entry) { return std::pair(entry.rank_count, entry.rank); };
  std::ranges::sort(entries, {}, get_writer);
  std::map<std::uint32_t, Layout> layouts;
  for (auto entry = entries.begin(); entry != entries.end();) {
    const auto writer = get_writer(*entry);
    StepSet steps;
    for (; entry != entries.end() && get_writer(*entry) == writer; ++entry) steps.insert(entry->steps);
    Layout& layout = layouts[writer.first];
    ++layout.found_rank_count;
    layout.missing_steps.insert(steps.get_complement(step_count));
  }
  StepSet complete_steps;
  for (const auto& [rank_count, layout] : layouts) {
    if (layout.found_rank_count == rank_count) complete_steps.insert(layout.missing_steps.get_complement(step_count));
  }
  return complete_steps;
}

// Fills in the counts of `missing`, whose stored steps are the complete ones. Returns, for each rank, the smallest
// range that contains all of its missing steps.
std::vector<StepRange> find_gaps(const std::vector<StoredSteps>& sorted_entries, std::uint64_t step_count,
                                 std::uint32_t rank_count, MissingOutput& missing) {
  std::vector<StepRange> gaps(rank_count);
  auto entry = std::ranges::lower_bound(sorted_entries, rank_count, {}, &StoredSteps::rank_count);
  StepSet steps;
  for (std::uint32_t rank = 0; rank < rank_count; ++rank) {
    steps = missing.stored_steps;
    for (; entry != sorted_entries.end() && entry->rank_count == rank_count && entry->rank == rank; ++entry) {
      steps.insert(entry->steps);
    }
    steps = steps.get_complement(step_count);
    for (const StepRange range : steps.get_ranges()) missing.missing_extent_count += range.end - range.begin;
    gaps[rank] = steps.get_hull();
    if (!gaps[rank].is_empty()) missing.incomplete_ranks.push_back(rank);
  }
  return gaps;
}

// Each group extends from a rank with a gap down to the nearest log that covers the gaps of all its members.
std::vector<RepairGroup> find_repair_groups(const std::vector<StepRange>& gaps, const std::vector<StoredSteps>& logs) {
  const auto rank_count = static_cast<std::uint32_t>(gaps.size());
  std::multimap<std::uint32_t, const StoredSteps*> logs_by_first_rank;
  for (const StoredSteps& log : logs) {
    if (log.rank_count == rank_count) logs_by_first_rank.emplace(log.rank + 1 == rank_count ? 0 : log.rank, &log);
  }
  std::vector<RepairGroup> groups;
  StepSet steps;
  std::uint32_t last_rank = 0;
  for (std::uint32_t rank = rank_count; rank-- > 0;) {
    if (steps.get_ranges().empty()) last_rank = rank;
    if (!gaps[rank].is_empty()) steps.insert({get_key_step(gaps[rank].begin), gaps[rank].end});
    const StepRange hull = steps.get_hull();
    for (auto [position, end] = logs_by_first_rank.equal_range(rank); position != end && !hull.is_empty(); ++position) {
      const StoredSteps& log = *position->second;
      if (log.steps.begin > hull.begin || log.steps.end < hull.end) continue;
      groups.push_back({rank, last_rank, hull, log.rank, static_cast<std::uint32_t>(log.reader_rank)});
      steps = {};
      break;
    }
  }
  return steps.get_ranges().empty() ? groups : std::vector<RepairGroup>();
}

// A group that needs a rank of an earlier one waits for the next pass.
void remove_overlapping_groups(std::vector<RepairGroup>& groups) {
  for (auto group = groups.begin(); group != groups.end();) {
    const bool overlaps = std::any_of(groups.begin(), group, [&](const RepairGroup& earlier) {
      return earlier.reader_rank == group->reader_rank || earlier.has_member(group->reader_rank) ||
             group->has_member(earlier.reader_rank);
    });
    group = overlaps ? groups.erase(group) : std::next(group);
  }
}

}  // namespace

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

MissingOutput find_missing_output(std::vector<StoredSteps> entries, const std::vector<StoredSteps>& logs,
                                  std::uint64_t step_count, std::uint32_t rank_count, std::uint32_t rank) {
  MissingOutput missing{.stored_steps = find_complete_steps(entries, step_count)};
  const StepSet incomplete_steps = missing.stored_steps.get_complement(step_count);
  for (const StepRange range : incomplete_steps.get_ranges()) {
    if (missing.next_steps.is_empty()) {
      missing.next_steps = range;
    } else if (range.begin - missing.next_steps.end <= step_count / kMinGapDivisor) {
      missing.next_steps.end = range.end;
    }
  }
  missing.groups = find_repair_groups(find_gaps(entries, step_count, rank_count, missing), logs);
  remove_overlapping_groups(missing.groups);
  for (const StoredSteps& entry : entries) {
    if (entry.rank_count == rank_count && entry.rank == rank) missing.stored_steps.insert(entry.steps);
  }
  return missing;
}

}  // namespace rankscan::storage
