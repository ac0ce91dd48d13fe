#include "protocol/formation/roster_tree.hpp"

#include <utility>

namespace rankscan::protocol {
namespace {

constexpr int kFanOut = 32;
constexpr Nanoseconds kKeepAliveIntervalNs = 10'000'000'000;
constexpr Nanoseconds kMaxRetransmissionIntervalNs = 250'000'000;

}  // namespace

RosterTree::RosterTree(Nanoseconds now, const FormationOptions& options, const Roster& roster,
                       std::optional<RosterUpdate> update, WarmPaths& paths, Outbox& outbox)
    : roster_(roster),
      update_(std::move(update)),
      paths_(paths),
      outbox_(outbox),
      host_(roster.find_host(options.self.host_id).value()),
      timer_(options.retransmission_interval_ns, kMaxRetransmissionIntervalNs),
      delivery_deadline_(now + options.start_timeout_ns / 4),
      warm_up_deadline_(now + options.start_timeout_ns / 2),
      start_deadline_(now + options.start_timeout_ns),
      retransmission_deadline_(now + 2 * options.start_timeout_ns) {
  const int child_end = std::min(host_ * kFanOut + kFanOut + 1, static_cast<int>(roster.hosts.size()));
  for (int child = host_ * kFanOut + 1; child < child_end; ++child) child_phases_[child] = TreePhase::kUnknown;
  timer_.restart(now);
}

void RosterTree::warm_paths(Nanoseconds now, std::set<int> hosts) {
  hosts.insert(get_parent());  // The next roster comes over this path.
  hosts.erase(host_);
  for (const int host : hosts) {
    if (!paths_.answered_incarnations.contains(roster_.hosts[host].incarnation)) unanswered_hosts_.insert(host);
  }
  warm_hosts_ = std::move(hosts);
  // The offset spreads the hosts' pings over the interval.
  const Nanoseconds offset_ns = kKeepAliveIntervalNs / std::ssize(roster_.hosts) * host_;
  if (!warm_hosts_.empty() && paths_.keep_alive_time == kNever)
    paths_.keep_alive_time = now + kKeepAliveIntervalNs + offset_ns;
}

void RosterTree::on_pong(Nanoseconds now, int host, bool has_roster) {
  if (!has_roster && child_phases_.contains(host)) outbox_.emplace_back(roster_.hosts[host], roster_);
  paths_.answered_incarnations.insert(roster_.hosts[host].incarnation);
  unanswered_hosts_.erase(host);
  update_readiness(now);
}

void RosterTree::on_ack(Nanoseconds now, int host, TreePhase phase) {
  const auto child = child_phases_.find(host);
  if (child == child_phases_.end()) return;
  child->second = std::max(child->second, phase);
  update_readiness(now);
}

// The root is its own parent.
int RosterTree::get_parent() const { return std::max(host_ - 1, 0) / kFanOut; }

void RosterTree::send_ack() {
  if (host_ != 0) outbox_.emplace_back(roster_.hosts[get_parent()], TreeAck{roster_.epoch_id, phase_});
}

void RosterTree::start(Nanoseconds now) {
  if (is_started()) return;
  phase_ = TreePhase::kStarted;
  unanswered_hosts_.clear();
  send_ack();
  timer_.restart(now);
}

void RosterTree::update_readiness(Nanoseconds now) {
  const auto is_ready = [](const auto& child) { return child.second >= TreePhase::kReady; };
  if (phase_ != TreePhase::kAdopted || !unanswered_hosts_.empty() || !std::ranges::all_of(child_phases_, is_ready)) {
    return;
  }
  phase_ = TreePhase::kReady;
  timer_.restart(now);
  if (host_ == 0) start(now);
}

void RosterTree::on_tick(Nanoseconds now) {
  if (now >= warm_up_deadline_) unanswered_hosts_.clear();
  update_readiness(now);
  if (now >= start_deadline_) start(now);
  if (timer_.consume_expiry(now)) retransmit(now);
  if (now >= paths_.keep_alive_time) {
    paths_.answered_incarnations.clear();
    send_pings(warm_hosts_);
    paths_.keep_alive_time = now + kKeepAliveIntervalNs;
  }
}

void RosterTree::retransmit(Nanoseconds now) {
  const std::size_t earlier_message_count = outbox_.size();
  const bool is_first_pass = !std::exchange(has_sent_roster_, true);
  std::set<int> pinged_hosts = unanswered_hosts_;
  for (const auto& [child, phase] : child_phases_) {
    if (is_first_pass) {
      outbox_.emplace_back(roster_.hosts[child], update_ ? FormationBody(*update_) : FormationBody(roster_));
    } else if (phase == TreePhase::kUnknown) {
      pinged_hosts.insert(child);
    }
    if (phase != TreePhase::kStarted && is_started())
      outbox_.emplace_back(roster_.hosts[child], Start{roster_.epoch_id});
  }
  if (!is_started()) send_ack();
  send_pings(pinged_hosts);
  const bool is_idle = is_started() && outbox_.size() == earlier_message_count;
  if (is_idle || now >= retransmission_deadline_) timer_.stop();
}

void RosterTree::send_pings(const std::set<int>& hosts) {
  for (const int host : hosts) outbox_.emplace_back(roster_.hosts[host], Ping{kWarmUpRound});
}

bool RosterTree::is_delivering_to(Nanoseconds now, const Peer& peer) const {
  const std::optional<int> host = roster_.find_host(peer.host_id);
  return now < delivery_deadline_ && host && roster_.hosts[*host].incarnation == peer.incarnation;
}

Nanoseconds RosterTree::get_next_deadline() const {
  return std::min({timer_.get_deadline(), paths_.keep_alive_time, is_started() ? kNever : start_deadline_});
}

}  // namespace rankscan::protocol
