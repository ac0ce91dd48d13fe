#include "fault_scenario.hpp"

#include <fmt/format.h>

namespace rankscan::protocol {
namespace {

constexpr std::uint16_t kFirstExtraPort = 20'000;

template <typename Value>
Value draw_choice(std::mt19937_64& random, std::initializer_list<Value> choices) {
  return choices.begin()[random() % choices.size()];
}

class FaultInjector {
 public:
  FaultInjector(SimulatedJob& job, bool may_restart_majority)
      : job_(job), may_restart_majority_(may_restart_majority) {}

  void inject_fault() {
    if (job_.get_hosts().empty()) return;
    const auto host = std::next(job_.get_hosts().begin(), job_.draw_below(std::ssize(job_.get_hosts())))->second;
    const std::uint16_t port = host->get_command().port;
    switch (job_.draw_below(8)) {
      case 0:
        if (!job_.is_paused(port)) host->kill_rank();
        break;
      case 1:
        job_.trace_event(fmt::format("pause the agent at port {}", port));
        paused_incarnations_.insert(host->get_peer().incarnation);
        job_.pause_agent(port, draw_duration());
        break;
      case 2:
        start_partition();
        break;
      case 3:
        if (job_.get_latest_membership() != nullptr) {
          job_.start_host({kFirstSpareHostId + next_port_, next_port_, port});
          ++next_port_;
        }
        break;
      default:
        if (can_lose(*host)) crash_host(host->get_command());
    }
  }

  // Half of the faults follow a membership at once, while it spreads.
  void wait_for_next_fault() {
    const Membership* const membership = job_.get_latest_membership();
    const bool should_follow = job_.draw_below(2) == 0;
    job_.run_until([&] { return should_follow && job_.get_latest_membership() != membership; }, draw_duration());
  }

  // What an operator does for a job that cannot continue by itself: it runs the command of each missing host again.
  // That includes a replacement that is behind, because every address that it knows is dead.
  void replace_missing_hosts() {
    const SimulatedHost* const contact = find_best_informed_host();
    if (contact == nullptr) return;
    const auto membership = contact->get_job_communicator().get_formation().get_membership();
    for (const Peer& peer : membership->hosts) {
      const auto is_present = [&](const auto& entry) {
        return entry.second->get_peer().host_id == peer.host_id && get_version(*entry.second) == membership->version;
      };
      if (std::ranges::none_of(job_.get_hosts(), is_present)) {
        job_.start_host({peer.host_id, peer.address.port, contact->get_command().port});
      }
    }
  }

  // Until a running agent has learned the latest membership, the previous one needs its majority too.
  [[nodiscard]] bool has_live_majority(const SimulatedHost* excluded_host = nullptr) const {
    const SimulatedHost* const host = find_best_informed_host(excluded_host);
    return host != nullptr && job_.has_live_majority(*job_.get_latest_membership(), excluded_host) &&
           job_.has_live_majority(*host->get_job_communicator().get_formation().get_membership(), excluded_host);
  }

  // Exactly half of the hosts do not take over if all of them were paused.
  [[nodiscard]] bool can_take_over() const {
    if (job_.get_settings().takeover_after_ns == kNever || !has_live_majority()) return false;
    std::vector<Peer> live_hosts = job_.get_latest_membership()->hosts;
    const auto lost_count = std::erase_if(live_hosts, [this](const Peer& peer) { return !job_.find_host(peer); });
    const auto was_paused = [this](const Peer& peer) { return paused_incarnations_.contains(peer.incarnation); };
    return live_hosts.size() > lost_count || !std::ranges::all_of(live_hosts, was_paused);
  }

  // Null if no agent has a membership.
  [[nodiscard]] const SimulatedHost* find_best_informed_host(const SimulatedHost* excluded_host = nullptr) const {
    const SimulatedHost* best_host = nullptr;
    for (const auto& [port, host] : job_.get_hosts()) {
      const MembershipVersion best_version = best_host != nullptr ? get_version(*best_host) : MembershipVersion{};
      if (host.get() != excluded_host && get_version(*host) > best_version) best_host = host.get();
    }
    return best_host;
  }

 private:
  static MembershipVersion get_version(const SimulatedHost& host) {
    return host.get_job_communicator().get_formation().get_version();
  }

  Nanoseconds draw_duration() { return job_.draw_below(job_.draw_below(3) == 0 ? kSecondNs / 10 : 8 * kSecondNs); }

  // A job of which no agent remembers anything starts again as a new job, which is not a recovery.
  [[nodiscard]] bool can_lose(const SimulatedHost& host) const {
    const Membership* const membership = job_.get_latest_membership();
    if (membership == nullptr) return true;
    const SimulatedHost* const other = find_best_informed_host(&host);
    const bool is_remembered = other != nullptr && get_version(*other) == membership->version &&
                               membership->find_host(other->get_peer().host_id);
    return has_live_majority(&host) || (may_restart_majority_ && is_remembered);
  }

  void crash_host(HostCommand command) {
    job_.kill_host(command.port);
    const Membership* const membership = job_.get_latest_membership();
    const bool has_started = membership != nullptr && membership->epoch_count > 1;
    const std::int64_t outcome = has_started ? job_.draw_below(3) : 0;
    if (outcome == 1) return;
    if (outcome == 2) command = {command.host_id, next_port_++, job_.get_hosts().begin()->first};
    job_.schedule_event(draw_duration(), [this, command] { job_.start_host(command); });
  }

