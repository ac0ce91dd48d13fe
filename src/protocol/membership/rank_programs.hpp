// Which run of its script each of some ranks is in. A rank's command may start several programs, which connect in turn.
// A run is a process together with its retries. A retry follows a failed process, and has its Invocation.
// See journal/runs-and-exit-statuses.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "rankscan/status.hpp"

namespace rankscan::protocol {

struct RankPrograms {
  static constexpr std::uint64_t kUnequal = UINT64_MAX;  // The value of a field in which the ranks differ.

  // The bits of `flags`. These say what has happened since the rank's latest epoch.
  static constexpr std::uint16_t kNewRank = 1U << 0;  // It has had no epoch since it was started.
  // The process calls connect() again, and no call has told it of a fault.
  static constexpr std::uint16_t kReconnecting = 1U << 1;
  static constexpr std::uint16_t kRecovering = 1U << 2;  // Any other request of the same process.
  // How a process has ended.
  static constexpr std::uint16_t kAfterSuccess = 1U << 3;
  static constexpr std::uint16_t kAfterFailure = 1U << 4;
  static constexpr std::uint16_t kAfterSignal = 1U << 5;
  static constexpr std::uint16_t kAfterUnknownExit = 1U << 6;  // And without a failed call.
  // These describe the current run.
  static constexpr std::uint16_t kLaterRun = 1U << 7;         // It may not be the first, and the rank is not new.
  static constexpr std::uint16_t kRepeatedCommand = 1U << 8;  // An earlier run had its command line.
  static constexpr std::uint16_t kRepeatedRun = 1U << 9;      // And its input.
  // The rank is not new, and no process with an unknown exit was assumed to be retried.
  static constexpr std::uint16_t kKnownRun = 1U << 10;
  // See ScriptPosition.
  static constexpr std::uint16_t kFirstScriptConnection = 1U << 11;
  static constexpr std::uint16_t kOtherScriptCommand = 1U << 12;

  std::uint64_t index = 0;  // How many runs have ended since the rank's latest epoch, or else since its start.
  std::uint64_t command_hash = 0;
  std::uint64_t input_hash = 0;
  std::uint64_t script_start_hash = 0;
  std::uint16_t flags = 0;  // Those of any of the ranks.
  // Of the process, if it differs from `command_hash`, which is that of the run's first process. kUnequal if the
  // command line, apart from --resume, is also that of an earlier run.
  std::optional<std::uint64_t> process_command_hash = std::nullopt;

  void merge(const RankPrograms& other);
  [[nodiscard]] bool has_flag(std::uint16_t flag) const { return (flags & flag) != 0; }
  // The ranks may be in different runs, and their command lines or inputs differ too.
  [[nodiscard]] bool are_mixed() const;
  // The ranks may be in different runs, which have the same command line and input.
  [[nodiscard]] bool are_ambiguous() const;
  bool operator==(const RankPrograms&) const = default;
};

struct Invocation {
  std::uint64_t command_hash = 0;
  std::uint64_t input_hash = 0;        // See read_input_paths.
  std::uint64_t environment_hash = 0;  // It always differs between ranks.

  bool operator==(const Invocation&) const = default;
};

enum class ExitKind : std::uint8_t { kUnknown, kSuccess, kFailure, kSignal };

// Only under a launcher that can restart the script of a single host.
struct ScriptPosition {
  std::uint64_t start_hash = 0;  // Of the command lines of the script and of its first program.
  bool is_first_connection = false;
  bool has_other_command = false;  // Than that program.
};

struct RankProcess {
  int process_id = 0;
  Invocation invocation;
  ExitKind previous_exit = ExitKind::kUnknown;  // Of the process that made the rank's previous connection.
  ScriptPosition script;
  std::optional<std::uint64_t> retry_command_hash = std::nullopt;  // Of the command line without --resume.
};

// The connections of one rank since it was started.
class ProgramHistory {
 public:
  void record_connection(RankProcess process);
  // The rank has got an epoch of any communicator.
  void record_epoch();
  void record_outcome(StatusCode code);
  // True if the job's new epoch is failed because of this rank's restart. The program may close it without a call.
  void set_restart_unreported(bool is_unreported) { is_restart_unreported_ = is_unreported; }
  // A call has returned a transient failure, or an epoch was refused.
  void record_fault() { is_healthy_ = false; }
  // A connection has ended without closing the job's communicator.
  void record_process_loss() { is_process_lost_ = true; }

  // The rank may be at an earlier point of its program than the others.
  [[nodiscard]] bool is_restarted() const;
  [[nodiscard]] bool is_reconnecting() const { return is_reconnecting_; }
  [[nodiscard]] RankPrograms get_programs() const;

 private:
  [[nodiscard]] std::uint16_t get_exit_flag(ExitKind kind) const;

  std::optional<RankProcess> process_;                             // As of its first connection.
  std::map<std::uint64_t, std::set<std::uint64_t>> earlier_runs_;  // Input hashes by command hash.
  std::set<std::uint64_t> earlier_retry_command_hashes_;           // Of those runs.
  std::uint64_t process_command_hash_ = 0;                         // See RankPrograms.
  std::uint64_t ended_run_count_ = 0;                              // Since the latest epoch.
  std::uint16_t exit_flags_ = 0;                                   // Likewise.
  bool has_failed_call_ = false;                                   // Likewise.
  bool is_process_lost_ = false;                                   // Likewise, and until another process connects.
  bool has_assumed_retry_ = false;                                 // In the current run.
  bool has_had_epoch_ = false;
  bool is_healthy_ = false;  // The process has had an epoch, and has learned of no fault since.
  bool is_reconnecting_ = false;
  bool is_restart_unreported_ = false;
};

}  // namespace rankscan::protocol
