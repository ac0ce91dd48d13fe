#include <fmt/core.h>

#include <set>

#include "context/loop_state.hpp"
#include "stage/leader_program.hpp"
#include "stage/record_search.hpp"
#include "storage/format/checksum.hpp"
#include "system/diagnostic.hpp"
#include "system/random_id.hpp"

namespace rankscan {
namespace stage {
namespace {

// A host whose directory fails has nothing, because the job can read the copies of the others.
template <typename Result>
std::optional<Result> poll_optional_job(const input::DirectoryWorker& worker, std::future<Result>& result) {
  try {
    return input::poll_job(worker, result);
  } catch (const Error& error) {
    throw input::AgreedError(error.status());
  } catch (const std::runtime_error& error) {
    print_diagnostic(fmt::format("warning: {}", error.what()));
  }
  return Result();
}

struct HostPath {
  int host_id = 0;
  std::uint64_t path_hash = 0;

  static auto get_fields(auto& self) { return std::tie(self.host_id, self.path_hash); }
};

struct OpenResult {
  std::vector<HostPath> paths{};  // Of a call without a name.
  std::optional<SetResult> set{};

  static auto get_fields(auto& self) { return std::tie(self.paths, self.set); }
};

class SetOpener {
 public:
  SetOpener(Communicator& communicator, const std::filesystem::path& directory, const OpenDataSetOptions& options)
      : communicator_(communicator), directory_(directory), options_(options) {
    description_.key_settings = options.identity.value_or(RunIdentity());
    description_.key_settings.emplace_back("operation", options.identity ? "open by identity" : "open");
    // A path may differ between the hosts, so its number tells such calls apart.
    is_numbered_ = !options.identity && options.stage == OpenDataSetOptions().stage &&
                   LeaderProgram::find_current(communicator) == nullptr;
    if (is_numbered_) {
      const std::size_t number =
          input::get_host_network(communicator)
              ->get_set_history()
              ->assign_path_number(hash_position(detail::get_loop_state(communicator)), directory);
      description_.key_settings.emplace_back("number of the directory", std::to_string(number + 1));
    }
    description_.other_settings = {{"waits_for_partitions option", options.waits_for_partitions ? "set" : "not set"},
                                   {"verifies_cells option", options.verifies_cells ? "set" : "not set"}};
    description_.check_arguments = [this] {
      has_joined_attempt_ = true;
      if (directory_.empty()) throw std::invalid_argument("the data set's directory is an empty path");
    };
  }

  std::optional<DataSet> open_set() {
    const std::vector<std::byte> bytes =
        run_leader_stage(communicator_, description_, nullptr, std::bind_front(&SetOpener::run_attempt, this));
    auto result = input::decode_message<OpenResult>(bytes);
    check_same_path(result.paths);
    if (!result.set) return std::nullopt;
    prepare_state(result.set->record);
    return adopt_set(communicator_, state_, std::move(*result.set));
  }

 private:
  void prepare_state(const input::SetRecord& record) {
    const std::uint64_t key = record.definition.compute_key();
    if (state_ && state_->get_options().key == key) return;
    state_ =
        std::make_shared<input::DataSetState>(input::SetOptions{{directory_}, key, 0, true, false, options_.io_timeout},
                                              input::get_host_network(communicator_));
  }

  [[nodiscard]] bool is_selected(const RecordSummary& summary,
                                 std::span<const std::vector<RecordSummary>> summaries) const {
    RunIdentity identity = summary.list_settings();
    identity.resize(summary.identity_count);
    return (!options_.identity || input::describe_difference(identity, *options_.identity).empty()) &&
           !is_obsolete(summary, summaries);
  }

  // A host that was absent while a job wrote the set again, as with another partition count, has the earlier one.
  [[nodiscard]] bool is_identity_ambiguous(std::span<const std::vector<RecordSummary>> summaries) const {
    std::set<std::uint64_t> keys;
    for (const std::vector<RecordSummary>& host_summaries : summaries) {
      for (const RecordSummary& summary : host_summaries) {
        if (is_selected(summary, summaries)) keys.insert(summary.key);
      }
    }
    return options_.identity && keys.size() > 1;
  }

  std::shared_ptr<const input::SetRecord> find_record(const input::LeaderContext& context) const {
    input::DirectoryWorker worker(directory_, options_.io_timeout, context.layout->own_host.resources);
    std::future<std::vector<input::SetRecord>> result = worker.submit_job(&input::read_set_records);
    std::vector<input::SetRecord> records;
    auto summaries = context.group.gather_reports<std::vector<RecordSummary>>([&] {
      std::optional<std::vector<input::SetRecord>> found = poll_optional_job(worker, result);
      if (found) records = std::move(*found);
      return found ? std::optional(summarize_records(records)) : std::nullopt;
    });
    gather_set_statuses(context, directory_, summaries);
    if (is_identity_ambiguous(summaries)) return nullptr;
    auto record = select_record(context, directory_, summaries, records,
                                [&](const RecordSummary& summary) { return is_selected(summary, summaries); });
    if (record && context.layout->is_subgroup && !options_.identity && have_same_writer(record->origin_id, writer_id_))
      check_is_current(context, record->origin_id, records);
    return record;
  }

  // A replacement on the hosts of an earlier placement leaves no trace on these. The job's own hosts always overlap.
  void check_is_current(const input::LeaderContext& context, std::uint64_t origin_id,
                        std::span<const input::SetRecord> own_records) const {
    const bool has_record = std::ranges::count(own_records, origin_id, &input::SetRecord::origin_id) != 0;
    if (context.group.is_true_anywhere(has_record && !context.network.may_have_missed_replacement(origin_id))) return;
    throw input::AgreedError(
        StatusCode::kInvalidArgument,
        fmt::format("ranks have moved, and all hosts of this subgroup that have the data set in {} have new processes, "
                    "so the subgroup may have replaced it on other hosts; set OpenDataSetOptions::identity",
                    directory_.native()));
  }

