// A binary search over counts.
#pragma once

#include <numeric>

namespace rankscan {

// Returns the greatest count up to `max_count` for which `fits` is true, or `min_count` if no greater one fits. `fits`
// is monotonic, and is not called for `min_count`.
template <typename Count, typename Predicate>
constexpr Count find_max_count(Count min_count, Count max_count, Predicate fits) {
  while (min_count < max_count) {
    const Count middle = std::midpoint(max_count, min_count);
    if (fits(middle)) {
      min_count = middle;
    } else {
      max_count = middle - 1;
    }
  }
  return min_count;
}

}  // namespace rankscan
