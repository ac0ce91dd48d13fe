#include <fmt/core.h>

#include <set>

#include "stage/record_search.hpp"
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

class SetOpener {
 public:
  SetOpener(Communicator& communicator, const std::filesystem::path& directory, const OpenDataSetOptions& options)
      : communicator_(communicator), directory_(directory), options_(options) {
    description_.key_settings = options.identity.value_or(RunIdentity());
    description_.key_settings.emplace_back("operation", options.identity ? "open by identity" : "open");
    description_.other_settings = {{"waits_for_partitions option", options.waits_for_partitions ? "set" : "not set"}};
    description_.check_arguments = [this] {
      if (directory_.empty()) throw std::invalid_argument("the data set's directory is an empty path");
    };
  }

  std::optional<DataSet> open_set() {
    const std::vector<std::byte> bytes =
        run_leader_stage(communicator_, description_, nullptr, std::bind_front(&SetOpener::run_attempt, this));
    if (bytes.empty()) return std::nullopt;
    auto result = input::decode_message<SetResult>(bytes);
    prepare_state(result.record);
    return adopt_set(communicator_, state_, std::move(result));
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
    find_removed_sets(context, directory_, summaries);
    if (is_identity_ambiguous(summaries)) return nullptr;
    return select_record(context, directory_, summaries, records,
                         [&](const RecordSummary& summary) { return is_selected(summary, summaries); });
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
      complete.insert(copies.back().damaged);  // The copies may be damaged in different pieces.
    }
    context.network.set_placement(*state_, context.layout, std::move(copies), record->definition.partition_count);
    return complete.get_complement(record->definition.partition_count);
  }

  std::vector<std::byte> run_attempt(const input::LeaderContext& context) {
    const std::shared_ptr<const input::SetRecord> record = find_record(context);
    if (!record) return {};
    prepare_state(*record);
    const std::uint64_t set_id = context.group.broadcast_value(generate_random_id(), 0);
    state_->assign_set_id(set_id);
    state_->select_committed_files(*record);
    const input::PartitionSet missing = locate_copies(context, record);
    if (missing.get_ranges().empty()) return encode_fields(SetResult{set_id, *record});
    if (!options_.waits_for_partitions) return {};
    const bool has_absent_hosts = context.layout->own_host.resources.has_absent_hosts;
    const std::string description = fmt::format(
        "no {}host has all of partition {} of the data set in {}{}", has_absent_hosts ? "reachable " : "",
        missing.get_hull().begin, directory_.native(),
        missing.count_steps() > 1 ? fmt::format(", and {} more are missing", missing.count_steps() - 1) : "");
    if (!has_absent_hosts) throw input::AgreedError(StatusCode::kUnavailable, description);
    context.network.remember_set(*state_, record);
    context.wait_for_recovery(description, wait_deadline_);
  }

  Communicator& communicator_;
  const std::filesystem::path& directory_;
  const OpenDataSetOptions& options_;
  StageDescription description_{.name = options_.stage, .is_stop_requested = options_.is_stop_requested};
  std::shared_ptr<input::DataSetState> state_;
  std::optional<Nanoseconds> wait_deadline_;
};

}  // namespace
}  // namespace stage

std::optional<DataSet> open_data_set(Communicator& communicator, const std::filesystem::path& directory,
                                     const OpenDataSetOptions& options) {
  return stage::SetOpener(communicator, directory, options).open_set();
}

}  // namespace rankscan
