#include "fault_scenario.hpp"

#include <fmt/format.h>

#include "fault_injector.hpp"
#include "job_ending.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kRecoveryLimitNs = 30 * kSecondNs;

template <typename Value>
Value draw_choice(std::mt19937_64& random, std::initializer_list<Value> choices) {
  return choices.begin()[random() % choices.size()];
}

// `host` has ranks, and exchanges datagrams with a quorum of each membership that the job may need to pass through.
bool has_connected_majority(SimulatedJob& job, const SimulatedHost& host) {
  const Membership* const known = host.get_membership();
  if (known == nullptr) return false;
  const JobChecker::JobRecord& record = job.get_checker().get_jobs().at(known->job_id);
  std::vector<Membership> memberships;
  for (auto entry = record.memberships.find(known->version.generation); entry != record.memberships.end(); ++entry) {
    memberships.push_back(*entry->second);
  }
  const Membership& newest = *record.memberships.rbegin()->second;
  std::set<std::uint64_t> incarnations;
  std::vector<std::uint16_t> ports{host.get_command().port};
  for (const auto& entry : job.get_hosts()) {
    const DurableState& state = *entry.second->get_command().disk;
    const auto is_blocked = [&](std::uint16_t port) {
      return job.is_blocked(port, entry.first) || job.is_blocked(entry.first, port);
    };
    if (state.job_id != known->job_id || std::ranges::any_of(ports, is_blocked)) continue;
    if (entry.second->get_job_communicator().get_termination() || entry.second->is_terminating()) return false;
    if (std::ranges::count(state.retirements, known->job_id, &Retirement::job_id) > 0) continue;
    ports.push_back(entry.first);
    for (const StoredIncarnation& stored : state.incarnations) incarnations.insert(stored.incarnation);
    if (auto proposal = state.accepted ? apply_membership_update(newest, state.accepted->update) : std::nullopt) {
      memberships.push_back(std::move(*proposal));
    }
  }
  const auto is_connected = [&](const Peer& peer) { return incarnations.contains(peer.incarnation); };
  return std::ranges::all_of(memberships, [&](const Membership& membership) {
    Membership remainder = membership;
    std::erase_if(remainder.hosts, std::not_fn(is_connected));
    return has_node_majority_if_needed(remainder) && membership.find_host(host.get_peer().host_id) &&
           membership.can_choose_successor(is_connected) && std::ranges::any_of(membership.hosts, is_connected) &&
           (membership.settings.get_takeover_delay(job.get_program().relocation) != kNever ||
            std::ranges::all_of(membership.hosts, is_connected));
  });
}

bool has_connected_majority(SimulatedJob& job) {
  return std::ranges::any_of(job.get_hosts(),
                             [&job](const auto& entry) { return has_connected_majority(job, *entry.second); });
}

// A partition or a broken link may remain, and machines may stay off. Returns whether a majority was left.
bool check_majority_continues(SimulatedJob& job) {
  if (!has_connected_majority(job)) return job.run_until_step(kRecoveryLimitNs);
  // The recover timeout of an earlier wait may still end the job.
  const Nanoseconds deadline =
      job.get_time() + std::min(kRecoveryLimitNs, job.get_program().recover_timeout_ns - kSecondNs);
  while (!job.run_until_step(kSecondNs)) {
    if (!has_connected_majority(job)) return false;
    check_property(job.get_time() < deadline, "a majority continues without an operator");
  }
  return true;
}

// Whether the peers that satisfy `is_stored` lack a majority of the newest stored membership of a job, or of a proposal
// for its successor.
bool lacks_stored_majority(const MachineSupervisor& supervisor, const std::function<bool(const Peer&)>& is_stored) {
  std::map<std::uint64_t, std::uint64_t> newest_generations;  // By job.
  for (const auto& [port, command] : supervisor.get_machines()) {
    const DurableState& state = *command.disk;
    if (!state.membership) continue;
    newest_generations[state.job_id] = std::max(newest_generations[state.job_id], state.membership->version.generation);
  }
  const auto lacks_majority = [&](const std::optional<Membership>& membership) {
    return membership && !(membership->is_quorum(is_stored) && std::ranges::any_of(membership->hosts, is_stored));
  };
  return std::ranges::any_of(supervisor.get_machines(), [&](const auto& machine) {
    const DurableState& state = *machine.second.disk;
    return state.membership && state.membership->version.generation == newest_generations.at(state.job_id) &&
           (lacks_majority(state.membership) ||
            (state.accepted && lacks_majority(apply_membership_update(*state.membership, state.accepted->update))));
  });
}

