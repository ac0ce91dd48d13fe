#include "stage/set_builder.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "input/set_directory.hpp"
#include "storage/format/checksum.hpp"
#include "system/diagnostic.hpp"
#include "system/host_error.hpp"
#include "system/random_id.hpp"

namespace rankscan::stage {
namespace {

// Ends a job whose files are removed as fast as it writes them.
constexpr int kMaxRepairCount = 8;
// A host whose disk has lost the cells this often is evicted, so that another one stores them.
constexpr int kMaxLossCount = 3;

// A host proves that it shares the first host's directory by seeing the file that this host has just created. Returns
// its name, which is empty if the directory is read-only.
std::string create_probe(const storage::Directory& directory, std::uint64_t key, std::uint64_t origin_id,
                         bool is_durable) try {
  std::string name = input::format_file_stem(key, origin_id, generate_random_id()) + std::string(input::kProbeSuffix);
  input::create_unique_file(directory, name, is_durable);
  return name;
} catch (const std::system_error& error) {
  if (!storage::is_write_forbidden(error)) throw;
  return {};
}

// A process that was killed may have appended to an index file without synchronising it.
void synchronise_index_files(const storage::Directory& directory, std::uint64_t key, std::uint64_t origin_id) {
  for (const std::string& name : directory.list_files()) {
    const std::optional<input::SetFileName> file = input::parse_set_file_name(name);
    if (!file || file->key != key || !name.ends_with(input::kIndexFileSuffix)) continue;
    // Another job may remove its own files meanwhile.
    if (!directory.flush_file(name) && (file->origin_id == origin_id || directory.read_status(name))) {
      throw HostError(EIO, fmt::format("cannot synchronise {}", directory.get_path(name)));
    }
  }
}

std::vector<std::uint64_t> list_tasks(const input::SetRecord& record, std::span<const input::ChunkRange> pieces) {
  std::set<std::uint64_t> chunk_ids;
  for (const input::ChunkRange& range : pieces) chunk_ids.insert(range.chunk_id);
  std::vector<std::uint64_t> task_indices;
  std::span<const input::ChunkDescriptor> chunks = record.chunks;
  for (std::size_t index = 0; index < record.chunk_counts.size(); ++index) {
    const auto has_piece = [&](const input::ChunkDescriptor& chunk) { return chunk_ids.contains(chunk.id); };
    if (std::ranges::any_of(chunks.first(record.chunk_counts[index]), has_piece)) task_indices.push_back(index);
    chunks = chunks.subspan(record.chunk_counts[index]);
  }
  return task_indices;
}

struct HostFlag {
  bool is_set = false;

  static auto get_fields(auto& self) { return std::tie(self.is_set); }
};

// A host may have missed several replacements, so a record also lists the sets that its predecessors have replaced, the
// latest first. Those of its own writer are omitted, because a program that returns to a mark can write them again.
void inherit_replaced_origins(std::span<const std::uint64_t> inherited_ids, std::uint64_t origin_id,
                              std::vector<std::uint64_t>& replaced_ids) {
  constexpr std::size_t kMaxReplacedOriginCount = 512;
  for (const std::uint64_t id : inherited_ids) {
    if (replaced_ids.size() >= kMaxReplacedOriginCount) return;
    if (!have_same_writer(id, origin_id) && std::ranges::count(replaced_ids, id) == 0) replaced_ids.push_back(id);
  }
}

// True if a later call has replaced the set of the call `origin_id`. A repetition of that call replaces the later set,
// beside which its own would be obsolete. The program then repeats the later call too.
bool has_replaced_call(const RecordSummary& summary, std::uint64_t origin_id) {
  return have_same_writer(summary.origin_id, origin_id) &&
         std::ranges::count(summary.replaced_origin_ids, origin_id) != 0;
}

}  // namespace

struct SetBuilder::DirectoryReport {
  std::uint64_t own_origin_id = 0;
  bool has_origin = false;  // Otherwise the next two are proposals.
  std::uint64_t origin_id = 0;
  std::uint64_t set_id = 0;
  bool has_started = false;
  bool is_committed = false;
  bool is_resumed = false;
  bool replaces_other_set = false;
  bool is_directory_absent = false;
  std::vector<RecordSummary> records{};
  std::string probe_name{};

