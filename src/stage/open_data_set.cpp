#include <fmt/core.h>

#include <thread>

#include "stage/record_search.hpp"
#include "system/diagnostic.hpp"

namespace rankscan {
namespace stage {
namespace {

// A host whose directory fails has nothing, because the job can read the copies of the others.
template <typename Result>
std::optional<Result> poll_optional_job(const StageContext& context, const input::DirectoryWorker& worker,
                                        std::future<Result>& result) {
  try {
    return input::poll_job(worker, result, context.rounds.get_interval());
  } catch (const Error& error) {
    context.rounds.announce_failure(error.status());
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
  }

  std::optional<DataSet> open_set() {
    const std::vector<std::byte> bytes =
        run_stage_attempts(communicator_, description_, std::bind_front(&SetOpener::run_attempt, this));
    if (bytes.empty()) return std::nullopt;
    auto record = input::HostRounds::decode_message<input::SetRecord>(bytes);
    prepare_state(record);
    return adopt_set(communicator_, state_, std::move(record));
  }

 private:
  void prepare_state(const input::SetRecord& record) {
    const std::uint64_t key = record.definition.compute_key();
    if (state_ && state_->get_options().key == key) return;
    state_ = std::make_shared<input::DataSetState>(
        input::SetOptions{{directory_}, key, key + description_.compute_key(), true, false, options_.io_timeout},
        input::get_host_network(communicator_));
  }

  [[nodiscard]] bool has_expected_identity(const RecordSummary& summary) const {
    RunIdentity identity = summary.list_settings();
    identity.resize(summary.identity_count);
    return !options_.identity || input::describe_difference(identity, *options_.identity).empty();
  }

  std::shared_ptr<const input::SetRecord> find_record(const StageContext& context) const {
    std::optional<input::DirectoryWorker> worker;
    std::future<std::vector<input::SetRecord>> result;
    if (context.layout->is_leader) {
      result = worker.emplace(directory_, options_.io_timeout, context.layout->own_host.resources)
                   .submit_job(&input::read_set_records);
    }
    std::vector<input::SetRecord> records;
    const auto summaries = context.gather_reports<std::vector<RecordSummary>>([&] {
      std::optional<std::vector<input::SetRecord>> found = poll_optional_job(context, worker.value(), result);
      if (found) records = std::move(*found);
      return found ? std::optional(summarize_records(records)) : std::nullopt;
    });
    return select_record(context, directory_, summaries, records,
                         std::bind_front(&SetOpener::has_expected_identity, this));
  }

  // Returns the partitions that no host has.
  input::PartitionSet locate_copies(const StageContext& context,
                                    const std::shared_ptr<const input::SetRecord>& record) {
    const detail::HostResources& resources = context.layout->own_host.resources;
    std::future<input::CopyReport> result;
    input::ServerAddress server;
    if (context.layout->is_leader) {
      server = input::get_host_network(communicator_)->serve_set(*state_, *context.layout);
      result = state_->start_inspection(resources, record);
    }
    const auto reports = context.gather_reports<input::CopyReport>([&] {
      std::optional<input::CopyReport> report = poll_optional_job(context, state_->get_worker(resources), result);
      if (report) report->server = server;
      if (report && report->held.empty()) state_->get_files()->clear_catalog();  // Its directory may have failed.
      return report;
    });
    std::vector<input::HostCopies> copies;
    input::PartitionSet complete;
    for (const input::CopyReport& report : reports) complete.insert(copies.emplace_back(report.get_copies()).complete);
    state_->get_remote()->set_placement(context.layout, std::move(copies), record->definition.partition_count);
    return complete.get_complement(record->definition.partition_count);
  }

  std::vector<std::byte> run_attempt(const StageContext& context) {
    if (directory_.empty()) throw std::invalid_argument("the data set's directory is an empty path");
    const std::shared_ptr<const input::SetRecord> record = find_record(context);
    if (!record) return {};
    prepare_state(*record);
    const input::PartitionSet missing = locate_copies(context, record);
    if (missing.get_ranges().empty()) return encode_fields(*record);
    if (!options_.waits_for_partitions) return {};
    const bool has_absent_hosts = context.layout->own_host.resources.has_absent_hosts;
    const std::string description = fmt::format(
        "no {}host has all of partition {} of the data set in {}{}", has_absent_hosts ? "reachable " : "",
        missing.get_hull().begin, directory_.native(),
        missing.count_steps() > 1 ? fmt::format(", and {} more are missing", missing.count_steps() - 1) : "");
    // Only a recovery brings a further host.
    while (true) {
      if (context.layout->is_leader) {
        context.rounds.set_wait(description);
        has_absent_hosts ? context.rounds.limit_wait(wait_deadline_)
                         : context.rounds.announce_failure({StatusCode::kUnavailable, description});
      }
      context.rounds.exchange_messages({});
      std::this_thread::sleep_for(context.rounds.get_interval());
    }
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
