#include "replay/worker/input_wait.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/cluster_shard_reader.hpp"

namespace rankscan::replay {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kRoundsPerTimeout = 16;
constexpr std::chrono::nanoseconds kMaxRoundTime = std::chrono::milliseconds(100);
constexpr std::chrono::nanoseconds kWarningDelay = std::chrono::seconds(2);

// The maximum of each field over all ranks, so that they all decide alike.
struct WaitState {
  std::int64_t waiting_rank = -1;
  std::int64_t elapsed_ns = 0;
  JobRequest request = JobRequest::kNone;
};

WaitState agree_on_state(Communicator& communicator, const WaitState& state) {
  std::array values{state.waiting_rank, state.elapsed_ns, static_cast<std::int64_t>(state.request)};
  communicator.all_reduce(values, values, make_max_operator<std::int64_t>()).throw_if_failed();
  return {values[0], values[1], static_cast<JobRequest>(values[2])};
}

std::string broadcast_text(Communicator& communicator, const std::string& text, std::int64_t root) {
  std::array<char, 1024> buffer{};
  text.copy(buffer.data(), buffer.size() - 1);
  communicator.broadcast(buffer, static_cast<int>(root)).throw_if_failed();
  return buffer.data();
}

}  // namespace

void wait_for_input(Communicator& communicator, const EventSource& source, std::uint64_t step,
                    const InputWaitOptions& options) {
  const Clock::time_point start_time = Clock::now();
  const std::chrono::nanoseconds round_time = std::min(communicator.get_timeout() / kRoundsPerTimeout, kMaxRoundTime);
  bool has_warned = false;
  while (true) {
    const std::optional<std::string> cause = source.wait_for_step(step, round_time);
    const WaitState state = agree_on_state(
        communicator, {cause ? communicator.rank() : -1, std::chrono::nanoseconds(Clock::now() - start_time).count(),
                       options.is_stop_requested() ? JobRequest::kStop : communicator.poll_job_request()});
    if (state.waiting_rank < 0) return;
    // A short wait leaves a request to the loop, which also saves a checkpoint.
    if (state.elapsed_ns < kWarningDelay.count()) continue;
    const std::string agreed_cause = broadcast_text(communicator, cause.value_or(""), state.waiting_rank);
    if (state.request == JobRequest::kStop) throw InputError("the replay was stopped while " + agreed_cause);
    if (state.request == JobRequest::kDrain) throw RecoveryRequest("ranks have to move while " + agreed_cause);
    report_shard_wait(agreed_cause, state.elapsed_ns, options.timeout.count(),
                      options.is_reporter && !std::exchange(has_warned, true));
  }
}

}  // namespace rankscan::replay
