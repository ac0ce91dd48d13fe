#include "loop/output_holders.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <thread>

#include "base/field_codec.hpp"
#include "base/loop_state.hpp"
#include "loop/directory_probe.hpp"
#include "loop/loop_end.hpp"
#include "loop/loop_entry.hpp"
#include "loop/storage/checksum.hpp"
#include "loop/storage/output_store.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/exit_status.hpp"

namespace rankscan {
namespace loop {
namespace {

std::string get_absolute_path(const OutputOptions& output) { return std::filesystem::absolute(output.directory); }

// Collective. Returns all ranks' values, in rank order.
template <typename Value>
std::vector<Value> gather_values(storage::RankGroup& group, const std::vector<Value>& own_values) {
  FieldWriter writer;
  for (const Value& value : own_values) writer.write(value);
  const std::vector<std::byte> bytes = group.all_gather_bytes(writer.take_bytes());
  std::vector<Value> values;
  FieldReader reader(bytes);
  for (Value value; reader.read(value);) values.push_back(std::move(value));
  return values;
}

// Collective. Returns the latest entry of each loop that any host has.
HolderState gather_loops(storage::RankGroup& group, const HolderState& own_state) {
  std::vector<LoopOutput> loops;
  for (const auto& [loop_id, loop] : own_state.loops) loops.push_back(loop);
  // Most hosts have the same list as their predecessor.
  const std::uint64_t hash = loops.empty() ? 0 : storage::compute_checksum(encode_fields(loops)) | 1U;
  if (group.scan_last(hash) == hash) loops.clear();
  HolderState merged;
  for (LoopOutput& loop : gather_values(group, loops)) merged.apply_entry(std::move(loop));
  return merged;
}

// Collective. Marks the directories that no host holds.
void mark_lost_directories(storage::RankGroup& group, const HolderState& own_state, HolderState& merged) {
  std::vector<std::uint64_t> tokens;
  for (const auto& [token, held] : own_state.held_directories) tokens.push_back(token);
  tokens = group.all_gather<std::uint64_t>(tokens);
  std::ranges::sort(tokens);
  for (auto& [loop_id, loop] : merged.loops) {
    for (OutputDirectory& directory : loop.directories) {
      directory.is_lost = !std::ranges::binary_search(tokens, directory.token);
    }
  }
}

// Returns a RevokedDirectory for each directory whose disk this host has lost, and a new HeldDirectory for each that
// such a loss has not affected.
std::vector<HolderEntry> verify_held_directories(const HolderState& state, const DirectoryProbe& probe) {
  std::vector<HolderEntry> entries;
  for (const std::string& path : state.running_paths) {
    if (!probe.has_manifest(path)) entries.emplace_back(RunningDirectory{path, false});
  }
  const bool is_running_directory_missing = !entries.empty();
  std::map<Mount, bool> is_replaced;
  for (const auto& [token, held] : state.held_directories) {
    if (!is_replaced.contains(held.mount)) is_replaced[held.mount] = probe.is_replaced(held.mount);
    if (!is_running_directory_missing && !is_replaced[held.mount]) continue;
    HeldDirectory found = probe.read_directory(held.path);
    found.is_shared = held.is_shared;
    entries.push_back(found.token == token ? HolderEntry(std::move(found)) : RevokedDirectory{token});
  }
  return entries;
}

// A host may have returned with its disk, or may share the file system of one that has left. If the hosts had
// paths of their own, none of those is this host's: it could be a mount of the disk of a host that is about to stop.
std::vector<HolderEntry> find_lost_directories(const std::vector<LoopOutput>& loops, const DirectoryProbe& probe) {
  std::map<std::string, std::set<std::uint64_t>> tokens_by_path;
  for (const LoopOutput& loop : loops) {
    if (std::ranges::adjacent_find(loop.directories, std::not_equal_to(), &OutputDirectory::path) !=
        loop.directories.end())
      continue;
    for (const OutputDirectory& directory : loop.directories) {
      if (directory.is_lost) tokens_by_path[directory.path].insert(directory.token);
    }
  }
  std::vector<HolderEntry> entries;
  for (const auto& [path, tokens] : tokens_by_path) {
    if (HeldDirectory found = probe.read_directory(path); tokens.contains(found.token)) {
      entries.emplace_back(std::move(found));
    }
  }
  return entries;
}

std::vector<LoopOutput> list_lost_loops(const HolderState& state) {
  std::vector<LoopOutput> loops;
  for (const auto& [loop_id, loop] : state.loops) {
    if (loop.find_lost_directory() != nullptr) loops.push_back(loop);
  }
  return loops;
}

std::chrono::nanoseconds get_max_io_timeout(const HolderState& state) {
  std::chrono::nanoseconds timeout = std::chrono::milliseconds(1);
  for (const auto& [loop_id, loop] : state.loops) {
    timeout = std::max(timeout, std::chrono::nanoseconds(loop.io_timeout_ns));
  }
  return timeout;
}

std::optional<std::uint64_t> find_loop_index(const ResultLog& log, std::uint64_t output_id) {
  for (std::uint64_t index = log.get_first_index(); index < log.get_end_index(); ++index) {
    if (log.get_record(index).output_id == output_id) return index;
  }
  return std::nullopt;
}

// A loop that has lost all its directories starts a new run, with another id.
bool is_recomputed_by(const LoopOutput& lost, const LoopOutput& loop, const OutputOptions& output) {
  return lost.run_id == loop.run_id && lost.owner_rank == loop.owner_rank &&
         std::ranges::all_of(lost.directories, &OutputDirectory::is_lost) &&
         (storage::has_program_parameter(output.identity) ||
          lost.directories.front().path == get_absolute_path(output));
}

}  // namespace

std::uint64_t get_output_id(const storage::RunStart& start, const RunIdentity& identity, std::uint64_t path_hash) {
  const std::uint64_t origin_id =
      start.origin_id == 0 && !storage::has_program_parameter(identity) ? path_hash : start.origin_id;
  return storage::hash_text(fmt::format("{} {}", start.run_id, origin_id));
}

OutputHolders& get_output_holders(Communicator& communicator) {
  return dynamic_cast<OutputHolders&>(*detail::get_loop_state(communicator).output_tracker);
}

OutputHolders::Summary OutputHolders::get_summary() const {
  const std::scoped_lock lock(mutex_);
  return summary_;
}

void OutputHolders::append_entries(std::span<const HolderEntry> entries, std::chrono::nanoseconds io_timeout) {
  file_.append_entries(entries);
  const std::scoped_lock lock(mutex_);
  summary_.io_timeout = std::max(summary_.io_timeout, io_timeout);
  for (const HolderEntry& entry : entries) {
    if (const auto* const held = std::get_if<HeldDirectory>(&entry)) summary_.mounts.insert(held->mount);
  }
}

// Collective. True for at least one rank of each file.
bool OutputHolders::is_file_writer(Communicator& communicator) const {
  const std::uint64_t key = file_.is_shared() ? communicator.get_host_index() + 1 : 0;
  return storage::make_rank_group(communicator)->scan_last(key) != key || key == 0;
}

void OutputHolders::begin_epoch(Communicator& job, bool has_any_host_records) {
  {
    const std::scoped_lock lock(mutex_);
    summary_.recovery_count = job.get_recovery_count();
    summary_.job_rank = job.rank();
    summary_.lost_loops.clear();
  }
  if (has_any_host_records && !confirm_loop_end(job)) merge_records(job);
}

void OutputHolders::merge_records(Communicator& job) {
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(job);
  const bool is_writer = is_file_writer(job);
  const auto load_own_state = [&] { return is_writer ? file_.load_state() : HolderState(); };
  HolderState state = load_own_state();
  HolderState merged = gather_loops(*group, state);
  const std::chrono::nanoseconds io_timeout = get_max_io_timeout(merged);
  const auto update_holders = [&](const ProbeTask& task) {
    append_entries(run_probe_task(&job, io_timeout, is_writer ? task : nullptr), io_timeout);
    state = load_own_state();
    mark_lost_directories(*group, state, merged);
  };
  update_holders(std::bind_front(&verify_held_directories, state));
  if (std::vector<LoopOutput> lost_loops = list_lost_loops(merged); !lost_loops.empty()) {
    update_holders(std::bind_front(&find_lost_directories, std::move(lost_loops)));
  }

  std::vector<HolderEntry> changes;
  for (const auto& [loop_id, loop] : merged.loops) {
    if (is_writer && state.loops[loop_id] != loop) changes.emplace_back(loop);
  }
  file_.append_entries(changes);
  // Any rank may read the file next, for a declaration.
  job.barrier().throw_if_failed();
  const std::scoped_lock lock(mutex_);
  summary_.lost_loops = list_lost_loops(merged);
  summary_.mounts.clear();
  for (const auto& [token, held] : state.held_directories) summary_.mounts.insert(held.mount);
}

void OutputHolders::record_running_directory(const OutputOptions& output, bool is_open) try {
  if (has_records()) file_.append_entries({{RunningDirectory{get_absolute_path(output), is_open}}});
} catch (const std::exception&) {
  // The loop's outcome is agreed already. A directory that stays open can only cause a needless failure.
  if (is_open) throw;
}

void OutputHolders::record_output(Communicator& communicator, std::uint64_t output_id,
                                  const storage::SurveyResult& survey, const OutputOptions& output) {
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(communicator);
  const Summary summary = get_summary();
  LoopOutput loop{.loop_id = output_id,
                  .run_id = survey.run_start.run_id,
                  .recovery_count = summary.recovery_count,
                  .owner_rank = detail::get_loop_state(communicator).first_job_rank,
                  .io_timeout_ns = output.io_timeout.count()};
  std::vector<HolderEntry> entries;
  for (LoopOutput lost : summary.lost_loops) {
    if (is_recomputed_by(lost, loop, output) && !find_loop_index(get_result_log(communicator), lost.loop_id)) {
      lost.recovery_count = loop.recovery_count;
      lost.directories.clear();
      entries.emplace_back(std::move(lost));
    }
  }
  const auto [first_rank, end_rank] = survey.rank_ranges.front();
  // A directory that all of several hosts use does not leave with one of them.
  if (survey.is_shared && end_rank - first_rank == group->get_rank_count()) {
    entries.emplace_back(std::move(loop));
    if (is_file_writer(communicator) && has_records()) file_.append_entries(entries);
    replicate_loops(communicator, entries);
    return;
  }
  const std::string path = get_absolute_path(output);
  const std::uint64_t holder_key = storage::hash_text(fmt::format("{} {}", first_rank, group->get_host_index()));
  const bool is_holder = group->scan_last(holder_key) != holder_key;
  const ProbeTask task = [path](const DirectoryProbe& probe) {
    return std::vector<HolderEntry>{probe.read_directory(path)};
  };
  const std::vector<HolderEntry> found = run_probe_task(&communicator, output.io_timeout, is_holder ? task : nullptr);
  HeldDirectory held = found.empty() ? HeldDirectory{.path = path} : std::get<HeldDirectory>(found.front());
  if (group->get_rank() == first_rank) {
    loop.directories.push_back({held.token != 0 ? held.token : storage::generate_unique_id(), first_rank, path});
  }
  loop.directories = gather_values(*group, loop.directories);
  if (is_holder) {
    held.token = std::ranges::find(loop.directories, first_rank, &OutputDirectory::first_rank)->token;
    held.is_shared = survey.is_shared;
    entries.insert(entries.end(), {loop, held, RunningDirectory{path, false}});
    append_entries(entries, output.io_timeout);
  } else if (!file_.is_shared() && has_records()) {
    entries.emplace_back(std::move(loop));  // It replaces this process's marks of an earlier run of the loop.
    file_.append_entries(entries);
  }
  replicate_loops(communicator, entries);
}

// Collective. Returns once a majority of the job's hosts has stored each LoopOutput of rank 0's `entries`.
void OutputHolders::replicate_loops(Communicator& communicator, std::span<const HolderEntry> entries) {
  // After a loop of the whole job, each host with ranks has the entries already, and only stores them.
  const bool is_subgroup = detail::get_loop_state(communicator).is_subgroup;
  const bool is_sender =
      (is_subgroup ? communicator.rank() == 0 : is_file_writer(communicator)) && file_.is_shared() && has_records();
  detail::RecordReplication replication{.timeout_ns =
                                            storage::get_max_blocking_time(communicator.get_timeout()).count()};
  for (const HolderEntry& entry : entries) {
    const auto* const loop = std::get_if<LoopOutput>(&entry);
    if (loop != nullptr && is_subgroup) replication.loop_ids.push_back(loop->loop_id);
  }
  const Nanoseconds start_time = get_monotonic_time();
  StatusCode code = StatusCode::kTimeout;
  while (code == StatusCode::kTimeout) {
    const StatusCode own_code = is_sender ? replicate_records_(replication) : StatusCode::kOk;
    code = static_cast<StatusCode>(
        storage::make_rank_group(communicator)->reduce_max(static_cast<std::uint64_t>(own_code)));
    replication.loop_ids.clear();
    replication.elapsed_ns = get_monotonic_time() - start_time;
  }
  // The job recovers from a lost agent once a call fails.
  if (code == StatusCode::kOk || (code == StatusCode::kUnavailable && !is_subgroup)) return;
  throw Error(
      code, fmt::format(
                "the step loop has saved its output, but no majority of the job's hosts has recorded its directory: {}",
                code == StatusCode::kInterrupted
                    ? "the wait was interrupted"
                    : "--recover-timeout has expired, or the agent of the loop's rank 0 is lost"));
}

void OutputHolders::discard_lost_output(std::uint64_t output_id) {
  const Summary summary = get_summary();
  if (std::ranges::count(summary.lost_loops, output_id, &LoopOutput::loop_id) == 0) return;
  file_.append_entries({{LoopOutput{.loop_id = output_id, .recovery_count = summary.recovery_count}}});
}

void OutputHolders::inspect_replayed_output(std::uint64_t output_id, const OutputOptions& output) {
  std::vector<LoopOutput> loops = get_summary().lost_loops;
  std::erase_if(loops, [&](const LoopOutput& loop) { return loop.loop_id != output_id; });
  if (loops.empty()) return;
  for (OutputDirectory& directory : loops.front().directories) directory.path = get_absolute_path(output);
  append_entries(run_probe_task(nullptr, output.io_timeout, std::bind_front(&find_lost_directories, loops)),
                 output.io_timeout);
}

// Collective.
bool OutputHolders::is_any_mount_replaced(Communicator& job) const {
  const Summary summary = get_summary();
  const ProbeTask task = [mounts = summary.mounts](const DirectoryProbe& probe) {
    std::vector<HolderEntry> entries;
    for (const Mount& mount : mounts) {
      if (probe.is_replaced(mount)) entries.emplace_back(DiskLoss{mount.path});
    }
    return entries;
  };
  const bool is_replaced = !run_probe_task(&job, summary.io_timeout, summary.mounts.empty() ? nullptr : task).empty();
  return storage::make_rank_group(job)->reduce_max(is_replaced ? 1 : 0) != 0;
}

void OutputHolders::check_earlier_output(Communicator& communicator, std::uint64_t output_id) {
  // A subgroup's hosts never change.
  if (detail::get_loop_state(communicator).is_subgroup) return;
  const ResultLog& log = get_result_log(communicator);
  if (log.get_end_index() == 0) return;
  if (get_summary().lost_loops.empty() && (output_id == 0 || !is_any_mount_replaced(communicator))) return;
  merge_records(communicator);
  // The program may yet repeat a loop that is not in the log.
  std::map<std::uint64_t, OutputDirectory> directories;  // By the loop's index.
  for (const LoopOutput& loop : get_summary().lost_loops) {
    const std::optional<std::uint64_t> index = find_loop_index(log, loop.loop_id);
    if (index && loop.loop_id != output_id) directories[*index] = *loop.find_lost_directory();
  }
  if (directories.empty()) return;
  const auto& [index, directory] = *directories.begin();
  throw Error(StatusCode::kUnavailable, describe_lost_output(fmt::format("step loop {}", index + 1), directory));
}

// Another host may still have a shared directory, and there is no further call to ask it.
HolderState OutputHolders::record_disk_loss() {
  HolderState state = file_.load_state();
  HolderState required;
  for (const HeldDirectory& held : state.list_unshared_directories()) required.apply_entry(held);
  for (const HolderEntry& entry :
       run_probe_task(nullptr, get_max_io_timeout(state), std::bind_front(&verify_held_directories, required))) {
    if (const auto* const revoked = std::get_if<RevokedDirectory>(&entry)) {
      state.disk_loss = DiskLoss{required.held_directories.at(revoked->token).path};
    }
  }
  if (state.disk_loss) file_.append_entries({{*state.disk_loss}});
  return state;
}

// The files of a killed launcher disappear before its agent notices, and kills the ranks. To the job they must be lost,
// and not have failed. The wait is bounded, because a rank that drops its capabilities loses those files too.
void OutputHolders::wait_if_orphaned() noexcept {
  constexpr std::chrono::seconds kKillTimeout{5};
  if (file_.is_orphaned() && !has_waited_as_orphan_.exchange(true)) std::this_thread::sleep_for(kKillTimeout);
}

void OutputHolders::check_disks() noexcept try {
  const Summary summary = get_summary();
  if (summary.mounts.empty() && (file_.is_shared() || summary.lost_loops.empty())) return;
  const HolderState state = record_disk_loss();
  // No agent reads this process's own entries.
  const auto message = file_.is_shared() ? std::nullopt : find_lost_output(state, {&summary.job_rank, 1});
  if (!message) return;
  print_diagnostic("error: " + *message);
  // Where an agent restarts ranks, a mark may only mean that a process has died with its entries.
  if (state.disk_loss || std::getenv("RANKSCAN_AGENT") == nullptr) fail_process_at_exit();
} catch (const std::exception& error) {
  print_diagnostic(fmt::format("warning: cannot check the output of the finished step loops: {}", error.what()));
}

// Without a declaration the hosts' results decide. They are exact for a subgroup's loop too, which may have run again.
bool OutputHolders::can_declare_completion() noexcept try {
  if (!has_records()) return true;
  const HolderState state = record_disk_loss();
  return !state.disk_loss && list_lost_loops(state).empty();
} catch (const std::exception&) {
  return false;
}

}  // namespace loop

std::shared_ptr<detail::OutputTracker> detail::make_output_tracker(ReplicateRecords replicate_records) {
  const char* const path = std::getenv("RANKSCAN_HOLDER_FILE");
  return std::make_shared<loop::OutputHolders>(path != nullptr ? path : "", std::move(replicate_records));
}

}  // namespace rankscan
