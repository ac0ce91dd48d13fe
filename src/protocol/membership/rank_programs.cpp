#include "protocol/membership/rank_programs.hpp"

namespace rankscan::protocol {
namespace {

// The ranks of an epoch were in one run. Without a fault, each rank's next connection belongs to the others' next one.
bool may_be_in_different_runs(const RankPrograms& programs) {
  const bool has_fault = programs.has_flag(RankPrograms::kNewRank | RankPrograms::kRecovering |
                                           RankPrograms::kAfterFailure | RankPrograms::kAfterSignal);
  return (has_fault && programs.index == RankPrograms::kUnequal) ||
         (programs.has_flag(RankPrograms::kNewRank) && programs.has_flag(RankPrograms::kLaterRun)) ||
         // A script may repeat the work of the killed process with another Invocation.
         (programs.has_flag(RankPrograms::kAfterSignal) && programs.has_flag(RankPrograms::kAfterSuccess));
}

std::uint64_t get_process_command_hash(const RankPrograms& programs) {
  return programs.process_command_hash.value_or(programs.command_hash);
}

void set_process_command_hash(RankPrograms& programs, std::uint64_t hash) {
  programs.process_command_hash = hash != programs.command_hash ? std::optional(hash) : std::nullopt;
}

}  // namespace

void RankPrograms::merge(const RankPrograms& other) {
  const std::uint64_t process_hash = get_process_command_hash(*this);
  if (index != other.index) index = kUnequal;
  if (command_hash != other.command_hash) command_hash = kUnequal;
  if (input_hash != other.input_hash) input_hash = kUnequal;
  flags |= other.flags;
  set_process_command_hash(*this, process_hash == get_process_command_hash(other) ? process_hash : kUnequal);
}

bool RankPrograms::are_mixed() const {
  const bool may_have_left_run = index == kUnequal && has_flag(kAfterUnknownExit) && has_flag(kReconnecting);
  const bool has_unequal_commands = command_hash == kUnequal && get_process_command_hash(*this) == kUnequal;
  return (may_be_in_different_runs(*this) || may_have_left_run) &&
         (has_unequal_commands || (has_flag(kRepeatedCommand) && input_hash == kUnequal));
}

// If all ranks that are not new have an assumed retry, it may be a second run.
bool RankPrograms::are_ambiguous() const {
  return may_be_in_different_runs(*this) && (has_flag(kRepeatedRun) || (has_flag(kLaterRun) && !has_flag(kKnownRun)));
}

void ProgramHistory::record_connection(RankProcess process) {
  if (process_ && process_->process_id == process.process_id) {
    is_reconnecting_ = is_healthy_;
    return;
  }
  const std::uint64_t process_command_hash = process.invocation.command_hash;
  if (process_) {
    const std::uint16_t exit_flag = get_exit_flag(process.previous_exit);
    exit_flags_ |= exit_flag;
    const bool has_failed =
        exit_flag == RankPrograms::kAfterUnknownExit ? is_process_lost_ : exit_flag != RankPrograms::kAfterSuccess;
    Invocation retry = process.invocation;
    retry.command_hash = process_->invocation.command_hash;
    // A retry may add --resume. It then stands for the command line with which its run began.
    if (has_failed && process.retry_command_hash && process.retry_command_hash == process_->retry_command_hash &&
        retry == process_->invocation) {
      process.invocation = retry;
      process.script.has_other_command = process_->script.has_other_command;
    }
    if (exit_flag == RankPrograms::kAfterSuccess || process.invocation != process_->invocation) {
      earlier_runs_[process_->invocation.command_hash].insert(process_->invocation.input_hash);
      if (const auto hash = process_->retry_command_hash) earlier_retry_command_hashes_.insert(*hash);
      ++ended_run_count_;
      has_assumed_retry_ = false;
    } else if (exit_flag == RankPrograms::kAfterUnknownExit) {
      has_assumed_retry_ = true;
    }
    is_healthy_ = is_reconnecting_ = is_process_lost_ = false;
  } else {
    *this = {};
  }
  process_ = process;
  const bool is_repeated =
      process.retry_command_hash && earlier_retry_command_hashes_.contains(*process.retry_command_hash);
  process_command_hash_ = is_repeated ? RankPrograms::kUnequal : process_command_hash;
}

std::uint16_t ProgramHistory::get_exit_flag(ExitKind kind) const {
  if (kind == ExitKind::kSuccess) return RankPrograms::kAfterSuccess;
  if (kind == ExitKind::kSignal) return RankPrograms::kAfterSignal;
  return kind == ExitKind::kUnknown && is_healthy_ && !has_failed_call_ ? RankPrograms::kAfterUnknownExit
                                                                        : RankPrograms::kAfterFailure;
}

void ProgramHistory::record_epoch() {
  has_had_epoch_ = is_healthy_ = true;
  is_reconnecting_ = is_process_lost_ = has_failed_call_ = false;
  ended_run_count_ = 0;
  exit_flags_ = 0;
}

void ProgramHistory::record_outcome(StatusCode code) {
  has_failed_call_ = code != StatusCode::kOk;
  if (!has_failed_call_) {
    is_healthy_ = true;
  } else if (Status(code, "").is_transient()) {
    is_restart_unreported_ = false;
    record_fault();
  }
}

bool ProgramHistory::is_restarted() const {
  return !has_had_epoch_ || is_process_lost_ || is_restart_unreported_ ||
         (exit_flags_ & ~RankPrograms::kAfterSuccess) != 0;
}

RankPrograms ProgramHistory::get_programs() const {
  const RankProcess process = process_.value_or(RankProcess{});
  const Invocation& invocation = process.invocation;
  RankPrograms programs{.index = ended_run_count_,
                        .command_hash = invocation.command_hash,
                        .input_hash = invocation.input_hash,
                        .script_start_hash = process.script.start_hash,
                        .flags = exit_flags_};
  set_process_command_hash(programs, process_command_hash_);
  if (process.script.is_first_connection) programs.flags |= RankPrograms::kFirstScriptConnection;
  if (process.script.has_other_command) programs.flags |= RankPrograms::kOtherScriptCommand;
  if (has_had_epoch_) {
    if (exit_flags_ == 0) programs.flags |= is_reconnecting_ ? RankPrograms::kReconnecting : RankPrograms::kRecovering;
    if (has_assumed_retry_ || !earlier_runs_.empty()) programs.flags |= RankPrograms::kLaterRun;
    if (!has_assumed_retry_) programs.flags |= RankPrograms::kKnownRun;
  } else {
    programs.flags |= RankPrograms::kNewRank;
  }
  if (const auto runs = earlier_runs_.find(invocation.command_hash); runs != earlier_runs_.end()) {
    programs.flags |= RankPrograms::kRepeatedCommand;
    if (runs->second.contains(invocation.input_hash)) programs.flags |= RankPrograms::kRepeatedRun;
  }
  return programs;
}

}  // namespace rankscan::protocol
