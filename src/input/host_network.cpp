#include "input/host_network.hpp"

#include <algorithm>
#include <array>
#include <thread>

#include "context/lane.hpp"
#include "input/drain_check.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "system/hidden_directories.hpp"

namespace rankscan::input {
namespace {

// A leader's inspections of its directories. One that fails has no copy, because the job can read those of other hosts.
class Inspections {
 public:
  explicit Inspections(bool has_recomputation_request) : has_recomputation_request_(has_recomputation_request) {}

  void start_inspection(const std::shared_ptr<DataSetState>& set, const HostLayout& layout,
                        const ServerAddress& server) {
    const detail::HostResources& resources = layout.own_host.resources;
    entries_.push_back({set, &set->get_worker(resources), set->start_inspection(resources, set->get_record()), server});
  }

  std::optional<std::vector<CopyReport>> poll_reports() {
    while (reports_.size() < entries_.size()) {
      Entry& entry = entries_[reports_.size()];
      try {
        auto report = poll_job(*entry.worker, entry.result);
        if (!report) return std::nullopt;
        reports_.push_back(std::move(*report));
      } catch (const std::exception& error) {
        entry.set->get_files()->warn_of_fault(error.what());
        entry.set->get_files()->clear_catalog();
        reports_.push_back({entry.set->get_options().set_id});
      }
      reports_.back().server = entry.server;
      if (entry.set->get_options().is_recomputable || (has_recomputation_request_ && entry.set->recompute_cells)) {
        reports_.back().recomputable_partition_count = entry.set->get_record()->definition.partition_count;
      }
    }
    return reports_;
  }

 private:
  struct Entry {
    std::shared_ptr<DataSetState> set;
    const DirectoryWorker* worker = nullptr;
    std::future<CopyReport> result;
    ServerAddress server;
  };

  bool has_recomputation_request_;
  std::vector<Entry> entries_;
  std::vector<CopyReport> reports_;
};

std::vector<HostCopies> select_copies(std::span<const std::vector<CopyReport>> reports, std::uint64_t set_id) {
  std::vector<HostCopies> copies;
  for (const std::vector<CopyReport>& host_reports : reports) {
    const auto report = std::ranges::find(host_reports, set_id, &CopyReport::set_id);
    copies.push_back(report == host_reports.end() ? HostCopies() : report->get_copies());
  }
  return copies;
}

// The fewest hosts that have all of any one partition.
std::uint16_t count_min_copies(const DataSetState& set, const SetRecord& record) {
  const std::shared_ptr<const SetPlacement> placement = set.get_remote()->get_placement();
  if (!placement) return 0;
  const std::uint64_t partition_count = record.definition.partition_count;
  std::map<std::uint64_t, int> differences{{0, 0}};  // By partition: its copy count minus that of the previous one.
  for (const HostCopies& host : placement->copies) {
    for (const PartitionRange range : host.complete.get_ranges()) {
      ++differences[range.begin];
      --differences[range.end];
    }
  }
  int copy_count = 0;
  int min_count = UINT16_MAX;
  for (const auto& [partition, difference] : differences) {
    if (partition < partition_count) min_count = std::min(min_count, copy_count += difference);
  }
  return static_cast<std::uint16_t>(min_count);
}

// A recomputation can take as long as the set's own stages, and can wait for a host without ranks. So a request of the
// job ends it, and is returned.
JobRequest recompute_sets(Communicator& communicator, HostNetwork& network) try {
  HostRounds rounds(communicator, network.get_client(), {});
  network.synchronize(rounds);
  return JobRequest::kNone;
} catch (const DrainRequest& request) {
  if (request.terms.may_release) return JobRequest::kDrain;
  answer_drain(communicator, request.terms);
  throw RecoveryRequest(request.what());
} catch (const AgreedError& error) {
  if (error.status().code() != StatusCode::kInterrupted) throw;
  return JobRequest::kStop;
}

}  // namespace

struct HostNetwork::RunResult {
  std::vector<std::byte> bytes;
  std::vector<SharedPlacement> placements;

