#include "replay/worker/input_stages.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "rankscan/builtin_operators.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/event_set_reader.hpp"
#include "replay/input/input_error.hpp"
#include "replay/job_size.hpp"
#include "replay/migration/shard_import.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "replay/worker/event_check.hpp"
#include "replay/worker/notice_channel.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::replay {

InputStages::InputStages(Communicator& communicator, const ReplayConfig& config, const JobPlan& plan,
                         std::string notice_path, TaskOptions callbacks,
                         std::function<void(std::string_view)> on_notice)
    : communicator_(communicator),
      config_(config),
      plan_(plan),
      notice_path_(std::move(notice_path)),
      callbacks_(std::move(callbacks)),
      trade_input_(decode_trade_input(read_whole_file(config.trade_input_file))) {
  trade_input_.on_notice = std::move(on_notice);
}

std::shared_ptr<const IngestedInput> InputStages::prepare_event_set(
    const std::function<void(std::uint64_t)>& check_book_count) {
  const InputForm form = config_.input_form;
  auto input = std::make_shared<const IngestedInput>(form == InputForm::kDeliveredFiles ? ingest_files(check_book_count)
                                                     : form == InputForm::kShards       ? open_shards()
                                                                                        : import_legacy_shards());
  if (input->is_temporary) temporary_sets_.push_back(input->events);
  try {
    if (!input->is_accepted)
      run_check_stages(
          communicator_, input, [&] { return check_metadata(input); }, callbacks_);
  } catch (const Error& error) {
    // Bad input commits nothing, but the events of an earlier job stay.
    if (error.status().code() == StatusCode::kInvalidArgument && form == InputForm::kDeliveredFiles &&
        plan_.has_run == 0 && plan_.has_event_set == 0) {
      temporary_sets_.push_back(input->events);
    }
    throw;
  }
  const std::uint64_t step_count = select_step_count(*input);
  if (step_count != input->events.get_step_count() ||
      (config_.partition_count != 0 && config_.partition_count != input->events.get_partition_count())) {
    input = std::make_shared<const IngestedInput>(rearrange_events(input, step_count));
  }
  return input;
}

// With a surcharge the result depends on the steps, so it must not depend on the partition count of a conversion.
std::uint64_t InputStages::select_step_count(const IngestedInput& input) const {
  if (config_.step_count != 0) return config_.step_count;
  return input.has_default_steps && config_.surcharge.is_enabled() ? get_standard_step_count(input.totals.event_count)
                                                                   : input.events.get_step_count();
}

void InputStages::remove_temporary_sets() const {
  for (const DataSet& set : temporary_sets_) set.remove();
  std::error_code ignored;  // It succeeds only if the job has stored nothing there, as after bad input.
  const WatchedOperation operation("remove", config_.output_directory);
  if (config_.stored_run.is_absent) std::filesystem::remove(config_.output_directory, ignored);
}

IngestOptions InputStages::make_ingest_options(const std::string& directory) const {
  return {.directory = directory,
          .scratch_directory = config_.work_directory + "/events.tmp",
          .partition_count = config_.partition_count != 0 ? config_.partition_count : communicator_.size(),
          .copy_count = config_.output_copy_count,
          .has_other_hosts = config_.input.host_count > 1,
          .is_stop_requested = callbacks_.is_stop_requested,
          .on_progress = callbacks_.on_progress,
          .on_statistics = callbacks_.on_statistics,
          .io_timeout = std::chrono::nanoseconds(config_.io_timeout_ns),
          .max_row_memory_bytes = find_row_memory_limit(communicator_)};
}

