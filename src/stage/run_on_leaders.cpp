#include <fmt/core.h>

#include "stage/leader_program.hpp"
#include "stage/record_search.hpp"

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
  if (set.directories.front() != options.directory) {
    throw std::invalid_argument(fmt::format("the returned data set is in {}, but the directory of run_on_leaders is {}",
                                            set.directories.front().native(), options.directory.native()));
  }
  return {set.key, set.is_durable, {set.set_id, *state.get_record()}};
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
  if (!encoded.set || own_set) return {std::move(encoded.summary), std::move(own_set)};
  const ReturnedSet& set = *encoded.set;
  auto state = std::make_shared<input::DataSetState>(input::SetOptions{{options.directory},
                                                                       set.key,
                                                                       set.result.set_id,
                                                                       set.is_durable,
                                                                       false,
                                                                       options.io_timeout,
                                                                       stage::get_set_writer(communicator)},
                                                     input::get_host_network(communicator));
  return {std::move(encoded.summary), stage::adopt_set(communicator, std::move(state), std::move(encoded.set->result))};
}

}  // namespace rankscan
