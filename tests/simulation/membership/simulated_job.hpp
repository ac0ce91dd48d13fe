// The hosts of one job on a ControlNetwork, or of several in succession. A violation of a property throws.
#pragma once

#include "job_checker.hpp"
#include "simulated_host.hpp"

namespace rankscan::protocol {

inline constexpr Nanoseconds kRecoverTimeoutNs = 300 * kSecondNs;
inline constexpr Nanoseconds kRelocatableStartTimeoutNs = 5 * kSecondNs;

// Those of a replay with 4 ranks on each host.
inline JobSettings make_replay_settings(int host_count) {
  return {.rank_count = 4 * host_count,
          .host_count = host_count,
          .timeout_ns = 2 * kSecondNs,
          .takeover_after_ns = 2 * kSecondNs};
}

struct ProgramModel {
  // The ranks poll for drains and stops after each step, and declare the job complete after the last one.
  bool is_step_loop = false;
  Nanoseconds recover_timeout_ns = kRecoverTimeoutNs;
  Nanoseconds start_timeout_ns = kNever;
  int rendezvous_count = 1;         // A host whose contact is port 1 also has the following ports as contacts.
  bool has_sigterm_handler = true;  // It exits at once. Without one, the supervisor first waits for a poll.
  Relocation relocation = Relocation::kUnknown;  // Each rank reports it when it connects.
  bool is_in_stage = false;                      // With is_step_loop.
  Nanoseconds call_deadline_ns = kDefaultDeadlineNs;
};

class SimulatedJob : public ControlNetwork {
 public:
  // The job ranks in `subgroup` form a sub-communicator in each epoch.
  SimulatedJob(const JobSettings& settings, const NetworkModel& model, std::vector<int> subgroup = {});

  // Host i has port i + 1 unless a command says otherwise.
  static std::uint16_t get_port(int host_id) { return static_cast<std::uint16_t>(host_id + 1); }
  // Each replaces any agent at the port.
  void start_host(const HostCommand& command);
  void start_host(int host_id) { start_host({host_id, get_port(host_id)}); }
  void start_all_hosts();
  void kill_host(std::uint16_t port);
  // Returns true once all ranks have completed a call.
  bool run_until_step(Nanoseconds duration_ns = 60 * kSecondNs);
  // Makes the next call the last. Returns true once all agents have exited.
  bool run_to_end(Nanoseconds duration_ns = 60 * kSecondNs);
  // It is called after each exit of a launcher.
  void set_exit_handler(std::function<void(std::uint16_t port, int exit_status)> handler) {
    exit_handler_ = std::move(handler);
  }
  // It is called before each attempt to complete a call.
  void set_step_handler(std::function<void()> handler) { step_handler_ = std::move(handler); }
  // Before any host starts.
  void set_program(const ProgramModel& program) { program_ = program; }
  // Blocks calls and link probes, but not the agents' other messages.
  void set_data_partition(std::function<bool(std::uint16_t source, std::uint16_t destination)> is_blocked) {
    is_data_blocked_ = std::move(is_blocked);
  }
  // Sets LoopSignal::kNeedsIdleHosts on all hosts. From the first call on, the agents sample that signal.
  void set_needs_idle_hosts(bool needs_idle_hosts);
  // Likewise LoopSignal::kNeedsTaskInput.
  void set_needs_task_input(bool needs_task_input) { needs_task_input_ = needs_task_input; }
  [[nodiscard]] bool needs_task_input() const { return needs_task_input_; }
  void enable_trace() { is_traced_ = true; }

  [[nodiscard]] const JobSettings& get_settings() const { return settings_; }
  [[nodiscard]] const ProgramModel& get_program() const { return program_; }
  [[nodiscard]] bool needs_idle_hosts() const { return needs_idle_hosts_.value_or(false); }
  [[nodiscard]] bool is_data_blocked(std::uint16_t source, std::uint16_t destination) const {
    return is_blocked(source, destination) || (is_data_blocked_ && is_data_blocked_(source, destination));
  }
  // How often a host has failed its calls with kTimeout or kNoQuorum.
  [[nodiscard]] std::uint64_t get_timeout_count() const { return timeout_count_; }
  [[nodiscard]] const std::vector<int>& get_subgroup() const { return subgroup_; }
  [[nodiscard]] const std::map<std::uint16_t, std::shared_ptr<SimulatedHost>>& get_hosts() const { return hosts_; }
  // Whether that agent has attempted to store its state, and each attempt has failed.
  [[nodiscard]] bool have_all_stores_failed(std::uint64_t incarnation) const {
    return has_stored_.contains(incarnation) && !has_stored_.at(incarnation);
  }
  // Null unless the agent runs.
  [[nodiscard]] SimulatedHost* find_host(const Peer& peer) const;
  JobChecker& get_checker() { return checker_; }
  // The newest that any agent has adopted, or null.
  [[nodiscard]] const Membership* get_latest_membership() const { return latest_membership_; }
  // By port.
  [[nodiscard]] const std::map<std::uint16_t, TerminationReason>& get_exits() const { return exits_; }
  [[nodiscard]] const std::map<std::uint64_t, std::string>& get_events() const { return events_; }

  // For SimulatedHost.
  std::shared_ptr<const Membership> record_membership(Membership membership);
  void record_event(std::uint64_t identifier, const std::string& message) { events_[identifier] = message; }
  void record_failure(StatusCode code) {
    if (code == StatusCode::kTimeout || code == StatusCode::kNoQuorum) ++timeout_count_;
  }
  void record_store(std::uint64_t incarnation, bool is_successful) { has_stored_[incarnation] |= is_successful; }
  void on_host_exit(std::uint16_t port, const TerminationReason& reason);
  void trace_message(std::uint16_t source, const AddressedMessage& message) const;
  void trace_event(std::string_view description) const;

 private:
  void complete_calls();
  void sample_signals();
  [[nodiscard]] bool is_connected(const Membership& epoch) const;

  JobSettings settings_;
  ProgramModel program_;
  std::function<bool(std::uint16_t, std::uint16_t)> is_data_blocked_;
  std::uint64_t timeout_count_ = 0;
  std::map<std::uint64_t, bool> has_stored_;  // By incarnation.
  std::vector<int> subgroup_;
  std::map<MembershipVersion, std::shared_ptr<const Membership>> memberships_;
  std::map<std::uint16_t, std::shared_ptr<SimulatedHost>> hosts_;
  JobChecker checker_{settings_.rank_count};
  std::function<void(std::uint16_t, int)> exit_handler_;
  std::function<void()> step_handler_;
  const Membership* latest_membership_ = nullptr;
  std::uint64_t step_count_ = 0;
  bool is_last_step_ = false;
  bool is_traced_ = false;
  bool needs_task_input_ = false;
  std::optional<bool> needs_idle_hosts_;
  std::map<std::uint16_t, TerminationReason> exits_;
  std::map<std::uint64_t, std::string> events_;
};

}  // namespace rankscan::protocol
