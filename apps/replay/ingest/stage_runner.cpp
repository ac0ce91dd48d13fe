#include "replay/ingest/stage_runner.hpp"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <map>
#include <memory>
#include <mutex>

#include "base/assert.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// A shuffle has a piece for each task and partition, and a piece costs as much as several kilobytes. So beyond a count
// that occupies a large job, the partitions grow first.
constexpr std::uint64_t kUsualPartitionCount = 128;
constexpr std::uint64_t kMaxPartitionGrowth = 48;
constexpr std::uint64_t kMaxPartitionCount = 16'384;
constexpr int kMinReplicatedCopyCount = 2;

// Each task allocates buffers of megabytes. By default they return to the kernel, and the next task gets fresh pages.
void retain_freed_memory() {
#if defined(__GLIBC__)
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);
  ::mallopt(M_TRIM_THRESHOLD, 64 << 20);
#endif
}

}  // namespace

// The library reports an exception only by its message.
class StageRunner::TaskErrors {
 public:
  template <typename Function>
  auto call_task(const TaskContext& context, const Function& function) {
    try {
      return function();
    } catch (...) {
      const std::scoped_lock lock(mutex_);
      if (!context.stop_token.stop_requested()) errors_[context.task_index] = std::current_exception();
      throw;
    }
  }

  template <typename Function>
  auto call_stage(const Communicator& communicator, const Function& function) {
    try {
      return function();
    } catch (const Error& error) {
      const std::scoped_lock lock(mutex_);
      if (communicator.size() == 1 && !errors_.empty()) std::rethrow_exception(errors_.begin()->second);
      if (error.status().code() == StatusCode::kInvalidArgument) throw InputError(error.status().message());
      throw;
    }
  }

 private:
  std::mutex mutex_;
  std::map<std::size_t, std::exception_ptr> errors_;  // By task.
};

Stage make_partition_stage(std::string name, const Shuffle& input, std::size_t channel) {
  Stage stage{std::move(name), {}, input.make_locality(channel)};
  for (std::size_t partition = 0; partition < input.get_partition_count(channel); ++partition) {
    stage.tasks.push_back({fmt::format("partition {}", partition)});
  }
  return stage;
}

StageRunner::StageRunner(Communicator& communicator, const IngestOptions& options)
    : communicator_(communicator),
      options_(options),
      has_one_host_(!options.has_other_hosts && communicator.get_host_count() == 1) {
  retain_freed_memory();
}

TaskOptions StageRunner::make_task_options(const Stage& stage) {
  TaskOptions options{.stage = stage.name,
                      .identity = identity_,
                      .get_locality = stage.get_locality,
                      .is_stop_requested = options_.is_stop_requested,
                      .on_progress = options_.on_progress,
                      .thread_count = options_.input.limits.thread_count,
                      .commit_results = stage.check_results,
                      .threads_per_core = stage.waits_for_disk ? 2U : 1U,
                      .on_statistics = options_.on_statistics,
                      .repeats_slow_tasks = true};
  options.identity.emplace_back("stage number", std::to_string(++stage_count_));
  return options;
}

std::pair<std::filesystem::path, RunIdentity> StageRunner::locate_next_checkpoint() const {
  RunIdentity identity = identity_;
  identity.emplace_back("checkpoint", fmt::format("{} of version {}", checkpoint_count_, kIntermediateVersion));
  return {options_.scratch_directory / fmt::format("checkpoint-{}", checkpoint_count_), std::move(identity)};
}

void StageRunner::load_checkpoints() {
  for (; options_.saves_checkpoints; ++checkpoint_count_) {
    auto [directory, identity] = locate_next_checkpoint();
    std::optional<DataSet> data = open_intact_set("open checkpoint", directory, std::move(identity));
    if (!data) return;
    for (EncodedResults& results :
         decode_intermediate<std::vector<EncodedResults>>(std::as_bytes(std::span(data->get_metadata())))) {
      loaded_stages_.push_back({std::move(results)});
    }
    loaded_stages_.push_back({data->get_summaries(), data});
  }
}

StageRunner::FinishedStage StageRunner::take_loaded_stage(const Stage& stage) {
  FinishedStage loaded = std::move(loaded_stages_.front());
  loaded_stages_.pop_front();
  ++stage_count_;
  if (loaded.results.size() != stage.tasks.size()) throw_corrupt_intermediate();
  return loaded;
}

StageRunner::EncodedResults StageRunner::run_encoded_stage(const Stage& stage, const TaskFunction& run_task) {
  if (stage.tasks.empty()) return {};
  if (stage.is_saved && !loaded_stages_.empty()) return take_loaded_stage(stage).results;
  TaskErrors errors;
  const auto run_and_record = [&](const TaskContext& context) {
    return errors.call_task(context, [&] { return run_task(context); });
  };
  EncodedResults results;
  for (TaskResult& result : errors.call_stage(communicator_, [&] {
         return run_tasks(communicator_, stage.tasks, run_and_record, make_task_options(stage));
       })) {
    results.push_back(std::move(result.summary));
  }
  if (stage.is_saved && is_saving_) unsaved_results_.push_back(results);
  return results;
}

