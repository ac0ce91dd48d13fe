// The wait of all ranks for input that is on other hosts. The job's calls continue meanwhile, so no rank counts as
// hung, and a host that returns can join.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>

#include "rankscan/communicator.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

struct InputWaitOptions {
  std::chrono::nanoseconds timeout{};
  bool is_reporter = false;  // This rank prints the cause of a long wait.
  std::function<bool()> is_stop_requested;
};

// Collective; call it in StepLoopOptions::on_start. Returns once every rank can read its events of `step`.
// Throws InputError after options.timeout or a stop request, and RecoveryRequest if ranks have to move.
void wait_for_input(Communicator& communicator, const EventSource& source, std::uint64_t step,
                    const InputWaitOptions& options);

}  // namespace rankscan::replay
