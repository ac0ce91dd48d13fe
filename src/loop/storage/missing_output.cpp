#include "loop/storage/missing_output.hpp"

#include <algorithm>
#include <map>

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

MissingOutput find_missing_output(std::vector<StoredSteps> entries, std::uint64_t step_count, std::uint32_t rank_count,
                                  std::uint32_t rank) {
  MissingOutput missing{.stored_steps = find_complete_steps(entries, step_count)};
  const StepSet incomplete_steps = missing.stored_steps.get_complement(step_count);
  for (const StepRange range : incomplete_steps.get_ranges()) {
    if (missing.next_steps.is_empty()) {
      missing.next_steps = range;
    } else if (range.begin - missing.next_steps.end <= step_count / kMinGapDivisor) {
      missing.next_steps.end = range.end;
    }
  }
  for (const StoredSteps& entry : entries) {
    if (entry.rank_count == rank_count && entry.rank == rank) missing.stored_steps.insert(entry.steps);
  }
  return missing;
}

}  // namespace rankscan::storage