StageRunner::EncodedResults StageRunner::run_with_side_tasks(Stage stage, const TaskFunction& run_task,
                                                             const SideTasks& side) {
  RANKSCAN_ASSERT(!stage.is_saved && !stage.check_results);  // A later job may have other hosts.
  const std::size_t main_count = stage.tasks.size();
  stage.tasks.insert(stage.tasks.end(), side.tasks.begin(), side.tasks.end());
  stage.get_locality = [&, get_main_locality = stage.get_locality](std::size_t task) {
    if (task >= main_count) return side.get_locality(task - main_count);
    return get_main_locality ? get_main_locality(task) : TaskLocality::kAvailable;
  };
  stage.check_results = [&](std::span<const TaskResult> results) { side.check_results(results.subspan(main_count)); };
  EncodedResults results = run_encoded_stage(stage, [&](const TaskContext& context) {
    return context.task_index < main_count ? run_task(context) : side.run_task(context.task_index - main_count);
  });
  results.resize(main_count);
  return results;
}

DataSet StageRunner::write_set(const Stage& stage, const DataSetOptions& options,
                               std::function<void(DataSetWriter&)> write_task) {
  const auto errors = std::make_shared<TaskErrors>();
  const auto write_and_record = [errors, write_task = std::move(write_task)](DataSetWriter& writer) {
    errors->call_task(writer.get_context(), [&] { write_task(writer); });
  };
  return errors->call_stage(communicator_,
                            [&] { return write_data_set(communicator_, stage.tasks, write_and_record, options); });
}

StageRunner::FinishedStage StageRunner::write_encoded_shuffle(const Stage& stage, const ShuffleShape& shape,
                                                              ShuffleRetention retention,
                                                              std::function<void(DataSetWriter&)> write_task) {
  if (!loaded_stages_.empty()) return take_loaded_stage(stage);
  DataSetOptions options{make_task_options(stage)};
  options.directory = options_.scratch_directory / fmt::format("stage-{}", stage_count_);
  options.io_timeout = options_.io_timeout;
  options.step_count = shape.get_group_count();
  options.partition_count = shape.get_set_partition_count();
  options.is_durable = is_checkpoint(retention);
  options.is_recomputable = retention == ShuffleRetention::kRecomputed;
  // The last host of a job must not wait for a copy that the user has not asked for.
  const int min_copy_count = std::min(kMinReplicatedCopyCount, communicator_.get_host_count());
  options.copy_count = options.is_recomputable ? 1 : std::max(min_copy_count, options_.copy_count);
  if (options.is_durable) {
    std::tie(options.directory, options.identity) = locate_next_checkpoint();
    ++checkpoint_count_;
    const std::vector<std::byte> earlier_results = encode_fields(std::exchange(unsaved_results_, {}));
    options.metadata.assign(reinterpret_cast<const char*>(earlier_results.data()), earlier_results.size());
    options.replaces_other_set = true;
  }
  const DataSet data = write_set(stage, options, std::move(write_task));
  if (is_saving_ && !options.is_durable) unsaved_results_.push_back(data.get_summaries());
  return {data.get_summaries(), data};
}

Shuffle StageRunner::send_shuffle(const Stage& stage, ShuffleSize size,
                                  const std::function<void(ShuffleWriter&)>& write_task) {
  const auto write_without_result = [write_task](ShuffleWriter& writer) {
    write_task(writer);
    return false;
  };
  return std::move(write_shuffle(stage, std::move(size), ShuffleRetention::kRecomputed, write_without_result).shuffle);
}

std::optional<DataSet> StageRunner::open_intact_set(std::string stage, const std::filesystem::path& directory,
                                                    RunIdentity identity) {
  return open_data_set(communicator_, directory,
                       {.identity = std::move(identity),
                        .stage = std::move(stage),
                        .is_stop_requested = options_.is_stop_requested,
                        .io_timeout = options_.io_timeout,
                        .verifies_cells = true});
}

std::optional<DataSet> StageRunner::open_result_set() {
  return open_intact_set("open events", options_.directory, identity_);
}

DataSet StageRunner::write_result_set(const Stage& stage, std::uint64_t step_count, std::string metadata,
                                      const std::function<void(DataSetWriter&)>& write_task) {
  DataSetOptions options{make_task_options(stage)};
  options.identity = identity_;
  options.directory = options_.directory;
  options.io_timeout = options_.io_timeout;
  options.step_count = step_count;
  options.partition_count = options_.partition_count;
  options.copy_count = options_.copy_count;
  options.min_copy_count = options_.min_copy_count;
  options.metadata = std::move(metadata);
  options.resume = options_.resumes || options_.completes_commit;
  options.replaces_other_set = options_.replaces_other_set;
  return write_set(stage, options, write_task);
}

std::size_t count_partitions(std::uint64_t byte_count, std::uint64_t partition_bytes) noexcept {
  const std::uint64_t count = byte_count / partition_bytes;
  return std::clamp<std::uint64_t>(count, 1,
                                   std::clamp(count / kMaxPartitionGrowth, kUsualPartitionCount, kMaxPartitionCount));
}

void check_stop_request(const TaskContext& context) {
  if (context.stop_token.stop_requested()) throw Error(StatusCode::kInterrupted, "the task was stopped");
}

}  // namespace rankscan::replay
