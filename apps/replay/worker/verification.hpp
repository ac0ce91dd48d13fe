// --verify. All hosts apply ranges of the events with the sequential rules, each from a sampled state. If every range
// ends in the state from which the next begins, the ranges together are one sequential replay. The ranges are
// those of boundary_verification.hpp if the hosts have enough of those states.
#pragma once

#include <optional>
#include <string>

#include "rankscan/tasks.hpp"
#include "replay/config.hpp"
#include "replay/snapshot.hpp"
#include "replay/state_samples.hpp"

namespace rankscan::replay {

// What the steps must keep for find_wrong_result. `state_file_path` is that of BoundaryStates.
[[nodiscard]] StateSamples create_samples(const Communicator& communicator, const ReplayConfig& config,
                                          const EventSource& source, const std::string& state_file_path);

// Collective, and a stage. It returns nullopt on all ranks if `result` is that of a sequential replay, and otherwise
// the first difference. `options` supplies the callbacks. A std::system_error of a read is passed to `on_read_error`,
// on the calling thread of that process, which must throw. Throws Error.
[[nodiscard]] std::optional<std::string> find_wrong_result(
    Communicator& communicator, const ReplayConfig& config, StateSamples& samples, const Snapshot& result,
    TaskOptions options, const std::function<void(const std::exception_ptr&)>& on_read_error = std::rethrow_exception);

}  // namespace rankscan::replay
