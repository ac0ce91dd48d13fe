#include "agent/holder_service.hpp"

namespace rankscan::agent {

HolderService::HolderService(const AgentOptions& options, AgentSocket& socket, RankServer& server,
                             protocol::HostedCommunicator& job)
    : server_(server),
      job_(job),
      recover_timeout_ns_(job::get_recover_timeout(options.job, options.network.spans_machines)),
      file_(options.holder_file_path),
      replicator_({[&socket](const auto& destination, const auto& message) { socket.send(destination, message); },
                   [this](Bytes record) { store_record(record); }}) {}

void HolderService::follow_job(Nanoseconds now) {
  replicator_.set_membership(now, job_.get_formation().get_self(), job_.get_formation().get_membership());
}

void HolderService::on_request(Nanoseconds now, int job_rank, const job::ReplicationRequest& request) {
  follow_job(now);
  for (const std::uint64_t loop_id : request.loop_ids) {
    const std::optional<LoopOutput> loop = file_.find_loop(loop_id);
    if (loop && job_.get_formation().is_member()) replicator_.append_record(now, encode_fields(*loop));
  }
  requests_.push_back({job_rank, server_.get_process(job_rank), request.request_id,
                       add_duration(now, request.timeout_ns), request.elapsed_ns >= recover_timeout_ns_});
}

void HolderService::on_message(Nanoseconds now, const protocol::Address& source, const ControlMessage& message) {
  if (job_.get_formation().is_excluded()) return;
  follow_job(now);
  if (const auto* const records = std::get_if<protocol::RecordMessage>(&message)) {
    replicator_.on_message(now, source, *records);
  } else if (const auto* const formation = std::get_if<protocol::FormationMessage>(&message);
             formation != nullptr && formation->receiver_incarnation == job_.get_formation().get_self().incarnation) {
    replicator_.observe_peer(now, {formation->sender_host_id, formation->sender_incarnation, source});
  }
}

void HolderService::store_record(Bytes record) {
  std::optional<LoopOutput> loop = decode_fields<LoopOutput>(record);
  if (!loop) return;
  file_.append_entries({{std::move(*loop)}});
  job_.report_output_records();  // The ranks may have requested the next epoch already.
}

void HolderService::on_tick(Nanoseconds now) {
  follow_job(now);
  hand_over_records(now);
  replicator_.on_tick(now);
  if (!requests_.empty()) answer_requests(now);
}

// The file can grow until the ranks have moved.
void HolderService::hand_over_records(Nanoseconds now) {
  if (!replicator_.needs_handover(job_.get_formation().get_directive().draining_host_ids)) {
    handed_over_loops_.clear();
    return;
  }
  for (const auto& [loop_id, loop] : file_.load_state().loops) {
    if (std::exchange(handed_over_loops_[loop_id], loop) != loop) {
      replicator_.append_record(now, encode_fields(loop), true);
    }
  }
}

void HolderService::answer_requests(Nanoseconds now) {
  // No epoch follows a termination, so the job cannot continue without this host.
  const bool is_complete = replicator_.is_replicated() || job_.get_termination();
  std::erase_if(requests_, [&](const PendingRequest& request) {
    if (!is_complete && now < request.deadline) return false;
    const StatusCode failure = request.is_last_attempt ? StatusCode::kUnavailable : StatusCode::kTimeout;
    if (server_.get_process(request.job_rank) == request.process) {
      server_.send_reply(request.job_rank, {request.request_id, is_complete ? StatusCode::kOk : failure});
    }
    return true;
  });
}

Nanoseconds HolderService::get_next_deadline() const {
  Nanoseconds deadline = replicator_.get_next_deadline();
  for (const PendingRequest& request : requests_) deadline = std::min(deadline, request.deadline);
  return deadline;
}

}  // namespace rankscan::agent
