// The service manager of all machines. It restarts every launcher that exits with a nonzero status.
#pragma once

#include "simulated_job.hpp"

namespace rankscan::protocol {

class MachineSupervisor {
 public:
  // Both objects exist for as long as the job runs.
  explicit MachineSupervisor(SimulatedJob& job);
  MachineSupervisor(const MachineSupervisor&) = delete;
  MachineSupervisor& operator=(const MachineSupervisor&) = delete;

  // Starts a machine with an empty disk.
  void add_machine(HostCommand command);
  // The same at an unused port, which it returns.
  std::uint16_t add_extra_machine(int host_id, std::uint16_t contact_port);
  // The machine gets a new launcher after `downtime_ns`, which may be kNever.
  void power_off_machine(std::uint16_t port, Nanoseconds downtime_ns);
  // Starts each machine that is off. All later launchers have the first machine as their rendezvous.
  void power_on_machines();
  // What an operator does after a majority has lost its state: only the first machines run, with --force-new-job.
  void force_new_job();
  void remove_extra_machines();
  void disable_restarts() { should_restart_ = false; }

  // By port.
  [[nodiscard]] const std::map<std::uint16_t, HostCommand>& get_machines() const { return machines_; }
  // Of all attempts to write a state.
  [[nodiscard]] std::uint64_t get_store_count() const { return store_count_; }
  void fail_stores(std::uint16_t port, Nanoseconds duration_ns) { repair_times_[port] = job_.get_time() + duration_ns; }

 private:
  // Does nothing if a launcher runs.
  void start_launcher(std::uint16_t port, bool should_force = false);
  bool try_store(std::uint16_t port);

  SimulatedJob& job_;
  std::map<std::uint16_t, HostCommand> machines_;
  std::map<std::uint16_t, Nanoseconds> repair_times_;  // Of disks.
  std::uint16_t next_extra_port_;
  std::uint64_t store_count_ = 0;
  bool should_restart_ = true;
};

}  // namespace rankscan::protocol
