#include "agent/holder_service.hpp"

#include "system/diagnostic.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kMaxStoreTimeoutNs = 5'000'000'000;

bool is_of_latest_epoch(const LoopOutput& loop, const protocol::Membership& membership) {
  return loop.recovery_count + 1 >= membership.epoch_count;
}

}  // namespace

HolderService::HolderService(const AgentOptions& options, AgentSocket& socket, RankServer& server,
                             protocol::HostedCommunicator& job)
    : socket_(socket),
      server_(server),
      job_(job),
      recover_timeout_ns_(job::get_recover_timeout(options.job, options.network.spans_machines)),
      file_(options.holder_file_path),
      store_(options.holder_store, file_, std::min(kMaxStoreTimeoutNs, recover_timeout_ns_ / 4)),
      replicator_(
          {std::bind_front(&HolderService::send_message, this), std::bind_front(&HolderService::store_record, this)}) {
  job_.get_formation().set_acceptance_handler([this](Nanoseconds now) {
    follow_job(now);
    hand_over_records(now);
    return replicator_.is_handed_over();
  });
}

void HolderService::follow_job(Nanoseconds now) {
  const std::shared_ptr<const protocol::Membership>& membership = job_.get_formation().get_membership();
  if (!membership) return;
  replicator_.set_membership(now, job_.get_formation().get_self(), membership);
  if (std::exchange(epoch_id_, membership->get_job_epoch_id()) != membership->get_job_epoch_id()) {
    handed_over_loops_.clear();
  }
  if (std::exchange(job_id_, membership->job_id) != membership->job_id) {
    store_.begin_job(job_id_);
    for (const auto& [loop_id, loop] : file_.load_state().loops) {
      job_.report_output_records();
      // The hosts have merged those of earlier epochs, and this copy would erase their marks of lost directories.
      if (!is_of_latest_epoch(loop, *membership)) continue;
      replicator_.append_record(now, encode_fields(loop), protocol::RecordLogKind::kRestored);
    }
  }
  follow_proposal(now);
  job_.report_undelivered_records(replicator_.has_undelivered_records());
}

void HolderService::follow_proposal(Nanoseconds now) {
  const protocol::Membership& membership = *job_.get_formation().get_membership();
  const std::optional<protocol::AcceptedMembership>& accepted = job_.get_formation().get_proposal();
  const std::pair versions(membership.version,
                           accepted ? accepted->update.changes.version : protocol::MembershipVersion());
  if (std::exchange(versions_, versions) == versions) return;
  handed_over_bytes_ = 0;
  replicator_.set_proposal(now, accepted ? apply_membership_update(membership, accepted->update) : std::nullopt);
}

void HolderService::send_message(const protocol::Address& destination, const protocol::RecordMessage& message) {
  if (message.records.empty()) {
    acknowledgements_.push_back({destination, message, file_.get_byte_count()});
  } else {
    socket_.send(destination, message);
  }
}

void HolderService::on_request(Nanoseconds now, int job_rank, const job::ReplicationRequest& request) {
  follow_job(now);
  for (const std::uint64_t loop_id : request.loop_ids) {
    const std::optional<LoopOutput> loop = file_.find_loop(loop_id);
    if (loop && job_.get_formation().is_member()) replicator_.append_record(now, encode_fields(*loop));
  }
  requests_.push_back({job_rank, server_.get_process(job_rank), request.request_id,
                       add_duration(now, request.timeout_ns), request.elapsed_ns >= recover_timeout_ns_,
                       file_.get_byte_count()});
}

void HolderService::on_message(Nanoseconds now, const protocol::Address& source, const ControlMessage& message) {
  if (job_.get_formation().is_excluded()) return;
  follow_job(now);
  if (const auto* const records = std::get_if<protocol::RecordMessage>(&message)) {
    replicator_.on_message(now, source, *records);
    job_.report_undelivered_records(replicator_.has_undelivered_records());
  } else if (const auto* const formation = std::get_if<protocol::FormationMessage>(&message);
             formation != nullptr && formation->receiver_incarnation == job_.get_formation().get_self().incarnation) {
    replicator_.observe_peer(now, {formation->sender_host_id, formation->sender_incarnation, source});
  }
}