// Whether the states of all machines together lack such a majority.
bool has_lost_majority(const MachineSupervisor& supervisor) {
  std::set<std::uint64_t> incarnations;
  for (const auto& [port, command] : supervisor.get_machines()) {
    for (const StoredIncarnation& stored : command.disk->incarnations) incarnations.insert(stored.incarnation);
  }
  return lacks_stored_majority(supervisor, [&](const Peer& peer) { return incarnations.contains(peer.incarnation); });
}

// Whether such a majority needs an agent that has ended after all of its stores had failed. No disk has ever had that
// agent's state. The result depends on the injected faults, and not on what a successful store has written.
bool needs_unstored_agent(const SimulatedJob& job, const MachineSupervisor& supervisor) {
  return lacks_stored_majority(supervisor, [&](const Peer& peer) {
    return job.find_host(peer) != nullptr || !job.have_all_stores_failed(peer.incarnation);
  });
}

// Returns whether that needed --force-new-job.
bool check_repaired_job_continues(SimulatedJob& job, MachineSupervisor& supervisor, const FaultInjector& injector) {
  job.trace_event("all machines run and are connected");
  job.set_partition(nullptr);
  supervisor.power_on_machines();
  // A host that was cut off may still deliver a stop request or a failure.
  job.run_for(kMaxFaultDurationNs);
  const Nanoseconds timeout_ns = 2 * job.get_program().recover_timeout_ns + kRecoveryLimitNs;
  const bool is_running = job.run_until_step(timeout_ns);
  // An epoch survives the loss of the idle voters' state, although its job may then have no quorum.
  if (is_running && (!injector.has_lost_state() || has_connected_majority(job))) return false;
  check_property(injector.has_lost_state() || needs_unstored_agent(job, supervisor),
                 "hosts that have kept their state need no operator");
  if (!is_running && injector.has_added_duplicate() && !has_lost_majority(supervisor)) {
    // The rendezvous of a new job refuses two hosts with one node rank.
    supervisor.remove_extra_machines();
    if (job.run_until_step(timeout_ns) && has_connected_majority(job)) return false;
  }
  check_property(has_lost_majority(supervisor), "a majority that has kept its state needs no --force-new-job");
  supervisor.force_new_job();
  check_property(job.run_until_step(kRecoveryLimitNs), "--force-new-job starts a job");
  return true;
}

// Returns a membership that lists only running agents, in which every first machine votes, and whose epoch runs.
const Membership& wait_for_stable_membership(SimulatedJob& job, const FaultInjector& injector) {
  const auto get_newest = [&job] {
    const JobChecker& checker = job.get_checker();
    return checker.get_jobs().at(checker.get_stepped_epoch()->job_id).memberships.rbegin()->second;
  };
  const auto is_first_machine = [&job](const Peer& peer) { return peer.address.port <= job.get_settings().host_count; };
  const auto is_running = [&job](const IdleHost& host) { return job.find_host(host.peer) != nullptr; };
  const Nanoseconds deadline = job.get_time() + job.get_program().recover_timeout_ns + kRecoveryLimitNs;
  while (true) {
    const Membership* const membership = get_newest();
    job.run_for(3 * kSecondNs);
    check_property(job.run_until_step(), "the job keeps running");
    // A machine whose node rank a duplicate has taken may have no address at which to find the job.
    if (get_newest() == membership && std::ranges::all_of(membership->idle_hosts, is_running) &&
        (injector.has_added_duplicate() ||
         std::ranges::count_if(membership->list_voters(), is_first_machine) == job.get_settings().host_count)) {
      return *membership;
    }
    check_property(job.get_time() < deadline, "every returned host becomes a voter, and the membership then stays");
  }
}

// Each outcome before the end of the scenario must have a cause.
void check_outcome_causes(SimulatedJob& job, const FaultInjector& injector) {
  for (const auto& [job_id, record] : job.get_checker().get_jobs()) {
    if (!record.outcome) continue;
    job.trace_event(fmt::format("job {:x} made its last call at {} ns, and ended at {} ns: {}", job_id,
                                record.step_time, record.outcome_time, record.outcome->message));
    if (record.outcome->kind == OutcomeKind::kStopped) {
      check_property(injector.has_sent_request(), "a job stops only on request");
    } else {
      check_property(record.outcome_time - record.step_time >= job.get_program().recover_timeout_ns,
                     "a job fails only after the recover timeout");
    }
  }
}

