// The step loop's output options for a replay.
#pragma once

#include <optional>

#include "rankscan/output.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

[[nodiscard]] OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source);

// Of the run with this stored identity, or 0.
[[nodiscard]] std::uint64_t get_event_count(const RunIdentity& identity);

// The step count of the run that `config` resumes. Returns nullopt if there is none, or if the output directory is
// unreadable or blocks, which the ranks report.
[[nodiscard]] std::optional<std::uint64_t> read_resumed_step_count(const ReplayConfig& config);

// The ranks compare the identity of the run that `config` resumes. If an earlier release has stored it without the
// division of its steps or the input's book count, this function refuses it unless they are evident. It then migrates a
// directory of format version 1, or restores such a run's missing manifest. Throws std::runtime_error.
void prepare_resumed_output(const ReplayConfig& config, const EventSource& source);

// Creates the output directory ahead of the ranks if that also creates the directory of the closing file.
void create_directory_for_closing_file(const ReplayConfig& config);

}  // namespace rankscan::replay
