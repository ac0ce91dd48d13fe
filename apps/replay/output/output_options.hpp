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

// The same for a directory that has lost its manifest, from the id in its files.
[[nodiscard]] std::optional<std::uint64_t> infer_resumed_step_count(const ReplayConfig& config,
                                                                    const EventSource& source);

// The ranks compare the identity of the run that `config` resumes. If an earlier release has stored it without the
// division of its steps or the input's book count, this function refuses it unless they are evident. It then migrates a
// directory of format version 1, or restores such a run's missing manifest. Throws std::runtime_error.
void prepare_resumed_output(const ReplayConfig& config, const EventSource& source);

// True if the identity that an earlier release has stored for this run would also fit another count of generated books.
[[nodiscard]] bool has_ambiguous_identity(const EventSource& source);

// For a finished run with such an identity. If an earlier release has started it, and prepare_resumed_output may not
// have compared all of the directory with the input, this function does. Throws as check_stored_content does.
void check_finished_output(const ReplayConfig& config);

// Creates the output directory ahead of the ranks if that also creates the directory of the closing file.
void create_directory_for_closing_file(const ReplayConfig& config);

}  // namespace rankscan::replay
