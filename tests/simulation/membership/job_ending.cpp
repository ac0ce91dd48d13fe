#include "job_ending.hpp"

#include <fmt/format.h>

#include "fault_injector.hpp"

namespace rankscan::protocol {
namespace {

using Ports = std::set<std::uint16_t>;

constexpr int kRankExitStatus = 3;
constexpr Nanoseconds kExitTimeoutNs = 20 * kSecondNs;

class JobEnding {
 public:
  JobEnding(SimulatedJob& job, MachineSupervisor& supervisor, const Membership& membership)
      : job_(job), supervisor_(supervisor), membership_(membership) {
    for (const Peer& peer : membership.hosts) ports_.insert(peer.address.port);
    for (const IdleHost& host : membership.idle_hosts) ports_.insert(host.peer.address.port);
    supervisor.disable_restarts();
  }

  void finish_job() {
    check_property(job_.run_until_step(), "a connected majority continues");
    job_.run_to_end(kExitTimeoutNs);
    check_property(have_exited(ports_, 0), "every connected launcher of a complete job exits with status 0");
  }

  void lose_minority() {
    if (can_move_ranks()) remove_ports(draw_minority());
    finish_job();
  }

  // The ranks of a step loop have declared the job complete by then.
  void lose_minority_after_last_step() {
    job_.run_to_end(0);
    check_property(job_.run_until_step(), "the job keeps running");
    job_.run_for(job_.draw_below(10 * kMillisecondNs));
    if (job_.get_program().is_step_loop) remove_ports(draw_minority());
    job_.run_to_end(kExitTimeoutNs);
    check_property(have_exited(ports_, 0), "a fault after the last step does not fail the job");
  }

  // New launchers may miss the outcome, so only the safety properties apply.
  void restart_hosts_after_last_step() {
    job_.run_to_end(0);
    check_property(job_.run_until_step(), "the job keeps running");
    for (const std::uint16_t port : draw_subset()) {
      job_.run_for(job_.draw_below(4 * kMillisecondNs));
      if (job_.get_hosts().contains(port) && job_.draw_below(2) == 0) {
        job_.start_host(HostCommand(job_.get_hosts().at(port)->get_command()));
      } else {
        supervisor_.power_off_machine(port, job_.draw_below(job_.draw_below(2) == 0 ? kMillisecondNs : kSecondNs));
      }
    }
    job_.run_for(kSecondNs);
    check_property(job_.run_to_end(2 * (job_.get_program().recover_timeout_ns + kExitTimeoutNs)),
                   "every launcher exits");
  }

  void drain_hosts() {
    const Ports victims = draw_subset();
    const auto remaining_count = std::ranges::count_if(
        membership_.hosts, [&](const Peer& peer) { return !victims.contains(peer.address.port); });
    const bool must_continue = remaining_count == std::ssize(membership_.hosts) ||
                               (can_move_ranks() && 2 * remaining_count > job_.get_settings().host_count);
    const std::uint64_t timeout_count = job_.get_timeout_count();
    for (const std::uint16_t port : victims) {
      if (job_.get_hosts().contains(port)) job_.get_hosts().at(port)->request_drain();
      job_.run_for(job_.draw_below(20 * kMillisecondNs));
      ports_.erase(port);
    }
    check_property(job_.run_until([&] { return have_exited(victims, kTerminatedStatus); }, kExitTimeoutNs),
                   "a drained launcher exits with status 143");
    const bool has_continued = job_.run_until_step(kExitTimeoutNs);
    check_property(has_continued || (!must_continue && have_exited(ports_, kTerminatedStatus)),
                   "after a drain the job continues, or stops because it would lose its majority");
    if (!has_continued) return;
    check_property(job_.get_timeout_count() == timeout_count || !is_network_fast(), "a drain causes no timeout");
    finish_job();
  }

  void stop_job() {
    job_.get_hosts().at(*draw_subset().begin())->request_stop();
    check_property(job_.run_until([this] { return have_exited(ports_, kTerminatedStatus); }, kExitTimeoutNs),
                   "every launcher of a stopped job exits with status 143");
  }

  void fail_rank() {
    job_.get_hosts().at(draw_rank_port())->end_ranks({OutcomeKind::kFailed, "a rank failed", kRankExitStatus});
    check_property(job_.run_until([this] { return have_exited(ports_, kRankExitStatus); }, kExitTimeoutNs),
                   "every launcher of a failed job exits with the rank's status");
  }

