#include "machine_supervisor.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint16_t kFirstExtraPort = 20'000;
constexpr int kSpareHostIdCount = 1'000'000'000;

}  // namespace

MachineSupervisor::MachineSupervisor(SimulatedJob& job) : job_(job), next_extra_port_(kFirstExtraPort) {
  job.set_exit_handler([this](std::uint16_t port, int exit_status) {
    if (exit_status == 0 || !should_restart_) return;
    const Nanoseconds max_delay_ns = job_.draw_below(2) == 0 ? kSecondNs / 10 : 3 * kSecondNs;
    job_.schedule_event(job_.draw_below(max_delay_ns), [this, port] { start_launcher(port); });
  });
}

void MachineSupervisor::add_machine(HostCommand command) {
  const std::uint16_t port = command.port;
  command.disk = std::make_shared<DurableState>();
  command.can_store = [this, port] { return try_store(port); };
  machines_[port] = std::move(command);
  start_launcher(port);
}

std::uint16_t MachineSupervisor::add_extra_machine(int host_id, std::uint16_t contact_port) {
  add_machine({host_id, next_extra_port_, contact_port});
  return next_extra_port_++;
}

void MachineSupervisor::start_launcher(std::uint16_t port, bool should_force) {
  if (job_.get_hosts().contains(port) || !machines_.contains(port)) return;
  HostCommand command = machines_.at(port);
  if (command.host_id >= kFirstSpareHostId) command.host_id += static_cast<int>(job_.draw_below(kSpareHostIdCount));
  command.force_new_job = should_force;
  job_.start_host(command);
}

void MachineSupervisor::power_off_machine(std::uint16_t port, Nanoseconds downtime_ns) {
  job_.kill_host(port);
  if (downtime_ns != kNever) job_.schedule_event(downtime_ns, [this, port] { start_launcher(port); });
}

void MachineSupervisor::power_on_machines() {
  for (auto& [port, command] : machines_) {
    command.contact_port = SimulatedJob::get_port(0);
    start_launcher(port);
  }
}

void MachineSupervisor::remove_extra_machines() {
  for (auto machine = machines_.lower_bound(kFirstExtraPort); machine != machines_.end();
       machine = machines_.erase(machine)) {
    job_.kill_host(machine->first);
  }
}

void MachineSupervisor::force_new_job() {
  job_.trace_event("force a new job");
  remove_extra_machines();
  for (const auto& [port, command] : machines_) job_.kill_host(port);
  for (const auto& [port, command] : machines_) start_launcher(port, true);
}

bool MachineSupervisor::try_store(std::uint16_t port) {
  ++store_count_;
  return repair_times_[port] <= job_.get_time();
}

}  // namespace rankscan::protocol