  static auto get_fields(auto& self) {
    return std::tie(self.own_origin_id, self.has_origin, self.origin_id, self.set_id, self.has_started,
                    self.is_committed, self.is_resumed, self.replaces_other_set, self.is_directory_absent, self.records,
                    self.probe_name);
  }
};

struct SetBuilder::SharingReport {
  bool may_be_shared = false;
  input::CopyReport copies{};

  static auto get_fields(auto& self) { return std::tie(self.may_be_shared, self.copies); }
};

SetBuilder::SetBuilder(input::DataSetState& state, input::SetDefinition definition, std::span<const Task> tasks,
                       std::function<void(DataSetWriter&)> write_task, DataSetOptions options,
                       std::shared_ptr<TaskLog> log, std::uint64_t origin_id,
                       std::function<bool(std::uint64_t)> may_be_later_call)
    : state_(state),
      definition_(std::move(definition)),
      tasks_(tasks.begin(), tasks.end()),
      write_task_(std::move(write_task)),
      options_(std::move(options)),
      log_(std::move(log)),
      own_origin_id_(origin_id),
      may_be_later_call_(std::move(may_be_later_call)),
      runner_(tasks_, options_, std::bind_front(&SetBuilder::run_task, this), *log_, true) {}

std::vector<std::byte> SetBuilder::run_task(const TaskContext& context) {
  std::unique_lock lock(mutex_);
  input::ChunkBuilder& builder =
      chunk_builders_.try_emplace(context.thread_index, definition_.partition_count).first->second;
  lock.unlock();
  TaskWriter writer(context, definition_.step_count, definition_.partition_count, builder, sender_.value());
  write_task_(writer);
  return encode_fields(writer.finish_task());
}

void SetBuilder::run_disk_check(const input::LeaderContext& context, const std::function<void()>& check) {
  try {
    check();
  } catch (const Error& error) {
    throw input::AgreedError(error.status());
  } catch (const std::runtime_error& error) {
    // Nothing in the input can make a directory fail that has already served this set.
    if (has_started_ && !is_shared_) context.rounds.request_eviction(error.what());
    throw;
  }
}

void SetBuilder::check_transfers(const input::LeaderContext& context) {
  if (const Status status = sender_ ? sender_->get_status() : Status(); !status.ok()) {
    throw input::AgreedError(status);
  }
  const std::shared_ptr<input::FragmentStore> store = state_.get_files()->find_store();
  if (store) run_disk_check(context, [&] { store->poll(); });
}

template <typename Result>
std::optional<Result> SetBuilder::poll_job(const input::LeaderContext& context, std::future<Result>& result) {
  std::optional<Result> value;
  run_disk_check(context,
                 [&] { value = input::poll_job(state_.get_worker(context.layout->own_host.resources), result); });
  return value;
}

template <typename Result>
Result SetBuilder::wait_for_job(const input::LeaderContext& context, std::future<Result> result,
                                const std::function<void()>& on_wait) {
  for (;; context.group.throw_if_cancelled()) {
    if (on_wait) on_wait();
    if (std::optional<Result> value = poll_job(context, result)) return std::move(*value);
  }
}

// A host with a failed disk has no copy and gets none, so it skips `job`.
template <typename Job, typename Result>
Result SetBuilder::run_job(const input::LeaderContext& context, Job job, Result skipped_result) {
  if (context.layout->has_failed_disk()) return skipped_result;
  return wait_for_job(context, state_.get_worker(context.layout->own_host.resources).submit_job(std::move(job)));
}

// Collective: each leader runs `job` on its directory.
template <typename Job, typename Result>
std::vector<Result> SetBuilder::gather_job_results(const input::LeaderContext& context, Job job,
                                                   Result skipped_result) {
  return context.group.gather_values(run_job(context, std::move(job), std::move(skipped_result)));
}

// The program repeats its earlier calls once all ranks have restarted, or have returned to a mark or a stage.
bool SetBuilder::is_from_later_call(const input::LeaderContext& context, const RecordSummary& summary,
                                    std::uint64_t origin_id) const {
  if (!have_same_writer(summary.origin_id, origin_id)) return false;
  if (!context.layout->is_subgroup && summary.status == input::SetStatus::kUnknown) return true;
  return std::ranges::all_of(context.group.gather_values(HostFlag{may_be_later_call_(summary.origin_id)}),
                             &HostFlag::is_set);
}

void SetBuilder::examine_records(const input::LeaderContext& context, std::span<const DirectoryReport> reports,
                                 std::span<const input::SetRecord> own_records, bool is_new) {
  const std::uint64_t key = state_.get_options().key;
  const bool is_resumed = std::ranges::all_of(reports, &DirectoryReport::is_resumed);
  std::set<std::uint64_t> protected_ids;  // The origins of the sets that some host has, and does not replace.
  for (const DirectoryReport& report : reports) {
    for (const RecordSummary& summary : report.records) {
      if (!report.replaces_other_set) protected_ids.insert(summary.origin_id);
    }
  }
  const auto found_report = std::ranges::find(reports, true, &DirectoryReport::has_origin);
  const DirectoryReport& first_report = found_report != reports.end() ? *found_report : reports.front();
  std::vector<std::vector<RecordSummary>> summaries;
  for (const DirectoryReport& report : reports) summaries.push_back(report.records);
  gather_set_statuses(context, options_.directory, summaries);
  const auto is_own = [&](const RecordSummary& summary) {
    return summary.key == key && (first_report.has_origin ? summary.origin_id == first_report.origin_id
                                                          : std::ranges::count(reports, summary.origin_id,
                                                                               &DirectoryReport::own_origin_id) != 0);
  };
  const auto is_resumable = [&](const RecordSummary& summary) {
    return summary.key == key && is_resumed && !definition_.identity.empty() && !is_obsolete(summary, summaries);
  };
  const bool is_first_commit = !is_committed_;  // Otherwise it may be a recomputation, which repeats no call.
  const std::string path = options_.directory;
  std::shared_ptr<const input::SetRecord> record = select_record(context, path, summaries, own_records, is_own);
  if (!record) record = select_record(context, path, summaries, own_records, is_resumable);
  if (record && !adopt_record(*record)) {
    throw input::AgreedError(StatusCode::kMismatch, input::describe_different_sets(path, {}, {}));
  }
  const std::uint64_t origin_id = record && !first_report.has_origin ? record->origin_id : first_report.origin_id;
  // If a concurrent job has committed these cells while the tasks were running, this job still completes its own files.
  const bool is_stored = record && record->origin_id == origin_id;
  is_committed_ = is_committed_ || is_stored;
  is_verified_ = !options_.is_durable ||
                 (is_stored && std::ranges::count(reports, origin_id, &DirectoryReport::own_origin_id) != 0);
  recorded_origin_ids_ = is_stored ? record->replaced_origin_ids : std::vector<std::uint64_t>();
  std::set<std::uint64_t> replaced_ids(recorded_origin_ids_.begin(), recorded_origin_ids_.end());
  std::vector<std::uint64_t> inherited_ids;
  bool replaces_own_key = false;
  for (std::size_t host = 0; host < summaries.size(); ++host) {
    for (const RecordSummary& summary : summaries[host]) {
      if (summary.origin_id == origin_id || is_resumable(summary)) continue;
      if (!protected_ids.contains(summary.origin_id) || summary.status == input::SetStatus::kRemoved ||
          (summary.key == key && is_resumed) ||
          (is_first_commit && has_replaced_call(summary, first_report.origin_id))) {
        replaced_ids.insert(summary.origin_id);
        std::ranges::copy(summary.replaced_origin_ids, std::back_inserter(inherited_ids));
        replaces_own_key = replaces_own_key || summary.key == key;
      } else if (is_new && !record && !is_obsolete(summary, summaries) &&
                 !is_from_later_call(context, summary, first_report.own_origin_id)) {
        // A host that joins later with an old directory keeps its files. No chunk of another input is ever read.
        const std::string location = describe_location(*context.layout, path, host);
        throw input::AgreedError(
            StatusCode::kInvalidArgument,
            summary.key == key
                ? fmt::format(
                      "{} already has the data set of an earlier run; remove or resume it, or use another directory",
                      location)
                : input::describe_different_sets(location, summary.list_settings(), definition_.list_settings()));
      }
    }
  }
  if (replaces_own_key && is_resumed && definition_.identity.empty() && !protected_ids.empty() && is_new && !record &&
      context.layout->own_index == 0) {
    print_diagnostic(
        fmt::format("warning: writing the data set in {} again, because a resume needs an identity", path));
  }
  replaced_origin_ids_.assign(replaced_ids.begin(), replaced_ids.end());
  if (!is_stored) {
    inherit_replaced_origins(inherited_ids, origin_id, replaced_origin_ids_);
    recorded_origin_ids_ = replaced_origin_ids_;
  }
  state_.assign_set_id(first_report.set_id);
  state_.assign_origin(origin_id, !is_committed_ || !options_.is_durable);
  if (replaces_own_key || !recorded_origin_ids_.empty()) {
    state_.get_files()->select_files(origin_id, true);
  }
  has_origin_ = true;
}

bool SetBuilder::adopt_record(const input::SetRecord& record) {
  auto chunk = record.chunks.begin();
  bool is_equal = true;
  for (std::size_t index = 0; index < tasks_.size(); ++index) {
    const TaskOutput output{{chunk, chunk + record.chunk_counts[index]}, record.summaries[index]};
    chunk += record.chunk_counts[index];
    is_equal = log_->record_outcome({.task_index = index, .result = encode_fields(output)}, 0) && is_equal;
  }
  return is_equal;
}

bool SetBuilder::open_directories(const input::LeaderContext& context) {
  const input::HostLayout& layout = *context.layout;
  const input::SetOptions& set = state_.get_options();
  const auto records = std::make_shared<std::vector<input::SetRecord>>();
  const DirectoryReport own_report{own_origin_id_,
                                   has_origin_,
                                   has_origin_ ? state_.get_origin_id() : own_origin_id_,
                                   set.set_id,
                                   has_started_,
                                   is_committed_,
                                   options_.resume,
                                   options_.replaces_other_set};
  const std::vector<DirectoryReport> reports = gather_job_results(
      context,
      [records, set, needs_probe = layout.own_index == 0 && layout.leaders.size() > 1, report = own_report,
       history = context.network.get_set_history()](const storage::Directory& directory) mutable {
        if (!history->wait_for_removal(directory.get_path(), report.own_origin_id, set.io_timeout)) {
          throw HostError(ETIMEDOUT,
                          fmt::format("the removal of a data set in {} exceeds the I/O timeout", directory.get_path()));
        }
        report.is_directory_absent = !directory.read_status("");
        if (set.is_durable) *records = input::read_set_records(directory);
        report.records = summarize_records(*records);
        if (needs_probe) report.probe_name = create_probe(directory, set.key, report.origin_id, set.is_durable);
        return report;
      },
      own_report);
  const std::string probe_name = reports.front().probe_name;
  // It is removed once all hosts have looked for it, and also after a refusal.
  const auto remove_probe = [&](input::DirectoryWorker* worker) {
    if (layout.own_index != 0 || probe_name.empty()) return;
    const auto remove_file = [probe_name](const storage::Directory& directory) { directory.remove_file(probe_name); };
    worker->submit_job(remove_file).wait_for(input::kLeaderPollInterval);
  };
  const std::unique_ptr<input::DirectoryWorker, decltype(remove_probe)> probe_guard(
      &state_.get_worker(layout.own_host.resources), remove_probe);
  const bool has_started = std::ranges::any_of(reports, &DirectoryReport::has_started);
  const bool is_new = !has_started && log_->is_empty();
  // The plan of the copies depends on it, so a restarted rank needs the same value.
  is_committed_ = std::ranges::any_of(reports, &DirectoryReport::is_committed);
  examine_records(context, reports, *records, is_new);
  std::vector<std::uint64_t> kept_origin_ids = context.network.list_origin_ids();
  kept_origin_ids.push_back(state_.get_origin_id());
  for (const DirectoryReport& report : reports) {
    for (const RecordSummary& summary : report.records) kept_origin_ids.push_back(summary.origin_id);
  }
  const auto find_probe = [probe_name, kept_origin_ids, writer = set.writer, must_clean = is_new && !is_committed_,
                           is_only_host = layout.leaders.size() == 1,
                           is_only_machine =
                               layout.own_host.job_machine_count == 1](const storage::Directory& directory) {
    if (must_clean) input::remove_abandoned_sets(directory, writer, kept_origin_ids);
    if (!is_only_host) return !probe_name.empty() && directory.read_status(probe_name).has_value();
    if (is_only_machine) return false;
    directory.create();
    return directory.is_on_network_file_system();
  };
  const bool may_be_shared = run_job(context, find_probe);
  const bool is_located = agree_on_sharing(context, may_be_shared, is_new && !log_->has_all_results());
  has_created_directory_ = has_created_directory_ || reports[is_shared_ ? 0 : layout.own_index].is_directory_absent;
  if (options_.is_durable && !is_shared_ && !is_committed_) {
    context.rounds.get_needs().require_machines(limit_to_min_copy_count(count_required_copies(layout)));
  }
  if (!is_located) {
    open_store(context);
    locate_copies(context);
  }
  return has_started;
}

// A new set usually has a directory on each host. Its first inspection assumes that, and so saves a round trip.
bool SetBuilder::agree_on_sharing(const input::LeaderContext& context, bool may_be_shared, bool is_empty) {
  const bool inspects_early = is_empty && context.layout->leaders.size() > 1;
  SharingReport own_report{may_be_shared};
  if (inspects_early) {
    open_store(context);
    record_.reset();
    own_report.copies = inspect_copies(context);
  }
  const std::vector<SharingReport> reports = context.group.gather_values(own_report);
  is_shared_ = std::ranges::all_of(reports, &SharingReport::may_be_shared);
  if (!inspects_early) return false;
  if (is_shared_) {
    // The store has no file yet, and needs other options.
    sender_.reset();
    state_.get_files()->close_store();
    return false;
  }
  std::vector<input::CopyReport> copies(reports.size());
  std::ranges::transform(reports, copies.begin(), &SharingReport::copies);
  assign_copies(context, copies);
  return true;
}

void SetBuilder::open_store(const input::LeaderContext& context) {
  const input::HostLayout& layout = *context.layout;
  input::StoreOptions options = state_.make_store_options(layout.own_host.resources);
  // Other machines see a file's bytes on a shared file system only after that.
  options.must_synchronise = options.must_synchronise || (is_shared_ && layout.own_host.job_machine_count > 1);
  const std::shared_ptr<input::FragmentStore> store = state_.get_files()->open_store(options);
  if (!sender_) sender_.emplace(store, state_.get_remote());
  server_ = context.network.serve_set(state_, layout);
}

std::size_t SetBuilder::count_required_copies(const input::HostLayout& layout) const {
  const detail::HostDescription& host = layout.own_host;
  const int machine_count = host.resources.has_absent_hosts
                                ? host.job_machine_count
                                : std::min(host.job_machine_count, static_cast<int>(layout.leaders.size()));
  return std::min({options_.copy_count, machine_count, layout.rank_count});
}

std::size_t SetBuilder::limit_to_min_copy_count(std::size_t copy_count) const {
  return options_.min_copy_count > 0 ? std::min<std::size_t>(copy_count, options_.min_copy_count) : copy_count;
}

std::shared_ptr<const input::SetRecord> SetBuilder::make_record(const input::HostLayout& layout) const {
  if (!log_->has_all_results()) return nullptr;
  input::SetRecord record{definition_, state_.get_origin_id(), count_required_copies(layout)};
  record.replaced_origin_ids = recorded_origin_ids_;
  for (const TaskEntry& entry : log_->get_entries()) {
    auto output = input::decode_message<TaskOutput>(entry.result);
    record.chunks.insert(record.chunks.end(), output.chunks.begin(), output.chunks.end());
    record.chunk_counts.push_back(static_cast<std::uint32_t>(output.chunks.size()));
    record.summaries.push_back(std::move(output.summary));
  }
  return std::make_shared<const input::SetRecord>(std::move(record));
}

bool SetBuilder::verify_own_cells(const input::LeaderContext& context) {
  if (is_verified_ || is_shared_ || !log_->has_all_results() || context.layout->has_failed_disk()) return true;
  const auto verify_files = [files = state_.get_files()](const storage::Directory& directory) {
    return files->verify_files(directory, [](const std::string& /*stem*/) { return true; });
  };
  return wait_for_job(context, state_.get_worker(context.layout->own_host.resources).submit_job(verify_files),
                      [&] { check_transfers(context); });
}

// The read-back follows the inspection, so it covers all that the report counts.
input::CopyReport SetBuilder::inspect_copies(const input::LeaderContext& context) {
  const auto run_inspection = [&] {
    if (context.layout->has_failed_disk()) return input::CopyReport{state_.get_options().set_id};
    return wait_for_job(context, state_.start_inspection(context.layout->own_host.resources, record_));
  };
  input::CopyReport report = run_inspection();
  if (!verify_own_cells(context)) report = run_inspection();
  report.server = server_;
  return report;
}

void SetBuilder::locate_copies(const input::LeaderContext& context) {
  record_ = make_record(*context.layout);
  assign_copies(context, context.group.gather_values(inspect_copies(context)));
}

void SetBuilder::assign_copies(const input::LeaderContext& context, std::span<const input::CopyReport> reports) {
  const input::HostLayout& layout = *context.layout;
  std::vector<input::HostCopies> copies;
  for (const input::CopyReport& report : reports) copies.push_back(report.get_copies());
  missing_ = input::plan_copies(layout, copies, definition_.partition_count,
                                is_shared_ ? 1 : count_required_copies(layout), !is_committed_);
  for (std::size_t host = 0; host < copies.size(); ++host) {
    missing_[host] = input::subtract_partitions(missing_[host], copies[host].complete);
  }
  std::vector<input::PartitionSet> targets = missing_;
  if (is_shared_) {
    targets.assign(copies.size(), {});
    for (const input::PartitionSet& partitions : missing_) targets[layout.own_index].insert(partitions);
  }
  context.network.set_placement(state_, context.layout, std::move(copies), definition_.partition_count);
  if (sender_) sender_->set_targets(context.layout, std::move(targets));
}

void SetBuilder::run_missing_tasks(const input::LeaderContext& context) {
  has_started_ = true;
  runner_.run_tasks(context, [&](bool is_idle) {
    check_transfers(context);
    sender_.value().poll_queues(is_idle);
  });
  chunk_builders_.clear();
  // Most cells are read back while the last fragments travel. The inspection then finds any mark of damage.
  sender_.value().poll_queues(true);
  verify_own_cells(context);
  // The inspection flushes each store, but on a shared file system another host's inspection may precede that.
  std::future<bool> flush;
  const auto poll_sender = [&]() -> std::optional<bool> {
    check_transfers(context);
    if (!sender_.value().wait_until_idle(input::kLeaderPollInterval)) return std::nullopt;
    if (!is_shared_) return true;
    if (!flush.valid()) {
      flush = state_.get_worker(context.layout->own_host.resources)
                  .submit_job([store = state_.get_files()->find_store()](const storage::Directory& /*directory*/) {
                    store->flush();
                    return true;
                  });
    }
    return poll_job(context, flush);
  };
  // Another host's last message can be the one that this host's disk refuses, and that host then waits for an eviction.
  context.group.gather_reports<bool>(poll_sender, [&] { check_transfers(context); });
}

bool SetBuilder::has_all_copies() const {
  return std::ranges::all_of(missing_,
                             [](const input::PartitionSet& partitions) { return partitions.get_ranges().empty(); });
}

auto SetBuilder::make_fetch_job(const input::HostLayout& layout, std::vector<input::ChunkDescriptor> chunks) const {
  return [files = state_.get_files(), remote = state_.get_remote(), chunks = std::move(chunks),
          placement = state_.get_remote()->get_placement(), store = state_.get_files()->find_store(),
          partitions = missing_[layout.own_index]](const storage::Directory& directory) {
    return input::copy_pieces(*remote, placement, *store,
                              files->reload_catalog(directory)->list_missing_pieces(chunks, partitions));
  };
}

// The next inspection waits for it, and finds whatever it has not fetched.
void SetBuilder::start_fetch_of_finished_tasks(const input::HostLayout& layout) {
  std::vector<input::ChunkDescriptor> chunks;
  for (const TaskEntry& entry : log_->get_entries()) {
    if (entry.state != TaskState::kFinished) continue;
    std::ranges::copy(input::decode_message<TaskOutput>(entry.result).chunks, std::back_inserter(chunks));
  }
  if (!chunks.empty() && !layout.has_failed_disk())
    state_.get_worker(layout.own_host.resources).submit_job(make_fetch_job(layout, std::move(chunks)));
}

void SetBuilder::fetch_missing_pieces(const input::LeaderContext& context) {
  has_started_ = true;
  is_verified_ = !options_.is_durable;
  const auto fetch_pieces = [fetch = make_fetch_job(*context.layout, record_->chunks), record = record_,
                             store = state_.get_files()->find_store()](const storage::Directory& directory) {
    const std::vector<input::ChunkRange> lost = fetch(directory);
    store->flush();
    return list_tasks(*record, lost);
  };
  for (const std::vector<std::uint64_t>& task_indices : gather_job_results(context, fetch_pieces)) {
    for (const std::uint64_t index : task_indices) log_->revoke_task(index, TaskState::kLost);
  }
}

// The hosts of a shared directory divide its files.
bool SetBuilder::verify_shared_cells(const input::LeaderContext& context) {
  if (is_verified_ || !is_shared_) return true;
  const input::HostLayout& layout = *context.layout;
  const auto is_selected = [host_count = layout.leaders.size(), index = layout.own_index](const std::string& stem) {
    return storage::hash_text(stem) % host_count == index;
  };
  const auto verify_files = [files = state_.get_files(), is_selected](const storage::Directory& directory) {
    return HostFlag{files->verify_files(directory, is_selected)};
  };
  return std::ranges::all_of(gather_job_results(context, verify_files), &HostFlag::is_set);
}

void SetBuilder::wait_for_machines(const input::LeaderContext& context) {
  const input::HostLayout& layout = *context.layout;
  // A subgroup cannot gain a machine, although its job has more.
  const std::size_t copy_count = layout.is_subgroup ? std::min(options_.copy_count, layout.own_host.job_machine_count)
                                                    : count_required_copies(layout);
  if (is_shared_ || is_committed_ || !options_.is_durable || layout.count_storing_hosts() >= copy_count) return;
  const std::size_t min_copy_count = limit_to_min_copy_count(copy_count);
  if (layout.count_storing_hosts() >= min_copy_count) {
    if (layout.own_index != 0) return;
    print_diagnostic(
        fmt::format("warning: the data set in {} has {} copies instead of {}, because no more machines are left",
                    options_.directory.native(), layout.count_storing_hosts(), copy_count));
    return;
  }
  const std::string description = fmt::format(
      "the data set in {} needs copies on {} machines, but its ranks run on {}; use more, or a lower copy_count "
      "(--copies of convert, --output-copies of replay)",
      options_.directory.native(), min_copy_count, layout.count_storing_hosts());
  if (layout.is_subgroup) throw input::AgreedError(StatusCode::kInvalidArgument, description);
  context.wait_for_recovery(description, wait_deadline_);
}

void SetBuilder::commit_set(const input::LeaderContext& context) {
  const bool is_writer = !is_shared_ || context.layout->own_index == 0;
  // One host's record makes the earlier set obsolete, so by then no job may take this set's files for abandoned, even
  // if it lacks that host.
  if (options_.is_durable && !is_committed_ && !is_shared_ && context.layout->leaders.size() > 1 &&
      !recorded_origin_ids_.empty()) {
    gather_job_results(context,
                       [record = record_, key = state_.get_options().key](const storage::Directory& directory) {
                         synchronise_index_files(directory, key, record->origin_id);
                         input::remove_claims(directory, record->origin_id);
                         if (directory.read_status("")) directory.sync();
                         return true;
                       });
  }
  if (options_.is_durable) {
    gather_job_results(
        context, [record = record_, key = state_.get_options().key, is_writer](const storage::Directory& directory) {
          if (!is_writer) return true;
          synchronise_index_files(directory, key, record->origin_id);
          input::publish_set_record(directory, *record);
          input::remove_claims(directory, record->origin_id);
          return true;
        });
  }
  is_committed_ = true;
  if (replaced_origin_ids_.empty()) return;
  gather_job_results(context,
                     [record = record_, ids = replaced_origin_ids_, is_writer](const storage::Directory& directory) {
                       if (is_writer) input::complete_replacement(directory, *record, ids);
                       return true;
                     });
}

void SetBuilder::report_lost_cells(const input::LeaderContext& context) const {
  if (is_shared_ || context.layout->has_failed_disk()) return;
  context.rounds.request_eviction(
      fmt::format("the files in {} keep disappearing, or are damaged", state_.get_files()->get_path()));
}

std::shared_ptr<const input::SetRecord> SetBuilder::build_set(const input::LeaderContext& context) {
  const input::HostLayout& layout = *context.layout;
  state_.get_remote()->outdate_placement();
  log_->synchronize(context);
  bool has_running_tasks = open_directories(context);
  if (state_.get_files()->count_damaged_files() >= kMaxLossCount) report_lost_cells(context);
  // After a recovery, hosts have other partitions. They fetch those while the remaining tasks run.
  if (!record_ && !is_shared_) start_fetch_of_finished_tasks(layout);
  for (int repair_count = 0;; ++repair_count) {
    if (std::exchange(has_running_tasks, false) || log_->needs_any_task() || !record_) {
      run_missing_tasks(context);
      locate_copies(context);
    }
    if (has_all_copies()) {
      if (verify_shared_cells(context)) break;
      locate_copies(context);
      if (has_all_copies()) break;
    }
    if (repair_count >= kMaxLossCount && !missing_[layout.own_index].get_ranges().empty()) report_lost_cells(context);
    if (repair_count == kMaxRepairCount) {
      throw input::AgreedError(
          StatusCode::kInvalidArgument,
          fmt::format("the files of the stage \"{}\" keep disappearing, or are damaged", options_.stage));
    }
    fetch_missing_pieces(context);
    locate_copies(context);
  }
  wait_for_machines(context);
  commit_set(context);
  return record_;
}

void SetBuilder::finish_stage(const input::SetRecord& record) {
  state_.select_committed_files(record);
  has_origin_ = is_committed_ = true;
  // A recomputation must not replace a later set.
  options_.resume = options_.replaces_other_set = false;
  if (options_.is_recomputable) adopt_record(record);
  has_started_ = false;
  record_.reset();
  sender_.reset();
  state_.get_files()->close_store();
}

}  // namespace rankscan::stage
