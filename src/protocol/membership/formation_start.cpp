// How a Formation gets its first membership: from its stored state, from the rendezvous, or from a running job.
#include <fmt/format.h>

#include <algorithm>

#include "protocol/membership/formation.hpp"

namespace rankscan::protocol {
namespace {

bool has_parameter(const JobIdentity& identity, const std::string& name) {
  return std::ranges::count(identity.parameters, name, &JobParameter::name) != 0;
}

}  // namespace

// An agent that its launcher has restarted is still part of the job. A new launcher goes to the rendezvous instead.
void Formation::resume_job(Nanoseconds now) {
  const DurableState& state = store_.get_state();
  if (std::exchange(has_resumed_, true) || state.launcher_id != options_.launcher_id) return;
  if (const EndedJob* const job = state.find_ended_job(state.job_id)) {
    end_job(now, *job);
  } else if (state.membership) {
    adopt_membership(now, options_.self, *state.membership, nullptr);
  }
}

void Formation::set_contacts(Nanoseconds now, std::vector<Address> contacts,
                             std::vector<std::optional<Address>> rendezvous_addresses) {
  options_.rendezvous_addresses = std::move(rendezvous_addresses);
  options_.contacts = std::move(contacts);
  join_client_.restart(now, sequence_ + 1);
}

void Formation::on_progress(Nanoseconds now, const ResponseSummary& summary, const std::vector<JobInquiry>& inquiries) {
  merge_summary(summary);
  if (membership_) return;
  if (summary.have_all_responded) response_time_ = now;
  if (inquiries == inquiries_) return;
  inquiries_ = inquiries;
  for (const JobInquiry& inquiry : inquiries_) {
    if (inquiry.retirement_generation != 0) store_.add_retirement({inquiry.job_id, inquiry.retirement_generation});
    join_client_.restart(now, sequence_ + 1);
  }
}

// Without the sender, the job would complete with input that one of its running hosts contradicts, and no host can tell
// whose is right. Once the job runs, and for a spare, other options are only the sender's mistake.
std::optional<std::string> Formation::describe_disagreement(const JobIdentity& job, const std::string& owner,
                                                            const Peer& sender, const Join& join) const {
  const bool can_fail_job = disagreement_ || (get_phase() == JobPhase::kRunning && (!membership_ || is_member()));
  // A host that has failed may outlast the correction of the input, and the start of the next job.
  if (!can_fail_job || is_failure(join.response.state.termination) || !has_equal_rendezvous(job, join.identity) ||
      !has_common_label(job, join.identity)) {
    return std::nullopt;
  }
  // A host that lacks a converted input takes its path for a file to convert, and describes it by other parameters.
  std::vector<std::string> names = options_.identity.input_parameter_names;
  const bool has_other_parameters = std::erase_if(names, [&](const std::string& name) {
                                      return !has_parameter(job, name) || !has_parameter(join.identity, name);
                                    }) != 0;
  const JobIdentity job_input = select_parameters(job, names);
  const JobIdentity sender_input = select_parameters(join.identity, names);
  const std::string host_name = fmt::format("host {}", sender.host_id);
  const std::optional<std::string> difference =
      !has_other_parameters && !membership_ && sender.host_id < options_.host_count &&
              options_.self.host_id < options_.host_count
          ? describe_parameter_difference(job, owner, join.identity, host_name)
          : describe_parameter_difference(job_input, owner, sender_input, host_name);
  if (!difference) return std::nullopt;
  return fmt::format("the hosts disagree about their job: {}; make that equal, and run the command again on all hosts",
                     *difference);
}

// Returns true if the sender's identity is not the job's. Nothing else of its Join then has an effect.
bool Formation::refuse_other_job(const Peer& sender, const Join& join, bool is_addressed) {
  if (has_job_ended()) return false;
  JobIdentity identity = membership_ ? membership_->identity : options_.identity;
  if (!membership_) {
    // The first address of one of the two hosts has reached the other, which is node 0. So both spell its address.
    const std::vector<std::uint64_t> witnesses = join_client_.list_witnesses();
    if ((options_.is_rendezvous_host && join.is_first_contact) ||
        (sender.host_id == 0 && !witnesses.empty() && witnesses.front() == sender.incarnation)) {
      identity.rendezvous_names = join.identity.rendezvous_names;
    }
  }
  const std::string owner = membership_ ? "the running job" : fmt::format("host {}", options_.self.host_id);
  const std::optional<std::string> conflict = describe_conflict(identity, owner, join.identity, sender.host_id);
  if (!conflict) return false;
  identity_conflict_ = *conflict;
  const std::optional<std::string> disagreement = describe_disagreement(identity, owner, sender, join);
  if (!disagreement) {
    outbox_.emplace_back(sender, Refusal{*conflict, get_phase() == JobPhase::kRunning && (!membership_ || is_voter())});
  } else if (!is_addressed) {
    on_misaddressed_message(sender, join);  // The Join may be a delayed one of an earlier job.
  } else {
    if (!disagreement_) disagreement_ = disagreement;
    outbox_.emplace_back(sender, Refusal{.reason = *disagreement, .is_disagreement = true});
  }
  return true;
}

// With several contacts, another one may lead to this host's job.
void Formation::on_refusal(Nanoseconds now, const Refusal& refusal) {
  if (membership_) return;
  if (refusal.is_too_late) return record_missed_end(now, refusal.reason);
  identity_conflict_ = refusal.reason;
  if (refusal.is_disagreement && !disagreement_) disagreement_ = refusal.reason;
  if (refusal.is_final && options_.contacts.size() == 1) exclude_host(refusal.reason);
}

bool Formation::may_join(const Peer& sender, JobPhase phase, const Membership& membership) const {
  if (membership_) return true;
  if (disagreement_) return false;
  // A job queries the addresses of its lost hosts, at which another job with the same key may have started.
  if (describe_conflict(membership.identity, "", options_.identity, options_.self.host_id)) return false;
  const bool is_stored_job = store_.find_membership(membership.job_id) != nullptr;
  const Peer* const listed = membership.find_listed_peer(options_.self.host_id);
  const bool is_listed = listed != nullptr && store_.is_own_agent(*listed);
  const bool has_been_listed = !is_stored_job && is_listed;
  // Such a job may never get a majority, and a host without a vote cannot help it to.
  if (membership.has_missing_hosts() && !(is_listed && store_.can_vote_as(*listed, membership.job_id))) return false;
  // Joining would overwrite this host's votes in the job that runs.
  if (store_.is_obsolete_first_membership(membership)) return false;
  // A launcher that starts while a job ends waits for the next job, unless its vote can help to complete this one.
  if (!has_been_listed && phase > (is_stored_job ? JobPhase::kCompleting : JobPhase::kRunning)) return false;
  // A host whose ranks have given up would pass their failure to a job that runs without it.
  if (!has_been_listed && summary_.termination) return false;
  if (join_client_.is_contact(sender)) return true;
  // A spare that has outlived its job must not prevent a new job with other options.
  if (!membership.find_host(sender.host_id) && find_settings_difference(membership)) return false;
  // Restarted hosts and spares without votes would otherwise pass a dead job on to each other forever.
  const bool has_vote = is_listed && membership.is_voter(listed->host_id);
  if (!has_vote && !membership.is_voter(sender.host_id)) return false;
  // The successor of a dead rendezvous host may be building another first membership with this host's offer.
  return is_stored_job || !join_client_.is_superseded(sender);
}

void Formation::run_rendezvous(Nanoseconds now) {
  const bool is_join_due = join_client_.on_tick(now);
  if (!join_client_.is_rendezvous_host()) {
    rendezvous_.reset();
  } else if (!rendezvous_) {
    rendezvous_.emplace(options_, outbox_);
  }
  if (is_join_due) {
    store_.flush_state();
    const Join own_join = join_client_.send_join(make_response(), store_.make_history(inquiries_));
    if (rendezvous_) rendezvous_->on_join(now, own_join);
    if (const auto& stored = store_.get_state().membership) join_client_.query_stored_host(now, *stored);
  }
  if (!rendezvous_) return;
  std::optional<Membership> membership = rendezvous_->on_tick(now, join_client_.list_witnesses());
  on_progress(now, rendezvous_->get_summary(), rendezvous_->get_inquiries());
  if (!membership) return;
  first_membership_ = options_.store_membership(std::move(*membership));
  store_.set_membership(*first_membership_);
}

// It is stored first. Otherwise a successor of this agent could start another job with the hosts that miss it.
void Formation::adopt_first_membership(Nanoseconds now) {
  adopt_membership(now, options_.self, *std::exchange(first_membership_, nullptr), nullptr);
  for (const IdleHost& spare : membership_->idle_hosts) outbox_.emplace_back(spare.peer, *membership_);
}

std::string Formation::describe_missing_hosts() const {
  std::string description = describe_awaited_hosts();
  if (!membership_ && store_.get_state().membership && inquiries_.empty()) {
    description +=
        "; an earlier job of this host may still be running, so a new job also needs a majority of its hosts, "
        "or --force-new-job";
  }
  if (!membership_ && !missed_end_.empty()) description += "; " + missed_end_;
  if (!membership_ && !identity_conflict_.empty()) description += "; " + identity_conflict_;
  return description;
}

std::string Formation::describe_awaited_hosts() const {
  const bool is_summary_current = membership_ || rendezvous_ || !join_client_.is_unanswered();
  if (is_summary_current && !summary_.missing_hosts.empty()) return summary_.missing_hosts;
  if (membership_) return "the other hosts";
  // For example, the rendezvous host name resolves to a loopback address on this machine.
  return fmt::format(
      "host 0, which does not answer{}",
      contact_time_
          ? ""
          : "; check that --rendezvous resolves to its address on this host, and that no firewall blocks UDP");
}

}  // namespace rankscan::protocol
