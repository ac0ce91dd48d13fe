// The step loop's output options for a replay.
#pragma once

#include <memory>
#include <optional>

#include "loop/storage/version_1.hpp"
#include "rankscan/output.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

[[nodiscard]] OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source);

// Converts a directory of format version 1 whose run has the `expected` identity.
[[nodiscard]] std::shared_ptr<const storage::Version1Converter> make_version_1_converter(const RunIdentity& expected);

// The step count of the run that `config` resumes. Returns nullopt if there is none, or if the output directory is
// unreadable or blocks, which the ranks report.
[[nodiscard]] std::optional<std::uint64_t> read_resumed_step_count(const ReplayConfig& config);

// The ranks compare the identity of the run that `config` resumes. If an earlier release has stored it without the
// division of its steps, this function compares that. Throws std::runtime_error.
void check_resumed_step_division(const ReplayConfig& config, const EventSource& source);

}  // namespace rankscan::replay
