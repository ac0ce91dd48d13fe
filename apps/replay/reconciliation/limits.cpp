#include "replay/reconciliation/limits.hpp"

#include <algorithm>
#include <cmath>

#include "system/control_group.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {

ReconciliationLimits resolve_thread_count(ReconciliationLimits limits) {
  constexpr double kMaxThreadCount = 32;
  if (limits.thread_count == 0) {
    const double core_count = std::min(static_cast<double>(get_allowed_cores().size()),
                                       std::ceil(read_cpu_quota().value_or(kMaxThreadCount)));
    limits.thread_count = static_cast<std::size_t>(std::clamp(core_count, 1.0, kMaxThreadCount));
  }
  return limits;
}

}  // namespace rankscan::replay