  // Marks the damaged files. The hosts divide those of a network file system, which they usually share.
  void verify_cells(const input::LeaderContext& context) {
    input::DirectoryWorker& worker = state_->get_worker(context.layout->own_host.resources);
    std::future<bool> result =
        worker.submit_job([files = state_->get_files(), layout = context.layout](const storage::Directory& directory) {
          if (!directory.read_status("")) return true;
          const bool is_shared = directory.is_on_network_file_system();
          return files->verify_files(directory, [&](const std::string& stem) {
            return !is_shared || storage::hash_text(stem) % layout->leaders.size() == layout->own_index;
          });
        });
    context.group.gather_reports<bool>([&] { return poll_optional_job(worker, result); });
  }

  // Returns the partitions that no host has.
  input::PartitionSet locate_copies(const input::LeaderContext& context,
                                    const std::shared_ptr<const input::SetRecord>& record) {
    const detail::HostResources& resources = context.layout->own_host.resources;
    const input::ServerAddress server = context.network.serve_set(*state_, *context.layout);
    std::future<input::CopyReport> result = state_->start_inspection(resources, record);
    const auto reports = context.group.gather_reports<input::CopyReport>([&] {
      std::optional<input::CopyReport> report = poll_optional_job(state_->get_worker(resources), result);
      if (report) report->server = server;
      if (report && report->held.empty()) state_->get_files()->clear_catalog();  // Its directory may have failed.
      return report;
    });
    std::vector<input::HostCopies> copies;
    input::PartitionSet complete;
    for (const input::CopyReport& report : reports) {
      complete.insert(copies.emplace_back(report.get_copies()).complete);
      // The copies may be damaged in different pieces.
      if (!options_.verifies_cells) complete.insert(copies.back().damaged);
    }
    context.network.set_placement(*state_, context.layout, std::move(copies), record->definition.partition_count);
    return complete.get_complement(record->definition.partition_count);
  }

  std::optional<SetResult> find_set(const input::LeaderContext& context) {
    const std::shared_ptr<const input::SetRecord> record = find_record(context);
    if (!record && options_.waits_for_partitions && context.layout->own_host.resources.has_absent_hosts) {
      context.wait_for_recovery(fmt::format("no reachable host has a committed data set in {}", directory_.native()),
                                wait_deadline_);
    }
    if (!record) return {};
    prepare_state(*record);
    const std::uint64_t set_id = context.group.broadcast_value(generate_random_id(), 0);
    state_->assign_set_id(set_id);
    state_->select_committed_files(*record);
    if (options_.verifies_cells) verify_cells(context);
    const input::PartitionSet missing = locate_copies(context, record);
    if (missing.get_ranges().empty()) {
      context.network.register_set(context, *state_, *record);
      return SetResult{set_id, *record};
    }
    if (!options_.waits_for_partitions) return {};
    const bool has_absent_hosts = context.layout->own_host.resources.has_absent_hosts;
    const std::string description = fmt::format(
        "no {}host has all of partition {} of the data set in {}{}", has_absent_hosts ? "reachable " : "",
        missing.get_hull().begin, directory_.native(),
        missing.count_steps() > 1 ? fmt::format(", and {} more are missing", missing.count_steps() - 1) : "");
    if (!has_absent_hosts) throw input::AgreedError(StatusCode::kUnavailable, description);
    context.network.register_set(context, *state_, *record);
    context.network.remember_set(*state_, record);
    context.wait_for_recovery(description, wait_deadline_);
  }

  std::vector<std::byte> run_attempt(const input::LeaderContext& context) {
    const HostPath own{context.layout->leaders[context.layout->own_index].host_id,
                       storage::hash_text(directory_.native())};
    std::vector<HostPath> paths = is_numbered_ ? context.group.gather_values(own) : std::vector<HostPath>();
    return encode_fields(OpenResult{std::move(paths), find_set(context)});
  }

  // A restarted rank that has omitted a call would get that call's result for its next one.
  void check_same_path(std::span<const HostPath> paths) const {
    const int host_id = detail::get_loop_state(communicator_).storage_host.host_id;
    const auto path = std::ranges::find(paths, host_id, &HostPath::host_id);
    if (has_joined_attempt_ || path == paths.end() || path->path_hash == storage::hash_text(directory_.native()))
      return;
    throw Error(StatusCode::kMismatch,
                fmt::format("the restarted rank {} opens the data set in {}, but its host has opened another directory "
                            "at this point; repeat all calls, or give each its own stage or identity",
                            communicator_.rank(), directory_.native()));
  }

  Communicator& communicator_;
  const std::filesystem::path& directory_;
  const OpenDataSetOptions& options_;
  StageDescription description_{.name = options_.stage, .is_stop_requested = options_.is_stop_requested};
  std::uint64_t writer_id_ = compute_writer_id(communicator_);
  std::shared_ptr<input::DataSetState> state_;
  std::optional<Nanoseconds> wait_deadline_;
  bool is_numbered_ = false;
  bool has_joined_attempt_ = false;
};

}  // namespace
}  // namespace stage

std::optional<DataSet> open_data_set(Communicator& communicator, const std::filesystem::path& directory,
                                     const OpenDataSetOptions& options) {
  return stage::SetOpener(communicator, directory, options).open_set();
}

}  // namespace rankscan
