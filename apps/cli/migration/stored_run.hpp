// What the launcher of a replay learns from its output directory, and does to one of an earlier release.
#pragma once

#include <functional>
#include <optional>

#include "base/bytes.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

struct ResumedRun {
  std::uint64_t step_count = 0;
  std::vector<std::byte> identity;  // For check_stored_identity, which must accept it before the count is used.
  std::uint64_t saved_step_count = 0;
};

// The run that `config` resumes. Returns nullopt if there is none, or if the output directory is unreadable or blocks,
// which the ranks report.
[[nodiscard]] std::optional<ResumedRun> read_resumed_run(const ReplayConfig& config);

// The same for a directory that has lost its manifest, from the id in its files.
[[nodiscard]] std::optional<ResumedRun> infer_resumed_run(const ReplayConfig& config, const EventSource& source);

// Throws InputError, which names the directory and the difference, unless `identity` is that of the replay of `source`.
void check_stored_identity(Bytes identity, const ReplayConfig& config, const EventSource& source);

[[nodiscard]] std::vector<std::byte> encode_run_identity(const ReplayConfig& config, const EventSource& source);
// Throws std::runtime_error if the output directory has a run other than that of encode_run_identity.
void check_output_identity(ReplayConfig config, Bytes identity);

struct DirectoryContent {
  bool is_absent = false;
  bool has_run = false;
  // An earlier release has started the run, or it has lost its manifest and has no event set.
  bool needs_conversion = false;
  bool has_event_set = false;
  std::uint64_t event_identity_hash = 0;  // See StoredRun.
};

// Throws std::runtime_error if the output directory blocks. An unreadable one counts as empty.
[[nodiscard]] DirectoryContent inspect_directory_content(const ReplayConfig& config);

// If the run that `config` resumes has the chained fingerprint of its events, this returns their alias. It reads all
// events if only the fingerprint differs from that of `source`.
[[nodiscard]] FingerprintAlias find_fingerprint_alias(const ReplayConfig& config, const EventSource& source);

// The ranks compare the identity of the run that `config` resumes. If an earlier release has stored it without the
// division of its steps or the input's book count, this function refuses it unless they are evident. It then migrates a
// directory of format version 1, or restores such a run's missing manifest. Throws std::runtime_error.
void prepare_resumed_output(const ReplayConfig& config, const EventSource& source);

// For a finished run with has_ambiguous_identity. If an earlier release has started it, and prepare_resumed_output may
// not have compared all of the directory with the input, this function does. Throws as check_stored_content does.
void check_finished_output(const ReplayConfig& config);

// Creates the output directory ahead of the ranks if that also creates the directory of the closing file.
void create_directory_for_closing_file(const ReplayConfig& config);

}  // namespace rankscan::replay