IngestedInput InputStages::ingest_files(const std::function<void(std::uint64_t)>& check_book_count) {
  // The step loop tells a run of this job from another one, but only after the conversion has changed the directory.
  const bool has_unresumed_run = plan_.has_run != 0 && plan_.is_resumed == 0;
  if (has_unresumed_run && plan_.has_event_set == 0) {
    throw InputError(fmt::format("{} already holds a run; continue it with --resume, or use another directory",
                                 config_.output_directory));
  }
  IngestOptions options = make_ingest_options(config_.get_event_set_directory());
  options.input = trade_input_;
  // The plan does not cover the stored run of a host that has got its ranks after the stage `start`.
  const bool has_unplanned_run = config_.stored_run.has_run && config_.stored_run.has_event_set &&
                                 config_.stored_run.event_identity_hash != plan_.kept_identity_hash &&
                                 plan_.kept_identity_hash != kAmbiguousIdentityHash;
  // Events that appear after the launchers' starts are those of a concurrent job.
  const bool may_have_earlier_set = plan_.has_event_set != 0 || plan_.has_run != 0 || config_.stored_run.has_event_set;
  options.replaces_other_set = may_have_earlier_set && !has_unresumed_run && !has_unplanned_run;
  options.resumes = plan_.is_resumed != 0 || plan_.has_event_set != 0;
  if (!has_unresumed_run && plan_.kept_identity_hash != 0) options.kept_identity_hash = plan_.kept_identity_hash;
  options.temporary_directory = config_.work_directory + "/converted.tmp";
  options.saves_checkpoints = !config_.output_directory.empty();
  options.has_given_step_count = config_.has_given_step_count;
  options.has_fixed_step_count = config_.step_count != 0 || config_.surcharge.is_enabled();
  options.choose_step_count = [&](std::uint64_t event_count, std::uint64_t book_count) {
    if (config_.step_count != 0) return config_.step_count;
    const std::string& opening_file = config_.input.opening_file;
    const std::uint64_t opening_count = opening_file.empty() ? 0 : read_books_file(opening_file).size();
    return choose_default_step_count(config_.surcharge, event_count, std::max(book_count, opening_count),
                                     options.partition_count);
  };
  options.check_book_count = check_book_count;
  options.accept_input = [&](const IngestedInput& input) {
    if (is_of_release_0_4(input.read_metadata()))
      trade_input_.on_notice(describe_release_0_4_input(options.directory.string()));
    try {
      return !check_metadata(std::make_shared<const IngestedInput>(input));
    } catch (const std::runtime_error&) {
      return false;  // The stage `check` meets it again, and reports it on all ranks.
    }
  };
  if (has_other_launchers()) options.on_copies_compared = [this] { NoticeChannel(notice_path_).on_copies_compared(); };
  IngestedInput input = ingest_trades(communicator_, options);
  file_versions_ = std::exchange(input.file_versions, {});
  return input;
}

void InputStages::compare_late_copies() {
  if (file_versions_.empty()) return;
  NoticeChannel channel(notice_path_);
  std::array<std::uint64_t, 1> has_late_host{channel.has_compared_copies() ? 0U : 1U};
  communicator_.all_reduce(has_late_host, has_late_host, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (has_late_host[0] == 0) return;
  TaskOptions options = callbacks_;
  options.stage = "compare late copies";
  options.commit_results = [&](std::span<const TaskResult> /*results*/) {
    channel.compare_copies(trade_input_, file_versions_, config_.io_timeout_ns);
  };
  run_tasks(
      communicator_, {}, [](const TaskContext& /*context*/) { return std::vector<std::byte>(); }, options);
}

IngestedInput InputStages::open_shards() {
  const std::string& directory = config_.input.trade_file;
  std::optional<DataSet> events = open_data_set(communicator_, directory,
                                                {.waits_for_partitions = true,
                                                 .is_stop_requested = callbacks_.is_stop_requested,
                                                 .io_timeout = std::chrono::nanoseconds(config_.io_timeout_ns)});
  if (!events) throw_incomplete_shards(directory);
  return describe_event_set(std::move(*events));
}

IngestedInput InputStages::import_legacy_shards() {
  DataSetOptions options{callbacks_};
  options.directory = config_.work_directory + "/imported.tmp";
  options.copy_count = config_.output_copy_count;
  options.io_timeout = std::chrono::nanoseconds(config_.io_timeout_ns);
  const std::string& directory = config_.input.trade_file;
  IngestedInput input = import_shards(communicator_, directory, read_manifest_file(config_.manifest_file, directory),
                                      std::move(options), has_other_launchers());
  temporary_sets_.push_back(input.events);
  return input;
}

IngestedInput InputStages::rearrange_events(const std::shared_ptr<const IngestedInput>& input,
                                            std::uint64_t step_count) {
  IngestOptions options = make_ingest_options(config_.work_directory + "/rearranged.tmp");
  options.replaces_other_set = true;
  options.resumes = true;
  options.has_fixed_step_count = true;
  options.choose_step_count = [&](std::uint64_t /*event_count*/, std::uint64_t /*book_count*/) { return step_count; };
  IngestedInput result = ingest_events(
      communicator_, [input] { return std::make_unique<EventSetReader>(input); }, options);
  temporary_sets_.push_back(result.events);
  return result;
}

std::optional<EventCheck> InputStages::check_metadata(const std::shared_ptr<const IngestedInput>& input) const {
  check_event_count(input->totals.event_count, trade_input_.expected_event_count);
  InputConfig input_config = config_.input;
  input_config.event_set = input;
  EventSource source(input_config);
  return check_input_metadata(source, trade_input_.schema, config_.opening_name);
}

}  // namespace rankscan::replay
