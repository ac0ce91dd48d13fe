#include "input/host_network.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <thread>

#include "base/lane.hpp"
#include "base/loop_state.hpp"
#include "rankscan/builtin_operators.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

// A drain waits this long for copies other than the only ones. It leaves most of the default grace period.
constexpr Nanoseconds kMaxFurtherCopyTimeNs = 8'000'000'000;

// Of the first rank of each lane, and of each host's previous leader.
struct Candidate {
  std::uint64_t process_id = 0;
  int rank = 0;
  int host_id = 0;
  bool is_leader = false;
  bool is_draining = false;
  bool has_sets = false;

  static auto get_fields(auto& self) {
    return std::tie(self.process_id, self.rank, self.host_id, self.is_leader, self.is_draining, self.has_sets);
  }
};

// A leader's inspections of its directories. One that fails has no copy, because the job can read those of other hosts.
class Inspections {
 public:
  void start_inspection(const std::shared_ptr<DataSetState>& set, const HostLayout& layout,
                        const ServerAddress& server) {
    const detail::HostResources& resources = layout.own_host.resources;
    entries_.push_back({set, &set->get_worker(resources), set->start_inspection(resources, set->get_record()), server});
  }

  std::optional<std::vector<CopyReport>> poll_reports(std::chrono::nanoseconds timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    while (reports_.size() < entries_.size()) {
      Entry& entry = entries_[reports_.size()];
      try {
        auto report = poll_job(*entry.worker, entry.result, deadline - std::chrono::steady_clock::now());
        if (!report) return std::nullopt;
        reports_.push_back(std::move(*report));
      } catch (const std::exception& error) {
        entry.set->get_files()->warn_of_fault(error.what());
        entry.set->get_files()->clear_catalog();
        reports_.push_back({entry.set->get_options().set_id});
      }
      reports_.back().server = entry.server;
      if (entry.set->get_options().is_recomputable) {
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

// The partitions that are complete on a draining host, and on no other host.
PartitionSet find_draining_partitions(const SetPlacement& placement) {
  PartitionSet draining;
  PartitionSet remaining;
  for (std::size_t host = 0; host < placement.copies.size(); ++host) {
    (placement.layout->leaders[host].is_draining ? draining : remaining).insert(placement.copies[host].complete);
  }
  return subtract_partitions(draining, remaining);
}

}  // namespace

void HostNetwork::add_set(const std::shared_ptr<DataSetState>& set) { sets_.push_back(set); }

std::vector<std::shared_ptr<DataSetState>> HostNetwork::list_sets() {
  std::vector<std::shared_ptr<DataSetState>> sets;
  for (const std::weak_ptr<DataSetState>& weak_set : sets_) {
    std::shared_ptr<DataSetState> set = weak_set.lock();
    if (set && !set->is_removed()) sets.push_back(std::move(set));
  }
  sets_.assign(sets.begin(), sets.end());
  return sets;
}

std::vector<std::uint64_t> HostNetwork::list_keys() {
  std::vector<std::uint64_t> keys;
  for (const std::shared_ptr<DataSetState>& set : list_sets()) keys.push_back(set->get_options().key);
  return keys;
}

ServerAddress HostNetwork::serve_set(DataSetState& set, const HostLayout& layout) {
  if (layout.leaders.size() == 1) return {};
  std::shared_ptr<CopyServer> server = server_.lock();
  if (!server) server_ = server = std::make_shared<CopyServer>(layout.own_host);
  server->add_set(set.get_options().set_id, set.get_files());
  set.keep_server(server);
  return server->get_address();
}

HostNetwork::Election HostNetwork::elect_leaders(HostRounds& rounds) {
  Communicator& communicator = rounds.get_communicator();
  const detail::Lane lane(communicator);
  HostLayout layout{.leaders = std::vector<HostLeader>(communicator.get_host_count()),
                    .rank_count = communicator.size(),
                    .own_index = static_cast<std::size_t>(communicator.get_host_index()),
                    .own_host = lane.describe_host()};
  const Candidate own{
      process_id_, communicator.rank(),         detail::get_loop_state(communicator).storage_host.host_id,
      is_leader_,  layout.own_host.is_draining, !list_sets().empty()};
  rounds.set_leader(false);  // So that the candidates arrive in rank order.
  std::vector<int> priorities(layout.leaders.size());
  bool has_sets = false;
  for (const HostRounds::Message& message :
       rounds.exchange_messages(lane.is_leader() || is_leader_ ? encode_fields(own) : std::vector<std::byte>())) {
    const auto candidate = HostRounds::decode_message<Candidate>(message.bytes);
    has_sets = has_sets || candidate.has_sets;
    if (layout.rank_runs.empty() || layout.rank_runs.back().host_index != message.host_index) {
      layout.rank_runs.push_back({candidate.rank, message.host_index});
    }
    if (const int priority = candidate.is_leader ? 2 : 1; priority > priorities.at(message.host_index)) {
      priorities[message.host_index] = priority;
      layout.leaders[message.host_index] = {candidate.process_id, candidate.rank, candidate.host_id,
                                            candidate.is_draining};
    }
  }
  is_leader_ = layout.is_leader = layout.leaders[layout.own_index].rank == communicator.rank();
  rounds.set_leader(is_leader_);
  return {std::make_shared<const HostLayout>(std::move(layout)), has_sets};
}

std::vector<std::uint64_t> HostNetwork::locate_copies(HostRounds& rounds,
                                                      const std::shared_ptr<const HostLayout>& layout) {
  const std::vector<std::shared_ptr<DataSetState>> sets = list_sets();
  Inspections inspections;
  for (const std::shared_ptr<DataSetState>& set : sets) {
    set->get_remote()->outdate_placement();
    if (is_leader_) inspections.start_inspection(set, *layout, serve_set(*set, *layout));
  }
  std::function<std::optional<std::vector<CopyReport>>()> poll;
  if (is_leader_) poll = [&] { return inspections.poll_reports(rounds.get_interval()); };
  const std::vector<std::vector<CopyReport>> reports = rounds.gather_reports(poll);
  for (const std::shared_ptr<DataSetState>& set : sets) {
    set->get_remote()->set_placement(layout, select_copies(reports, set->get_options().set_id),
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

void HostNetwork::recompute_set(HostRounds& rounds, const std::shared_ptr<const HostLayout>& layout,
                                std::uint64_t set_id) {
  const std::vector<std::shared_ptr<DataSetState>> sets = list_sets();
  const auto set = std::find_if(sets.rbegin(), sets.rend(), [&](const std::shared_ptr<DataSetState>& other) {
    return other->get_options().set_id == set_id && other->recompute_cells;
  });
  std::array<std::uint64_t, 1> has_handle{set != sets.rend() ? 1U : 0U};
  rounds.get_communicator().all_reduce(has_handle, has_handle, make_min_operator<std::uint64_t>()).throw_if_failed();
  if (has_handle[0] != 0) (*set)->recompute_cells(rounds, layout);
}

std::shared_ptr<const HostLayout> HostNetwork::synchronize(HostRounds& rounds) {
  rounds.set_leader(is_leader_);
  const detail::HostDescription host = detail::Lane(rounds.get_communicator()).describe_host();
  if (layout_ && layout_->own_host.epoch_id == host.epoch_id) return layout_;
  drain_signal_.reset();
  const auto [layout, has_sets] = elect_leaders(rounds);
  if (has_sets) {
    for (const std::uint64_t set_id : locate_copies(rounds, layout)) recompute_set(rounds, layout, set_id);
    for (const std::shared_ptr<DataSetState>& set : list_sets()) {
      if (is_leader_) set->start_restoration(set->get_record()->copy_count);
    }
  }
  return layout_ = layout;
}

void HostNetwork::copy_from_draining_hosts(HostRounds& rounds) {
  const auto [layout, has_sets] = elect_leaders(rounds);
  if (!has_sets || std::ranges::none_of(layout->leaders, &HostLeader::is_draining)) return;
  const auto needs_draining_hosts = [&, &layout = layout] {
    std::ignore = locate_copies(rounds, layout);
    return std::ranges::any_of(list_sets(), [](const std::shared_ptr<DataSetState>& set) {
      return !find_draining_partitions(*set->get_remote()->get_placement()).get_ranges().empty();
    });
  };
  if (needs_draining_hosts()) {
    // Raised before the transfer, because the drain's time limit or a failure can end the epoch during it.
    drain_signal_.emplace(detail::get_loop_state(rounds.get_communicator()).reporter, LoopSignal::kNeedsDrainingHosts);
    restore_copies(rounds, 1, kNever);
    if (needs_draining_hosts()) {
      if (is_leader_) print_diagnostic("warning: the job stops, because only draining hosts have some partitions");
      return;
    }
    drain_signal_.reset();
  }
  restore_copies(rounds, SIZE_MAX, get_monotonic_time() + kMaxFurtherCopyTimeNs);
}

void HostNetwork::restore_copies(HostRounds& rounds, std::size_t max_copy_count, Nanoseconds end_time) {
  std::vector<std::future<bool>> restorations;
  for (const std::shared_ptr<DataSetState>& set : list_sets()) {
    if (is_leader_)
      restorations.push_back(set->start_restoration(std::min(max_copy_count, set->get_record()->copy_count)));
  }
  std::function<std::optional<bool>()> poll = [&]() -> std::optional<bool> {
    const auto deadline = std::chrono::steady_clock::now() + rounds.get_interval();
    const bool is_finished = std::ranges::all_of(restorations, [&](const std::future<bool>& restoration) {
      return !restoration.valid() || restoration.wait_until(deadline) == std::future_status::ready;
    });
    return is_finished || rounds.get_request() == JobRequest::kStop || get_monotonic_time() >= end_time
               ? std::optional(true)
               : std::nullopt;
  };
  if (!is_leader_) poll = nullptr;
  rounds.gather_reports(poll);
}

std::shared_ptr<HostNetwork> get_host_network(Communicator& communicator) {
  std::shared_ptr<void>& network = detail::get_loop_state(communicator).history->host_network;
  if (!network) network = std::make_shared<HostNetwork>();
  return std::static_pointer_cast<HostNetwork>(network);
}

JobRequest synchronize_data_sets(Communicator& communicator) {
  const std::shared_ptr<HostNetwork> network = get_host_network(communicator);
  HostRounds rounds(communicator, network->get_client(), {.throws_on_request = false});
  network->synchronize(rounds);
  if (communicator.get_recovery_count() == 0) return JobRequest::kNone;
  while (true) {
    rounds.exchange_messages({});
    if (!rounds.is_waiting()) return JobRequest::kNone;
    if (rounds.get_request() != JobRequest::kNone) return rounds.get_request();
    std::this_thread::sleep_for(rounds.get_interval() / 4);
  }
}

void prepare_drain(Communicator& communicator) {
  const std::shared_ptr<HostNetwork> network = get_host_network(communicator);
  HostRounds rounds(communicator, network->get_client(), {.throws_on_request = false});
  network->copy_from_draining_hosts(rounds);
}

}  // namespace rankscan::input
