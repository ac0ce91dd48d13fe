#include "protocol/membership/start_tree.hpp"

#include <utility>

#include "protocol/membership/spanning_tree.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kFirstFanOut = 32;
constexpr Nanoseconds kKeepAliveIntervalNs = 10'000'000'000;

}  // namespace

StartTree::StartTree(Nanoseconds now, const FormationOptions& options, const Membership& membership,
                     const MembershipUpdate* update, WarmPaths& paths, Outbox& outbox)
    : membership_(membership),
      paths_(paths),
      outbox_(outbox),
      host_(membership.find_member(options.self).value()),
      timer_(options.make_retransmission_timer()),
      adoption_time_(now),
      start_timeout_ns_(options.start_timeout_ns),
      silence_timeout_ns_(2 * options.get_silence_timeout()) {
  find_parent_and_children();
  for (const auto& [child, phase] : child_phases_) {
    outbox_.emplace_back(membership.hosts[child], update != nullptr ? FormationBody(*update) : membership);
    if (paths.responded_incarnations.contains(membership.hosts[child].incarnation)) contact_times_[child] = now;
  }
  if (paths.responded_incarnations.contains(get_parent().incarnation)) contact_times_[parent_] = now;
  timer_.restart(now);
  if (!membership.has_epoch() || membership.placement_version) start(now);
}

void StartTree::find_parent_and_children() {
  std::vector<int> hosts;  // The indexes of those in the tree.
  for (int host = 0; host < std::ssize(membership_.hosts); ++host) {
    if (!membership_.hosts[host].is_missing() || host == membership_.proposer) hosts.push_back(host);
  }
  const auto host_count = static_cast<int>(hosts.size());
  const auto own_index = static_cast<int>(std::ranges::find(hosts, host_) - hosts.begin());
  const auto root_index = static_cast<int>(std::ranges::find(hosts, membership_.proposer) - hosts.begin());
  const TreeNode node = membership_.version.generation == 1
                            ? find_fixed_fan_out_node(own_index, root_index, host_count, kFirstFanOut)
                            : find_binomial_node(own_index, root_index, host_count);
  parent_ = hosts[node.parent];
  for (const int child : node.children) child_phases_[hosts[child]] = TreePhase::kUnknown;
}

void StartTree::warm_paths(Nanoseconds now, std::set<int> hosts) {
  hosts.erase(host_);
  for (const int host : hosts) {
    if (!paths_.responded_incarnations.contains(membership_.hosts[host].incarnation)) unanswered_hosts_.insert(host);
  }
  warm_hosts_ = std::move(hosts);
  // The offset spreads the hosts' pings over the interval.
  const Nanoseconds offset_ns = kKeepAliveIntervalNs / std::ssize(membership_.hosts) * host_;
  if (!warm_hosts_.empty() && paths_.keep_alive_time == kNever)
    paths_.keep_alive_time = now + kKeepAliveIntervalNs + offset_ns;
}

void StartTree::record_contact(Nanoseconds now, int host) {
  if (host == parent_ || child_phases_.contains(host)) contact_times_[host] = now;
}

void StartTree::on_pong(int host, bool has_membership) {
  if (const auto child = child_phases_.find(host); child != child_phases_.end() && !has_membership) {
    if (child->second == TreePhase::kUnknown) outbox_.emplace_back(membership_.hosts[host], membership_);
  }
  paths_.responded_incarnations.insert(membership_.hosts[host].incarnation);
  unanswered_hosts_.erase(host);
}

void StartTree::on_ack(int host, TreePhase phase) {
  const auto child = child_phases_.find(host);
  if (child != child_phases_.end()) child->second = std::max(child->second, phase);
}

void StartTree::send_ack() {
  if (parent_ != host_) outbox_.emplace_back(get_parent(), TreeAck{phase_});
}

void StartTree::start(Nanoseconds now) {
  if (is_started()) return;
  phase_ = TreePhase::kStarted;
  unanswered_hosts_.clear();
  send_ack();
  timer_.restart(now);
}

void StartTree::update_readiness(Nanoseconds now) {
  const auto is_ready = [](const auto& child) { return child.second >= TreePhase::kReady; };
  if (phase_ != TreePhase::kAdopted || !unanswered_hosts_.empty() || !std::ranges::all_of(child_phases_, is_ready)) {
    return;
  }
  phase_ = TreePhase::kReady;
  timer_.restart(now);
  if (parent_ == host_) start(now);
}

void StartTree::on_tick(Nanoseconds now) {
  if (now >= adoption_time_ + start_timeout_ns_ / 2) unanswered_hosts_.clear();
  update_readiness(now);
  // Silence on a warm path means a lost host. The epoch then starts, so that its first call fails and the ranks
  // recover.
  const auto is_lost = [&](const auto& contact) { return now - contact.second >= silence_timeout_ns_; };
  if (now >= adoption_time_ + start_timeout_ns_ || std::ranges::any_of(contact_times_, is_lost)) start(now);
  if (timer_.consume_expiry(now)) retransmit(now);
  if (now >= paths_.keep_alive_time) {
    paths_.responded_incarnations.clear();
    send_pings(warm_hosts_);
    paths_.keep_alive_time = now + kKeepAliveIntervalNs;
  }
}

void StartTree::retransmit(Nanoseconds now) {
  std::set<int> pinged_hosts = unanswered_hosts_;
  bool is_complete = is_started();
  for (const auto& [child, phase] : child_phases_) {
    if (phase == TreePhase::kStarted) continue;
    is_complete = false;
    if (is_first_transmission_ && (!membership_.has_epoch() || membership_.placement_version)) continue;
    if (phase == TreePhase::kUnknown && !is_first_transmission_) pinged_hosts.insert(child);
    if (is_started()) outbox_.emplace_back(membership_.hosts[child], Start{});
  }
  for (const auto& [host, contact_time] : contact_times_) {
    if (!is_started() && now - contact_time >= silence_timeout_ns_ / 4) pinged_hosts.insert(host);
  }
  is_first_transmission_ = false;
  if (!is_started()) send_ack();
  send_pings(pinged_hosts);
  if (is_complete || now >= adoption_time_ + 2 * start_timeout_ns_) timer_.stop();
}

void StartTree::send_pings(const std::set<int>& hosts) {
  for (const int host : hosts) outbox_.emplace_back(membership_.hosts[host], Ping{});
}

bool StartTree::is_delivering_to(Nanoseconds now, const Peer& peer) const {
  return now < adoption_time_ + start_timeout_ns_ / 4 && membership_.find_member(peer);
}

Nanoseconds StartTree::get_next_deadline() const {
  return std::min(
      {timer_.get_deadline(), paths_.keep_alive_time, is_started() ? kNever : adoption_time_ + start_timeout_ns_});
}

}  // namespace rankscan::protocol
