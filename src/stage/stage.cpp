#include "stage/stage.hpp"

#include <fmt/core.h>

#include <optional>

#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "context/relocatable_scope.hpp"
#include "context/supervised_scope.hpp"
#include "input/drain_check.hpp"
#include "loop/broadcast_fields.hpp"
#include "loop/exception_status.hpp"
#include "loop/recovery/attempt_counter.hpp"
#include "loop/recovery/attempts.hpp"
#include "loop/recovery/loop_entry.hpp"
#include "loop/recovery/loop_scope.hpp"
#include "loop/recovery/recovery_policy.hpp"
#include "rankscan/recovery.hpp"
#include "stage/leader_program.hpp"
#include "storage/format/checksum.hpp"
#include "system/host_error.hpp"

namespace rankscan {
namespace stage {
namespace {

using Attempt = std::function<std::vector<std::byte>(input::HostRounds&, input::HostNetwork&)>;

// The bits of an origin that depend only on the job and the members.
constexpr std::uint64_t kWriterMask = UINT64_MAX << 40U;
// Evictions without a further finished task. An error that outlasts them is of the input, or of a shared file system.
constexpr std::uint64_t kMaxFruitlessEvictionCount = 4;

loop::LoopConfiguration describe_configuration(const StageDescription& description) {
  loop::LoopConfiguration configuration{.settings = {{"stage", description.name}}, .has_identity = true};
  for (const auto& [name, value] : description.key_settings) configuration.settings.push_back({name, value});
  configuration.result_hash = loop::hash_settings(configuration.settings);
  for (const auto& [name, value] : description.other_settings) configuration.settings.push_back({name, value});
  configuration.settings_hash = loop::hash_settings(configuration.settings);
  return configuration;
}

// A round carries only the beginning of a long name.
std::function<void(const StageProgress&)> make_progress_callback(const StageDescription& description,
                                                                 loop::ProgressRecord& record) {
  return [&description, &record](StageProgress progress) {
    record.record_tasks(progress.stage, progress.finished_task_count);
    if (!description.on_progress) return;
    const std::string_view name = description.name;
    if (progress.stage == name.substr(0, input::HostRounds::kMaxStageNameBytes)) progress.stage = name;
    description.on_progress(progress);
  };
}

class StageRunner {
 public:
  StageRunner(Communicator& communicator, const StageDescription& description, const Attempt& attempt)
      : communicator_(communicator),
        description_(description),
        attempt_(attempt),
        network_(input::get_host_network(communicator)),
        rounds_(communicator, network_->get_client(),
                {.is_stop_requested = [this] { return is_stop_requested(); },
                 .on_progress =
                     [this,
                      report = make_progress_callback(description, loop::get_result_log(communicator).get_progress())](
                         const StageProgress& progress) {
                       record_progress(progress);
                       report(progress);
                     },
                 .stage_key = description.compute_key()}) {}

  std::vector<std::byte> run_with_recovery() {
    loop::LoopEntry entry(communicator_, describe_configuration(description_), {});
    const auto run_attempts = [&] {
      while (entry.enter_loop() && !try_attempt()) communicator_.recover().throw_if_failed();
    };
    const Status status = loop::run_attempts(
        communicator_, run_attempts,
        [&](const Status& failure) { return !entry.must_rewind() && should_recover(failure); },
        [&](const Status& failure) { return !is_in_attempt_ || failure.message() == agreed_message_; });
    loop::LoopOutcome outcome;
    if (status.ok()) outcome.carry = std::move(result_);
    outcome.set_status(status.ok() ? status : policy_.explain_failure(status));
    return entry.leave_loop(std::move(outcome)).carry;
  }

  std::vector<std::byte> run_nested() try {
    loop::check_same_settings(communicator_, describe_configuration(description_).settings);
    if (!try_attempt()) throw RecoveryRequest(input::DrainRequest().what());
    return std::move(result_);
  } catch (const Error& error) {
    // The caller must be able to tell another rank's RecoveryRequest from a failure that ends the stage.
    if (const Status status = loop::resolve_recovery_request(error.status()); status.code() != error.status().code()) {
      throw Error(status);
    }
    throw;
  }

 private:
  // A leader waits between the rounds, and enters each one last, so its calls may never become idle.
  [[nodiscard]] bool is_stop_requested() const {
    return (description_.is_stop_requested && description_.is_stop_requested()) ||
           !detail::Lane(communicator_).run_idle_callback();
  }

  void record_progress(const StageProgress& progress) {
    if (progress.stage == progress_stage_ && progress.finished_task_count <= finished_task_count_) return;
    progress_stage_ = progress.stage;
    finished_task_count_ = progress.finished_task_count;
    progress_eviction_count_ = communicator_.get_eviction_count();
  }