  void start_partition() {
    std::set<std::uint16_t> side;
    const std::int64_t share = 2 + job_.draw_below(3);
    for (const auto& [port, host] : job_.get_hosts()) {
      if (job_.draw_below(share) == 0) side.insert(port);
    }
    const std::int64_t directions =
        1 + job_.draw_below(3);  // Bit 0 blocks what the side sends; bit 1, what it receives.
    job_.trace_event(fmt::format("partition ports {} in directions {}", fmt::join(side, ","), directions));
    job_.set_partition([side, directions](std::uint16_t source, std::uint16_t destination) {
      return side.contains(source) != side.contains(destination) && (directions & (side.contains(source) ? 1 : 2)) != 0;
    });
    job_.schedule_event(draw_duration(), [this] {
      job_.trace_event("heal");
      job_.set_partition(nullptr);
    });
  }

  SimulatedJob& job_;
  bool may_restart_majority_;
  std::set<std::uint64_t> paused_incarnations_;
  std::uint16_t next_port_ = kFirstExtraPort;
};

void check_liveness(SimulatedJob& job, FaultInjector& injector) {
  job.run_for(8 * kSecondNs);
  job.trace_event("the faults have ended");
  // The hosts may still complete an earlier proposal that lists dead hosts, which then need replacements too.
  for (int attempt = 0; !job.run_until_step(30 * kSecondNs); ++attempt) {
    check_property(!injector.can_take_over(), "a majority continues without an operator");
    check_property(attempt < 2, "the job continues once all its hosts are present");
    injector.replace_missing_hosts();
  }
  job.run_for(3 * kSecondNs);
  check_property(job.run_until_step(), "the job keeps running");
  const std::vector<Peer> members = job.get_latest_membership()->hosts;
  job.run_to_end(10 * kSecondNs);
  for (const Peer& peer : members) {
    const auto exit = job.get_exits().find(peer.address.port);
    check_property(exit != job.get_exits().end() && exit->second.exit_status == 0, "every member exits with status 0");
  }
}

}  // namespace

ScenarioCounts run_fault_scenario(std::uint64_t seed, int host_count, bool is_traced) {
  std::mt19937_64 random(seed);
  JobSettings settings =
      make_replay_settings(host_count > 0 ? host_count : draw_choice(random, {2, 3, 3, 4, 5, 6, 9, 20}));
  settings.takeover_after_ns = draw_choice(random, {Nanoseconds{0}, 2 * kSecondNs, 2 * kSecondNs, kNever});
  const NetworkModel model{.loss_probability = draw_choice(random, {0.0, 0.0, 0.02, 0.15}),
                           .jitter_ns = draw_choice(random, {0, 2, 40}) * kMillisecondNs,
                           .seed = random(),
                           .path_setup_ns = draw_choice(random, {0, 0, 0, 300}) * kMillisecondNs};
  std::vector<int> subgroup;
  const bool has_subgroup = random() % 3 == 0;
  for (int rank = settings.rank_count - 1; has_subgroup && rank >= 0; --rank) {
    if (random() % 3 == 0) subgroup.push_back(rank);
  }
  SimulatedJob job(settings, model, subgroup);
  if (is_traced) job.enable_trace();
  job.trace_event(fmt::format("takeover after {} ns, loss {}, jitter {} ns, path setup {} ns, subgroup of {}",
                              settings.takeover_after_ns, model.loss_probability, model.jitter_ns, model.path_setup_ns,
                              subgroup.size()));
  const bool has_unequal_hosts = random() % 4 == 0;
  for (int host = 0; host < settings.host_count; ++host) {
    const int requested_count = has_unequal_hosts && host % 2 == 0 ? 1 + static_cast<int>(random() % 5) : 0;
    job.start_host({.host_id = host, .port = SimulatedJob::get_port(host), .capacity = {requested_count}});
  }

  FaultInjector injector(job, random() % 3 == 0);
  ScenarioCounts counts{.fault_count = 1 + random() % 20};
  for (std::uint64_t fault = 0; fault < counts.fault_count; ++fault) {
    injector.wait_for_next_fault();
    injector.inject_fault();
  }
  check_liveness(job, injector);
  const Membership& last = *job.get_latest_membership();
  counts.epoch_count = last.epoch_count;
  counts.takeover_count = last.version.generation - last.epoch_count - (has_unequal_hosts ? 1 : 0);
  return counts;
}

TakeoverCost measure_takeover(int host_count, const std::vector<int>& lost_host_ids, Nanoseconds path_setup_ns) {
  NetworkModel model = kCloudNetwork;
  model.path_setup_ns = path_setup_ns;
  SimulatedJob job(make_replay_settings(host_count), model);
  job.start_all_hosts();
  check_property(job.run_until_step(), "the job starts");
  TakeoverCost cost{.start_ns = job.get_time()};
  job.run_for(kSecondNs);
  job.take_traffic();
  const Nanoseconds loss_time = job.get_time();
  for (const int host_id : lost_host_ids) job.kill_host(SimulatedJob::get_port(host_id));
  check_property(job.run_until_step(), "the survivors take over");
  check_property(job.get_latest_membership()->former_hosts.size() == lost_host_ids.size(),
                 "only lost hosts are removed");
  cost.recovery_ns = job.get_time() - loss_time;
  for (const auto& [port, traffic] : job.take_traffic()) {
    cost.max_peer_count = std::max(cost.max_peer_count, traffic.peer_ports.size());
    cost.max_datagram_count = std::max(cost.max_datagram_count, traffic.sent_datagram_count);
  }
  return cost;
}

}  // namespace rankscan::protocol
