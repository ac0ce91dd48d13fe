#include "storage/missing_output.hpp"

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "storage/state_codec.hpp"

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

// The steps that a group can recompute from `log`, whether or not it wraps.
StepRange get_served_steps(const StoredSteps& log) {
  return {log.steps.begin == 0 ? 0 : get_key_step(log.steps.begin + kKeyStepInterval - 1) + 1, log.steps.end};
}

// Forms groups separately for each interval of steps in which no log begins or ends. A rank that has moved has left
// parts of its log on several disks, and each serves its own steps.
class GroupFinder {
 public:
  GroupFinder(const std::vector<StepSet>& gaps, std::span<const StoredSteps> logs)
      : gaps_(gaps), rank_count_(static_cast<std::uint32_t>(gaps.size())) {
    std::ranges::copy_if(logs, std::back_inserter(logs_), [&](const StoredSteps& log) {
      return log.rank_count == rank_count_ && !get_served_steps(log).is_empty();
    });
  }

  // Returns no group unless logs serve all of incomplete_steps.
  std::vector<RepairGroup> find_groups(const StepSet& incomplete_steps) {
    std::set<std::uint64_t> boundaries{UINT64_MAX};
    for (const StoredSteps& log : logs_) boundaries.insert({get_served_steps(log).begin, log.steps.end});
    StepRange interval;
    for (const std::uint64_t boundary : boundaries) {
      interval = {interval.end, boundary};
      if (incomplete_steps.count_steps(interval) > 0 && !add_groups(interval)) return {};
    }
    std::vector<RepairGroup> groups;
    for (auto& [key, group] : groups_) groups.push_back(std::move(group));
    return groups;
  }

 private:
  // Each group extends from a log to the last rank with a gap before the next log. Returns false if there is no log.
  bool add_groups(StepRange interval) {
    std::map<std::uint32_t, std::size_t> log_indices;  // By rank.
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      if (get_served_steps(logs_[index]).intersect(interval).is_empty()) continue;
      for (std::uint32_t rank = logs_[index].first_rank; rank < logs_[index].end_rank; ++rank)
        log_indices.emplace(rank, index);
    }
    for (const auto& [first_rank, log_index] : log_indices) {
      RepairGroup group{
          .rank_count = rank_count_, .first_rank = first_rank, .reader_rank = logs_[log_index].reader_rank};
      for (std::uint32_t index = 0; index == 0 || !log_indices.contains(group.get_member_rank(index)); ++index) {
        for (const StepRange gap : gaps_[group.get_member_rank(index)].get_ranges()) {
          if (gap.intersect(interval).is_empty()) continue;
          group.steps.insert(gap.intersect(interval));
          group.member_count = index + 1;
        }
      }
      if (group.member_count == 0) continue;
      groups_.try_emplace({first_rank, group.member_count, log_index}, group).first->second.steps.insert(group.steps);
    }
    return !log_indices.empty();
  }

  const std::vector<StepSet>& gaps_;
  std::uint32_t rank_count_;
  std::vector<StoredSteps> logs_;
  // By first rank, member count and index in logs_.
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::size_t>, RepairGroup> groups_;
};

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
  missing.groups = GroupFinder(missing.gaps, logs).find_groups(incomplete_steps);
  return missing;
}

}  // namespace rankscan::storage
