#include "protocol/formation/assembler.hpp"

#include <fmt/format.h>

#include <numeric>

#include "protocol/index_ranges.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMaxPushIntervalNs = 100'000'000;
constexpr int kPushTimeoutIntervals = 50;  // In initial retransmission intervals.
constexpr std::size_t kMaxDescribedHostCount = 3;

std::string format_host(int host_id) { return fmt::format("host {}", host_id); }

}  // namespace

Assembler::Assembler(const FormationOptions& options, const std::optional<Roster>& roster, Outbox& outbox)
    : options_(options),
      roster_(roster),
      outbox_(outbox),
      solicit_timer_(options.make_timer()),
      push_timer_(options.retransmission_interval_ns, kMaxPushIntervalNs) {}

void Assembler::set_directory(const std::vector<Peer>& hosts) {
  for (const Peer& peer : hosts) directory_[peer.host_id] = peer;
}

void Assembler::begin_generation(Nanoseconds now) {
  announced_hosts_.clear();
  calibrator_.reset();
  solicit_timer_.stop();
  set_directory(roster_->hosts);
  if (departure_) publish_progress(now);
}

void Assembler::on_announce(Nanoseconds now, const Peer& sender, const Announce& announce) {
  const HostState& state = announce.state;
  // A replacement with other settings reports the error itself, when it has the roster.
  if (roster_ && state.settings && *state.settings != roster_->settings) return;
  AnnouncedHost& host = announced_hosts_[sender.host_id];
  if (host.peer.incarnation != sender.incarnation) {
    host.peer = sender;
    directory_[sender.host_id] = sender;
  } else if (announce.sequence < host.announce.sequence) {
    return;
  }
  const bool is_new_state = host.announce.sequence != announce.sequence;
  host.announce = announce;
  has_new_announcement_ = true;
  if (state.settings) check_settings(now, sender.host_id, *state.settings);
  record_departure(now, state.departure);
  if (sender.host_id == options_.self.host_id && is_new_state) solicit_timer_.restart(now);
}

void Assembler::check_settings(Nanoseconds now, int host_id, const JobSettings& settings) {
  for (const auto& [other_id, other] : announced_hosts_) {
    if (other_id == host_id || !other.announce.state.settings) continue;
    const auto difference =
        describe_difference(*other.announce.state.settings, format_host(other_id), settings, format_host(host_id));
    if (difference) record_departure(now, Departure{*difference, 1});
    return;
  }
}

void Assembler::record_departure(Nanoseconds now, const std::optional<Departure>& departure) {
  if (merge_departure(departure_, departure)) publish_progress(now);
}

void Assembler::publish_progress(Nanoseconds now) {
  ++version_;
  unacknowledged_hosts_ = directory_;
  unacknowledged_hosts_.erase(options_.self.host_id);
  push_timer_.restart(now);
  push_deadline_ = now + kPushTimeoutIntervals * options_.retransmission_interval_ns;
}

void Assembler::on_progress_ack(int host_id, std::uint64_t version) {
  if (version == version_) unacknowledged_hosts_.erase(host_id);
  if (unacknowledged_hosts_.empty()) push_timer_.stop();
}

void Assembler::on_pong(Nanoseconds now, std::uint32_t round) {
  if (calibrator_) calibrator_->on_pong(now, round);
}

std::optional<Roster> Assembler::on_tick(Nanoseconds now) {
  if (calibrator_) calibrator_->on_tick(now);
  std::optional<Roster> roster;
  if (std::exchange(has_new_announcement_, false) || calibrator_) {
    const auto is_finished = [](const auto& host) { return host.second.announce.state.is_finished; };
    const bool are_hosts_known = roster_ || options_.host_count > 0 || options_.costs;
    if (!is_released_ && are_hosts_known && std::ranges::all_of(announced_hosts_, is_finished) &&
        list_silent_hosts().empty()) {
      is_released_ = true;
      publish_progress(now);
    }
    roster = try_assemble(now);
  }
  if (!roster && solicit_timer_.consume_expiry(now)) solicit_announcements();
  if (push_timer_.consume_expiry(now)) push_progress(now);
  return roster;
}

