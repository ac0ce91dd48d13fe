// Which program of its script each of some ranks runs, and which connection of that program. A rank's command may start
// several programs, which connect in turn.
#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <utility>

#include "rankscan/status.hpp"

namespace rankscan::protocol {

struct RankPrograms {
  static constexpr std::uint64_t kUnequal = UINT64_MAX;  // The value of a field in which the ranks differ.

  // The bits of `flags`.
  static constexpr std::uint8_t kNewRank = 1;  // It has had no epoch since it was started.
  // Any other rank has one of these two. A repeated run has the command line and the input of a finished one.
  static constexpr std::uint8_t kFirstRun = 2;
  static constexpr std::uint8_t kRepeatedRun = 4;
  // The process calls connect() again, and no call has told it of a fault.
  static constexpr std::uint8_t kReconnecting = 8;

  std::uint64_t index = 0;  // How many other processes have connected since the rank was started.
  std::uint64_t command_hash = 0;
  // A process's input is the path of its standard input together with its working directory.
  std::uint64_t input_index = 0;  // How many of the rank's processes had another input than their predecessor.
  std::uint64_t input_hash = 0;
  std::uint8_t flags = 0;  // Those of any of the ranks.

  void merge(const RankPrograms& other) {
    if (index != other.index) index = kUnequal;
    if (command_hash != other.command_hash) command_hash = kUnequal;
    if (input_index != other.input_index) input_index = kUnequal;
    if (input_hash != other.input_hash) input_hash = kUnequal;
    flags |= other.flags;
  }
  [[nodiscard]] bool has_flag(std::uint8_t flag) const { return (flags & flag) != 0; }
  // Each difference alone is valid: a script may retry or skip a program, and ranks may have their own arguments or
  // inputs. Rank 0 alone inherits the launcher's standard input, so `input_hash` counts only with `input_index`.
  [[nodiscard]] bool are_mixed() const {
    return index == kUnequal && (command_hash == kUnequal || (input_index == kUnequal && input_hash == kUnequal));
  }
  // A restarted rank cannot show in which of several equal runs it is. A repeated run on only some of the other ranks
  // is a retry after the death of their processes.
  [[nodiscard]] bool are_ambiguous() const {
    return has_flag(kNewRank) && has_flag(kRepeatedRun) && !has_flag(kFirstRun);
  }
  bool operator==(const RankPrograms&) const = default;
};

struct RankProcess {
  int process_id = 0;
  std::uint64_t command_hash = 0;
  std::uint64_t input_hash = 0;
};

// The connections of one rank since it was started.
class ProgramHistory {
 public:
  void record_connection(const RankProcess& process) {
    const bool is_same_process = process_id_ == process.process_id;
    if (!process_id_) {
      *this = {};
    } else if (!is_same_process) {
      if (std::exchange(is_healthy_, false) && !has_failed_call_)
        finished_runs_.emplace(programs_.command_hash, programs_.input_hash);
      is_process_lost_ = true;
      ++programs_.index;
      if (programs_.input_hash != process.input_hash) ++programs_.input_index;
    }
    is_reconnecting_ = is_same_process && is_healthy_;
    process_id_ = process.process_id;
    programs_.command_hash = process.command_hash;
    programs_.input_hash = process.input_hash;
  }
  // The rank has got an epoch of any communicator.
  void record_epoch() {
    has_had_epoch_ = true;
    is_healthy_ = true;
    is_reconnecting_ = false;
    is_process_lost_ = false;
    has_failed_call_ = false;
  }
  void record_outcome(StatusCode code) {
    has_failed_call_ = code != StatusCode::kOk;
    if (!has_failed_call_) {
      is_healthy_ = true;
    } else if (Status(code, "").is_transient()) {
      is_restart_unreported_ = false;
      record_fault();
    }
  }
  // True if the job's new epoch is failed because of this rank's restart. The program may close it without a call.
  void set_restart_unreported(bool is_unreported) { is_restart_unreported_ = is_unreported; }
  // A call has returned a transient failure, or an epoch was refused.
  void record_fault() { is_healthy_ = false; }
  // A process has ended without closing the job's communicator.
  void record_process_loss() { is_process_lost_ = true; }

  // The rank may be at an earlier point of its program than the others.
  [[nodiscard]] bool is_restarted() const { return !has_had_epoch_ || is_process_lost_ || is_restart_unreported_; }
  [[nodiscard]] bool is_reconnecting() const { return is_reconnecting_; }
  [[nodiscard]] RankPrograms get_programs() const {
    RankPrograms programs = programs_;
    programs.flags = finished_runs_.contains({programs.command_hash, programs.input_hash}) ? RankPrograms::kRepeatedRun
                                                                                           : RankPrograms::kFirstRun;
    if (!has_had_epoch_) programs.flags = RankPrograms::kNewRank;
    if (is_reconnecting_) programs.flags |= RankPrograms::kReconnecting;
    return programs;
  }

 private:
  std::optional<int> process_id_;
  RankPrograms programs_;  // Without flags.
  // The command and input hashes of the earlier processes that ended healthy and without a failed call.
  std::set<std::pair<std::uint64_t, std::uint64_t>> finished_runs_;
  bool has_had_epoch_ = false;
  bool is_healthy_ = false;  // The process has had an epoch, and has learned of no fault since.
  bool is_reconnecting_ = false;
  bool is_process_lost_ = false;  // Or replaced, since the latest epoch.
  bool has_failed_call_ = false;  // Since the latest epoch.
  bool is_restart_unreported_ = false;
};

}  // namespace rankscan::protocol