  // Returns false if the ranks must recover for a drain.
  bool try_attempt() {
    const detail::LoopState& state = detail::get_loop_state(communicator_);
    // The epoch of a subgroup continues after a release, which covers only the stage that has stated it.
    if (state.is_subgroup) state.reporter->publish_release(ReleaseState::kUnknown);
    const ScopedLoopSignal signal(state.reporter, LoopSignal::kRecoverable);
    const ScopedLoopSignal stage_signal(state.reporter, LoopSignal::kInStage);
    rounds_.begin_attempt(communicator_.get_eviction_count() < progress_eviction_count_ + kMaxFruitlessEvictionCount);
    is_in_attempt_ = true;
    try {
      if (description_.check_arguments) description_.check_arguments();
      result_ = attempt_(rounds_, *network_);
    } catch (const input::DrainRequest& request) {
      is_in_attempt_ = false;
      input::answer_drain(communicator_, request.terms);
      return false;
    } catch (const input::AgreedError& error) {
      agreed_message_ = error.status().message();
      if (description_.on_agreed_error) description_.on_agreed_error();
      throw;
    } catch (const std::exception& error) {
      if (is_host_error(error)) rounds_.request_eviction(error.what());
      throw;
    }
    is_in_attempt_ = false;
    communicator_.barrier().throw_if_failed();
    return true;
  }

  bool should_recover(const Status& failure) {
    is_in_attempt_ = false;
    // A new policy has counted no timeouts, and only knows that a subgroup cannot replace a rank.
    if (!loop::RecoveryPolicy(policy_).should_recover(failure, 0)) return false;
    const bool is_requested = failure.cause() == FailureCause::kRecoveryRequested;
    const bool has_finished_task = rounds_.get_activity().has_finished_task.exchange(false);
    const bool has_run_task = rounds_.get_activity().has_run_task.exchange(false);
    timeouts_.record_hosts(detail::get_loop_state(communicator_).host_set_id);
    // Tasks can be long, so an attempt in which they have run counts as progress, unless they have ended it. Only a
    // leader knows that.
    if (failure.code() != StatusCode::kTimeout || !network_->may_lead() || has_finished_task ||
        (has_run_task && !is_requested)) {
      timeouts_.record_progress();
    }
    // A broken link, or a task that always requests a recovery, fails every attempt.
    if (timeouts_.record_failure()) return true;
    throw std::runtime_error(fmt::format("{} consecutive attempts of the stage \"{}\" timed out; the last failure: {}",
                                         timeouts_.get_count(), description_.name, failure.message()));
  }

  Communicator& communicator_;
  const StageDescription& description_;
  const Attempt& attempt_;
  std::shared_ptr<input::HostNetwork> network_;
  input::HostRounds rounds_;
  loop::RecoveryPolicy policy_{detail::get_loop_state(communicator_).is_subgroup};
  std::vector<std::byte> result_;
  // An Error of an attempt can come from the program, and then only this rank has it.
  bool is_in_attempt_ = false;
  std::optional<std::string> agreed_message_;
  loop::AttemptCounter timeouts_;
  // The furthest that the stage has come, and the job's evictions by then. Tasks that run again do not count.
  std::string progress_stage_;
  std::uint64_t finished_task_count_ = 0;
  std::uint64_t progress_eviction_count_ = communicator_.get_eviction_count();
};

}  // namespace

std::uint64_t StageDescription::compute_key() const { return describe_configuration(*this).result_hash; }

RunIdentity StageDescription::list_settings() const {
  RunIdentity settings;
  for (const auto& [setting_name, value] : describe_configuration(*this).settings)
    settings.emplace_back(setting_name, value);
  return settings;
}

std::vector<std::byte> run_stage_attempts(Communicator& communicator, const StageDescription& description,
                                          const Attempt& attempt) {
  if (LeaderProgram::find_current(communicator) != nullptr) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("the stage \"{}\" needs all ranks, so it cannot run inside run_on_leaders", description.name));
  }
  const detail::RelocatableScope relocatable_scope(communicator);
  const detail::SupervisedScope supervised_scope(communicator);
  const detail::LoopState& state = detail::get_loop_state(communicator);
  const std::uint64_t call_key = description.compute_key() + hash_position(state);
  // A restarted rank selects a result by the stage's key, and a repeated call continues the task log with that key.
  const bool needs_unique_key = state.history->may_restart() || is_repeated_by_program(state);
  std::map<std::uint64_t, std::uint64_t>& returned_stages = state.history->returned_stages;
  const auto earlier = returned_stages.find(call_key);
  const bool is_duplicate =
      needs_unique_key && earlier != returned_stages.end() && earlier->second == communicator.get_recovery_count();
  const Attempt refuse_duplicate = [&](input::HostRounds&, input::HostNetwork&) -> std::vector<std::byte> {
    throw std::invalid_argument(
        fmt::format("the stage \"{}\" has the name, identity and task names of an earlier one, so a recovery could "
                    "not tell them apart; give each stage its own name or identity",
                    description.name));
  };
  const loop::LoopScope scope(communicator);
  StageRunner runner(communicator, description, is_duplicate ? refuse_duplicate : attempt);
  std::vector<std::byte> result = scope.is_nested() ? runner.run_nested() : runner.run_with_recovery();
  returned_stages[call_key] = communicator.get_recovery_count();
  return result;
}

