#include "storage/format/step_set.hpp"

#include <algorithm>

namespace rankscan::storage {

void StepSet::insert(StepRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.begin, {}, &StepRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &StepRange::begin);
  if (first != last) range = {std::min(range.begin, first->begin), std::max(range.end, std::prev(last)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
}

void StepSet::insert(const StepSet& other) {
  for (const StepRange range : other.ranges_) insert(range);
}

bool StepSet::contains(StepRange range) const noexcept {
  const auto candidate = std::ranges::lower_bound(ranges_, range.end, {}, &StepRange::end);
  return range.is_empty() || (candidate != ranges_.end() && candidate->begin <= range.begin);
}

std::uint64_t StepSet::count_steps(StepRange range) const noexcept {
  std::uint64_t count = 0;
  for (const StepRange own : ranges_) count += own.intersect(range).get_length();
  return count;
}

StepSet StepSet::get_complement(std::uint64_t step_count) const {
  StepSet complement;
  std::uint64_t begin = 0;
  for (const StepRange range : ranges_) {
    complement.insert({begin, std::min(range.begin, step_count)});
    begin = range.end;
  }
  complement.insert({begin, step_count});
  return complement;
}

}  // namespace rankscan::storage
