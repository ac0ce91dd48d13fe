#include "job/job_options.hpp"

#include <array>

namespace rankscan::job {

Nanoseconds get_recover_timeout(const LaunchOptions& options, bool spans_machines) {
  constexpr Nanoseconds kMinuteNs = 60'000'000'000;
  if (options.recover_timeout_ns != 0) return options.recover_timeout_ns;
  return spans_machines ? 5 * kMinuteNs : kMinuteNs;
}

}  // namespace rankscan::job
