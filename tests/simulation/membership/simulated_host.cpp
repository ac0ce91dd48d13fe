#include "simulated_host.hpp"

#include <fmt/format.h>

#include <csignal>

#include "agent/epoch_setup.hpp"
#include "agent/placement.hpp"
#include "base/rank_placement.hpp"
#include "protocol/view_change/overlay.hpp"
#include "simulated_job.hpp"

namespace rankscan::protocol {
namespace {

constexpr Nanoseconds kMaxStartDelayNs = 50 * kMillisecondNs;
constexpr Nanoseconds kMaxSchedulingDelayNs = 2 * kMillisecondNs;
constexpr Nanoseconds kGracePeriodNs = 25 * kSecondNs;
constexpr Nanoseconds kReportTimeoutNs = 250 * kMillisecondNs;
constexpr int kCoreCount = 2;

struct OverlayDatagram {
  std::uint64_t epoch_id = 0;
  std::vector<std::byte> bytes;

  static auto get_fields(auto& self) { return std::tie(self.epoch_id, self.bytes); }
};

struct ProbeDatagram : OverlayDatagram {};

using AgentMessage = std::variant<FormationMessage, OverlayDatagram, ProbeDatagram>;

std::vector<int> list_initial_ranks(const JobSettings& settings, const HostCommand& command) {
  std::vector<int> ranks;
  if (command.host_id >= settings.host_count || command.capacity.requested_rank_count > 0) return ranks;
  const int rank_end = get_block_start(settings.rank_count, settings.host_count, command.host_id + 1);
  for (int rank = get_block_start(settings.rank_count, settings.host_count, command.host_id); rank < rank_end; ++rank) {
    ranks.push_back(rank);
  }
  return ranks;
}

HostCommand complete_command(SimulatedJob& job, HostCommand command) {
  if (!command.disk) command.disk = std::make_shared<DurableState>();
  if (command.launcher_id == 0 || !command.memory) command.memory = std::make_shared<LauncherMemory>();
  if (command.launcher_id == 0) command.launcher_id = job.draw_number() | 1U;
  // As in HostMemory::collect_completed_ranks.
  if (LauncherMemory& memory = *command.memory;
      memory.succeeded_ranks.size() != memory.assigned_ranks.size() || memory.assigned_ranks.empty()) {
    memory = {.result = memory.result, .declaration = memory.declaration};
  }
  return command;
}

}  // namespace

class SimulatedHost::Driver final : public EpochDriver {
 public:
  Driver(SimulatedHost& host, std::uint64_t communicator_id) : host_(host), communicator_id_(communicator_id) {}

  HostOffer make_offer(const std::vector<int>& ranks) override {
    HostOffer offer{.endpoints = agent::divide_into_endpoints(ranks, false, kCoreCount),
                    .max_payload_bytes = host_.job_.get_model().max_payload_bytes};
    offer.ports.assign(offer.endpoints.size(), offered_port_);
    return offer;
  }
  std::set<int> begin_epoch(Nanoseconds now, const Membership& membership, std::map<int, int> job_ranks) override {
    const std::optional<int> host = membership.find_member(host_.get_peer());
    check_property(host.has_value(), "an agent begins only an epoch that lists its incarnation");
    check_property(membership.epoch_count > epoch_count_, "an agent's recovery count increases strictly");
    const int endpoint = plan::Topology{membership.endpoints}.find_endpoint(job_ranks.begin()->first);
    check_property(membership.ports[endpoint] == offered_port_++, "an epoch has the ports of the latest offer");
    epoch_id_ = membership.version.id;
    epoch_count_ = membership.epoch_count;
    job_ranks_ = std::move(job_ranks);
    end_epoch();
    epoch_ = &membership;
    host_index_ = *host;
    if (communicator_id_ == 0) {
      host_.published_action_ = JobAction::kNone;
      host_.received_probes_.clear();
    }
    const EpochSettings settings = agent::make_epoch_config(membership, *host, {}, {}).settings;
    Overlay& overlay = communicator_id_ == 0 ? host_.add_overlay(now, membership, settings)
                                             : host_.get_overlay(membership.get_job_epoch_id());
    job_hosts_.clear();
    for (const Peer& peer : membership.hosts) {
      if (communicator_id_ != 0) job_hosts_.push_back(overlay.membership.find_host(peer.host_id).value());
    }
    view_change_.emplace(EpochHosts{.settings = settings, .endpoints = membership.endpoints, .job_hosts = job_hosts_},
                         overlay.node, HostCallbacks{[] { return HostReport{}; }, [] { return ExecutionIndex{0}; }});
    return predict_peers(membership, *host);
  }
  void end_epoch() override {
    view_change_.reset();
    is_published_ = false;
    release_ = {};
  }
  void on_finish() override {}