void count_memberships(const JobChecker& checker, ScenarioCounts& counts) {
  for (const auto& [job_id, record] : checker.get_jobs()) {
    ++counts.job_count;
    const Membership* previous = record.first_membership;
    for (const auto& [generation, membership] : record.memberships) {
      if (membership->list_rank_hosts() != previous->list_rank_hosts()) ++counts.takeover_count;
      previous = membership;
    }
    counts.epoch_count += previous->epoch_count;
  }
}

// The host of rank 0 keeps committing one output, with a copy on each running launcher. While `is_varied` holds, each
// report differs from the previous one, so that amendments race with all faults.
void keep_committing_output(SimulatedJob& job, const bool& is_varied, bool has_extra_set = false) {
  constexpr Nanoseconds kIntervalNs = 170 * kMillisecondNs;
  job.schedule_event(kIntervalNs, [&job, &is_varied, has_extra_set] {
    keep_committing_output(job, is_varied, is_varied && !has_extra_set);
  });
  std::vector<CopySet> copy_sets(1);
  for (const auto& [port, host] : job.get_hosts()) copy_sets[0].push_back(host->get_storage_host());
  if (has_extra_set) copy_sets.emplace_back(copy_sets[0]).push_back({kFirstSpareHostId, 1});
  for (const auto& [port, host] : job.get_hosts()) {
    const Membership* const epoch = host->find_stepping_epoch();
    if (epoch != nullptr && epoch->list_rank_hosts().front() == host->get_peer().host_id &&
        !host->has_pending_report()) {
      host->report_output({1, "output", CopyTable(copy_sets)});
    }
  }
}

// While `is_varied` holds, the stages begin and end their waits at random times.
void keep_requesting_idle_hosts(SimulatedJob& job, const bool& is_varied) {
  job.set_needs_idle_hosts(is_varied && job.draw_below(4) != 0);
  job.schedule_event(1 + job.draw_below(3 * kSecondNs),
                     [&job, &is_varied] { keep_requesting_idle_hosts(job, is_varied); });
}

// While `is_varied` holds, some or all hosts stop receiving the heartbeats of a running host.
void keep_misleading_detectors(SimulatedJob& job, const bool& is_varied) {
  if (!is_varied) return;
  job.schedule_event(1 + job.draw_below(4 * kSecondNs),
                     [&job, &is_varied] { keep_misleading_detectors(job, is_varied); });
  const auto victim = SimulatedJob::get_port(static_cast<int>(job.draw_below(job.get_settings().host_count)));
  const Nanoseconds duration_ns = job.draw_below(kSecondNs);
  const bool is_port_closed = job.draw_below(2) == 0;
  const std::int64_t percent = job.draw_below(2) == 0 ? 50 : 100;
  job.trace_event(fmt::format("lose {}% of the heartbeats of port {} for {} ns", percent, victim, duration_ns));
  for (const auto& [port, host] : job.get_hosts()) {
    if (job.draw_below(100) < percent) host->mislead_detector(victim, duration_ns, is_port_closed);
  }
}

void run_phases(SimulatedJob& job, MachineSupervisor& supervisor, FaultInjector& injector, ScenarioCounts& counts,
                bool& is_output_varied, bool& are_detectors_misled) {
  for (std::uint64_t fault = 0; fault < counts.fault_count; ++fault) {
    injector.wait_for_next_fault();
    injector.inject_fault();
  }
  job.trace_event("the last fault has begun");
  are_detectors_misled = false;
  job.run_for(kMaxFaultDurationNs);
  if (check_majority_continues(job)) ++counts.majority_count;
  if (check_repaired_job_continues(job, supervisor, injector)) ++counts.forced_job_count;
  is_output_varied = false;
  const Membership& membership = wait_for_stable_membership(job, injector);
  check_outcome_causes(job, injector);
  check_job_ending(job, supervisor, membership);
}

}  // namespace

