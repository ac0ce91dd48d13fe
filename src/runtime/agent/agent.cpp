#include "runtime/agent/agent.hpp"

#include <fmt/format.h>
#include <poll.h>

#include <set>

#include "runtime/agent/process_info.hpp"
#include "transport/keys.hpp"
#include "transport/timespec.hpp"

namespace rankscan::runtime {
namespace {

using protocol::kNever;
using protocol::Nanoseconds;
using transport::get_monotonic_time;

// The kernel closes a process's sockets before it reports the exit. A wrapper script may report it much later.
constexpr Nanoseconds kExitStatusDelayNs = 20'000'000;
constexpr Nanoseconds kClusterStartTimeoutNs = 20 * transport::kNanosecondsPerSecond;

protocol::JobSettings resolve_settings(const AgentOptions& options, const Hello& hello) {
  const LaunchOptions& job = options.job;
  protocol::JobSettings settings{job.rank_count, options.host_count, job.plan.settings, job.plan.is_flat,
                                 job.timeout_ns};
  if (job.timeout_ns == 0) settings.timeout_ns = hello.timeout_ns.value_or(kDefaultTimeoutNs);
  if (!job.has_agreement && hello.agreement) settings.plan.agreement = *hello.agreement;
  if (settings.plan.parenthesisation == Parenthesisation::kAuto)
    settings.plan.parenthesisation = hello.parenthesisation;
  return settings;
}

}  // namespace

Agent::Agent(AgentOptions options)
    : options_(std::move(options)),
      incarnation_(transport::generate_random_id() | 1U),
      server_(std::move(options_.listener),
              {options_.is_rank_process,
               [this](int job_rank, const RankMessage& message) {
                 std::visit([&](const auto& body) { on_message(job_rank, body); }, message);
               },
               [this](int job_rank, pid_t process) { on_disconnect(job_rank, process); }}),
      socket_(options_, {[this](std::uint64_t epoch_id) { return find_epoch(epoch_id); },
                         [this](const auto& source, const auto& message) { on_formation_message(source, message); }}),
      context_{.options = options_, .server = server_, .socket = socket_} {
  const LaunchOptions& job = options_.job;
  const bool is_virtual = job.virtual_node_count > 0;
  context_.cores =
      assign_cores(get_allowed_cores(), {.machine_rank_count = is_virtual ? job.rank_count : options_.local_rank_count,
                                         .host_count = is_virtual ? job.virtual_node_count : 1,
                                         .host = is_virtual ? options_.host_id : 0,
                                         .cores_per_host = job.core_count,
                                         .may_pin = !job.is_pinning_disabled});

  protocol::FormationOptions formation = make_formation_options();
  formation.rank_count = job.rank_count;
  formation.host_count = options_.host_count;
  formation.estimated_host_count = job.rank_count / std::max(options_.local_rank_count, 1);
  formation.contacts = options_.network.contacts;
  // On one machine fixed costs apply, so that `rankscan plan` predicts the plans.
  if (!options_.network.spans_machines && job.link.delay_ns == 0) {
    formation.costs = context_.cores.is_oversubscribed ? plan::CostParameters{} : plan::kLoopbackCosts;
  }
  communicators_[0] = std::make_unique<HostedCommunicator>(context_, std::move(formation), options_.local_rank_count);
  for (const int job_rank : options_.local_ranks) get_job_communicator().add_member(job_rank, job_rank);
}

protocol::FormationOptions Agent::make_formation_options() const {
  protocol::FormationOptions formation{
      .self = {options_.host_id, incarnation_, transport::get_bound_address(options_.network.socket.get())},
      .generate_epoch_id = transport::generate_random_id,
      .get_max_payload_bytes = get_max_payload_bytes};
  formation.retransmission_interval_ns += 2 * (options_.job.link.delay_ns + options_.job.link.jitter_ns);
  if (options_.network.spans_machines) formation.start_timeout_ns = kClusterStartTimeoutNs;
  return formation;
}

void Agent::run_once(Nanoseconds deadline, int wake_descriptor) {
  deadline = std::min(deadline, socket_.get_next_deadline());
  for (const auto& [id, communicator] : communicators_)
    deadline = std::min(deadline, communicator->get_next_deadline());
  for (const auto& [job_rank, rank] : disconnected_ranks_) deadline = std::min(deadline, rank.report_time);
  const timespec timeout = transport::to_timespec(deadline - get_monotonic_time());
  std::array<pollfd, 3> sources = {
      {{server_.get_descriptor(), POLLIN}, {options_.network.socket.get(), POLLIN}, {wake_descriptor, POLLIN}}};
  ::ppoll(sources.data(), sources.size(), deadline == kNever ? nullptr : &timeout, nullptr);

  // Datagrams come first: an agent that resumes after a pause must see its peers' answers before its timers expire.
  socket_.receive();
  if (sources[0].revents != 0) server_.process_events();
  on_tick();
}

void Agent::on_tick() {
  const Nanoseconds now = get_monotonic_time();
  for (auto& [job_rank, rank] : disconnected_ranks_) {
    if (now < rank.report_time) continue;
    rank.report_time = kNever;
    fail_member(job_rank, rank.description);
  }
  for (const auto& [id, communicator] : communicators_) {
    if (id != 0) update_sub_communicator(now, *communicator);
    communicator->on_tick(now);
  }
  std::erase_if(communicators_,
                [now](const auto& entry) { return entry.first != 0 && entry.second->is_disposable(now); });

  const std::optional<std::string> mismatch = socket_.describe_mismatch();
  if (mismatch && !get_job_communicator().get_epoch() && !std::exchange(has_reported_mismatch_, true)) {
    print_diagnostic("warning: " + *mismatch);
  }
}

void Agent::update_sub_communicator(Nanoseconds now, HostedCommunicator& communicator) const {
  const HostedCommunicator& job = get_job_communicator();
  communicator.update_directory(job.get_formation().get_roster().value());
  // A restarted member knows nothing of a split in progress; it waits in connect() for the others to recover the job.
  if (const HostEpoch* const epoch = job.get_epoch()) {
    const std::optional<protocol::Decision>& decision = epoch->get_decision();
    if (decision && Status(decision->code, "").is_transient()) {
      communicator.abort_first_formation(now, decision->code, decision->message);
    }
  }
  const std::optional<protocol::Departure> departure = get_departure();
  if (departure && departure->exit_status != 0) communicator.record_departure(*departure);
  if (communicator.get_departure() && !communicator.has_open_members()) communicator.finish(now);
}

void Agent::on_formation_message(const protocol::Address& source, const protocol::FormationMessage& message) {
  HostedCommunicator* const receiver = find_communicator(message.communicator_id);
  if (receiver == nullptr) return;
  const Nanoseconds now = get_monotonic_time();
  receiver->get_formation().on_message(now, source, message);
  // The epoch must exist before the next datagram, which may belong to it.
  if (protocol::find_roster(message.body) != nullptr) receiver->on_tick(now);
  for (const int host_id : receiver->get_formation().take_replaced_hosts()) {
    for (const auto& [id, communicator] : communicators_) {
      if (message.communicator_id == 0 || communicator.get() == receiver) communicator->on_host_replaced(now, host_id);
    }
  }
}

void Agent::on_message(int job_rank, const Hello& hello) {
  if (const auto node = disconnected_ranks_.extract(job_rank)) fail_member(job_rank, node.mapped().description);
  if (is_foreign()) add_foreign_rank(job_rank);
  const protocol::JobSettings settings = resolve_settings(options_, hello);
  if (!context_.settings) context_.settings = settings;
  if (const auto difference = protocol::describe_difference(*context_.settings, "an earlier rank", settings,
                                                            fmt::format("rank {}", job_rank))) {
    record_departure({*difference, EXIT_FAILURE});
  }
}

// The host's cores are those of its ranks together. Ranks that their launcher has bound keep their binding.
void Agent::add_foreign_rank(int job_rank) {
  get_job_communicator().add_member(job_rank, job_rank);
  foreign_rank_cores_[job_rank] = get_allowed_cores(server_.get_process(job_rank).value_or(0));
  if (std::ssize(foreign_rank_cores_) != options_.local_rank_count) return;
  std::set<int> distinct_cores(context_.cores.cores.begin(), context_.cores.cores.end());
  for (const auto& [rank, cores] : foreign_rank_cores_) distinct_cores.insert(cores.begin(), cores.end());
  const std::vector<int> host_cores(distinct_cores.begin(), distinct_cores.end());
  const bool are_unbound =
      std::ranges::all_of(foreign_rank_cores_, [&](const auto& entry) { return entry.second == host_cores; });
  set_allowed_cores(host_cores);
  context_.cores = assign_cores(host_cores, {.machine_rank_count = options_.local_rank_count,
                                             .cores_per_host = options_.job.core_count,
                                             .may_pin = are_unbound && !options_.job.is_pinning_disabled});
}

void Agent::on_message(int job_rank, const AttachRequest& request) {
  HostedCommunicator* communicator = find_communicator(request.communicator_id);
  if (communicator == nullptr) communicator = create_sub_communicator(request);
  if (communicator == nullptr || !communicator->has_member(job_rank)) {
    server_.send_reply(job_rank, {request.request_id, StatusCode::kInvalidArgument,
                                  fmt::format("rank {} is not a member of the communicator", job_rank)});
    return;
  }
  communicator->on_attach(get_monotonic_time(), job_rank, request.request_id);
}

HostedCommunicator* Agent::create_sub_communicator(const AttachRequest& request) {
  const std::optional<protocol::Roster>& job_roster = get_job_communicator().get_formation().get_roster();
  if (!job_roster) return nullptr;
  std::set<int> host_ids;
  std::map<int, int> local_members;
  for (int rank = 0; rank < std::ssize(request.job_ranks); ++rank) {
    const int job_rank = request.job_ranks[rank];
    if (job_rank < 0 || job_rank >= options_.job.rank_count) return nullptr;
    const int host = job_roster->endpoints[plan::Topology{job_roster->endpoints}.find_endpoint(job_rank)].host;
    host_ids.insert(job_roster->hosts[host].host_id);
    if (job_roster->hosts[host].host_id == options_.host_id) local_members[job_rank] = rank;
  }
  if (local_members.empty()) return nullptr;

  protocol::FormationOptions formation = make_formation_options();
  formation.communicator_id = request.communicator_id;
  formation.rank_count = static_cast<int>(request.job_ranks.size());
  formation.estimated_host_count = static_cast<int>(host_ids.size());
  formation.root_host_id = *host_ids.begin();
  formation.costs = job_roster->costs;
  auto& communicator = communicators_[request.communicator_id];
  communicator = std::make_unique<HostedCommunicator>(context_, std::move(formation),
                                                      static_cast<int>(local_members.size()), std::move(host_ids));
  for (const auto& [job_rank, rank] : local_members) communicator->add_member(job_rank, rank);
  return communicator.get();
}

void Agent::on_message(int job_rank, const CancelRequest& request) {
  if (HostedCommunicator* const communicator = find_communicator(request.communicator_id)) {
    communicator->on_member_lost(get_monotonic_time(), job_rank, request.code, request.description);
  }
}

void Agent::on_message(int /*job_rank*/, const FailureNotice& notice) {
  if (HostEpoch* const epoch = find_epoch(notice.epoch_id)) epoch->start_view_change(get_monotonic_time(), {});
}

// A rank may connect again, so closing the job's communicator is not a departure; only the exit is.
void Agent::on_message(int job_rank, const CloseNotice& notice) {
  HostedCommunicator* const communicator = find_communicator(notice.communicator_id);
  if (communicator == nullptr || !communicator->has_member(job_rank)) return;
  communicator->on_close(get_monotonic_time(), job_rank);
  if (notice.communicator_id == 0) return;
  communicator->record_departure({fmt::format("rank {} of the job has closed the communicator", job_rank)});
}

void Agent::on_disconnect(int job_rank, pid_t process) {
  const HostedCommunicator& job = get_job_communicator();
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
  fail_member(job_rank, description);
  record_departure({fmt::format("rank {} {}", job_rank, description), has_closed ? EXIT_SUCCESS : EXIT_FAILURE});
  if (!server_.has_connections()) finish();
}

void Agent::fail_member(int job_rank, const std::string& description) {
  const Nanoseconds now = get_monotonic_time();
  for (const auto& [id, communicator] : communicators_) {
    communicator->on_member_lost(now, job_rank, StatusCode::kRankFailed, description);
  }
}

Agent::RankState Agent::on_rank_exit(int job_rank, const std::string& description, bool is_failure) {
  server_.disconnect(job_rank);
  const auto node = disconnected_ranks_.extract(job_rank);
  HostedCommunicator& job = get_job_communicator();
  const RankState state{node ? node.mapped().was_open : job.is_open(job_rank), job.has_closed(job_rank)};
  if (state.has_closed && is_failure) {
    job.start_view_change(get_monotonic_time(),
                          {StatusCode::kRankFailed, fmt::format("rank {} {}", job_rank, description), {job_rank}});
  }
  fail_member(job_rank, description);
  return state;
}

void Agent::record_departure(const protocol::Departure& departure) {
  get_job_communicator().record_departure(departure);
}

void Agent::finish() { get_job_communicator().finish(get_monotonic_time()); }

std::optional<protocol::Departure> Agent::get_departure() const { return get_job_communicator().get_departure(); }

bool Agent::is_view_change_pending() const {
  const HostEpoch* const epoch = get_job_communicator().get_epoch();
  return epoch != nullptr && epoch->is_frozen() && !epoch->get_decision();
}

bool Agent::is_job_running() const {
  const HostEpoch* const epoch = get_job_communicator().get_epoch();
  return epoch != nullptr && !epoch->is_frozen() && !get_departure();
}

bool Agent::is_blocking_recovery(int job_rank) const {
  return get_job_communicator().is_recovery_waiting() && get_job_communicator().is_attached(job_rank);
}

bool Agent::is_done() const { return get_job_communicator().is_disposable(get_monotonic_time()); }

HostedCommunicator* Agent::find_communicator(std::uint64_t communicator_id) const {
  const auto entry = communicators_.find(communicator_id);
  return entry == communicators_.end() ? nullptr : entry->second.get();
}

HostEpoch* Agent::find_epoch(std::uint64_t epoch_id) const {
  for (const auto& [id, communicator] : communicators_) {
    HostEpoch* const epoch = communicator->get_epoch();
    if (epoch != nullptr && epoch->get_config().settings.epoch_id == epoch_id) return epoch;
  }
  return nullptr;
}

}  // namespace rankscan::runtime
