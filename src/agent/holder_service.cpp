#include "agent/holder_service.hpp"

#include "agent/absent_holders.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kMaxStoreTimeoutNs = 5'000'000'000;
constexpr Nanoseconds kDeclarationCheckDelayNs = 250'000'000;  // Most ranks have exited by then.
constexpr Nanoseconds kExitCheckTimeoutNs = 3'000'000'000;

}  // namespace

HolderService::HolderService(const AgentOptions& options, AgentSocket& socket, RankServer& server,
                             protocol::HostedCommunicator& job)
    : socket_(socket),
      server_(server),
      job_(job),
      recover_timeout_ns_(job::get_recover_timeout(options.job, options.network.spans_machines)),
      file_(options.holder_file_path),
      store_(options.holder_store, file_, std::min(kMaxStoreTimeoutNs, recover_timeout_ns_ / 4)),
      declaration_check_(kDeclarationCheckDelayNs),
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
    if (std::exchange(restored_epoch_id_, std::nullopt)) restore_check_.cancel_check();
    if (std::exchange(restored_loss_, std::nullopt)) job_.withdraw_lost_output();
  }
  if (std::exchange(job_id_, membership->job_id) != membership->job_id) {
    store_.begin_job(job_id_);
    // A host that has stored a declaration has left after it. One without ranks may have outdated entries.
    const protocol::Formation& formation = job_.get_formation();
    if (!formation.get_declared_outcome() && membership->find_host(formation.get_self().host_id) && file_.has_entries())
      restored_epoch_id_ = epoch_id_;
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
  record_rank_mounts(job_rank);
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
  check_restored_directories(now);
  if (exit_deadline_) continue_exit_check(now);
}

// After a declaration the outcome does not wait long for the ranks to close the job's communicator.
void HolderService::check_disks_after_declaration(Nanoseconds now) {
  const protocol::Formation& formation = job_.get_formation();
  const std::optional<protocol::JobOutcome>& declared = formation.get_declared_outcome();
  if (!declared || !declared->is_complete() || !formation.get_membership()) return;
  const DiskCheckResult result = declaration_check_.on_tick(now, [&]() -> std::vector<HeldDirectory> {
    std::vector<pid_t> processes;
    for (const int job_rank : formation.get_membership()->list_ranks(formation.get_self().host_id)) {
      if (const std::optional<pid_t> process = server_.get_process(job_rank)) processes.push_back(*process);
    }
    // The paths of a rank in a container of its own mean nothing here.
    if (processes.empty() || formation.has_job_ended() || !std::ranges::all_of(processes, has_same_mounts)) return {};
    return file_.load_state().list_unshared_directories();
  });
  if (result.loss) record_disk_loss(*result.loss);
}

void HolderService::record_disk_loss(const DiskLoss& loss) {
  print_diagnostic("error: " + describe_disk_loss(loss));
  file_.append_entries({{loss}});
  job_.report_lost_output();
}

void HolderService::record_rank_mounts(int job_rank) {
  has_same_mounts_[job_rank] = has_same_mounts(server_.get_process(job_rank).value_or(0));
}

bool HolderService::have_ranks_same_mounts() const {
  return !has_same_mounts_.empty() &&
         std::ranges::all_of(has_same_mounts_, [](const auto& entry) { return entry.second; });
}

bool HolderService::have_all_ranks_closed() const {
  return std::ranges::all_of(job_.list_job_ranks(), [this](int job_rank) { return job_.has_closed(job_rank); });
}

// The restarted ranks check nothing if the others end without a recovery.
void HolderService::check_restored_directories(Nanoseconds now) {
  if (!restored_epoch_id_ || (!restore_check_.is_running() && !have_ranks_same_mounts())) return;
  const DiskCheckResult result = restore_check_.on_tick(now, [this] {
    std::vector<HeldDirectory> directories = file_.load_state().list_unshared_directories();
    std::erase_if(directories,
                  [](const HeldDirectory& held) { return held.mount.file_system_id != Mount::kUnverifiedId; });
    return directories;
  });
  if (!result.loss) return;
  restored_loss_ = result.loss;
  job_.report_lost_output();
}

std::optional<std::string> HolderService::describe_restored_loss() const {
  return restored_loss_ ? std::optional(describe_disk_loss(*restored_loss_)) : std::nullopt;
}

bool HolderService::check_disks_at_exit(Nanoseconds now) {
  if (!exit_deadline_) {
    exit_deadline_ = now + kExitCheckTimeoutNs;
    continue_exit_check(now);
  }
  const bool is_pending = restore_check_.is_running() || (exit_check_.is_running() && !have_all_ranks_closed());
  return !is_pending || now >= *exit_deadline_;
}

// A rank that has closed the job's communicator has checked the disks, and its script may unmount them afterwards.
void HolderService::continue_exit_check(Nanoseconds now) {
  const DiskCheckResult result = exit_check_.on_tick(now, [this]() -> std::vector<HeldDirectory> {
    if (!have_ranks_same_mounts() || (have_all_ranks_closed() && job_.get_formation().get_declared_outcome()))
      return {};
    const HolderState state = file_.load_state();
    std::vector<HeldDirectory> directories = state.list_unshared_directories();
    std::erase_if(directories, [&](const HeldDirectory& held) {
      return state.disk_loss || held.mount.file_system_id == Mount::kUnverifiedId;
    });
    return directories;
  });
  if (result.loss && !have_all_ranks_closed()) record_disk_loss(*result.loss);
  // This host's next launcher must not take the missing path for a loss.
  file_.append_entries(std::vector<HolderEntry>(result.moved_directories.begin(), result.moved_directories.end()));
}

std::optional<std::string> HolderService::describe_output_of_hosts(const std::set<int>& host_ids) {
  if (host_ids.empty()) return std::nullopt;
  const auto directory = find_directory_of_hosts(file_.load_state(), *job_.get_epoch_membership(), host_ids);
  return directory ? std::optional(describe_lost_output("a finished step loop", *directory)) : std::nullopt;
}

std::optional<std::string> HolderService::find_removed_output() {
  const protocol::Membership* const epoch = job_.get_epoch_membership();
  if (epoch == nullptr || !job_.get_formation().is_member()) return std::nullopt;
  return describe_output_of_hosts(list_removed_hosts(*epoch, *job_.get_formation().get_membership()));
}

std::optional<std::string> HolderService::find_unconfirmed_output(Nanoseconds start_time) {
  const protocol::Formation& formation = job_.get_formation();
  if (job_.get_epoch_membership() != nullptr && formation.is_member())
    return describe_output_of_hosts(formation.list_unconfirmed_hosts(start_time));
  // This host has lost its ranks, and its own directories no longer count.
  for (const auto& [loop_id, loop] : file_.load_state().loops) {
    if (!loop.directories.empty()) return describe_lost_output("a finished step loop", loop.directories.front());
  }
  return std::nullopt;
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
  Nanoseconds deadline = std::min({replicator_.get_next_deadline(), declaration_check_.get_next_deadline(),
                                   restore_check_.get_next_deadline(), exit_check_.get_next_deadline()});
  for (const PendingRequest& request : requests_) deadline = std::min(deadline, request.deadline);
  return deadline;
}

}  // namespace rankscan::agent
