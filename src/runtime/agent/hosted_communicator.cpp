#include "runtime/agent/hosted_communicator.hpp"

#include <fmt/format.h>

#include "protocol/index_ranges.hpp"
#include "runtime/agent/epoch_setup.hpp"
#include "runtime/agent/process_info.hpp"

namespace rankscan::runtime {
namespace {

using protocol::add_duration;
using protocol::kNever;
using protocol::Nanoseconds;

constexpr Nanoseconds kLeastLingerNs = 5'000'000'000;
constexpr Nanoseconds kMaxLingerNs = 60'000'000'000;
// A host whose contact only ever rejects its datagrams waits this long, instead of the recover timeout.
constexpr Nanoseconds kMismatchTimeoutNs = 5'000'000'000;

}  // namespace

HostedCommunicator::HostedCommunicator(HostContext& context, protocol::FormationOptions options, int member_count,
                                       std::set<int> host_ids)
    : context_(context),
      rank_count_(options.rank_count),
      member_count_(member_count),
      is_job_communicator_(options.communicator_id == 0),
      host_ids_(std::move(host_ids)),
      formation_(std::move(options)) {}

void HostedCommunicator::update_directory(const protocol::Roster& job_roster) {
  if (std::exchange(directory_generation_, job_roster.generation) == job_roster.generation) return;
  std::vector<protocol::Peer> hosts = job_roster.hosts;
  std::erase_if(hosts, [this](const protocol::Peer& peer) { return !host_ids_.contains(peer.host_id); });
  formation_.set_directory(hosts);
}

void HostedCommunicator::add_member(int job_rank, int rank) {
  members_.try_emplace(job_rank, Member{.rank = rank});
  has_changed_ = true;
}

void HostedCommunicator::on_attach(Nanoseconds now, int job_rank, std::uint64_t request_id) {
  Member& member = members_.at(job_rank);
  if (member.state == MemberState::kAttached && !epoch_->is_frozen()) {
    start_view_change(now,
                      {StatusCode::kRankFailed, fmt::format("rank {} called recover()", member.rank), {member.rank}});
  }
  member.state = MemberState::kWaiting;
  member.request_id = request_id;
  if (std::exchange(is_finished_, false)) linger_start_time_ = kNever;
  has_changed_ = true;
}

void HostedCommunicator::on_close(Nanoseconds now, int job_rank) {
  if (is_attached(job_rank) && !closure_monitor_) {
    closure_monitor_.emplace(now, members_.at(job_rank).rank, context_.settings.value().plan.agreement);
  }
  members_.at(job_rank).state = MemberState::kClosed;
  has_changed_ = true;
}

void HostedCommunicator::on_member_lost(Nanoseconds now, int job_rank, StatusCode code,
                                        const std::string& description) {
  if (!has_member(job_rank) || has_closed(job_rank)) return;
  Member& member = members_.at(job_rank);
  member.state = MemberState::kAbsent;
  has_changed_ = true;
  start_view_change(now, {code, fmt::format("rank {} {}", member.rank, description), {member.rank}});
}

void HostedCommunicator::record_departure(const protocol::Departure& departure) {
  const std::string reason = wait_error_.empty() ? "" : fmt::format(" ({})", wait_error_);
  has_changed_ |=
      protocol::merge_departure(departure_, protocol::Departure{departure.message + reason, departure.exit_status});
}

void HostedCommunicator::start_view_change(Nanoseconds now, const protocol::Cause& cause) {
  if (epoch_) epoch_->start_view_change(now, cause);
}

void HostedCommunicator::on_host_replaced(Nanoseconds now, int host_id) {
  adopt_new_epoch(now);
  const std::optional<int> host = epoch_ ? formation_.get_roster()->find_host(host_id) : std::nullopt;
  if (!host || epoch_->is_frozen()) return;
  protocol::Cause cause{.code = StatusCode::kRankFailed};
  for (const plan::EndpointLayout& endpoint : epoch_->get_config().endpoints) {
    if (endpoint.host == *host) protocol::append_range(cause.ranks, {endpoint.first_rank, endpoint.rank_count});
  }
  cause.message = fmt::format("host {} was lost, with {}", host_id, protocol::format_index_list("rank", cause.ranks));
  start_view_change(now, cause);
}

void HostedCommunicator::abort_first_formation(Nanoseconds now, StatusCode code, const std::string& message) {
  if (formation_.get_roster() || !has_open_members()) return;
  fail_waiting_members(message, code);
  finish(now);
}

void HostedCommunicator::finish(Nanoseconds now) {
  has_changed_ |= !std::exchange(is_finished_, true);
  if (const std::string summary = monitor_ ? monitor_->format_summary() : ""; !summary.empty())
    print_diagnostic(summary);
  monitor_.reset();
  linger_start_time_ = std::min(linger_start_time_, now);
}

void HostedCommunicator::on_tick(Nanoseconds now) {
  adopt_new_epoch(now);
  update_host_state(now);
  formation_.on_tick(now);
  adopt_new_epoch(now);
  if (!epoch_ || epoch_->is_frozen()) closure_monitor_.reset();
  if (epoch_) {
    const auto cause = closure_monitor_ ? closure_monitor_->find_cause(now, epoch_->get_control()) : std::nullopt;
    if (cause) start_view_change(now, *cause);
    if (const auto decision = epoch_->on_tick(now)) on_decision(now, *decision);
    if (epoch_->is_frozen()) formation_.get_tree().start(now);
  }
  for (const protocol::AddressedMessage& message : formation_.take_messages()) context_.socket.send(message);
  if (has_assigned_members_ && formation_.get_tree().is_started()) reply_to_assigned_members();
  // Whoever left first had completed or failed the last call, so the other hosts need answers for a bounded time only.
  if (formation_.get_departure()) linger_start_time_ = std::min(linger_start_time_, now);
  if (is_monitored()) monitor_->on_tick(now, epoch_->get_control());
  check_wait(now);
}

void HostedCommunicator::on_decision(Nanoseconds now, const protocol::Decision& decision) {
  const protocol::EpochSettings& settings = epoch_->get_config().settings;
  // The root is usually the coordinator too. Announcements would delay the decision on its way to the other hosts.
  announce_time_ = now + protocol::ViewChangeSchedule(settings).get_remaining_broadcast_time();
  if (!context_.options.report_failure || is_caused_by_closure(decision)) return;
  context_.options.report_failure(settings.epoch_id + static_cast<int>(decision.code),
                                  fmt::format("{}: {}", get_code_name(decision.code), decision.message));
}

std::vector<int> HostedCommunicator::list_job_ranks(MemberState state, bool is_equal) const {
  std::vector<int> job_ranks;
  for (const auto& [job_rank, member] : members_) {
    if ((member.state == state) == is_equal) job_ranks.push_back(job_rank);
  }
  return job_ranks;
}

void HostedCommunicator::update_host_state(Nanoseconds now) {
  if (now < announce_time_ || !std::exchange(has_changed_, false)) return;
  const std::vector<int> missing_ranks = list_job_ranks(MemberState::kWaiting, false);
  const auto unknown_count = member_count_ - std::ssize(members_);
  protocol::HostState state{.settings = context_.settings,
                            .is_waiting = missing_ranks.size() < members_.size(),
                            .departure = departure_,
                            .is_finished = is_finished_};
  if (unknown_count > 0) {
    state.missing_ranks = fmt::format("{} of {} ranks", unknown_count + std::ssize(missing_ranks), member_count_);
  } else if (!missing_ranks.empty()) {
    state.missing_ranks = protocol::format_index_list("rank", missing_ranks);
  } else if (!departure_) {
    try {
      state.offer = make_offer();
    } catch (const Error& error) {
      record_departure({fmt::format("host {}: {}", context_.options.host_id, error.what()), EXIT_FAILURE});
    }
  }
  wait_start_time_ = state.is_waiting ? std::min(wait_start_time_, now) : kNever;
  formation_.set_state(now, std::move(state));
}

protocol::HostOffer HostedCommunicator::make_offer() {
  const HostNetwork& network = context_.options.network;
  std::vector<int> ranks;
  for (const auto& [job_rank, member] : members_) ranks.push_back(member.rank);
  std::ranges::sort(ranks);
  protocol::HostOffer offer = describe_host(ranks, context_.options, context_.cores);
  protocol::Address local = transport::get_bound_address(network.socket.get());
  local.port = 0;
  while (offer.endpoints.front().rank_count < rank_count_ && offered_sockets_.size() < offer.endpoints.size()) {
    offered_sockets_.push_back(transport::bind_udp_socket(local, network.endpoint_ports));
  }
  for (const auto& socket : offered_sockets_) offer.ports.push_back(transport::get_bound_address(socket.get()).port);
  offer.ports.resize(offer.endpoints.size());
  return offer;
}

// A new roster proves that every rank has left the previous epoch, so no host needs its memory or its decision.
void HostedCommunicator::adopt_new_epoch(Nanoseconds now) {
  if (!formation_.is_member()) return;
  const protocol::Roster& roster = formation_.get_roster().value();
  if (std::exchange(adopted_generation_, roster.generation) == roster.generation) return;
  closure_monitor_.reset();
  try {
    create_epoch(roster);
  } catch (const Error& error) {
    // The waiting ranks report it. An exception would end the agent, and with it the host's other communicators.
    epoch_.reset();
    record_departure({fmt::format("host {}: {}", context_.options.host_id, error.what()), EXIT_FAILURE});
    return;
  }
  if (is_job_communicator_ && !monitor_)
    monitor_.emplace(epoch_->get_config(), member_count_, context_.cores, context_.server);
  if (monitor_) monitor_->on_new_epoch();
  if (context_.options.network.spans_machines && roster.hosts.size() > 1) {
    formation_.get_tree().warm_paths(now, list_peer_hosts(epoch_->get_config()));
  }
  for (auto& [job_rank, member] : members_) {
    if (member.state == MemberState::kWaiting) {
      member.state = MemberState::kAssigned;
    } else {
      start_view_change(now, {StatusCode::kRankFailed,
                              fmt::format("rank {} left while the communicator was being formed", member.rank),
                              {member.rank}});
    }
  }
  has_assigned_members_ = true;
  wait_error_.clear();
  if (!is_finished_) linger_start_time_ = kNever;
  has_changed_ = true;
}

void HostedCommunicator::create_epoch(const protocol::Roster& roster) {
  const AgentOptions& options = context_.options;
  const int host = roster.find_host(options.host_id).value();
  protocol::EpochConfig config = make_epoch_config(roster, host, options.key, options.job.link);
  std::vector<plan::EndpointLayout> own_endpoints = roster.endpoints;
  std::erase_if(own_endpoints, [host](const plan::EndpointLayout& endpoint) { return endpoint.host != host; });
  // Ranks are pinned by their lanes in the job's communicator, so other communicators' lanes may share cores.
  const bool has_own_cores =
      context_.cores.should_pin && is_job_communicator_ && compute_lanes_per_core(context_.cores, own_endpoints) <= 1;
  config.settings.has_exclusive_cores = !context_.cores.is_oversubscribed || has_own_cores;

  std::vector<std::string> host_names;
  if (options.network.spans_machines) {
    for (const protocol::Peer& peer : roster.hosts) host_names.push_back(transport::format_address(peer.address));
  }
  const auto is_rank_stopped = [this](int rank) {
    const auto member = std::ranges::find(members_, rank, [](const auto& entry) { return entry.second.rank; });
    const auto process = member == members_.end() ? std::nullopt : context_.server.get_process(member->first);
    return process && is_process_stopped(*process);
  };
  epoch_.reset();
  epoch_ = std::make_unique<HostEpoch>(std::move(config), options.network.socket.get(),
                                       std::exchange(offered_sockets_, {}), std::move(host_names), is_rank_stopped);
}

void HostedCommunicator::reply_to_assigned_members() {
  const protocol::EpochConfig& config = epoch_->get_config();
  // For each endpoint of this host: its index among them, and the number of lanes in the earlier ones.
  std::map<int, std::pair<std::size_t, std::size_t>> local_endpoints;
  std::size_t lane_count = 0;
  for (int index = 0; index < std::ssize(config.endpoints); ++index) {
    if (config.endpoints[index].host != config.settings.host) continue;
    local_endpoints.emplace(index, std::pair(local_endpoints.size(), lane_count));
    lane_count += config.endpoints[index].lane_count;
  }
  const std::vector<int>& cores = context_.cores.cores;
  for (auto& [job_rank, member] : members_) {
    if (member.state != MemberState::kAssigned) continue;
    member.state = MemberState::kAttached;
    const int endpoint = plan::Topology{config.endpoints}.find_endpoint(member.rank);
    const auto [local_endpoint, first_lane] = local_endpoints.at(endpoint);
    const int core = cores[(first_lane + config.endpoints[endpoint].find_lane(member.rank)) % cores.size()];
    const std::vector<int> descriptors = epoch_->get_descriptors(local_endpoint);
    const AttachReply reply{.request_id = member.request_id,
                            .rank = member.rank,
                            .core = context_.cores.should_pin ? core : kNoCore,
                            .descriptor_count = static_cast<int>(descriptors.size())};
    context_.server.send_reply(job_rank, reply, descriptors);
  }
  has_assigned_members_ = false;
}

void HostedCommunicator::check_wait(Nanoseconds now) {
  if (wait_start_time_ == kNever) return;
  const Nanoseconds timeout_ns = get_recover_timeout(context_.options.job, context_.options.network.spans_machines);
  const std::optional<std::string> mismatch = context_.socket.describe_mismatch();
  const bool is_rejected = context_.socket.is_rejected() && context_.options.host_id != 0 && is_job_communicator_ &&
                           !formation_.has_heard_from_peer();
  if (const std::optional<protocol::Departure>& departure = formation_.get_departure()) {
    fail_waiting_members(departure->message);
  } else if (is_rejected && now - wait_start_time_ >= kMismatchTimeoutNs) {
    wait_error_ = *mismatch;
    linger_start_time_ = std::min(linger_start_time_, wait_start_time_);
    fail_waiting_members(wait_error_);
  } else if (now - wait_start_time_ >= timeout_ns) {
    wait_error_ = fmt::format("waited {} (--recover-timeout) for {}{}", format_duration(timeout_ns),
                              formation_.describe_missing_hosts(), mismatch ? "; " + *mismatch : "");
    fail_waiting_members(wait_error_);
  }
}

void HostedCommunicator::fail_waiting_members(const std::string& message, StatusCode code) {
  for (const int job_rank : list_job_ranks(MemberState::kWaiting, true)) {
    Member& member = members_.at(job_rank);
    member.state = MemberState::kAbsent;
    context_.server.send_reply(job_rank, {member.request_id, code, "cannot assemble all ranks: " + message});
  }
  has_changed_ = true;
}

bool HostedCommunicator::is_open(int job_rank) const {
  return has_member(job_rank) && members_.at(job_rank).state != MemberState::kAbsent && !has_closed(job_rank);
}

bool HostedCommunicator::has_closed(int job_rank) const {
  return has_member(job_rank) && members_.at(job_rank).state == MemberState::kClosed;
}

bool HostedCommunicator::has_open_members() const {
  return std::ranges::any_of(members_, [this](const auto& entry) { return is_open(entry.first); });
}

std::optional<protocol::Departure> HostedCommunicator::get_departure() const {
  std::optional<protocol::Departure> departure = formation_.get_departure();
  protocol::merge_departure(departure, departure_);
  return departure;
}

Nanoseconds HostedCommunicator::get_linger_deadline() const {
  if (!is_finished_) return kNever;
  const Nanoseconds timeout_ns = context_.settings ? context_.settings->timeout_ns : 0;
  return add_duration(linger_start_time_, std::max(kLeastLingerNs, 2 * std::min(timeout_ns, kMaxLingerNs / 2)));
}

bool HostedCommunicator::is_disposable(Nanoseconds now) const {
  return is_finished_ && !has_changed_ && (formation_.is_released() || now >= get_linger_deadline());
}

Nanoseconds HostedCommunicator::get_next_deadline() const {
  const Nanoseconds timeout_ns = get_recover_timeout(context_.options.job, context_.options.network.spans_machines);
  return std::min({has_changed_ ? announce_time_ : kNever, formation_.get_next_deadline(),
                   epoch_ ? epoch_->get_next_deadline() : kNever, add_duration(wait_start_time_, timeout_ns),
                   closure_monitor_ ? closure_monitor_->get_next_deadline() : kNever, get_linger_deadline(),
                   is_monitored() ? monitor_->get_next_deadline() : kNever});
}

}  // namespace rankscan::runtime
