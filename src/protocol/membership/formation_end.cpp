// How a Formation learns, announces and reports the end of its job.
#include "base/assert.hpp"
#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {
namespace {

// A host may exit before it could repeat its acknowledgement of the end. If all copies are lost, the sender lingers.
constexpr std::size_t kAckCopyCount = 4;

}  // namespace

void Formation::on_job_end(Nanoseconds now, const Peer& sender, const JobEnd& end) {
  if (!membership_) {
    if (store_.find_membership(end.job.job_id) != nullptr) {
      store_.add_ended_job(end.job);
      join_client_.restart(now, sequence_ + 1);
    }
  } else if (membership_->job_id == end.job.job_id && !has_job_ended()) {
    end_job(now, end.job);
  }
  if (announcer_ && announcer_->get_job().job_id == end.job.job_id) announcer_->remove_receiver(sender);
  if (end.needs_ack) outbox_.insert(outbox_.end(), kAckCopyCount, {sender, JobEnd{end.job}});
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
  rendezvous_.reset();
  tree_.reset();
  reconfiguration_.reset();
  request_time_ = kNever;
  store_.add_ended_job(job);
  const JobOutcome outcome = get_outcome().value_or(
      JobOutcome{.message = describe_missed_end().value_or("restarted hosts have begun a new job")});
  merge_termination(summary_.termination, TerminationReason{outcome.message, outcome.exit_status});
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
  if (!announcer_ || get_outcome()) return std::nullopt;
  const std::optional<JobOutcome>& outcome = announcer_->get_job().outcome;
  if (!outcome) return std::nullopt;
  if (outcome->is_complete()) return "the job is complete, but it ended before this host had joined it";
  if (outcome->kind == OutcomeKind::kStopped) return "the job was stopped before this host had joined it";
  return "the job failed before this host had joined it: " + outcome->message;
}

JobPhase Formation::get_phase() const {
  if (summary_.declared_outcome) {
    return summary_.declared_outcome->is_complete() ? JobPhase::kCompleting : JobPhase::kAborting;
  }
  if (summary_.has_failed() || summary_.directive.action == JobAction::kStop) return JobPhase::kAborting;
  return summary_.termination ? JobPhase::kCompleting : JobPhase::kRunning;
}

}  // namespace rankscan::protocol
