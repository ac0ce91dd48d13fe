#include <fmt/core.h>

#include "context/loop_state.hpp"
#include "stage/set_builder.hpp"
#include "system/random_id.hpp"

namespace rankscan {
namespace {

input::SetDefinition define_set(const Communicator& communicator, std::span<const Task> tasks,
                                const DataSetOptions& options) {
  input::SetDefinition definition{.step_count = options.step_count,
                                  .partition_count = options.partition_count > 0
                                                         ? options.partition_count
                                                         : static_cast<std::uint64_t>(communicator.size()),
                                  .task_count = tasks.size(),
                                  .task_name_hash = stage::hash_task_names(tasks),
                                  .metadata = options.metadata};
  definition.identity = input::make_identity_entries(options.identity);
  return definition;
}

void check_options(const input::SetDefinition& definition, const DataSetOptions& options) {
  if (options.directory.empty()) throw std::invalid_argument("the data set's directory is an empty path");
  if (definition.step_count > input::kMaxStepCount || definition.partition_count > kMaxDataSetPartitionCount) {
    throw std::invalid_argument(fmt::format("the data set has {} steps and {} partitions; the limits are {} and {}",
                                            definition.step_count, definition.partition_count, input::kMaxStepCount,
                                            kMaxDataSetPartitionCount));
  }
  if (options.copy_count < 1) {
    throw std::invalid_argument(
        fmt::format("the data set's copy_count is {}; expected at least 1", options.copy_count));
  }
  if (options.min_copy_count < 0) {
    throw std::invalid_argument(
        fmt::format("the data set's min_copy_count is {}; expected at least 0", options.min_copy_count));
  }
  if (options.io_timeout < std::chrono::milliseconds(1)) throw std::invalid_argument("io_timeout is less than 1 ms");
}

}  // namespace

DataSet write_data_set(Communicator& communicator, std::span<const Task> tasks,
                       const std::function<void(DataSetWriter&)>& write_task, const DataSetOptions& options) {
  const input::SetDefinition definition = define_set(communicator, tasks, options);
  const auto format_flag = [](bool is_set) { return is_set ? "set" : "not set"; };
  stage::StageDescription description{options.stage,
                                      definition.list_settings(),
                                      {{"copy count", std::to_string(options.copy_count)},
                                       {"minimum copy count", std::to_string(options.min_copy_count)},
                                       {"is_durable option", format_flag(options.is_durable)},
                                       {"is_recomputable option", format_flag(options.is_recomputable)}},
                                      options.is_stop_requested,
                                      options.on_progress,
                                      [&] { check_options(definition, options); }};
  const std::uint64_t stage_key = description.compute_key();
  // Only a durable set must find its files under another stage name.
  const std::uint64_t key = options.is_durable ? definition.compute_key() : stage_key;
  const auto state =
      std::make_shared<input::DataSetState>(input::SetOptions{{options.directory.empty() ? "." : options.directory},
                                                              key,
                                                              generate_random_id(),
                                                              options.is_durable,
                                                              options.is_recomputable,
                                                              options.io_timeout,
                                                              stage::get_set_writer(communicator)},
                                            input::get_host_network(communicator));
  const stage::RetainedTaskLog log(communicator, stage_key, tasks.size());
  // A set that replaces another may have other cells under the same identity.
  const std::uint64_t origin_id = stage::allocate_origin_id(
      communicator, stage_key, options.is_durable && !options.identity.empty() && !options.replaces_other_set);
  const std::shared_ptr<detail::DirectoryKeys> keys = detail::get_loop_state(communicator).history->directory_keys;
  if (options.is_durable) keys->add_preceding_set(origin_id);
  auto builder = std::make_shared<stage::SetBuilder>(
      *state, definition, tasks, write_task, options, log.get_log(), origin_id,
      [keys, is_repetition = keys->is_in_repetition()](std::uint64_t other_origin_id) {
        return is_repetition && !keys->has_preceding_set(other_origin_id);
      });
  bool must_remove_files = false;
  // After any other failure, the other hosts may continue with the files of a shared directory.
  description.on_agreed_error = [&] { must_remove_files = builder->has_uncommitted_files(); };
  description.add_needs = [&](input::StageNeeds& needs) { builder->add_needs(needs); };
  const auto run_attempt = [&](const input::LeaderContext& context) {
    input::SetRecord record = *builder->build_set(context);
    record.copy_count = options.copy_count;  // The job may gain machines.
    context.network.register_set(context, *state, record);
    builder->report_statistics();
    return encode_fields(stage::SetResult{state->get_options().set_id, std::move(record)});
  };
  std::vector<std::byte> bytes;
  try {
    bytes = stage::run_leader_stage(communicator, description, log.get_log().get(), run_attempt);
  } catch (const Error&) {
    const bool has_created_directory = builder->has_created_directory();
    builder.reset();
    if (must_remove_files) state->remove(has_created_directory);
    throw;
  }
  auto result = input::decode_message<stage::SetResult>(bytes);
  builder->finish_stage(result.record);
  if (options.is_recomputable) {
    state->recompute_cells = [builder](const input::LeaderContext& context) {
      builder->finish_stage(*builder->build_set(context));
    };
  }
  return stage::adopt_set(communicator, state, std::move(result));
}

}  // namespace rankscan
