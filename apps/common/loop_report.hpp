// What a timed loop of collective calls cost on all ranks. `rankscan bench` and `rankscan replay` both report it.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "common/step_timer.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::apps {

// Printed instead of the algorithm if there is one endpoint, because an algorithm only connects endpoints.
inline constexpr const char* kSharedMemoryPlanName = "shared memory only";

inline bool is_shared_memory_only(std::uint64_t host_count, std::uint64_t rounds) {
  return host_count == 1 && rounds == 0;
}

struct LoopReport {
  int rank_count = 0;
  int host_count = 0;
  std::string algorithm;
  std::uint64_t element_bytes = 0;
  // Maxima over ranks and calls. For a pipelined vector they describe one segment.
  std::uint64_t rounds = 0;
  std::uint64_t hops = 0;
  std::uint64_t ports = 0;
  std::uint64_t shared_memory_steps = 0;
  std::uint64_t max_applications = 0;
  // Sums over ranks, per call, rounded to the nearest integer.
  std::uint64_t total_applications = 0;
  std::uint64_t total_messages = 0;
  std::uint64_t total_bytes = 0;
  // All rounds of the busiest rank per call, so the barriers that the library inserted are included.
  double mean_rounds = 0;
  std::uint64_t barrier_count = 0;                 // In the whole loop; the maximum over ranks.
  std::uint64_t retransmission_request_count = 0;  // In the whole loop; the sum over ranks.
  std::uint64_t sent_bytes = 0;                    // The same, with CallSummary::earlier_sent_bytes.
  // Maxima over ranks. A percentile is over steps, of the slowest rank's duration of that step.
  Latency latency;
  double loop_seconds = 0;
  double startup_seconds = 0;
  std::uint64_t private_memory_bytes = 0;
};

// One rank's calls in a loop. Call Communicator::reset_statistics before the loop, and construct this right after it.
struct CallSummary {
  explicit CallSummary(const Communicator& communicator)
      : statistics(communicator.get_statistics()), algorithm(communicator.get_algorithm_name()) {}

  Statistics statistics;
  std::string algorithm;
  std::uint64_t earlier_sent_bytes = 0;  // In the attempts of the loop before the latest reset_statistics.
};

// Collective; every rank gets the same report. Throws Error.
// `timer` is stopped. Ranks may have recorded different steps, as after a restart.
LoopReport gather_loop_report(Communicator& communicator, const CallSummary& calls, const StepTimer& timer,
                              std::uint64_t element_bytes, double startup_seconds);

// Returns an object with one key for each field; those of `latency` are at the top level.
nlohmann::ordered_json convert_to_json(const LoopReport& report);

// Returns the report as lines of text, each with a newline.
std::string format_report(const LoopReport& report);

// Returns, for example, "1 host" or "4 hosts".
std::string format_count(std::uint64_t count, std::string_view noun);

}  // namespace rankscan::apps
