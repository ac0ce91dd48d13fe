#include "agent/notice_service.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/duration.hpp"
#include "protocol/termination/end_announcer.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::agent {
namespace {

// Only a host with receivers polls for its ranks' next notice.
constexpr Nanoseconds kPollIntervalNs = 20'000'000;
constexpr Nanoseconds kMaxRetransmissionIntervalNs = 200'000'000;
constexpr Nanoseconds kMinReportedWaitNs = 200'000'000;
constexpr Nanoseconds kWarningDelayNs = 5'000'000'000;

}  // namespace

std::string describe_notice_wait(const std::vector<int>& host_ids) {
  return fmt::format("host {}, which has no ranks, to compare its trade files or to receive the books",
                     fmt::join(host_ids, ", "));
}

NoticeService::NoticeService(const AgentOptions& options, AgentSocket& socket, const protocol::Formation& job)
    : handlers_(options.notices),
      socket_(socket),
      job_(job),
      sender_({kPollIntervalNs, kMaxRetransmissionIntervalNs}) {}

void NoticeService::on_message(Nanoseconds now, const protocol::Address& source,
                               const protocol::NoticeMessage& message) {
  const auto* const chunk = std::get_if<protocol::NoticeChunk>(&message.body);
  if (chunk == nullptr) return sender_.on_reply(now, message);
  if (!handlers_ || message.receiver_incarnation != job_.get_self().incarnation) return;
  process_notices(*handlers_);
  socket_.send(source, protocol::NoticeMessage{message.receiver_incarnation, message.notice_id,
                                               receiver_.on_chunk(message.notice_id, *chunk)});
}

void NoticeService::on_tick(Nanoseconds now) {
  if (!handlers_) return;
  follow_membership(now);
  process_notices(*handlers_);
  poll_time_ = sender_.has_receivers() ? now + kPollIntervalNs : kNever;
  if (!sender_.has_receivers()) return handlers_->record_no_receivers();
  if (auto notice = handlers_->take_notice()) sender_.set_notice(now, std::move(*notice));
  for (const auto& [destination, message] : sender_.on_tick(now)) socket_.send(destination, message);
  const std::optional<std::string> verdict = sender_.get_verdict();
  if (verdict || !handlers_->is_verdict_awaited()) {
    wait_start_time_ = kNever;
  } else {
    warn_of_wait(now);
  }
  handlers_->record_verdict(verdict);
}

// The wait has no timeout, because the awaited host may have a differing copy. A host that stops answering or reading
// is not awaited.
void NoticeService::warn_of_wait(Nanoseconds now) {
  if (wait_start_time_ == kNever) {
    wait_start_time_ = now;
    warning_delay_ns_ = kWarningDelayNs;
  }
  if (now - wait_start_time_ < warning_delay_ns_) return;
  print_diagnostic(fmt::format("warning: the job has waited {} for {}; end that host's command to continue without it",
                               format_duration(warning_delay_ns_), describe_notice_wait(sender_.list_awaited_hosts())));
  warning_delay_ns_ *= 2;
}

std::optional<int> NoticeService::find_awaited_host(Nanoseconds now) const {
  if (now < add_duration(wait_start_time_, kMinReportedWaitNs)) return std::nullopt;
  const std::vector<int> host_ids = sender_.list_awaited_hosts();
  return host_ids.empty() ? std::nullopt : std::optional(host_ids.front());
}

Nanoseconds NoticeService::get_next_deadline() const { return std::min(poll_time_, sender_.get_next_deadline()); }

void NoticeService::follow_membership(Nanoseconds now) {
  if (membership_ == job_.get_membership()) return;
  membership_ = job_.get_membership();
  std::vector<protocol::Peer> peers;
  if (membership_) peers = list_informed_hosts(*membership_, job_.get_self().host_id, protocol::kMaxSenderCount);
  std::erase_if(peers, [this](const protocol::Peer& peer) {
    return peer.incarnation == 0 || membership_->find_idle_host(peer.host_id) == nullptr;
  });
  sender_.set_receivers(now, peers);
}

// The senders' next messages wake the agent for the result.
void NoticeService::process_notices(const NoticeHandlers& handlers) try {
  if (processing_.valid()) {
    if (processing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    std::string objection = processing_.get();
    if (!objection.empty()) print_diagnostic("error: " + objection);
    receiver_.record_verdict(processed_id_, std::move(objection));
  }
  if (std::optional<protocol::NoticeReceiver::Notice> notice = receiver_.take_notice()) {
    processed_id_ = notice->id;
    processing_ = start_detached_task(
        [process_notice = handlers.process_notice, bytes = std::move(notice->bytes)] { return process_notice(bytes); });
  }
} catch (const std::exception& error) {
  print_diagnostic(
      std::string("warning: this host has no ranks, and cannot compare its input or store the job's result: ") +
      error.what());
  receiver_.record_verdict(processed_id_, "");
}

}  // namespace rankscan::agent