  void break_link() {
    if (can_move_ranks() && membership_.hosts.size() >= 3) {
      const std::int64_t index = job_.draw_below(std::ssize(membership_.hosts) - 1);
      const std::uint16_t first = membership_.hosts[index].address.port;
      const std::uint16_t second = membership_.hosts[index + 1].address.port;
      const std::int64_t directions = 1 + job_.draw_below(3);
      const bool is_data_only = job_.draw_below(2) == 0;
      job_.trace_event(fmt::format("break the link of ports {} and {} in directions {}; data only: {}", first, second,
                                   directions, is_data_only));
      const auto is_blocked = [=](std::uint16_t source, std::uint16_t destination) {
        return std::minmax(source, destination) == std::minmax(first, second) &&
               (directions & (source == first ? 1 : 2)) != 0;
      };
      is_data_only ? job_.set_data_partition(is_blocked) : job_.set_partition(is_blocked);
    }
    finish_job();
  }

  void keep_crashing() {
    if (can_move_ranks() && membership_.hosts.size() >= 3) run_crash_loop(job_, draw_rank_port(), kNever);
    finish_job();
  }

  void duplicate_node_rank() {
    const Peer& peer = job_.get_hosts().at(draw_rank_port())->get_peer();
    if (peer.host_id < kFirstSpareHostId) {
      ports_.insert(supervisor_.add_extra_machine(peer.host_id, draw_rank_port()));
      job_.run_for(kExitTimeoutNs);
      const std::uint64_t epoch_count = job_.get_checker().get_stepped_epoch()->epoch_count;
      job_.run_for(kExitTimeoutNs);
      check_property(job_.run_until_step() && job_.get_checker().get_stepped_epoch()->epoch_count == epoch_count,
                     "one of two hosts with the same node rank becomes a spare");
    }
    finish_job();
  }

 private:
  // A job that needs a majority of the node ranks can lose any minority only if its voters are those node ranks.
  [[nodiscard]] bool can_move_ranks() const {
    const JobSettings& settings = job_.get_settings();
    const bool has_first_hosts = std::ssize(membership_.hosts) == settings.host_count &&
                                 membership_.hosts.back().host_id < settings.host_count &&
                                 membership_.list_voters() == membership_.hosts;
    return settings.get_takeover_delay(job_.get_program().relocation) != kNever &&
           (!settings.needs_node_majority || has_first_hosts);
  }

  // Otherwise a view change can exceed its own timeout.
  [[nodiscard]] bool is_network_fast() const {
    return job_.get_model().loss_probability == 0 && job_.get_model().path_setup_ns == 0;
  }

  [[nodiscard]] bool have_exited(const Ports& ports, int exit_status) const {
    return std::ranges::all_of(ports, [&](std::uint16_t port) {
      return !job_.get_hosts().contains(port) && job_.get_exits().at(port).exit_status == exit_status;
    });
  }

  std::uint16_t draw_rank_port() {
    return membership_.hosts[job_.draw_below(std::ssize(membership_.hosts))].address.port;
  }

  // Never empty.
  Ports draw_subset() {
    Ports subset = ports_;
    for (std::int64_t count = job_.draw_below(std::ssize(ports_)); count > 0; --count) erase_random_port(subset);
    return subset;
  }

  // Fewer than half of the voters, and never all hosts with ranks.
  Ports draw_minority() {
    Ports minority;
    for (const Peer& peer : membership_.list_voters()) minority.insert(peer.address.port);
    const std::size_t count = (minority.size() - 1) / 2;
    minority.erase(draw_rank_port());
    while (minority.size() > count) erase_random_port(minority);
    return minority;
  }

  void erase_random_port(Ports& ports) { ports.erase(std::next(ports.begin(), job_.draw_below(std::ssize(ports)))); }

  // The machines are destroyed, or cut off for ever.
  void remove_ports(const Ports& ports) {
    const std::int64_t directions = job_.draw_below(4);
    if (directions != 0) partition_ports(job_, ports, directions);
    for (const std::uint16_t port : ports) {
      if (directions == 0) job_.kill_host(port);
      ports_.erase(port);
    }
  }

  SimulatedJob& job_;
  MachineSupervisor& supervisor_;
  const Membership& membership_;
  Ports ports_;  // Of the launchers that must get the job's outcome.
};

}  // namespace

void check_job_ending(SimulatedJob& job, MachineSupervisor& supervisor, const Membership& membership) {
  constexpr std::array kEndings{&JobEnding::finish_job,
                                &JobEnding::lose_minority,
                                &JobEnding::lose_minority_after_last_step,
                                &JobEnding::restart_hosts_after_last_step,
                                &JobEnding::drain_hosts,
                                &JobEnding::stop_job,
                                &JobEnding::fail_rank,
                                &JobEnding::break_link,
                                &JobEnding::keep_crashing,
                                &JobEnding::duplicate_node_rank};
  const std::int64_t index = job.draw_below(kEndings.size());
  job.trace_event(fmt::format("ending {}", index));
  JobEnding ending(job, supervisor, membership);
  (ending.*kEndings.at(index))();
}

}  // namespace rankscan::protocol
