// What a replay computes, and how.
#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <string>

#include "replay/export/export_plan.hpp"
#include "replay/input/fee.hpp"
#include "replay/job_size.hpp"
#include "replay/surcharge.hpp"

namespace rankscan::replay {

struct IngestedInput;

// A run of release 0.3 or earlier has stored the fingerprint `chained` for the events that now have `current`.
struct FingerprintAlias {
  std::uint64_t current = 0;
  std::uint64_t chained = 0;

  friend auto operator<=>(const FingerprintAlias&, const FingerprintAlias&) = default;
};

struct InputConfig {
  std::string trade_file;  // A binary trade file or shards. Without it and event_set, the next three fields apply.
  std::uint64_t event_count = 0;
  std::uint64_t seed = 1;
  std::uint32_t book_count = 8;
  FeeRate fee_rate;
  std::string opening_file;      // The books before event 0. If empty, all are zero.
  std::uint32_t host_count = 1;  // With which the job was launched.
  std::uint64_t input_id = 0;    // Of trade_file when the launcher checked it, or 0 for any.
  FingerprintAlias fingerprint_alias{};
  std::string cache_path{};                          // Of this host's file for load_cached_array, or empty.
  std::shared_ptr<const IngestedInput> event_set{};  // The job's. It takes the place of trade_file.

  [[nodiscard]] bool is_generated() const noexcept { return trade_file.empty() && !event_set; }
};

// How the ranks get their events. In all forms but the first, the steps read an event set.
enum class InputForm : std::uint8_t {
  kDirect,          // Each rank generates them, or reads them from one binary trade file.
  kDeliveredFiles,  // The job converts the files.
  kShards,          // InputConfig::trade_file is the directory of an event set.
  kLegacyShards,    // It is a directory of format versions 1 to 7, which the job imports.
};

// Stands for the identities of several sets.
inline constexpr std::uint64_t kAmbiguousIdentityHash = 1;

// What a launcher has found in its output directory.
struct StoredRun {
  std::uint64_t step_count = 0;        // Of the run to resume, or 0.
  std::uint64_t saved_step_count = 0;  // Of that run.
  std::string identity_file;           // With that run's identity, for ReplayWorkerOptions::check_stored_identity.
  // The rest is set only for kDeliveredFiles, but also without --resume.
  bool is_absent = false;  // The directory did not exist.
  bool has_run = false;
  bool has_event_set = false;
  std::uint64_t event_identity_hash = 0;  // The hash_event_identity of that set, or 0 without one.
};

struct ReplayConfig {
  InputConfig input;
  InputForm input_form = InputForm::kDirect;
  std::string trade_input_file;  // With encode_trade_input of --trades and its options, except for kDirect.
  std::string manifest_file;     // For kLegacyShards: a copy of the manifest, which outlives its disk.
  std::string work_directory;    // Of the event sets: the output directory, or else a temporary one.
  // Both are 0 until the job has chosen them, unless an option gives them.
  std::uint64_t step_count = 0;
  std::uint64_t partition_count = 0;
  bool has_given_step_count = false;  // The rank sets it before it chooses one.
  Surcharge surcharge;
  std::uint64_t window = 0;      // As StepLoopOptions::window.
  bool is_blocking = false;      // Commit::kBlocking instead of Commit::kDeferred.
  bool fits_timeout = false;     // No option gives the timeout, so many books extend it.
  std::string output_directory;  // If empty, records are only hashed.
  bool is_resumed = false;
  std::int64_t checkpoint_interval_ns = 5'000'000'000;
  std::int64_t io_timeout_ns = 60'000'000'000;
  int output_copy_count = 2;  // Also of the event sets.
  std::string export_directory;
  ExportFormat export_format = ExportFormat::kParquet;
  std::string encoder_version;  // Of this host. The launcher has asked for it.
  std::uint64_t mean_machine_rank_count = 1;

  // The rest may differ between hosts.
  StoredRun stored_run{};
  MachineShare machine{};
  std::uint64_t min_book_count = 0;                   // As far as the launcher knows. The ranks do not get it.
  std::uint64_t available_memory_bytes = UINT64_MAX;  // Before the ranks started.
  bool is_spare = false;  // A lack of memory must not fail the job, so it only limits the host's ranks.
  bool is_verified = false;
  std::string opening_name;  // The path of --opening, for messages.
  std::string closing_path;
  std::uint64_t launcher_id = 0;  // Random. It is the owner of each StagedFile of this launcher and its ranks.

  // Of the delivered files' events. It stays after the job.
  [[nodiscard]] std::string get_event_set_directory() const { return work_directory + "/events"; }
  // True if the step count follows from the rank count, and no book depends on it.
  [[nodiscard]] bool has_variable_step_count() const { return !has_given_step_count && !surcharge.is_enabled(); }
};

}  // namespace rankscan::replay