void Assembler::push_progress(Nanoseconds now) {
  for (const auto& [host_id, peer] : unacknowledged_hosts_) outbox_.emplace_back(peer, get_progress(host_id));
  if (unacknowledged_hosts_.empty() || now >= push_deadline_) push_timer_.stop();
}

void Assembler::solicit_announcements() {
  const auto self = announced_hosts_.find(options_.self.host_id);
  const bool is_in_roster = roster_ && roster_->hosts.front().incarnation == options_.self.incarnation;
  if (is_in_roster || self == announced_hosts_.end() || is_released_) {
    solicit_timer_.stop();  // The hosts of a roster know its root.
    return;
  }
  for (const auto& [host_id, peer] : directory_) {
    if (!announced_hosts_.contains(host_id)) outbox_.emplace_back(peer, Solicit{});
  }
}

bool Assembler::has_all_offers() const {
  std::int64_t rank_count = 0;
  for (const auto& [host_id, host] : announced_hosts_) {
    if (!host.announce.state.offer) return false;
    for (const plan::EndpointLayout& endpoint : host.announce.state.offer->endpoints) rank_count += endpoint.rank_count;
  }
  return rank_count >= options_.rank_count && announced_hosts_.contains(options_.self.host_id);
}

std::optional<Roster> Assembler::try_assemble(Nanoseconds now) {
  if (departure_ || !has_all_offers()) return std::nullopt;
  if (!roster_ && !options_.costs && announced_hosts_.size() > 1 && !calibrator_) {
    std::vector<Peer> peers;
    for (const auto& [host_id, host] : announced_hosts_) {
      if (host_id != options_.self.host_id) peers.push_back(host.peer);
    }
    calibrator_.emplace(now, std::move(peers), outbox_);
  }
  if (is_calibrating()) return std::nullopt;
  const plan::CostParameters costs =
      calibrator_ ? calibrator_->get_costs() : options_.costs.value_or(plan::CostParameters{});
  auto result = build_roster(options_, announced_hosts_, costs, roster_);
  if (auto* const roster = std::get_if<Roster>(&result)) return std::move(*roster);
  record_departure(now, std::get<Departure>(result));
  return std::nullopt;
}

std::vector<int> Assembler::list_silent_hosts() const {
  std::vector<int> host_ids(options_.host_count);
  std::iota(host_ids.begin(), host_ids.end(), 0);
  if (host_ids.empty()) {
    for (const auto& [host_id, peer] : directory_) host_ids.push_back(host_id);
  }
  std::erase_if(host_ids, [this](int host_id) { return announced_hosts_.contains(host_id); });
  return host_ids;
}

std::string Assembler::describe_missing_hosts() const {
  std::vector<std::string> parts;
  if (const std::vector<int> silent_hosts = list_silent_hosts(); !silent_hosts.empty()) {
    parts.push_back(format_index_list("host", silent_hosts));
  }
  std::vector<int> present_hosts;
  for (const auto& [host_id, host] : announced_hosts_) {
    present_hosts.push_back(host_id);
    if (!host.announce.state.offer && parts.size() < kMaxDescribedHostCount) {
      parts.push_back(fmt::format("{} on host {}", host.announce.state.missing_ranks, host_id));
    }
  }
  if (parts.empty()) return "all hosts except those of " + format_index_list("rank", present_hosts);
  return fmt::format("{}", fmt::join(parts, "; "));
}

Progress Assembler::get_progress(int host_id) const {
  Progress progress{.version = version_, .departure = departure_, .is_released = is_released_};
  if (const auto host = announced_hosts_.find(host_id); host != announced_hosts_.end()) {
    progress.announce_sequence = host->second.announce.sequence;
    if (host->second.announce.state.is_waiting) progress.missing_hosts = describe_missing_hosts();
  }
  return progress;
}

Nanoseconds Assembler::get_next_deadline() const {
  return std::min({solicit_timer_.get_deadline(), push_timer_.get_deadline(),
                   calibrator_ ? calibrator_->get_next_deadline() : kNever});
}

}  // namespace rankscan::protocol
