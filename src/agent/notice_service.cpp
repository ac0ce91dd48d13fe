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
constexpr Nanoseconds kWarningDelayNs = 5'000'000'000;

}  // namespace

NoticeService::NoticeService(const AgentOptions& options, AgentSocket& socket, const protocol::Formation& job)
    : handlers_(options.notices),
      recover_timeout_ns_(job::get_recover_timeout(options.job, true)),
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
  std::optional<std::string> verdict = sender_.get_verdict();
  if (verdict || !handlers_->is_verdict_awaited()) {
    wait_start_time_ = kNever;
  } else {
    verdict = limit_wait(now);
  }
  handlers_->record_verdict(verdict);
}

// Returns an acceptance once the ranks have waited for the timeout.
std::optional<std::string> NoticeService::limit_wait(Nanoseconds now) {
  wait_start_time_ = std::min(wait_start_time_, now);
  const Nanoseconds previous_ns = std::exchange(waited_ns_, now - wait_start_time_);
  const bool has_timed_out = waited_ns_ >= recover_timeout_ns_;
  if (const Nanoseconds delay_ns = has_timed_out ? recover_timeout_ns_ : kWarningDelayNs;
      previous_ns < delay_ns && waited_ns_ >= delay_ns) {
    print_diagnostic(
        fmt::format("warning: {} {} (--recover-timeout) for host {}, which has no ranks, to compare its trade files or "
                    "to receive the books",
                    has_timed_out ? "the job continues after it has waited in vain for" : "waiting up to",
                    format_duration(recover_timeout_ns_), fmt::join(sender_.list_awaited_hosts(), ", ")));
  }
  return has_timed_out ? std::optional<std::string>("") : std::nullopt;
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