std::vector<std::byte> run_leader_stage(Communicator& communicator, const StageDescription& description, TaskLog* log,
                                        const input::LeaderFunction& attempt) {
  if (LeaderProgram* const program = LeaderProgram::find_current(communicator)) {
    return program->run_stage(description, log, attempt);
  }
  const auto run_on_leader = [&](const input::LeaderContext& context) {
    context.network.locate_sets(context);
    const ScopedLogBackup backup(context.layout->has_followers ? log : nullptr,
                                 [&](const std::vector<std::byte>& bytes) { context.send_backup(bytes); });
    return attempt(context);
  };
  return run_stage_attempts(communicator, description, [&](input::HostRounds& rounds, input::HostNetwork& network) {
    return network.run_leaders(rounds, run_on_leader, [log](Bytes bytes) { log->apply_backup(bytes); });
  });
}

std::uint64_t allocate_origin_id(Communicator& communicator, std::uint64_t stage_key, bool has_identity) {
  if (LeaderProgram* const program = LeaderProgram::find_current(communicator)) {
    return program->allocate_origin_id(stage_key);
  }
  const detail::LoopState& state = detail::get_loop_state(communicator);
  // A loop repeats its callbacks without a mark, and run_stage_attempts refuses two equal stages in them.
  const detail::CallKey call_key =
      state.is_in_loop ? state.loop_key : state.allocate_call_key(fmt::format("set {:016x}", stage_key));
  return derive_origin_id(compute_writer_id(communicator), {stage_key, call_key.select_value(has_identity)});
}

std::uint64_t compute_writer_id(Communicator& communicator) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  return storage::compute_checksum(std::as_bytes(std::span(&state.member_hash, 1)), state.job_id);
}

std::uint64_t derive_origin_id(std::uint64_t origin_id, std::array<std::uint64_t, 2> words) {
  return (origin_id & kWriterMask) |
         (storage::compute_checksum(std::as_bytes(std::span(words)), origin_id) & ~kWriterMask);
}

bool have_same_writer(std::uint64_t origin_id, std::uint64_t other_origin_id) noexcept {
  return ((origin_id ^ other_origin_id) & kWriterMask) == 0;
}

std::uint64_t hash_task_names(std::span<const Task> tasks) {
  std::uint64_t hash = tasks.size();
  for (const Task& task : tasks) hash = storage::compute_checksum(std::as_bytes(std::span(task.name)), hash);
  return hash;
}

}  // namespace stage

std::vector<std::byte> run_stage(Communicator& communicator, const StageOptions& options,
                                 const std::function<std::vector<std::byte>()>& attempt) {
  const stage::StageDescription description{options.stage, options.identity};
  const auto run_attempt = [&](input::HostRounds& rounds, input::HostNetwork& network) {
    network.synchronize(rounds);
    if (!options.is_relocatable && detail::get_loop_state(communicator).has_unrequested_placement) {
      throw std::invalid_argument(
          fmt::format("ranks have moved to hosts that may lack the input of the stage \"{}\"; if it gives the same "
                      "result on any hosts, set is_relocatable, and otherwise pass --takeover-after never",
                      options.stage));
    }
    // The attempt does not answer a drain, so the drain ends its epoch. A relocatable stage without any data set may
    // precede the opening of the job's input, so it leaves the answer to a later one.
    if (communicator.get_recovery_count() > 0 && (network.has_any_rank_sets() || !options.is_relocatable)) {
      rounds.get_needs().mark_known();
      while (rounds.run_round(!network.get_awaited_read().wait_for_read(rounds.get_interval()))) {
      }
    }
    const detail::LoopState& state = detail::get_loop_state(communicator);
    const detail::DirectoryKeys::AttemptScope scope(
        *state.history->directory_keys, state.loop_key.add_offset(description.compute_key()),
        communicator.get_recovery_count() > 0 || state.history->directory_keys->is_in_repetition());
    const input::AwaitedRead::Scope read_scope(network.get_awaited_read());
    return loop::broadcast_fields(communicator, attempt(), 0);
  };
  try {
    return stage::run_stage_attempts(communicator, description, run_attempt);
  } catch (const Error& error) {
    // After a transient failure, the enclosing loop waits for the read.
    if (!error.status().is_transient()) input::get_host_network(communicator)->get_awaited_read().cancel_read();
    throw;
  }
}

}  // namespace rankscan
