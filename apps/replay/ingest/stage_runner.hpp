// Typed stages and shuffles on top of the library's tasks and data sets. A stage is collective. Whatever a rank does
// between stages depends only on their results, so all ranks do the same, and so does a restarted one.
//
// A checkpoint is a durable shuffle whose metadata has the results of the stages since the previous checkpoint. A later
// job takes the results of all stages up to the last checkpoint from there, and runs none of their tasks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <exception>
#include <filesystem>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "rankscan/data_set.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/ingest/shuffle.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {

struct Stage {
  std::string name;
  std::vector<Task> tasks;
  std::function<TaskLocality(std::size_t task_index)> get_locality{};
  std::function<void(std::span<const TaskResult>)> check_results{};  // For run_stage. Called on each host.
  bool is_saved = true;  // For run_stage. If false, no checkpoint has its results, and a later job runs it again.
  bool waits_for_disk = false;  // Its tasks compute little, so each core gets two.
};

// Independent work that shares the fixed cost of another stage.
struct SideTasks {
  std::vector<Task> tasks{};
  std::function<TaskLocality(std::size_t task_index)> get_locality{};
  std::function<std::vector<std::byte>(std::size_t task_index)> run_task{};
  std::function<void(std::span<const TaskResult>)> check_results{};  // As in Stage.
};

// A stage with a task for each partition of a channel, which prefers the hosts that have it.
[[nodiscard]] Stage make_partition_stage(std::string name, const Shuffle& input, std::size_t channel);

enum class ShuffleRetention : std::uint8_t {
  kRecomputed,  // It has one copy. All that its tasks read outlives it.
  kReplicated,  // It outlives its input, and is a checkpoint. No later stage reads an earlier recomputed shuffle.
  kCopied,      // It outlives its input, but is no checkpoint. No stage after the next checkpoint reads it.
};

template <typename Result>
struct ShuffleResult {
  std::vector<Result> results;  // By task.
  Shuffle shuffle;
};

// The exception of a task is rethrown as it is in a job of one rank, and otherwise as an InputError.
class StageRunner {
 public:
  // Both outlive the runner.
  StageRunner(Communicator& communicator, const IngestOptions& options);

  [[nodiscard]] Communicator& get_communicator() const noexcept { return communicator_; }
  [[nodiscard]] const IngestOptions& get_options() const noexcept { return options_; }
  [[nodiscard]] bool has_one_host() const noexcept { return has_one_host_; }
  // Of what determines the results of all later stages.
  void set_identity(RunIdentity identity) { identity_ = std::move(identity); }
  [[nodiscard]] const RunIdentity& get_identity() const noexcept { return identity_; }

  template <typename Function, typename Result = std::invoke_result_t<Function, const TaskContext&>>
  [[nodiscard]] std::vector<Result> run_stage(const Stage& stage, const Function& run_task,
                                              const SideTasks& side = {}) {
    const auto run_and_encode = [&](const TaskContext& context) { return encode_fields(run_task(context)); };
    return decode_results<Result>(side.tasks.empty() ? run_encoded_stage(stage, run_and_encode)
                                                     : run_with_side_tasks(stage, run_and_encode, side));
  }

  // `write_task` is deterministic. The shuffle keeps a copy of it.
  template <typename Function, typename Result = std::invoke_result_t<Function, ShuffleWriter&>>
  [[nodiscard]] ShuffleResult<Result> write_shuffle(const Stage& stage, ShuffleSize size, ShuffleRetention retention,
                                                    const Function& write_task) {
    const ShuffleShape shape(std::move(size), stage.tasks.size());
    auto [results, data] =
        write_encoded_shuffle(stage, shape, retention, [shape, write_task](DataSetWriter& set_writer) {
          ShuffleWriter writer(shape, set_writer);
          const std::vector<std::byte> summary = encode_fields(write_task(writer));
          writer.flush_records();
          set_writer.set_summary(summary);
        });
    return {decode_results<Result>(results), Shuffle(shape, std::move(data), !is_checkpoint(retention))};
  }

  // For a recomputed shuffle whose tasks have no result.
  [[nodiscard]] Shuffle send_shuffle(const Stage& stage, ShuffleSize size,
                                     const std::function<void(ShuffleWriter&)>& write_task);

  // The results of the later stages enter the checkpoints, if IngestOptions::saves_checkpoints.
  void begin_saving() noexcept { is_saving_ = options_.saves_checkpoints; }
  // It follows that, and needs the final identity. So does the first checkpoint.
  void load_checkpoints();

  // Both use IngestOptions::directory, and the identity without the stage's number.
  [[nodiscard]] std::optional<DataSet> open_result_set();
  [[nodiscard]] DataSet write_result_set(const Stage& stage, std::uint64_t step_count, std::string metadata,
                                         const std::function<void(DataSetWriter&)>& write_task);

 private:
  class TaskErrors;

  using EncodedResults = std::vector<std::vector<std::byte>>;  // By task.
  struct FinishedStage {
    EncodedResults results;
    std::optional<DataSet> data{};
  };

  template <typename Result>
  [[nodiscard]] static std::vector<Result> decode_results(const EncodedResults& encoded) {
    std::vector<Result> results;
    results.reserve(encoded.size());
    for (const std::vector<std::byte>& bytes : encoded) results.push_back(decode_intermediate<Result>(bytes));
    return results;
  }

  [[nodiscard]] bool is_checkpoint(ShuffleRetention retention) const noexcept {
    return retention == ShuffleRetention::kReplicated && is_saving_;
  }
  // Its directory and its identity.
  [[nodiscard]] std::pair<std::filesystem::path, RunIdentity> locate_next_checkpoint() const;
  [[nodiscard]] std::optional<DataSet> open_intact_set(std::string stage, const std::filesystem::path& directory,
                                                       RunIdentity identity);
  [[nodiscard]] FinishedStage take_loaded_stage(const Stage& stage);
  [[nodiscard]] TaskOptions make_task_options(const Stage& stage);
  [[nodiscard]] EncodedResults run_encoded_stage(const Stage& stage, const TaskFunction& run_task);
  [[nodiscard]] EncodedResults run_with_side_tasks(Stage stage, const TaskFunction& run_task, const SideTasks& side);
  [[nodiscard]] FinishedStage write_encoded_shuffle(const Stage& stage, const ShuffleShape& shape,
                                                    ShuffleRetention retention,
                                                    std::function<void(DataSetWriter&)> write_task);
  [[nodiscard]] DataSet write_set(const Stage& stage, const DataSetOptions& options,
                                  std::function<void(DataSetWriter&)> write_task);

  Communicator& communicator_;
  const IngestOptions& options_;
  bool has_one_host_;
  RunIdentity identity_;
  std::size_t stage_count_ = 0;
  bool is_saving_ = false;
  std::size_t checkpoint_count_ = 0;
  std::deque<FinishedStage> loaded_stages_;      // The next ones.
  std::vector<EncodedResults> unsaved_results_;  // Since the last checkpoint.
};

// A partition count with which each task reads at least `partition_bytes`.
[[nodiscard]] std::size_t count_partitions(std::uint64_t byte_count, std::uint64_t partition_bytes) noexcept;

// Ends a task whose result is no longer needed.
void check_stop_request(const TaskContext& context);

}  // namespace rankscan::replay