  void attach_rank(int rank, std::uint64_t /*request_id*/) override {
    const int job_rank = job_ranks_.at(rank);
    const bool should_split = communicator_id_ == 0 && std::ranges::count(host_.job_.get_subgroup(), job_rank) > 0;
    if (should_split) host_.ranks_.at(job_rank).subgroup_id = epoch_id_;
    host_.set_phase(job_rank, should_split ? RankPhase::kSplitting : RankPhase::kStepping);
    if (is_published_ || host_.core_.get_job().get_epoch()->get_decision())
      host_.set_phase(job_rank, RankPhase::kRecovering);
  }
  void on_rank_closed(Nanoseconds /*now*/, int /*rank*/) override {}
  void start_view_change(Nanoseconds now, const Cause& cause) override { view_change_->start(now, cause); }
  void on_tick(Nanoseconds now) override {
    if (now >= get_next_deadline()) view_change_->on_tick(now);
    if (get_decision() && !std::exchange(is_published_, true)) fail_calls();
  }
  [[nodiscard]] Nanoseconds get_next_deadline() const override { return view_change_->get_next_deadline(); }
  [[nodiscard]] bool is_frozen() const override { return view_change_->is_frozen(); }
  [[nodiscard]] const std::optional<Decision>& get_decision() const override { return view_change_->get_decision(); }
  [[nodiscard]] FailureDetector& get_detector() const override {
    return host_.get_overlay(epoch_id_).node.get_detector();
  }
  [[nodiscard]] std::set<int> predict_peers(const Membership& placement, int host) const override {
    const std::vector<int> neighbors = list_neighbors(host, static_cast<int>(placement.hosts.size()));
    return {neighbors.begin(), neighbors.end()};
  }

  void publish_action(JobAction action) override {
    host_.published_action_ = action;
    // The ranks answer a drain only while their calls succeed.
    if (action == JobAction::kDrain && is_action_polled() && !is_frozen()) release_.state = ReleaseState::kGranted;
  }
  [[nodiscard]] HostRelease get_release() const override { return release_; }
  [[nodiscard]] bool is_action_polled() const override { return host_.job_.get_program().is_step_loop; }
  [[nodiscard]] bool has_loop_signal(LoopSignal signal) const override {
    if (signal == LoopSignal::kSupervised) return is_action_polled();
    if (signal == LoopSignal::kInStage) return host_.job_.get_program().is_in_stage;
    if (signal == LoopSignal::kNeedsIdleHosts) return host_.job_.needs_idle_hosts();
    if (signal == LoopSignal::kNeedsTaskInput) return host_.job_.needs_task_input();
    return signal == LoopSignal::kDiskFailure ? host_.has_failed_disk_
                                              : signal == LoopSignal::kRecoverable && is_action_polled();
  }
  [[nodiscard]] std::set<int> list_data_peers() const override {
    std::set<int> peers{host_index_ - 1, host_index_ + 1};
    std::erase_if(peers, [this](int peer) { return peer < 0 || peer >= std::ssize(epoch_->hosts); });
    return peers;
  }
  void send_probe(const LinkProbe& probe) override {
    const std::uint16_t destination = epoch_->hosts.at(probe.receiver).address.port;
    if (host_.job_.is_data_blocked(host_.command_.port, destination)) return;
    host_.job_.send_message(host_.command_.port, destination,
                            encode_fields(AgentMessage(ProbeDatagram{{epoch_id_, encode_link_probe(probe)}})));
  }
  std::vector<LinkProbe> receive_probes() override { return std::exchange(host_.received_probes_, {}); }

