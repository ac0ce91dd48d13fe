#include "protocol/termination/completion_requests.hpp"

namespace rankscan::protocol {

void CompletionRequests::add_declaration(Nanoseconds now, const RankRequest& request) {
  requests_.push_back({request, add_duration(now, recover_timeout_ns_)});
}

void CompletionRequests::add_output_report(Nanoseconds now, const RankRequest& request, OutputReport report,
                                           Nanoseconds timeout_ns) {
  // A rank that a failed call has interrupted may report again much later. Each membership proves a majority.
  const MembershipVersion version = job_.get_formation().get_version();
  if (std::exchange(version_, version) != version) report_start_times_.clear();
  report_start_times_.try_emplace(request.job_rank, now);
  job_.report_output(report);
  requests_.push_back({request, add_duration(now, timeout_ns), std::move(report)});
}

void CompletionRequests::forget_rank(int job_rank) {
  std::erase_if(requests_, [&](const PendingRequest& pending) { return pending.request.job_rank == job_rank; });
  report_start_times_.erase(job_rank);
}

std::optional<StatusCode> CompletionRequests::find_reply_code(Nanoseconds now, const PendingRequest& pending) const {
  const Formation& formation = job_.get_formation();
  const bool has_left_job = formation.has_job_ended() || formation.is_excluded();
  if (!pending.report) {
    const bool is_due = formation.is_declaration_replicated() || has_left_job || now >= pending.deadline;
    return is_due ? std::optional(StatusCode::kOk) : std::nullopt;
  }
  const Membership* const membership = formation.get_membership().get();
  if (membership == nullptr || has_left_job) return StatusCode::kUnavailable;
  if (membership->outputs.contains(*pending.report)) return StatusCode::kOk;
  if (now < pending.deadline) return std::nullopt;
  if (!membership->outputs.has_room_for(*pending.report, membership->settings.host_count)) {
    return StatusCode::kResourceExhausted;
  }
  const auto start_time = report_start_times_.find(pending.request.job_rank);
  const bool has_expired =
      start_time != report_start_times_.end() && now >= add_duration(start_time->second, recover_timeout_ns_);
  return has_expired ? StatusCode::kUnavailable : StatusCode::kTimeout;
}

std::vector<RankReply> CompletionRequests::take_replies(Nanoseconds now) {
  std::vector<RankReply> replies;
  std::erase_if(requests_, [&](const PendingRequest& pending) {
    const std::optional<StatusCode> code = find_reply_code(now, pending);
    if (!code) return false;
    replies.push_back({pending.request, *code});
    if (pending.report && code != StatusCode::kTimeout) report_start_times_.erase(pending.request.job_rank);
    return true;
  });
  return replies;
}

Nanoseconds CompletionRequests::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const PendingRequest& pending : requests_) deadline = std::min(deadline, pending.deadline);
  return deadline;
}

}  // namespace rankscan::protocol