  static auto get_fields(auto& self) { return std::tie(self.bytes, self.placements); }
};

void HostNetwork::add_set(const std::shared_ptr<DataSetState>& set) {
  sets_.push_back(set);
  apply_received_placement(*set);
  if (set->get_options().is_durable) {
    remember_set(*set, set->get_record());
    process_history_->add_origin(set->get_origin_id());
  }
  if (!set_signal_) set_signal_.emplace(reporter_, LoopSignal::kHasDataSets);
  if (election_.layout && election_.layout->is_leader) publish_copies(record_copies(list_sets()));
}

void HostNetwork::set_communicator(const detail::LoopState& state) {
  if (reporter_ == state.reporter) return;
  reporter_ = state.reporter;
  set_registry_ = state.set_registry;
  is_subgroup_ = state.is_subgroup;
  if (!std::exchange(process_history_, state.history->process_history)) set_history_->share_removals(process_history_);
  if (set_signal_) set_signal_.emplace(reporter_, LoopSignal::kHasDataSets);
}

bool HostNetwork::has_known_sets() {
  return !list_sets().empty() || !durable_sets_.get_entries().empty() ||
         (!is_subgroup_ && set_registry_ && set_registry_->summarize_sets().has_sets);
}

std::vector<std::shared_ptr<DataSetState>> HostNetwork::open_known_sets() {
  std::vector<std::shared_ptr<DataSetState>> sets = list_sets();
  for (const auto& [set_id, durable_set] : durable_sets_.get_entries()) {
    if (durable_set.options.directories.empty()) continue;
    if (std::ranges::any_of(sets, [id = set_id](const auto& set) { return set->get_options().set_id == id; })) continue;
    sets.push_back(std::make_shared<DataSetState>(durable_set.options, shared_from_this()));
    sets.back()->set_record(durable_set.record, /*has_handle=*/false);
  }
  return sets;
}

std::vector<std::shared_ptr<DataSetState>> HostNetwork::list_sets() {
  std::vector<std::shared_ptr<DataSetState>> sets;
  for (const std::weak_ptr<DataSetState>& weak_set : sets_) {
    std::shared_ptr<DataSetState> set = weak_set.lock();
    if (set && !set->is_removed()) sets.push_back(std::move(set));
  }
  sets_.assign(sets.begin(), sets.end());
  durable_sets_.forget_removed_sets();
  return sets;
}

std::vector<std::uint64_t> HostNetwork::list_origin_ids() {
  std::vector<std::uint64_t> origin_ids;
  for (const std::shared_ptr<DataSetState>& set : list_sets()) origin_ids.push_back(set->get_origin_id());
  return origin_ids;
}

ServerAddress HostNetwork::serve_set(DataSetState& set, const HostLayout& layout) {
  // The stage of `set` may replace or remove the files of that directory.
  for (const std::shared_ptr<DataSetState>& closed_set : closed_sets_) {
    if (closed_set->get_files()->get_path() == set.get_files()->get_path())
      closed_set->get_remote()->outdate_placement();
  }
  if (layout.leaders.size() == 1) return {};
  server_->add_set(set.get_options().set_id, set.get_files());
  set.keep_server(server_);
  return server_->get_address();
}

void HostNetwork::set_placement(DataSetState& set, std::shared_ptr<const HostLayout> layout,
                                std::vector<HostCopies> copies, std::uint64_t partition_count) {
  set.get_remote()->set_placement(std::move(layout), std::move(copies), partition_count);
  placed_sets_[set.get_options().set_id] = {set.get_remote(), partition_count};
}

std::vector<HostNetwork::SharedPlacement> HostNetwork::list_new_placements() const {
  std::vector<SharedPlacement> placements;
  for (const auto& [set_id, entry] : placed_sets_) {
    const std::shared_ptr<RemoteCopies> remote = entry.first.lock();
    if (!remote) continue;
    SharedPlacement& shared = placements.emplace_back(SharedPlacement{entry.second});
    for (const HostCopies& host : remote->get_placement()->copies) {
      shared.copies.push_back({set_id, host.server, list_ranges(host.held), list_ranges(host.complete)});
      shared.copies.back().directory = host.directory;
    }
  }
  return placements;
}

void HostNetwork::apply_received_placement(DataSetState& set) {
  for (const SharedPlacement& placement : received_placements_) {
    if (placement.copies.at(0).set_id != set.get_options().set_id) continue;
    std::vector<HostCopies> copies;
    copies.reserve(placement.copies.size());
    for (const CopyReport& report : placement.copies) copies.push_back(report.get_copies());
    set.get_remote()->set_placement(election_.layout, std::move(copies), placement.partition_count);
    if (election_.layout->is_deputy) set.start_claim_lock(election_.layout->own_host.resources);
  }
}

void HostNetwork::hold_election(HostRounds& rounds) {
  const std::shared_ptr<const HostLayout>& previous = election_.layout;
  const Candidacy own{process_id_, previous && previous->is_leader, previous && previous->is_deputy, has_known_sets()};
  election_ = elect_leaders(rounds, own, [&] {
    if (!server_) server_ = std::make_shared<CopyServer>(detail::Lane(rounds.get_communicator()).describe_host());
    const std::size_t connection_count = reserve_connections(rounds.get_communicator().get_host_count());
    server_->set_max_connection_count(connection_count);
    client_->set_max_idle_stream_count(connection_count);
    return server_->get_address();
  });
  if (!is_subgroup_) set_disk_failed(election_.layout->has_failed_disk());
  keepalive_sender_.reset();
  if (election_.layout->is_leader) keepalive_sender_.emplace(election_.layout, client_);
}

void HostNetwork::begin_epoch(HostRounds& rounds) {
  const std::uint64_t epoch_id = detail::Lane(rounds.get_communicator()).describe_host().epoch_id;
  if (election_.layout && election_.layout->own_host.epoch_id == epoch_id) return;
  const std::uint64_t host_set_id = detail::get_loop_state(rounds.get_communicator()).host_set_id;
  if (std::exchange(host_set_id_, host_set_id) != host_set_id) handed_over_host_count_ = 0;
  received_placements_.clear();
  closed_sets_.clear();
  closed_set_worker_.reset();
  std::array has_request{0};
  for (const std::shared_ptr<DataSetState>& set : list_sets()) {
    set->get_remote()->outdate_placement();
    if (set->get_remote()->take_recomputation_request()) has_request[0] = 1;
  }
  hold_election(rounds);
  if (election_.has_sets)
    rounds.get_communicator().all_reduce(has_request, has_request, make_max_operator<int>()).throw_if_failed();
  has_recomputation_request_ = has_request[0] != 0;
  run_count_ = round_count_ = 0;
  are_sets_located_ = false;
}

std::vector<std::byte> HostNetwork::run_function(HostRounds& rounds, const LeaderFunction& function,
                                                 const BackupHandler& on_backup) {
  const std::shared_ptr<const HostLayout> layout = election_.layout;
  rounds.set_leader(layout->is_leader);
  rounds.get_needs().set_handed_over_host_count(handed_over_host_count_);
  needs_location_ = !are_sets_located_;
  placed_sets_.clear();
  received_placements_.clear();
  const std::uint64_t run_id = layout->own_host.epoch_id + run_count_++;
  FollowerChannel channel(detail::Lane(rounds.get_communicator()).get_host_memory(), round_count_);
  const auto group = layout->is_leader ? std::make_shared<LeaderGroup>(layout, client_, run_id) : nullptr;
  if (group && server_) server_->set_group(run_id, group);
  const auto run_and_encode = [&] {
    std::vector<std::byte> bytes = function({*this, rounds, *group, channel, layout});
    return encode_fields(RunResult{std::move(bytes), list_new_placements()});
  };
  auto result =
      decode_message<RunResult>(run_leader_function(rounds, channel, *layout, group.get(), run_and_encode, on_backup));
  if (!layout->is_leader) {
    received_placements_ = std::move(result.placements);
    for (const std::shared_ptr<DataSetState>& set : list_sets()) apply_received_placement(*set);
  }
  return std::move(result.bytes);
}

std::vector<std::byte> HostNetwork::run_leaders(HostRounds& rounds, const LeaderFunction& function,
                                                const BackupHandler& on_backup) {
  begin_epoch(rounds);
  std::vector<std::byte> bytes = run_function(rounds, function, on_backup);
  are_sets_located_ = true;
  return bytes;
}

bool HostNetwork::has_recomputation_request(HostRounds& rounds) {
  begin_epoch(rounds);
  return has_recomputation_request_ && !are_sets_located_;
}

void HostNetwork::synchronize(HostRounds& rounds) {
  begin_epoch(rounds);
  rounds.set_leader(election_.layout->is_leader);
  if (are_sets_located_ || !election_.has_sets) return;
  run_leaders(rounds, [this](const LeaderContext& context) {
    locate_sets(context);
    return std::vector<std::byte>();
  });
}

std::vector<std::uint64_t> HostNetwork::locate_copies(const LeaderContext& context,
                                                      std::span<const std::shared_ptr<DataSetState>> sets) {
  Inspections inspections(has_recomputation_request_);
  for (const std::shared_ptr<DataSetState>& set : sets) {
    set->get_remote()->outdate_placement();
    inspections.start_inspection(set, *context.layout, serve_set(*set, *context.layout));
  }
  const auto reports =
      context.group.gather_reports<std::vector<CopyReport>>([&] { return inspections.poll_reports(); });
  for (const std::shared_ptr<DataSetState>& set : sets) {
    set_placement(*set, context.layout, select_copies(reports, set->get_options().set_id),
                  set->get_record()->definition.partition_count);
  }
  std::vector<std::uint64_t> incomplete_ids;
  for (const CopyReport& report : reports.front()) {
    PartitionSet complete;
    for (const HostCopies& host : select_copies(reports, report.set_id)) complete.insert(host.complete);
    if (!complete.contains({0, report.recomputable_partition_count})) incomplete_ids.push_back(report.set_id);
  }
  return incomplete_ids;
}

void HostNetwork::recompute_set(const LeaderContext& context, std::uint64_t set_id) {
  const std::vector<std::shared_ptr<DataSetState>> sets = list_sets();
  const auto set = std::find_if(sets.rbegin(), sets.rend(), [&](const std::shared_ptr<DataSetState>& other) {
    return other->get_options().set_id == set_id && other->recompute_cells;
  });
  if (context.group.is_true_anywhere(set == sets.rend())) return;
  // The request outlasts a recovery that interrupts it, such as the one that recalls a host for a task's file.
  (*set)->get_remote()->request_recomputation();
  (*set)->recompute_cells(context);
  (*set)->get_remote()->take_recomputation_request();
  // LeaderOptions::recompute_data_set has written the files through another handle.
  if (!(*set)->get_options().is_recomputable) locate_copies(context, {&*set, 1});
}

void HostNetwork::locate_sets(const LeaderContext& context) {
  if (!std::exchange(needs_location_, false)) return;
  if (election_.has_sets && !is_subgroup_) share_registered_sets(context);
  const std::vector<std::shared_ptr<DataSetState>> open_sets = list_sets();
  const std::vector<std::shared_ptr<DataSetState>> sets = open_known_sets();
  for (const std::uint64_t set_id : locate_copies(context, sets)) recompute_set(context, set_id);
  const std::uint16_t min_count = record_copies(sets);
  if (election_.has_sets) share_sets(context);
  if (set_signal_ || has_known_sets()) publish_copies(min_count);
  for (const std::shared_ptr<DataSetState>& set : list_sets()) set->start_restoration(set->get_record()->copy_count);
  restore_closed_sets(context, std::span(sets).subspan(open_sets.size()));
}

// One at a time, because a job may have more sets than the host has threads or descriptors.
void HostNetwork::restore_closed_sets(const LeaderContext& context,
                                      std::span<const std::shared_ptr<DataSetState>> sets) {
  const auto reserved_bytes = std::make_shared<std::atomic<std::uint64_t>>(0);
  for (const std::shared_ptr<DataSetState>& set : sets) {
    if (!durable_sets_.get_entries().contains(set->get_options().set_id)) continue;
    closed_sets_.push_back(set);
    set->release_worker();
    std::optional<CopyRestoration> restoration =
        set->plan_restoration(set->get_record()->copy_count, /*skips_hosts_without_set=*/true);
    if (!restoration) continue;
    restoration->reserved_bytes = reserved_bytes;
    if (!closed_set_worker_)
      closed_set_worker_.emplace(set->get_files()->get_path(), set->get_options().io_timeout,
                                 context.layout->own_host.resources);
    closed_set_worker_->submit_job(
        [restore = std::move(*restoration), process = process_history_](const storage::Directory& /*first*/) {
          // A subgroup may have removed the set meanwhile.
          const std::string path = restore.files->get_path();
          return !process->find_removal(path, restore.record->origin_id).value_or(false) &&
                 restore(storage::Directory(storage::get_kernel_file_system(), path));
        });
  }
}

void HostNetwork::register_set(const LeaderContext& context, const DataSetState& set, const SetRecord& record) const {
  if (!set_registry_ || !set.get_options().is_durable) return;
  set_registry_->add_set(
      set.get_options().set_id,
      make_registered_set(set.get_options(), record, !context.layout->is_subgroup, count_min_copies(set, record)));
  set_registry_->remove_sets([&](std::uint64_t /*set_id*/, const RegisteredSet& other) {
    return other.directory == set.get_files()->get_path() &&
           std::ranges::count(record.replaced_origin_ids, other.origin_id) != 0;
  });
}

bool HostNetwork::may_have_missed_replacement(std::uint64_t origin_id) const {
  if (!set_registry_ || !set_registry_->have_ranks_moved() || process_history_->has_seen_calls_since(origin_id))
    return false;
  // A host that has never had the set sees it in a shared directory.
  return std::ranges::any_of(set_registry_->list_sets(), [origin_id](const auto& entry) {
    return entry.second.origin_id == origin_id && !entry.second.directory.empty();
  });
}

void HostNetwork::share_sets(const LeaderContext& context) {
  durable_sets_.share_sets(context, host_set_id_, context.layout->is_subgroup ? nullptr : set_registry_.get());
  if (!set_signal_ && has_known_sets()) set_signal_.emplace(reporter_, LoopSignal::kHasDataSets);
}

int HostNetwork::count_draining_hosts(HostRounds& rounds) {
  begin_epoch(rounds);
  hold_election(rounds);
  return static_cast<int>(std::ranges::count(election_.layout->leaders, true, &HostLeader::is_draining));
}

std::uint16_t HostNetwork::record_copies(std::span<const std::shared_ptr<DataSetState>> located_sets) {
  std::uint16_t min_count = UINT16_MAX;
  for (const std::shared_ptr<DataSetState>& set : located_sets) {
    const std::uint16_t copy_count = count_min_copies(*set, *set->get_record());
    min_count = std::min(min_count, copy_count);
    durable_sets_.record_copies(*set, {host_set_id_, copy_count});
  }
  return min_count;
}

void HostNetwork::publish_copies(std::uint16_t min_count) {
  for (const auto& [set_id, set] : durable_sets_.get_entries()) {
    min_count = set.copies.host_set_id == host_set_id_ ? std::min(min_count, set.copies.min_copy_count) : 0;
  }
  reporter_->publish_copies({host_set_id_, min_count});
}

std::shared_ptr<HostNetwork> get_host_network(Communicator& communicator) {
  std::shared_ptr<void>& network = detail::get_loop_state(communicator).history->host_network;
  if (!network) network = std::make_shared<HostNetwork>();
  std::shared_ptr<HostNetwork> host_network = std::static_pointer_cast<HostNetwork>(network);
  host_network->set_communicator(detail::get_loop_state(communicator));
  return host_network;
}

// In the first epoch each set's own stage has located it. A program without sets needs no leaders or servers.
void locate_sets_after_recovery(Communicator& communicator) {
  if (communicator.get_recovery_count() == 0) return;
  const std::shared_ptr<HostNetwork> network = get_host_network(communicator);
  std::array has_sets{network->has_known_sets() ? 1 : 0};
  communicator.all_reduce(has_sets, has_sets, make_max_operator<int>()).throw_if_failed();
  if (has_sets[0] == 0) return;
  HostRounds rounds(communicator, network->get_client(), {.throws_on_request = false});
  network->synchronize(rounds);
}

JobRequest synchronize_data_sets(Communicator& communicator) {
  const std::shared_ptr<HostNetwork> network = get_host_network(communicator);
  HostRounds rounds(communicator, network->get_client(), {.throws_on_request = false});
  if (network->has_recomputation_request(rounds)) {
    if (const JobRequest request = recompute_sets(communicator, *network); request != JobRequest::kNone) return request;
  }
  network->synchronize(rounds);
  if (communicator.get_recovery_count() == 0) return JobRequest::kNone;
  while (true) {
    rounds.run_round();
    if (!rounds.is_waiting()) return JobRequest::kNone;
    if (rounds.get_request() != JobRequest::kNone) return rounds.get_request();
    std::this_thread::sleep_for(rounds.get_interval() / 4);
  }
}

}  // namespace rankscan::input
