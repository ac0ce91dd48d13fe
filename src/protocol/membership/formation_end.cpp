// How a Formation learns, announces and reports the end of its job.
#include "base/assert.hpp"
#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {
namespace {

// A host may exit before it could repeat its acknowledgement of the end. If all copies are lost, the sender lingers.
constexpr std::size_t kAckCopyCount = 4;
// A launcher that has missed the end of a job may be meant for a repetition of it, and waits this long for a sign of
// that.
constexpr Nanoseconds kNextJobTimeoutNs = 10'000'000'000;
constexpr std::size_t kMaxLateHostCount = 64;

std::string describe_missed_outcome(const JobOutcome& outcome) {
  if (outcome.is_complete()) return "the job is complete, but it ended before this host had joined it";
  if (outcome.kind == OutcomeKind::kStopped) return "the job was stopped before this host had joined it";
  return "the job failed before this host had joined it: " + outcome.message;
}

}  // namespace

void Formation::on_job_end(Nanoseconds now, const Peer& sender, const JobEnd& end) {
  if (!membership_) {
    if (const Membership* const stored = store_.find_membership(end.job.job_id)) {
      // Only an agent of that job needs an acknowledgement, so the job has only just ended.
      if (end.needs_ack && end.job.outcome && end.job.outcome->is_complete() &&
          !describe_conflict(stored->identity, "", options_.identity, options_.self.host_id)) {
        record_missed_end(now, describe_missed_outcome(*end.job.outcome));
      }
      store_.add_ended_job(end.job);
      join_client_.restart(now, sequence_ + 1);
    }
  } else if (membership_->job_id == end.job.job_id && !has_job_ended()) {
    end_job(now, end.job);
  }
  if (announcer_ && announcer_->get_job().job_id == end.job.job_id) announcer_->remove_receiver(sender);
  if (end.needs_ack) outbox_.insert(outbox_.end(), kAckCopyCount, {sender, JobEnd{end.job}});
}

// A host that has stored this job's end ignores the answer, because its launcher can only be meant for the next job.
void Formation::inform_late_host(const Peer& sender, const Join& join) {
  const std::optional<JobOutcome>& outcome = announcer_ ? announcer_->get_job().outcome : summary_.declared_outcome;
  if (!membership_ || !outcome || !outcome->is_complete() ||
      describe_conflict(membership_->identity, "", join.identity, sender.host_id)) {
    return;
  }
  // The audit of the output can still overrule a declaration.
  outbox_.emplace_back(sender, Refusal{.reason = announcer_ ? describe_missed_outcome(*outcome)
                                                            : "the job had finished its work before this host had "
                                                              "joined it; read another host's status",
                                       .is_too_late = true});
  if (late_hosts_.size() < kMaxLateHostCount) late_hosts_[sender.incarnation] = sender;
}

void Formation::record_missed_end(Nanoseconds now, std::string description) {
  missed_end_ = std::move(description);
  next_job_deadline_ = now + kNextJobTimeoutNs;
}

void Formation::check_next_job_deadline(Nanoseconds now) {
  if (!membership_ && !first_membership_ && now >= next_job_deadline_) exclude_host(missed_end_);
}

void Formation::end_job(Nanoseconds now, const EndedJob& job) {
  RANKSCAN_ASSERT(!has_job_ended());
  stamp_messages();
  conclusion_time_ = std::min(conclusion_time_, now);
  EndAnnouncer& announcer = announcer_.emplace(now, options_, job, outbox_);
  if (reconfiguration_) {
    announcer.add_receivers(now, options_, *membership_,
                            reconfiguration_->get_neighbors().list_receivers(now, std::nullopt),
                            conclusion_time_ + get_linger_time(membership_->settings));
  }
  // This agent may exit before their next Join.
  for (const auto& [incarnation, peer] : late_hosts_) {
    if (!job.outcome) break;
    outbox_.insert(outbox_.end(), kAckCopyCount,
                   {peer, Refusal{.reason = describe_missed_outcome(*job.outcome), .is_too_late = true}});
  }
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  request_time_ = kNever;
  store_.add_ended_job(job);
  const JobOutcome outcome = get_outcome().value_or(
      JobOutcome{.message = describe_missed_end().value_or("restarted hosts have begun a new job")});
  // The message of a complete job is its encoded result.
  merge_termination(
      summary_.termination,
      TerminationReason{outcome.is_complete() ? "the job is complete" : outcome.message, outcome.exit_status});
}

// The job may end before their next query. A lost host that was only paused finds these messages when it continues.
void Formation::notify_spares() {
  for (const Peer& spare : list_informed_hosts(*membership_, options_.self.host_id)) {
    outbox_.emplace_back(spare, *membership_);
    outbox_.emplace_back(spare, Progress{.summary = summary_});
  }
}

bool Formation::is_released() const {
  if (is_excluded_) return true;
  if (announcer_) return announcer_->is_complete() && store_.is_flushed();
  return summary_.is_released || (is_spare() && !state_.result);
}

std::optional<JobOutcome> Formation::get_outcome() const {
  if (!announcer_) return std::nullopt;
  const EndedJob& job = announcer_->get_job();
  const bool has_taken_part = store_.get_state().was_launcher_listed ||
                              std::ranges::count(job.unlisted_incarnations, options_.self.incarnation) > 0;
  return has_taken_part ? job.outcome : std::nullopt;
}

std::optional<std::string> Formation::describe_missed_end() const {
  if (is_excluded_ && summary_.termination.value().message == missed_end_) return missed_end_;
  if (!announcer_ || get_outcome()) return std::nullopt;
  const std::optional<JobOutcome>& outcome = announcer_->get_job().outcome;
  return outcome ? std::optional(describe_missed_outcome(*outcome)) : std::nullopt;
}

JobPhase Formation::get_phase() const {
  if (summary_.declared_outcome) {
    return summary_.declared_outcome->is_complete() ? JobPhase::kCompleting : JobPhase::kAborting;
  }
  if (summary_.has_failed() || summary_.directive.action == JobAction::kStop) return JobPhase::kAborting;
  return summary_.termination ? JobPhase::kCompleting : JobPhase::kRunning;
}

}  // namespace rankscan::protocol
