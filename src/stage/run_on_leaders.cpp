#include <fmt/core.h>

#include <algorithm>

#include "input/set_directory.hpp"
#include "stage/leader_program.hpp"
#include "stage/record_search.hpp"
#include "system/random_id.hpp"

namespace rankscan {
namespace {

struct ReturnedSet {
  std::uint64_t key = 0;
  bool is_durable = true;
  stage::SetResult result{};

  static auto get_fields(auto& self) { return std::tie(self.key, self.is_durable, self.result); }
};

struct EncodedLeaderResult {
  std::vector<std::byte> summary;
  std::optional<ReturnedSet> set{};

  static auto get_fields(auto& self) { return std::tie(self.summary, self.set); }
};

ReturnedSet describe_set(const input::DataSetState& state, const LeaderOptions& options) {
  const input::SetOptions& set = state.get_options();
  if (set.is_recomputable || state.is_removed()) {
    throw std::invalid_argument("the data set that run_on_leaders returns must be neither recomputable nor removed");
  }
  if (options.recompute_data_set && (!set.is_durable || state.get_record()->definition.identity.empty()))
    throw std::invalid_argument("recompute_data_set needs a durable data set with an identity");
  if (set.directories.front() != options.directory) {
    throw std::invalid_argument(fmt::format("the returned data set is in {}, but the directory of run_on_leaders is {}",
                                            set.directories.front().native(), options.directory.native()));
  }
  return {set.key, set.is_durable, {set.set_id, *state.get_record()}};
}

// The handle reads the files of its own origin, which write_data_set resumes only if some host has that commit record.
void restore_record(const input::LeaderContext& context, input::DataSetState& state) {
  input::DirectoryWorker& worker = state.get_worker(context.layout->own_host.resources);
  const std::vector<input::HostLeader>& leaders = context.layout->leaders;
  const bool is_writer = std::ranges::find(leaders, false, &input::HostLeader::has_failed_disk) ==
                         leaders.begin() + static_cast<std::ptrdiff_t>(context.layout->own_index);
  std::future<bool> result =
      worker.submit_job([record = state.get_record(), is_writer](const storage::Directory& directory) {
        if (is_writer) input::publish_set_record(directory, *record);
        return true;
      });
  context.group.gather_reports<bool>([&] { return input::poll_job(worker, result); });
}

// A recovery discards the program, because the next epoch may have the cells again.
void allow_recomputation(const DataSet& set, const LeaderOptions& options) {
  input::DataSetState& state = *set.get_state();
  state.recompute_cells = [weak_state = std::weak_ptr(set.get_state()),
                           recompute = options.recompute_data_set](const input::LeaderContext& context) {
    const DataSet handle(weak_state.lock());
    restore_record(context, *handle.get_state());
    Communicator& communicator = context.rounds.get_communicator();
    const auto run_function = [&] {
      recompute(communicator, handle);
      return std::vector<std::byte>();
    };
    const std::uint64_t origin_id = context.group.broadcast_value(generate_random_id(), 0);
    stage::LeaderProgram(communicator, origin_id, run_function, /*has_deputy=*/false).run_attempt(context);
  };
  state.get_remote()->allow_recomputation();
}

DataSet adopt_returned_set(Communicator& communicator, ReturnedSet set, const LeaderOptions& options) {
  auto state = std::make_shared<input::DataSetState>(input::SetOptions{{options.directory},
                                                                       set.key,
                                                                       set.result.set_id,
                                                                       set.is_durable,
                                                                       false,
                                                                       options.io_timeout,
                                                                       stage::get_set_writer(communicator)},
                                                     input::get_host_network(communicator));
  return stage::adopt_set(communicator, std::move(state), std::move(set.result));
}

}  // namespace

LeaderResult run_on_leaders(Communicator& communicator, const LeaderOptions& options,
                            const std::function<LeaderResult()>& function) {
  if (stage::LeaderProgram::find_current(communicator) != nullptr) return function();
  std::optional<DataSet> own_set;
  const auto run_and_encode = [&] {
    LeaderResult result = function();
    own_set = std::move(result.data_set);
    EncodedLeaderResult encoded{std::move(result.summary)};
    if (own_set) encoded.set = describe_set(*own_set->get_state(), options);
    return encode_fields(encoded);
  };
  stage::StageDescription description{
      .name = options.stage, .key_settings = options.identity, .is_stop_requested = options.is_stop_requested};
  description.on_progress = [&](const StageProgress& progress) {
    if (options.on_progress && !input::get_host_network(communicator)->may_lead()) options.on_progress(progress);
  };
  description.key_settings.emplace_back("operation", "run on leaders");
  stage::LeaderProgram program(communicator, stage::allocate_origin_id(communicator, description.compute_key()),
                               run_and_encode);
  description.on_agreed_error = [&] { program.report_agreed_error(); };
  const auto run_attempt = [&](input::HostRounds& rounds, input::HostNetwork& network) {
    return network.run_leaders(rounds, std::bind_front(&stage::LeaderProgram::run_attempt, &program),
                               std::bind_front(&stage::LeaderProgram::apply_backup, &program));
  };
  EncodedLeaderResult encoded;
  try {
    encoded =
        input::decode_message<EncodedLeaderResult>(stage::run_stage_attempts(communicator, description, run_attempt));
  } catch (const Error& error) {
    program.end_function(error.status());
    throw;
  }
  if (!options.scratch_directory.empty()) input::get_host_network(communicator)->forget_sets(options.scratch_directory);
  if (encoded.set && !own_set) own_set = adopt_returned_set(communicator, std::move(*encoded.set), options);
  if (own_set && options.recompute_data_set) allow_recomputation(*own_set, options);
  return {std::move(encoded.summary), std::move(own_set)};
}

}  // namespace rankscan