void HolderService::store_record(Bytes record, protocol::RecordLogKind kind) {
  std::optional<LoopOutput> loop = decode_fields<LoopOutput>(record);
  if (!loop) return;
  const bool is_handover = kind == protocol::RecordLogKind::kHandover;
  std::vector<HolderEntry> entries;
  if (is_handover && !file_.is_loop_retained(loop->loop_id)) entries.emplace_back(RetainedLoop{loop->loop_id});
  // Handovers are not ordered, so one replaces no entry of its own epoch, which may be newer or have marks.
  const std::optional<LoopOutput> stored = is_handover ? file_.find_loop(loop->loop_id) : std::nullopt;
  if (!stored || stored->recovery_count < loop->recovery_count) entries.emplace_back(std::move(*loop));
  file_.append_entries(entries);
  job_.report_output_records();  // The ranks may have requested the next epoch already.
}

void HolderService::on_tick(Nanoseconds now) {
  follow_job(now);
  hand_over_records(now);
  replicator_.on_tick(now);
  store_.on_tick(now);
  while (!acknowledgements_.empty() && !store_.is_pending(acknowledgements_.front().file_bytes)) {
    socket_.send(acknowledgements_.front().destination, acknowledgements_.front().message);
    acknowledgements_.pop_front();
  }
  if (!requests_.empty()) answer_requests(now);
  check_disks_after_declaration(now);
}

void HolderService::check_disks_after_declaration(Nanoseconds now) {
  const protocol::Formation& formation = job_.get_formation();
  const std::optional<protocol::JobOutcome>& declared = formation.get_declared_outcome();
  if (!declared || !declared->is_complete() || !formation.get_membership()) return;
  const std::optional<DiskLoss> loss = disk_check_.on_tick(now, [&]() -> std::vector<HeldDirectory> {
    std::vector<pid_t> processes;
    for (const int job_rank : formation.get_membership()->list_ranks(formation.get_self().host_id)) {
      if (const std::optional<pid_t> process = server_.get_process(job_rank)) processes.push_back(*process);
    }
    // The paths of a rank in a container of its own mean nothing here.
    if (processes.empty() || formation.has_job_ended() || !std::ranges::all_of(processes, has_same_mounts)) return {};
    return file_.load_state().list_unshared_directories();
  });
  if (!loss) return;
  print_diagnostic("error: " + describe_disk_loss(*loss));
  file_.append_entries({{*loss}});
  job_.report_lost_output();
}

// The file can grow until the ranks have moved.
void HolderService::hand_over_records(Nanoseconds now) {
  if (!replicator_.needs_handover()) return;
  const std::size_t byte_count = file_.get_byte_count();
  if (std::exchange(handed_over_bytes_, byte_count) >= byte_count) return;
  const protocol::Formation& formation = job_.get_formation();
  const HolderState state = file_.load_state();
  std::vector<HolderEntry> entries;
  for (const auto& [loop_id, loop] : state.loops) {
    if (!state.retained_loop_ids.contains(loop_id)) {
      // A host that was cut off may know of a loop that never returned, and that the job has since run elsewhere.
      if (formation.is_spare() && !is_of_latest_epoch(loop, *formation.get_membership())) continue;
      entries.emplace_back(RetainedLoop{loop_id});
    }
    const auto [entry, is_new] = handed_over_loops_.try_emplace(loop_id);
    if (std::exchange(entry->second, loop.recovery_count) != loop.recovery_count || is_new) {
      replicator_.append_record(now, encode_fields(loop), protocol::RecordLogKind::kHandover);
    }
  }
  file_.append_entries(entries);
  job_.report_undelivered_records(replicator_.has_undelivered_records());
}

void HolderService::answer_requests(Nanoseconds now) {
  // No epoch follows a termination, so the job cannot continue without this host.
  const bool is_replicated = replicator_.is_replicated() || job_.get_termination();
  std::erase_if(requests_, [&](const PendingRequest& request) {
    const bool is_complete = is_replicated && !store_.is_pending(request.file_bytes);
    if (!is_complete && now < request.deadline) return false;
    const StatusCode failure = request.is_last_attempt ? StatusCode::kUnavailable : StatusCode::kTimeout;
    if (server_.get_process(request.job_rank) == request.process) {
      server_.send_reply(request.job_rank, {request.request_id, is_complete ? StatusCode::kOk : failure});
    }
    return true;
  });
}

Nanoseconds HolderService::get_next_deadline() const {
  Nanoseconds deadline = std::min(replicator_.get_next_deadline(), disk_check_.get_next_deadline());
  for (const PendingRequest& request : requests_) deadline = std::min(deadline, request.deadline);
  return deadline;
}

}  // namespace rankscan::agent
