#include "stage/stage.hpp"

#include <fmt/core.h>

#include <optional>

#include "base/loop_state.hpp"
#include "base/relocatable_scope.hpp"
#include "loop/attempts.hpp"
#include "loop/broadcast_fields.hpp"
#include "loop/exception_status.hpp"
#include "loop/loop_entry.hpp"
#include "loop/loop_scope.hpp"
#include "loop/recovery_policy.hpp"
#include "rankscan/recovery.hpp"
#include "stage/task_log.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan {
namespace stage {
namespace {

using Attempt = std::function<std::vector<std::byte>(const StageContext&)>;

// A broken link, or a task that always requests a recovery, fails every attempt.
constexpr int kMaxTimeoutCount = 10;

loop::LoopConfiguration describe_configuration(const StageDescription& description) {
  loop::LoopConfiguration configuration{.settings = {{"stage", description.name}}, .has_identity = true};
  for (const auto& [name, value] : description.key_settings) configuration.settings.push_back({name, value});
  configuration.result_hash = loop::hash_settings(configuration.settings);
  for (const auto& [name, value] : description.other_settings) configuration.settings.push_back({name, value});
  configuration.settings_hash = loop::hash_settings(configuration.settings);
  return configuration;
}

class StageRunner {
 public:
  StageRunner(Communicator& communicator, const StageDescription& description, const Attempt& attempt)
      : communicator_(communicator),
        description_(description),
        attempt_(attempt),
        network_(input::get_host_network(communicator)),
        rounds_(communicator, network_->get_client(), {.is_stop_requested = description.is_stop_requested}) {}

  std::vector<std::byte> run_with_recovery() {
    loop::LoopEntry entry(communicator_, describe_configuration(description_), {});
    const auto run_attempts = [&] {
      while (entry.enter_loop() && !try_attempt()) communicator_.recover().throw_if_failed();
    };
    const Status status = loop::run_attempts(
        communicator_, run_attempts,
        [&](const Status& failure) { return !entry.must_rewind() && should_recover(failure); },
        [&](const Status& failure) { return !is_in_attempt_ || failure.message() == agreed_message_; });
    loop::LoopRecord record;
    if (status.ok()) record.carry = std::move(result_);
    record.set_status(status.ok() ? status : policy_.explain_failure(status, !entry.has_entered()));
    return entry.leave_loop(std::move(record)).carry;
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
  // Returns false if the ranks must recover for a drain.
  bool try_attempt() {
    const ScopedLoopSignal signal(detail::get_loop_state(communicator_).reporter, LoopSignal::kRecoverable);
    const ScopedLoopSignal stage_signal(detail::get_loop_state(communicator_).reporter, LoopSignal::kInStage);
    rounds_.set_wait({});
    is_in_attempt_ = true;
    try {
      result_ = attempt_({rounds_, network_->synchronize(rounds_)});
    } catch (const input::DrainRequest&) {
      is_in_attempt_ = false;
      input::prepare_drain(communicator_);
      if (const auto& copy_output = detail::get_loop_state(communicator_).copy_draining_output) copy_output();
      return false;
    } catch (const input::AgreedError& error) {
      agreed_message_ = error.status().message();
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
    const input::RoundProgress progress = rounds_.take_progress();
    // Tasks can be long, so an attempt in which they have run counts as progress, unless they have ended it.
    if (failure.code() != StatusCode::kTimeout || progress.has_finished_task ||
        (progress.has_run_task && !is_requested)) {
      timeout_count_ = 0;
    }
    if (++timeout_count_ < kMaxTimeoutCount) return true;
    throw std::runtime_error(fmt::format("{} consecutive attempts of the stage \"{}\" timed out; the last failure: {}",
                                         timeout_count_, description_.name, failure.message()));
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
  int timeout_count_ = 0;
};

}  // namespace

std::uint64_t StageDescription::compute_key() const { return describe_configuration(*this).result_hash; }

std::vector<std::byte> run_stage_attempts(Communicator& communicator, const StageDescription& description,
                                          const Attempt& attempt) {
  const detail::RelocatableScope relocatable_scope(communicator);
  const detail::LoopState& state = detail::get_loop_state(communicator);
  const std::uint64_t call_key = description.compute_key() + hash_position(state);
  // A restarted rank selects a result by the stage's key, and a repeated call continues the task log with that key.
  const bool needs_unique_key = state.history->may_restart() || is_repeated_by_program(state);
  std::map<std::uint64_t, std::uint64_t>& returned_stages = state.history->returned_stages;
  const auto earlier = returned_stages.find(call_key);
  const bool is_duplicate =
      needs_unique_key && earlier != returned_stages.end() && earlier->second == communicator.get_recovery_count();
  const Attempt refuse_duplicate = [&](const StageContext& /*context*/) -> std::vector<std::byte> {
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

std::uint64_t hash_task_names(std::span<const Task> tasks) {
  std::uint64_t hash = tasks.size();
  for (const Task& task : tasks) hash = storage::compute_checksum(std::as_bytes(std::span(task.name)), hash);
  return hash;
}

}  // namespace stage

std::vector<std::byte> run_stage(Communicator& communicator, const StageOptions& options,
                                 const std::function<std::vector<std::byte>()>& attempt) {
  return stage::run_stage_attempts(communicator, {options.stage, options.identity}, [&](const stage::StageContext&) {
    if (!options.is_relocatable && detail::get_loop_state(communicator).has_unrequested_placement) {
      throw std::invalid_argument(
          fmt::format("ranks have moved to hosts that may lack the input of the stage \"{}\"; if it gives the same "
                      "result on any hosts, set is_relocatable, and otherwise pass --takeover-after never",
                      options.stage));
    }
    return loop::broadcast_fields(communicator, attempt(), 0);
  });
}

}  // namespace rankscan