 private:
  void fail_calls() {
    host_.job_.record_failure(get_decision()->code);
    host_.job_.trace_event(fmt::format("port {} fails epoch {} of communicator {:x}: {}", host_.command_.port,
                                       epoch_count_, communicator_id_, get_decision()->message));
    for (const auto& [rank, job_rank] : job_ranks_) {
      const auto entry = host_.ranks_.find(job_rank);
      if (entry == host_.ranks_.end() || entry->second.phase != RankPhase::kStepping) continue;
      if (communicator_id_ == 0 || entry->second.subgroup_id == communicator_id_)
        host_.set_phase(job_rank, RankPhase::kRecovering);
    }
  }

  SimulatedHost& host_;
  std::uint64_t communicator_id_;
  std::uint16_t offered_port_ = 1;
  const Membership* epoch_ = nullptr;
  int host_index_ = 0;
  std::uint64_t epoch_id_ = 0;
  std::uint64_t epoch_count_ = 0;
  std::map<int, int> job_ranks_;
  std::vector<int> job_hosts_;
  std::optional<ViewChange> view_change_;
  HostRelease release_;
  bool is_published_ = false;
};

SimulatedHost::SimulatedHost(SimulatedJob& job, const HostCommand& command)
    : job_(job),
      command_(complete_command(job, command)),
      initial_ranks_(list_initial_ranks(job.get_settings(), command)),
      core_(make_core_options(), *this),
      requests_(core_.get_job(), job.get_program().recover_timeout_ns) {
  for (const int rank : initial_ranks_) core_.add_rank(rank);
  completed_ranks_ = memory_.assigned_ranks;
  if (completed_ranks_.empty()) assign_ranks(initial_ranks_);
}

TerminationOptions SimulatedHost::make_termination_options() const {
  return {.restart_policy = {.max_restarts = INT32_MAX},
          .grace_period_ns = kGracePeriodNs,
          .call_timeout_ns = get_settings().timeout_ns,
          .recover_timeout_ns = job_.get_program().recover_timeout_ns,
          .were_ranks_signalled = memory_.were_ranks_signalled,
          .declaration = memory_.declaration,
          .completed_ranks = memory_.assigned_ranks};
}

AgentCoreOptions SimulatedHost::make_core_options() {
  SimulatedJob& job = job_;
  FormationOptions formation{
      .rank_count = job.get_settings().rank_count,
      .host_count = job.get_settings().host_count,
      .self = {command_.host_id, job.draw_number() | 1U, {.port = command_.port}},
      .capacity = command_.capacity,
      .apply_local_settings = [settings = get_settings()](const JobSettings&) { return settings; },
      .is_rendezvous_host = command_.host_id == 0,
      .contacts = {Address{.port = command_.contact_port}},
      .generate_random_id = [&job] { return job.draw_number(); },
      .get_max_payload_bytes = [&job](const Address&) { return job.get_model().max_payload_bytes; },
      .store_membership = [&job](Membership membership) { return job.record_membership(std::move(membership)); },
      .durable_state = *command_.disk,
      .launcher_id = command_.launcher_id,
      .force_new_job = command_.force_new_job,
      .store_state = std::bind_front(&SimulatedHost::begin_store, this),
      .finish_store = std::bind_front(&SimulatedHost::finish_store, this),
      .begin_disk_check = std::bind_front(&SimulatedHost::begin_disk_check, this),
      .finish_disk_check = std::bind_front(&SimulatedHost::finish_disk_check, this)};
  formation.missing_host_timeout_ns = job.get_program().start_timeout_ns;
  for (int host_id = 1; command_.contact_port == 1 && host_id < job.get_program().rendezvous_count; ++host_id) {
    formation.contacts.push_back({.port = SimulatedJob::get_port(host_id)});
  }
  for (int host_id = 0; host_id < job.get_program().rendezvous_count; ++host_id) {
    formation.rendezvous_addresses.emplace_back(Address{.port = SimulatedJob::get_port(host_id)});
  }
  formation.start_timeout_ns += 10 * job.get_model().path_setup_ns;
  return {std::move(formation), static_cast<int>(initial_ranks_.size()), job.get_program().recover_timeout_ns,
          job.get_program().start_timeout_ns == kNever ? kRelocatableStartTimeoutNs : kNever};
}

std::optional<bool> SimulatedHost::begin_store(const DurableState& state) {
  if (command_.can_store && !command_.can_store()) {
    job_.record_store(get_peer().incarnation, false);
    return false;
  }
  pending_state_ = state;
  store_end_time_ = job_.get_time() + (command_.draw_store_duration ? command_.draw_store_duration() : 0);
  return finish_store(false);
}

std::optional<bool> SimulatedHost::finish_store(bool should_wait) {
  if (const Nanoseconds remaining_ns = store_end_time_ - job_.get_time(); remaining_ns > 0) {
    if (!should_wait) return std::nullopt;
    job_.block_agent(command_.port, remaining_ns);
  }
  const bool is_successful = !command_.can_finish_store || command_.can_finish_store();
  job_.record_store(get_peer().incarnation, is_successful);
  if (!is_successful) return false;
  *command_.disk = std::exchange(pending_state_, {});
  job_.get_checker().record_store(*command_.disk);
  return true;
}

JobSettings SimulatedHost::get_settings() const {
  JobSettings settings = job_.get_settings();
  if (command_.timeout_ns != 0) settings.timeout_ns = command_.timeout_ns;
  return settings;
}

void SimulatedHost::assign_ranks(const std::vector<int>& ranks) {
  const auto has_moved = [&](int rank) { return !std::ranges::binary_search(ranks, rank); };
  std::erase_if(ranks_, [&](const auto& entry) { return has_moved(entry.first); });
  std::erase_if(memory_.succeeded_ranks, has_moved);
  const std::vector<int> previous_ranks = std::exchange(memory_.assigned_ranks, ranks);
  for (const int rank : ranks) {
    if (may_start_ranks_ && !std::ranges::binary_search(previous_ranks, rank)) restart_rank(rank, false);
  }
  termination_.on_ranks_assigned(ranks);
}

void SimulatedHost::restart_rank(int rank, bool /*is_counted*/) {
  check_property(ranks_.try_emplace(rank).second && !memory_.succeeded_ranks.contains(rank),
                 "a rank that runs or has succeeded is not started again");
  set_phase(rank, RankPhase::kStarting);
}

std::optional<int> SimulatedHost::find_incomplete_rank() const {
  const auto rank = std::ranges::find_if(memory_.assigned_ranks,
                                         [this](int assigned) { return !memory_.succeeded_ranks.contains(assigned); });
  return rank == memory_.assigned_ranks.end() ? std::nullopt : std::optional(*rank);
}

bool SimulatedHost::would_sigterm_kill_a_rank() const {
  return !job_.get_program().is_step_loop && !job_.get_program().has_sigterm_handler;
}

// The ranks of a step loop continue to the end of their step.
void SimulatedHost::signal_ranks(int signal) {
  if (signal == SIGTERM && job_.get_program().is_step_loop) return;
  for (const auto& [rank, state] : ranks_) kill_process(rank, signal);
}

bool SimulatedHost::kill_ranks() {
  signal_ranks(SIGKILL);
  return !ranks_.empty();
}

void SimulatedHost::kill_process(int rank, int signal) {
  if (ranks_.at(rank).phase == RankPhase::kKilled) return;
  ranks_.at(rank) = {.phase = RankPhase::kKilled, .wake_time = job_.get_time(), .signal = signal};
}

void SimulatedHost::record_failure(const TerminationReason& reason) {
  if (!memory_.result.failure && reason.exit_status != 0) memory_.result.failure = make_outcome(reason);
}

void SimulatedHost::print_warning(const std::string& message) { job_.trace_event(message); }

void SimulatedHost::set_phase(int rank, RankPhase phase) {
  if (ranks_.at(rank).phase == RankPhase::kKilled) return;
  Nanoseconds delay_ns = job_.draw_below(phase == RankPhase::kStarting ? kMaxStartDelayNs : kMaxSchedulingDelayNs);
  if (phase == RankPhase::kStepping) delay_ns = job_.get_program().call_deadline_ns;
  if (phase == RankPhase::kAttaching || phase == RankPhase::kComputing) delay_ns = kNever;
  ranks_.at(rank).phase = phase;
  ranks_.at(rank).wake_time = add_duration(job_.get_time(), delay_ns);
}

void SimulatedHost::run_rank(int rank) {
  const Nanoseconds now = job_.get_time();
  const RankPhase phase = ranks_.at(rank).phase;
  if (phase == RankPhase::kStepping) {
    ranks_.at(rank).wake_time = kNever;
    core_.get_job().start_view_change(now, {StatusCode::kTimeout});
    return;
  }
  if (phase == RankPhase::kKilled) {
    const int signal = ranks_.at(rank).signal;
    end_process({rank, 128 + signal, true, fmt::format("was killed by signal {}", signal)});
    return;
  }
  set_phase(rank, RankPhase::kAttaching);
  if (phase == RankPhase::kSplitting) {
    core_.on_attach(now, rank, 1, ranks_.at(rank).subgroup_id, job_.get_subgroup());
    return;
  }
  if (const auto subgroup_id = std::exchange(ranks_.at(rank).subgroup_id, 0)) core_.on_close(now, rank, subgroup_id);
  if (phase == RankPhase::kExiting) {
    const Rank& state = ranks_.at(rank);
    exit_rank(rank, state.has_made_last_call ? EXIT_SUCCESS : state.was_refused ? EXIT_FAILURE : kTerminatedStatus);
    return;
  }
  if (phase == RankPhase::kStarting) {
    core_.on_rank_connected(rank, get_settings());
    core_.record_relocation(now, job_.get_program().relocation);
  }
  core_.on_attach(now, rank, 1, 0, {});
}

void SimulatedHost::exit_rank(int rank, int exit_status) {
  core_.on_close(job_.get_time(), rank, 0);
  if (exit_status == EXIT_SUCCESS) completed_ranks_.push_back(rank);
  end_process({rank, exit_status, false, fmt::format("exited with status {}", exit_status)});
}

void SimulatedHost::end_process(const RankExit& rank_exit) {
  const Nanoseconds now = job_.get_time();
  const HostedCommunicator& job = core_.get_job();
  ConnectionState connection = job.is_open(rank_exit.rank) ? ConnectionState::kOpen : ConnectionState::kUnconnected;
  if (job.has_closed(rank_exit.rank)) connection = ConnectionState::kClosed;
  ranks_.erase(rank_exit.rank);
  core_.on_rank_lost(now, rank_exit.rank, rank_exit.description);
  termination_.on_rank_exit(now, rank_exit, connection);
}

void SimulatedHost::on_message(const Address& source, Bytes message) {
  const AgentMessage decoded = decode_fields<AgentMessage>(message).value();
  if (const auto* const datagram = std::get_if<OverlayDatagram>(&decoded)) {
    if (overlays_.contains(datagram->epoch_id) && job_.get_time() >= heartbeat_loss_end_times_[source.port])
      get_overlay(datagram->epoch_id).node.on_datagram(job_.get_time(), datagram->bytes);
  } else if (const auto* const probe = std::get_if<ProbeDatagram>(&decoded)) {
    if (core_.find_epoch(probe->epoch_id) != nullptr)
      received_probes_.push_back(decode_link_probe(probe->bytes).value());
  } else {
    core_.on_message(job_.get_time(), source, std::get<FormationMessage>(decoded));
  }
}

SimulatedHost::Overlay& SimulatedHost::add_overlay(Nanoseconds now, const Membership& membership,
                                                   const EpochSettings& settings) {
  for (auto& [epoch_id, overlay] : overlays_) overlay.node.stop_heartbeats();
  return overlays_.try_emplace(settings.epoch_id, now, membership, settings).first->second;
}

SimulatedHost::Overlay& SimulatedHost::get_overlay(std::uint64_t epoch_id) {
  check_property(overlays_.contains(epoch_id), "a subgroup's hosts were in the job's epoch that formed it");
  return overlays_.at(epoch_id);
}

Nanoseconds SimulatedHost::run_overlays(Nanoseconds now) {
  Nanoseconds deadline = kNever;
  for (auto& [epoch_id, overlay] : overlays_) {
    if (now >= overlay.node.get_next_deadline()) {
      for (OutgoingDatagram& datagram : overlay.node.on_tick(now)) {
        job_.send_message(command_.port, overlay.membership.hosts[datagram.host].address.port,
                          encode_fields(AgentMessage(OverlayDatagram{epoch_id, std::move(datagram.bytes)})));
      }
    }
    FailureDetector& detector = overlay.node.get_detector();
    for (const int host : now < closed_port_end_time_ ? detector.list_probed_hosts() : std::vector<int>()) {
      detector.record_closed_port(host);
    }
    deadline = std::min(deadline, overlay.node.get_next_deadline());
  }
  return deadline;
}

Nanoseconds SimulatedHost::on_tick() {
  const Nanoseconds now = job_.get_time();
  for (const auto& [rank, state] : std::map(ranks_)) {
    if (now >= ranks_.at(rank).wake_time) run_rank(rank);
  }
  core_.on_tick(now);
  if (const auto ranks = core_.take_rank_change()) assign_ranks(*ranks);
  report_to_checker();
  follow_requests();
  termination_.on_tick(now);
  if (const std::optional<HostExit>& exit = termination_.get_exit()) exit_launcher(*exit);
  const Nanoseconds overlay_deadline = run_overlays(now);
  Nanoseconds deadline = std::min(
      {overlay_deadline, termination_.get_next_deadline(), requests_.get_next_deadline(), core_.get_next_deadline()});
  for (const auto& [rank, state] : ranks_) deadline = std::min(deadline, state.wake_time);
  return now < disk_check_end_time_ ? std::min(deadline, disk_check_end_time_) : deadline;
}

void SimulatedHost::kill_rank() {
  if (ranks_.empty() || termination_.are_ranks_terminating()) return;
  const int rank = std::next(ranks_.begin(), job_.draw_below(std::ssize(ranks_)))->first;
  job_.trace_event(fmt::format("kill a rank at port {}", command_.port));
  end_process({rank, 128 + SIGKILL, true, "was killed by signal 9"});
  job_.wake_agent(command_.port);
}

void SimulatedHost::mislead_detector(std::uint16_t port, Nanoseconds duration_ns, bool is_port_closed) {
  heartbeat_loss_end_times_[port] = job_.get_time() + duration_ns;
  if (is_port_closed) closed_port_end_time_ = job_.get_time() + duration_ns;
}

void SimulatedHost::request_drain() {
  job_.trace_event(fmt::format("drain port {}", command_.port));
  memory_.result.termination_signal = SIGTERM;
  termination_.on_termination_signal(job_.get_time(), SIGTERM, job_.get_program().has_sigterm_handler);
  job_.wake_agent(command_.port);
}

void SimulatedHost::fail_disk() {
  has_failed_disk_ = true;
  set_phase(ranks_.begin()->first, RankPhase::kRecovering);
  job_.wake_agent(command_.port);
}

void SimulatedHost::request_stop() {
  job_.trace_event(fmt::format("request a stop at port {}", command_.port));
  core_.request_stop(job_.get_time());
  job_.wake_agent(command_.port);
}

void SimulatedHost::report_output(OutputReport report) {
  const Membership* const membership = get_membership();
  if (membership == nullptr) return;
  job_.get_checker().record_stored_output(membership->job_id, report);
  requests_.forget_rank(0);
  requests_.add_output_report(job_.get_time(), {}, report, kReportTimeoutNs);
  pending_report_ = std::move(report);
  job_.wake_agent(command_.port);
}

void SimulatedHost::begin_disk_check(Nanoseconds now, std::vector<std::uint64_t> disk_ids) {
  missing_disk_ids_ = std::move(disk_ids);
  std::erase(missing_disk_ids_, memory_.disk_id);
  disk_check_end_time_ = add_duration(now, disk_check_duration_ns_);
}

std::optional<std::vector<std::uint64_t>> SimulatedHost::finish_disk_check() {
  return job_.get_time() >= disk_check_end_time_ ? std::optional(missing_disk_ids_) : std::nullopt;
}

void SimulatedHost::follow_requests() {
  for (const RankReply& reply : requests_.take_replies(job_.get_time())) {
    const OutputReport report = std::exchange(pending_report_, std::nullopt).value();
    if (reply.code == StatusCode::kOk)
      job_.get_checker().record_returned_loop(get_membership()->job_id, report.output_id);
    if (reply.code == StatusCode::kTimeout && core_.get_job().get_formation().is_member()) {
      requests_.add_output_report(job_.get_time(), {}, pending_report_.emplace(report), kReportTimeoutNs);
    }
  }
}

// As Supervisor::record_exit and Launcher::run do.
void SimulatedHost::exit_launcher(const HostExit& exit) {
  LauncherResult& result = memory_.result;
  if (exit.cause == ExitCause::kFailure) record_failure({exit.outcome.message, exit.outcome.exit_status});
  if (exit.outcome.kind == OutcomeKind::kStopped) result.termination_signal = SIGTERM;
  if (exit.cause == ExitCause::kDrain) result.departure = exit.outcome.message;
  if (exit.cause == ExitCause::kMissedEnd) result.missed_end = exit.outcome.message;
  result.is_drain_refused = exit.is_drain_refused;
  result.has_joined_job = get_membership() != nullptr;
  job_.on_host_exit(command_.port, {exit.outcome.message, result.get_exit_status()});
}

void SimulatedHost::pause_ranks() {
  for (const auto& [rank, state] : ranks_) set_phase(rank, RankPhase::kComputing);
}

void SimulatedHost::end_ranks(const JobOutcome& result) {
  if (result.kind == OutcomeKind::kStopped)
    termination_.terminate_job(job_.get_time(), {.message = result.message, .is_stop = true});
  for (const auto& [rank, state] : std::map(ranks_)) exit_rank(rank, result.exit_status);
  job_.wake_agent(command_.port);
}

void SimulatedHost::report_to_checker() {
  JobChecker& checker = job_.get_checker();
  const Membership* const membership = get_membership();
  checker.record_present_disk(job_.get_time(), get_storage_host());
  if (membership != nullptr) {
    for (const int rank : std::exchange(completed_ranks_, {}))
      checker.record_rank_completion(job_.get_time(), membership->job_id, rank);
  }
  if (const std::optional<JobOutcome> outcome = core_.get_job().get_outcome()) {
    checker.record_outcome(job_.get_time(), command_.launcher_id,
                           membership != nullptr ? membership->job_id : command_.disk->job_id, *outcome);
  }
}

void SimulatedHost::declare_job_complete() {
  for (int rank = 0; rank < job_.get_settings().rank_count; ++rank) completed_ranks_.push_back(rank);
  report_to_checker();
  termination_.on_declaration(memory_.declaration.emplace("the job is complete"));
  job_.wake_agent(command_.port);
}

void SimulatedHost::on_step(bool is_last, JobAction action) {
  RankPhase phase = action == JobAction::kDrain ? RankPhase::kRecovering : RankPhase::kStepping;
  if (is_last || action == JobAction::kStop) phase = RankPhase::kExiting;
  if (is_last && job_.get_program().is_step_loop) declare_job_complete();
  for (auto& [rank, state] : ranks_) {
    set_phase(rank, phase);
    state.has_made_last_call = is_last;
  }
  if (phase != RankPhase::kStepping) job_.wake_agent(command_.port);
}

const Membership* SimulatedHost::find_stepping_epoch() const {
  const auto is_stepping = [](const auto& entry) { return entry.second.phase == RankPhase::kStepping; };
  const EpochDriver* const epoch = core_.get_job().get_epoch();
  const bool can_step = epoch != nullptr && !epoch->is_frozen() && !job_.is_paused(command_.port) &&
                        std::ranges::all_of(ranks_, is_stepping);
  return can_step && !ranks_.empty() ? core_.get_job().get_epoch_membership() : nullptr;
}

std::unique_ptr<EpochDriver> SimulatedHost::create_epoch_driver(std::uint64_t communicator_id, int /*rank_count*/) {
  return std::make_unique<Driver>(*this, communicator_id);
}

void SimulatedHost::send_message(const AddressedMessage& message) {
  check_property(message.destination.port != 0, "no message goes to an unknown address");
  job_.trace_message(command_.port, message);
  job_.send_message(command_.port, message.destination.port, encode_fields(AgentMessage(message.message)));
}

void SimulatedHost::refuse_attachment(int job_rank, std::uint64_t /*request_id*/, const Status& /*failure*/) {
  if (ranks_.at(job_rank).subgroup_id != 0) {
    set_phase(job_rank, RankPhase::kRecovering);
    return;
  }
  ranks_.at(job_rank).was_refused = true;
  set_phase(job_rank, RankPhase::kExiting);
}

void SimulatedHost::report_event(std::uint64_t identifier, const std::string& message) {
  job_.record_event(identifier, message);
}

}  // namespace rankscan::protocol
