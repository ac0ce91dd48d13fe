#include "agent/agent.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <set>

#include "job/command_identity.hpp"
#include "job/environment.hpp"
#include "protocol/termination/host_termination.hpp"
#include "system/clock.hpp"
#include "system/control_group.hpp"
#include "system/diagnostic.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"
#include "system/timespec.hpp"

namespace rankscan::agent {
namespace {

// The kernel closes a process's sockets before it reports the exit. A wrapper script may report it much later.
constexpr Nanoseconds kExitStatusDelayNs = 20'000'000;
// On some large networks, the time to open idle paths grows with the number of hosts that do so at once.
constexpr Nanoseconds kStartTimeoutPerHostNs = 18'000'000;

protocol::JobSettings resolve_settings(const AgentOptions& options, const job::Hello& hello) {
  const job::LaunchOptions& job = options.job;
  protocol::JobSettings settings{job.rank_count, options.host_count,    job.plan.settings,          job.plan.is_flat,
                                 job.timeout_ns, job.takeover_after_ns, job.should_evict_slow_hosts};
  settings.needs_node_majority = !job.is_idempotent && job::get_start_timeout(job) != kNever;
  settings.has_default_takeover = options.host_count > 0 && !job.has_takeover_after;
  settings.is_takeover_automatic = job.is_takeover_automatic;
  settings.has_default_timeout = job.timeout_ns == 0 && !hello.timeout_ns;
  if (job.timeout_ns == 0) settings.timeout_ns = hello.timeout_ns.value_or(job::kDefaultTimeoutNs);
  if (!job.has_agreement && hello.agreement) settings.plan.agreement = *hello.agreement;
  if (settings.plan.parenthesisation == Parenthesisation::kAuto)
    settings.plan.parenthesisation = hello.parenthesisation;
  return settings;
}

protocol::AgentCoreOptions make_core_options(const AgentOptions& options, const HostCores& cores, DiskMonitor& disks) {
  const job::LaunchOptions& job = options.job;
  const HostNetwork& network = options.network;
  protocol::FormationOptions formation{
      .rank_count = job.rank_count,
      .host_count = options.host_count,
      .estimated_host_count = options.host_count > 0 ? 1 : job.rank_count / options.local_rank_count,
      .self = {options.host_id, generate_random_id() | 1U, transport::get_bound_address(network.socket.get())},
      .capacity = {job.local_rank_count},
      .apply_local_settings =
          [&options](const protocol::JobSettings& running) {
            return resolve_settings(options, {.timeout_ns = running.timeout_ns,
                                              .agreement = running.plan.agreement,
                                              .parenthesisation = running.plan.parenthesisation});
          },
      .is_rendezvous_host = network.is_rendezvous_host,
      .identity = job::get_job_identity(job),
      .contacts = network.contacts,
      .generate_random_id = generate_random_id,
      .get_max_payload_bytes = get_max_payload_bytes};
  formation.get_max_rank_count = options.get_max_rank_count;
  formation.durable_state = options.durable_state;
  formation.launcher_id = options.launcher_id;
  formation.force_new_job = job.is_new_job_forced;
  formation.missing_host_timeout_ns = job::get_start_timeout(job);
  formation.rendezvous_addresses = network.rendezvous_addresses;
  // The last quarter of the grace period is for the checkpoint.
  formation.stop_recovery_timeout_ns = std::max(formation.stop_recovery_timeout_ns, job.grace_period_ns / 4 * 3);
  formation.release_timeout_ns = protocol::get_release_timeout(job.grace_period_ns);
  formation.store_state = options.store_state;
  formation.finish_store = options.finish_store;
  formation.set_registry = options.set_registry;
  formation.begin_disk_check = std::bind_front(&DiskMonitor::begin_check, &disks);
  formation.finish_disk_check = std::bind_front(&DiskMonitor::finish_check, &disks);
  formation.retransmission_interval_ns += 2 * (job.link.delay_ns + job.link.jitter_ns);
  if (network.spans_machines) formation.start_timeout_ns += formation.get_scale() * kStartTimeoutPerHostNs;
  // On one machine fixed costs apply, so that `rankscan plan` predicts the plans.
  if (!network.spans_machines && job.link.delay_ns == 0) {
    formation.costs = cores.is_oversubscribed ? plan::CostParameters{} : plan::kLoopbackCosts;
  }
  return {std::move(formation), options.local_rank_count, job::get_recover_timeout(job, network.spans_machines),
          options.host_count > 0 ? job::get_start_timeout(job::apply_relocation_defaults(job)) : kNever};
}

}  // namespace

HostCores Agent::assign_host_cores(std::vector<int> allowed_cores, int local_rank_count, bool may_pin) {
  const job::LaunchOptions& job = options_.job;
  const bool is_virtual = job.virtual_node_count > 0;
  HostCores cores = assign_cores(allowed_cores, {.machine_rank_count = is_virtual ? job.rank_count : local_rank_count,
                                                 .host_count = is_virtual ? job.virtual_node_count : 1,
                                                 .host = is_virtual ? options_.host_id : 0,
                                                 .cores_per_host = job.core_count,
                                                 .may_pin = may_pin && !job.is_pinning_disabled,
                                                 .cpu_quota = read_cpu_quota()});
  if (job.core_count > 0 && cores.should_pin && cores.users_per_core <= 1)
    cores.cores = core_claims_.claim_cores(std::move(allowed_cores), cores.cores.size());
  return cores;
}

Agent::Agent(AgentOptions options)
    : options_(std::move(options)),
      server_(std::move(options_.listener),
              {options_.admit_process,
               [this](int job_rank, const job::RankMessage& message) {
                 std::visit([&](const auto& body) { on_message(job_rank, body); }, message);
               },
               [this](int job_rank, pid_t process) { on_disconnect(job_rank, process); }}),
      socket_(options_, {[this](std::uint64_t epoch_id) { return find_receiver(epoch_id); },
                         [this](const auto& source, const auto& message) { on_control_message(source, message); }}),
      resources_{options_, server_, assign_host_cores(get_allowed_cores(), options_.local_rank_count)},
      core_(make_core_options(options_, resources_.cores, disks_), *this) {
  options_.host_id = get_host_id();
  for (const int job_rank : options_.local_ranks) core_.add_rank(job_rank);
  if (job::get_process_variable(kLogRecoveriesVariable) == "1") timeline_.emplace(get_monotonic_time());
}

void Agent::run_once(Nanoseconds deadline, int wake_descriptor) {
  deadline =
      std::min({deadline, socket_.get_next_deadline(), core_.get_next_deadline(), resolver_.get_next_deadline(),
                resources_.overlays.get_next_deadline(), status_.get_next_deadline(), notices_.get_next_deadline(),
                requests_.get_next_deadline(), disks_.get_next_deadline(get_monotonic_time())});
  for (const auto& [job_rank, rank] : disconnected_ranks_) deadline = std::min(deadline, rank.report_time);
  const timespec timeout = to_timespec(deadline - get_monotonic_time());
  std::array<pollfd, 3> sources = {
      {{server_.get_descriptor(), POLLIN}, {options_.network.socket.get(), POLLIN}, {wake_descriptor, POLLIN}}};
  ::ppoll(sources.data(), sources.size(), deadline == kNever ? nullptr : &timeout, nullptr);

  // Datagrams come first: an agent that resumes after a pause must see its peers' answers before its timers expire.
  socket_.receive();
  if (sources[0].revents != 0) {
    server_.process_events();
    // A connection that ends before its Hello does not reach on_disconnect.
    if (is_foreign() && !server_.has_connections()) core_.get_job().finish(get_monotonic_time());
  }
  on_tick();
}

void Agent::on_tick() {
  const Nanoseconds now = get_monotonic_time();
  for (auto& [job_rank, rank] : disconnected_ranks_) {
    if (now < rank.report_time) continue;
    rank.report_time = kNever;
    core_.on_rank_lost(now, job_rank, rank.description);
  }
  if (const auto addresses = resolver_.on_tick(now, needs_rendezvous_address())) {
    options_.network.contacts = list_contacts(*addresses);
    core_.get_job().get_formation().set_contacts(now, options_.network.contacts, *addresses);
  }
  core_.on_tick(now);
  options_.host_id = get_host_id();
  resources_.overlays.on_tick(now);
  status_.on_tick(now);
  notices_.on_tick(now);
  if (const protocol::Membership* const membership = get_membership();
      membership != nullptr && options_.on_membership &&
      std::exchange(reported_version_, membership->version) != membership->version) {
    options_.on_membership(*membership);
  }
  for (const auto& [request, code] : requests_.take_replies(now))
    server_.send_reply(request.job_rank, {request.request_id, code});
  for (const auto& [request, disk_id] : disks_.take_replies(now)) {
    server_.send_reply(request.job_rank, {.request_id = request.request_id,
                                          .code = disk_id ? StatusCode::kOk : StatusCode::kTimeout,
                                          .storage_host = {.disk_id = disk_id.value_or(StorageHost::kNoDisk)}});
  }
  report_long_wait(now);
  if (const auto line = timeline_ ? timeline_->observe_job(now, core_.get_job()) : std::nullopt)
    print_diagnostic(*line);

  const std::optional<std::string> mismatch = socket_.describe_mismatch();
  if (mismatch && !core_.get_job().get_epoch() && !std::exchange(has_reported_mismatch_, true)) {
    print_diagnostic("warning: " + *mismatch);
  }
}

void Agent::report_long_wait(Nanoseconds now) {
  constexpr Nanoseconds kWarningDelayNs = 5'000'000'000;
  const protocol::Formation& formation = core_.get_job().get_formation();
  if (!core_.get_job().is_waiting() || (formation.is_spare() && formation.get_contact_time())) {
    wait_warning_time_.reset();
  } else if (!wait_warning_time_) {
    wait_warning_time_ = now + kWarningDelayNs;
  } else if (now >= *wait_warning_time_) {
    wait_warning_time_ = kNever;
    const std::string message = "warning: still missing: " + formation.describe_missing_hosts();
    report_event(std::hash<std::string>()(message), message);
  }
}

void Agent::on_control_message(const protocol::Address& source, const ControlMessage& message) {
  const Nanoseconds now = get_monotonic_time();
  if (const auto* const formation = std::get_if<protocol::FormationMessage>(&message)) {
    core_.on_message(now, source, *formation);
    options_.host_id = get_host_id();
  }
  if (const auto* const status = std::get_if<protocol::StatusMessage>(&message)) status_.on_message(now, *status);
  if (const auto* const request = std::get_if<protocol::StatusRequest>(&message))
    status_.on_request(now, source, *request);
  if (const auto* const notice = std::get_if<protocol::NoticeMessage>(&message))
    notices_.on_message(now, source, *notice);
}

// After a takeover, the first host keeps looking for a rendezvous host that returns at another address.
bool Agent::needs_rendezvous_address() const {
  if (options_.job.rendezvous.empty() || options_.network.contacts.empty()) return false;
  const protocol::Membership* const membership = get_membership();
  return core_.get_job().get_formation().is_any_host_waiting() ||
         (membership != nullptr && !membership->former_hosts.empty() && membership->find_host(options_.host_id) == 0);
}

void Agent::on_message(int job_rank, const job::Hello& hello) {
  if (const auto node = disconnected_ranks_.extract(job_rank))
    core_.on_rank_lost(get_monotonic_time(), job_rank, node.mapped().description);
  if (is_foreign()) add_foreign_rank(job_rank);
  if (options_.set_registry != nullptr) {
    server_.send_reply(job_rank, {job::kSetRegistryRequest}, options_.set_registry->list_descriptors());
  }
  resources_.has_rank_mapping_limit |= hello.has_mapping_limit;
  core_.on_rank_connected(job_rank, resolve_settings(options_, hello),
                          job::name_program(hello, options_.launch_command));
  resources_.split_timeout_ns = core_.get_split_timeout();
}

// The host's cores are those of its ranks together. Ranks that their launcher has bound keep their binding.
void Agent::add_foreign_rank(int job_rank) {
  core_.add_rank(job_rank);
  foreign_processes_.push_back(server_.get_process(job_rank).value_or(0));
  foreign_rank_cores_[job_rank] = get_allowed_cores(server_.get_process(job_rank).value_or(0));
  if (std::ssize(foreign_rank_cores_) != options_.local_rank_count) return;
  server_.stop_listening();  // The next program of a rank's script waits for an agent of its own.
  std::set<int> distinct_cores(resources_.cores.cores.begin(), resources_.cores.cores.end());
  for (const auto& [rank, cores] : foreign_rank_cores_) distinct_cores.insert(cores.begin(), cores.end());
  const std::vector<int> host_cores(distinct_cores.begin(), distinct_cores.end());
  const bool are_unbound =
      std::ranges::all_of(foreign_rank_cores_, [&](const auto& entry) { return entry.second == host_cores; });
  set_allowed_cores(host_cores);
  resources_.cores = assign_host_cores(host_cores, options_.local_rank_count, are_unbound);
}

void Agent::on_message(int job_rank, const job::AttachRequest& request) {
  core_.on_attach(get_monotonic_time(), job_rank, request.request_id, request.communicator_id, request.job_ranks);
}

void Agent::on_message(int job_rank, const job::CancelRequest& request) {
  core_.on_cancel(get_monotonic_time(), job_rank, request.communicator_id, request.code, request.description);
}

void Agent::on_message(int /*job_rank*/, const job::FailureNotice& notice) {
  if (HostEpoch* const epoch = find_epoch(notice.epoch_id)) epoch->start_view_change(get_monotonic_time(), {});
}

void Agent::on_message(int job_rank, const job::CloseNotice& notice) {
  core_.on_close(get_monotonic_time(), job_rank, notice.communicator_id);
}

// Under a foreign launcher the hosts agree on no outcome.
void Agent::on_message(int job_rank, const job::CompletionNotice& notice) {
  if (is_foreign()) return server_.send_reply(job_rank, {notice.request_id});
  options_.on_job_declared_complete();
  requests_.add_declaration(get_monotonic_time(), {job_rank, notice.request_id});
}

void Agent::on_message(int job_rank, const job::OutputNotice& notice) {
  if (is_foreign()) return server_.send_reply(job_rank, {notice.request_id});
  requests_.add_output_report(get_monotonic_time(), {job_rank, notice.request_id}, notice.report, notice.timeout_ns);
}

void Agent::on_message(int job_rank, const job::DiskQuery& query) {
  disks_.add_query(get_monotonic_time(), {job_rank, query.request_id}, query.mount, query.timeout_ns);
}

void Agent::on_message(int /*job_rank*/, const job::RelocationNotice& notice) {
  if (!is_foreign()) core_.record_relocation(get_monotonic_time(), notice.relocation);
}

void Agent::on_disconnect(int job_rank, pid_t process) {
  const protocol::HostedCommunicator& job = core_.get_job();
  const bool has_closed = job.has_closed(job_rank);
  std::string description = has_closed ? "has closed its communicator" : "exited without closing its communicator";
  // The kernel sets the exit status before it closes the sockets. It is lost once another parent has reaped the
  // process.
  const std::optional<ProcessExit> exit = has_closed ? std::nullopt : find_failed_exit(process);
  if (!is_foreign()) {
    if (has_closed) return;
    disconnected_ranks_[job_rank] = {get_monotonic_time() + kExitStatusDelayNs, exit ? exit->description : description,
                                     job.is_open(job_rank)};
    return;
  }
  if (exit) description += fmt::format(" (it {})", exit->description);
  core_.on_rank_lost(get_monotonic_time(), job_rank, description);
  core_.get_job().record_termination(
      {fmt::format("rank {} {}", job_rank, description), has_closed ? EXIT_SUCCESS : EXIT_FAILURE});
}

std::optional<std::vector<int>> Agent::take_rank_change() {
  std::optional<std::vector<int>> ranks = core_.take_rank_change();
  if (ranks) resources_.cores = assign_host_cores(get_allowed_cores(), static_cast<int>(ranks->size()));
  return ranks;
}

void Agent::forget_rank(int job_rank) {
  server_.disconnect(job_rank);
  requests_.forget_rank(job_rank);
  disks_.forget_rank(job_rank);
  disconnected_ranks_.erase(job_rank);
}

protocol::ConnectionState Agent::on_rank_exit(int job_rank, const std::string& description, bool is_failure) {
  server_.disconnect(job_rank);
  requests_.forget_rank(job_rank);
  disks_.forget_rank(job_rank);
  const auto node = disconnected_ranks_.extract(job_rank);
  protocol::HostedCommunicator& job = core_.get_job();
  const bool has_closed = job.has_closed(job_rank);
  const bool was_open = node ? node.mapped().was_open : job.is_open(job_rank);
  if (has_closed && is_failure) {
    job.start_view_change(get_monotonic_time(),
                          {StatusCode::kRankFailed, fmt::format("rank {} {}", job_rank, description), {job_rank}});
  }
  core_.on_rank_lost(get_monotonic_time(), job_rank, description);
  if (has_closed) return protocol::ConnectionState::kClosed;
  return was_open ? protocol::ConnectionState::kOpen : protocol::ConnectionState::kUnconnected;
}

bool Agent::is_blocking_recovery(int job_rank) const {
  return core_.get_job().get_formation().is_any_host_waiting() && core_.get_job().is_attached(job_rank);
}

bool Agent::is_supervised() const {
  const auto* const resources = static_cast<const EpochResources*>(core_.get_job().get_epoch());
  return resources != nullptr && resources->get_epoch()->is_supervised();
}

bool Agent::have_foreign_ranks_exited() const {
  // A rank that connects late must still learn of an earlier one's exit.
  const bool is_rank_expected =
      !foreign_processes_.empty() && std::ssize(foreign_processes_) < options_.local_rank_count;
  return !is_rank_expected && !server_.has_connections() && std::ranges::all_of(foreign_processes_, has_process_exited);
}

bool Agent::is_done() const { return core_.get_job().is_disposable(get_monotonic_time()); }

EpochReceiver* Agent::find_receiver(std::uint64_t epoch_id) const {
  // The overlays come first: they get most datagrams, and find_epoch visits every communicator.
  EpochReceiver* const overlay = resources_.overlays.find_receiver(epoch_id);
  return overlay != nullptr ? overlay : find_epoch(epoch_id);
}

HostEpoch* Agent::find_epoch(std::uint64_t epoch_id) const {
  const auto* const resources = static_cast<const EpochResources*>(core_.find_epoch(epoch_id));
  return resources == nullptr ? nullptr : resources->get_epoch();
}

std::unique_ptr<protocol::EpochDriver> Agent::create_epoch_driver(std::uint64_t communicator_id, int rank_count) {
  return std::make_unique<EpochResources>(resources_, communicator_id == 0, rank_count);
}

void Agent::refuse_attachment(int job_rank, std::uint64_t request_id, const Status& failure) {
  server_.send_reply(job_rank, {.request_id = request_id,
                                .code = failure.code(),
                                .message = failure.message(),
                                .failure_cause = failure.cause()});
}

void Agent::report_event(std::uint64_t identifier, const std::string& message) {
  if (options_.report_failure) options_.report_failure(identifier, message);
}

std::optional<protocol::NetworkProblem> Agent::find_network_problem() const {
  if (options_.network.is_rendezvous_port_taken && !socket_.is_rejected() && get_membership() == nullptr) {
    return protocol::NetworkProblem{
        fmt::format("the UDP port of --rendezvous {} is in use by another program", options_.job.rendezvous), true};
  }
  std::optional<std::string> mismatch = socket_.describe_mismatch();
  if (!mismatch) return std::nullopt;
  return protocol::NetworkProblem{std::move(*mismatch), socket_.is_rejected()};
}

}  // namespace rankscan::agent