ScenarioCounts run_fault_scenario(std::uint64_t seed, int host_count, bool is_traced, bool has_stages) {
  std::mt19937_64 random(seed);
  JobSettings settings =
      make_replay_settings(host_count > 0 ? host_count : draw_choice(random, {2, 3, 3, 4, 5, 6, 9, 20}));
  settings.takeover_after_ns = draw_choice(random, {Nanoseconds{0}, 2 * kSecondNs, 2 * kSecondNs, kNever});
  if (has_stages) settings.takeover_after_ns = kNever;
  settings.has_default_takeover = has_stages;
  settings.has_default_timeout = seed >= kFirstSupervisedSeed;
  settings.is_takeover_automatic =
      settings.has_default_timeout && settings.takeover_after_ns == kDefaultTakeoverAfterNs;
  const NetworkModel model{.loss_probability = draw_choice(random, {0.0, 0.0, 0.02, 0.15}),
                           .jitter_ns = draw_choice(random, {0, 2, 40}) * kMillisecondNs,
                           .seed = random(),
                           .path_setup_ns = draw_choice(random, {0, 0, 0, 300}) * kMillisecondNs};
  std::vector<int> subgroup;
  const bool has_subgroup = random() % 3 == 0;
  for (int rank = settings.rank_count - 1; has_subgroup && rank >= 0; --rank) {
    if (random() % 3 == 0) subgroup.push_back(rank);
  }
  const Nanoseconds start_timeout_ns =
      draw_choice(random, {kNever, kNever, kNever, Nanoseconds{0}, kSecondNs, 5 * kSecondNs});
  settings.needs_node_majority = start_timeout_ns != kNever && random() % 3 == 0;
  const Nanoseconds max_store_ns = draw_choice(random, {0, 0, 10, 200}) * kMillisecondNs;
  SimulatedJob job(settings, model, subgroup);
  job.set_program({.is_step_loop = random() % 2 == 0 || has_stages || settings.has_default_timeout,
                   .recover_timeout_ns = draw_choice(random, {15, 60}) * kSecondNs,
                   .start_timeout_ns = start_timeout_ns,
                   .rendezvous_count =
                       std::min(settings.host_count, draw_choice(random, {1, start_timeout_ns == kNever ? 1 : 2, 3})),
                   .has_sigterm_handler = seed % 4 != 0,
                   .relocation = has_stages ? Relocation::kAllowed : Relocation::kUnknown});
  MachineSupervisor supervisor(job);
  if (is_traced) job.enable_trace();
  job.trace_event(
      fmt::format("takeover after {} ns, loss {}, jitter {} ns, path setup {} ns, subgroup of {}, step loop {}",
                  settings.takeover_after_ns, model.loss_probability, model.jitter_ns, model.path_setup_ns,
                  subgroup.size(), job.get_program().is_step_loop));
  job.trace_event(fmt::format("start timeout {} ns, {} rendezvous addresses, node majority {}, stores of up to {} ns",
                              start_timeout_ns, job.get_program().rendezvous_count, settings.needs_node_majority,
                              max_store_ns));
  const bool has_unequal_hosts = random() % 4 == 0;
  for (int host = 0; host < settings.host_count; ++host) {
    const int requested_count = has_unequal_hosts && host % 2 == 0 ? 1 + static_cast<int>(random() % 5) : 0;
    supervisor.add_machine({.host_id = host,
                            .port = SimulatedJob::get_port(host),
                            .capacity = {requested_count},
                            .draw_store_duration = [&job, max_store_ns] { return job.draw_below(max_store_ns + 1); }});
    if (start_timeout_ns == kNever || random() % 4 != 0) continue;
    // Most late hosts arrive just as the others start without them.
    const Nanoseconds downtime_ns = start_timeout_ns + job.draw_below(draw_choice(random, {1, 1, 10}) * kSecondNs);
    supervisor.power_off_machine(SimulatedJob::get_port(host), random() % 3 == 0 ? kNever : downtime_ns);
  }

  FaultInjector injector(job, supervisor, random() % 2 == 0);
  ScenarioCounts counts{.fault_count = 1 + random() % 20};
  bool is_output_varied = true;
  if (seed % 5 == 0) keep_committing_output(job, is_output_varied);
  if (has_stages) keep_requesting_idle_hosts(job, is_output_varied);
  bool are_detectors_misled = settings.has_default_timeout;
  keep_misleading_detectors(job, are_detectors_misled);
  try {
    run_phases(job, supervisor, injector, counts, is_output_varied, are_detectors_misled);
  } catch (const StatelessRestart&) {
    check_property(injector.has_lost_state(), "only a lost state allows a second job");
    check_property(!settings.needs_node_majority || (injector.has_added_duplicate() && injector.has_damaged_state()),
                   "a second job beside one with witnesses needs both a duplicate node rank and a damaged state");
    ++counts.stateless_restart_count;
  }
  count_memberships(job.get_checker(), counts);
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
