#include "generated_loop/runner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <map>
#include <set>
#include <stdexcept>
#include <utility>

namespace rankscan::generated {
namespace {

// An empty type, with which a sparse loop chains its carry.
struct ZeroParameters {
  bool operator==(const ZeroParameters&) const = default;
  operator std::uint64_t() const { return 0; }
};

bool are_equal_except_for_trees(RangeValue expected, const RangeValue& actual) {
  expected.tree_hash = actual.tree_hash;
  return expected == actual;
}

class CheckedLoop {
 public:
  CheckedLoop(const ExpectedLoop& expected, std::size_t loop_index, Communicator& communicator,
              RankEnvironment& environment)
      : expected_(expected),
        spec_(expected.spec),
        loop_index_(loop_index),
        communicator_(communicator),
        rank_(communicator.rank()),
        environment_(environment) {}

  StepLoopResult<RangeValue> run_steps(std::uint64_t previous_digest) {
    StepLoop loop(
        communicator_,
        make_operator(
            "range-value", RangeValue{}, std::bind_front(&LoopSpec::combine_values, &spec_),
            {.is_exact = spec_.is_exact, .has_exact_identity = has_promise_kind(PromiseKind::kIdentityChanges)}),
        {.step_count = spec_.step_count,
         .partition_count = spec_.has_partition_option ? static_cast<std::uint64_t>(spec_.partition_count) : 0,
         .window = spec_.window,
         .output = environment_.get_output_options(loop_index_),
         .commit = spec_.is_blocking ? Commit::kBlocking : Commit::kDeferred,
         .is_in_place = spec_.is_in_place && !spec_.has_step_function,
         .on_start = std::bind_front(&CheckedLoop::on_start, this),
         .has_uniform_parameters = spec_.has_uniform_parameters && !spec_.has_step_function},
        &are_equal_except_for_trees);
    const auto parameter_function = std::bind_front(&CheckedLoop::get_parameters, this);
    const auto run_with = [&]<typename Vector>(auto get_parameters,
                                               void (CheckedLoop::*fold)(const StepContext&, std::uint64_t, Vector),
                                               auto apply) {
      if (!spec_.has_step_function) {
        return loop.run(spec_.make_initial(previous_digest), get_parameters, std::bind_front(fold, this),
                        std::bind_front(apply, this));
      }
      return loop.run(spec_.make_initial(previous_digest), get_parameters,
                      [&](const StepContext& context, std::uint64_t parameters, Vector state, StepOutput& output) {
                        if (!context.is_prediction) return (this->*apply)(context, parameters, state, output);
                        if (output.is_stored()) report_violation("the output of a prediction is stored");
                        output.add_to_digest(1);
                        output.append_text("a prediction");
                        (this->*fold)(context, parameters, state);
                      });
    };
    const auto run_sparse = [&](const auto& get_parameters) {
      return run_with(get_parameters, &CheckedLoop::fold_sparse_input, &CheckedLoop::apply_sparse_state);
    };
    const auto get_zero_parameters = [&](std::uint64_t step, std::span<const RangeValue> carry) {
      if (get_parameters(step, carry) != 0) report_violation("its constant parameters have changed");
      return ZeroParameters();
    };
    const bool is_constant =
        spec_.change_percent == 0 && !(spec_.false_promise && spec_.false_promise->is_about_parameters());
    auto result = !spec_.is_sparse ? run_with(parameter_function, &CheckedLoop::fold_input, &CheckedLoop::apply_state)
                  : is_constant    ? run_sparse(get_zero_parameters)
                                   : run_sparse(parameter_function);
    if (expected_.failed_step) report_violation("it succeeded, although the sequential program fails");
    if (!wrong_steps_.empty()) report_violation("it succeeded, although a false promise gave apply a wrong state");
    if (result.is_stopped || result.step_count != spec_.step_count) report_violation("it returned before its end");
    if (hash_state(result.carry) != expected_.carry_hash) report_violation("wrong carry");
    if (result.digest != expected_.digest) report_violation("wrong digest");
    if (!spec_.is_exact && hash_trees(result.carry) != expected_.tree_hashes.back()) report_violation("wrong tree");
    if (has_repeated_steps_) report_violation("it succeeded, although it has repeated steps without a recovery");
    environment_.on_trees(loop_index_, spec_.step_count, hash_trees(result.carry));
    return result;
  }

  void check_step_failure(const Status& status) {
    const std::string& message = status.message();
    constexpr std::string_view kPrefix = "step ";
    std::uint64_t step = UINT64_MAX;
    if (message.starts_with(kPrefix)) std::from_chars(&message[kPrefix.size()], &message[message.size()], step);
    if (is_explained_by_promise(status, step)) return;
    if (is_promise_failure(status)) report_violation("the program keeps its promise there: " + message);
    // A rounding operator must keep its parenthesisation, so a failure in a partial result counts.
    const bool may_fail_earlier = !spec_.is_exact && spec_.can_operator_fail();
    const bool is_earlier = step < expected_.failed_step.value_or(spec_.step_count);
    if (step != expected_.failed_step && !(may_fail_earlier && is_earlier)) {
      report_violation("the sequential program does not have this failure: " + message);
    }
    if (spec_.failure && spec_.failure->function != Function::kGetParameters && !spec_.can_operator_fail() &&
        !spec_.false_promise) {
      const std::string location =
          fmt::format(" on {} {}: ", spec_.has_partition_option ? "partition" : "rank", spec_.failure->partition);
      if (message.find(location) == std::string::npos)
        report_violation("the failure was injected" + location + message);
    }
  }

 private:
  // A failed verification repeats steps, once in an epoch.
  void on_start(std::uint64_t first_step) {
    const std::uint64_t epoch = communicator_.get_recovery_count();
    const bool is_repetition = std::exchange(start_epoch_, epoch) == epoch;
    if (is_repetition && (has_repeated_steps_ || !spec_.false_promise))
      report_violation("it repeats steps without a cause");
    has_repeated_steps_ = is_repetition;
    if (first_step > 0 && epoch == 0 && !is_repetition && !environment_.get_output_options(loop_index_).resume)
      report_violation("it skips steps");
    first_step_ = first_step;
    next_steps_.clear();
  }

  [[nodiscard]] bool has_promise_kind(PromiseKind kind) const {
    return spec_.false_promise && spec_.false_promise->kind == kind;
  }

  [[nodiscard]] bool is_explained_by_promise(const Status& status, std::uint64_t step) const {
    if (!spec_.false_promise) return false;
    const FalsePromise& promise = *spec_.false_promise;
    // Leaders disagree about predictions if their parameters do, or their carries, which a false is_exact can cause.
    if (status.code() == StatusCode::kMismatch) return !promise.is_about_in_place();
    if (step < promise.step || step > expected_.failed_step.value_or(step)) return false;
    // Other parameters count as a misprediction, for which `fold` can throw.
    if (promise.is_about_parameters()) return spec_.fails_when_mispredicted && step == promise.step;
    // The operator's defect can also appear in a later step. A wrong state can make the next rank's `apply` overflow.
    return (step == promise.step || !promise.is_about_in_place()) &&
           (is_promise_failure(status) || spec_.can_operator_fail());
  }

  // The loop must then fail.
  [[nodiscard]] bool may_have_wrong_arguments(std::uint64_t step, int partition) const {
    if (!spec_.false_promise || step < spec_.false_promise->step) return false;
    return step > spec_.false_promise->step || partition > spec_.false_promise->partition ||
           spec_.false_promise->is_about_parameters();
  }

  std::uint64_t get_parameters(std::uint64_t step, std::span<const RangeValue> carry) {
    const std::uint64_t parameters = spec_.get_parameters(step, rank_, carry);
    begin_call(step, rank_, Function::kGetParameters);
    const bool is_true = hash_state(carry) == expected_.carry_hashes.at(step);
    if (spec_.fails_when_mispredicted && !is_true && step % 7 == 0) throw std::runtime_error("a predicted carry");
    return parameters;
  }

  void fold_input(const StepContext& context, std::uint64_t parameters, std::span<RangeValue> input) {
    const std::uint64_t step = context.step;
    const auto partition = static_cast<int>(context.partition);
    begin_call(step, partition, Function::kFold);
    if (spec_.breaks_promise(PromiseKind::kFoldOverwrites, step, partition)) std::ranges::fill(input, RangeValue{});
    if (spec_.has_in_place_states()) {
      combine_with_input(step, partition, parameters, input);
    } else {
      if (std::ranges::count(input, RangeValue{}) != std::ssize(input)) report_violation("input is not the identity");
      spec_.fold_input(step, partition, parameters, input);
    }
    if (!spec_.fails_when_mispredicted ||
        parameters == expected_.parameters.at(step * spec_.partition_count + partition))
      return;
    if ((step + partition) % 5 == 0) throw std::runtime_error("predicted parameters");
    if (spec_.max_sum != INT64_MAX) input.back().sum = spec_.max_sum;
  }

  void apply_state(const StepContext& context, std::uint64_t parameters, std::span<RangeValue> state,
                   StepOutput& output) {
    const std::uint64_t step = context.step;
    const auto partition = static_cast<int>(context.partition);
    begin_call(step, partition, Function::kApply);
    const std::uint64_t hash = hash_state(state, parameters);
    std::uint64_t& next_step = next_steps_.try_emplace(partition, first_step_).first->second;
    if (std::exchange(next_step, step + 1) != step && communicator_.get_recovery_count() == 0) {
      report_violation(fmt::format("apply got step {} out of order, without a recovery", step));
    }
    wrong_steps_.erase({step, partition});
    if (hash != expected_.state_hashes.at(step * spec_.partition_count + partition)) {
      wrong_steps_.emplace(step, partition);
      if (!may_have_wrong_arguments(step, partition))
        report_violation(fmt::format("apply got wrong arguments in step {}", step));
    } else if (!spec_.is_exact &&
               hash_trees(state) != expected_.tree_hashes.at(step * spec_.partition_count + partition)) {
      report_violation(fmt::format("partition {} got another tree than the canonical one in step {}", partition, step));
    } else if (!spec_.has_partition_option) {
      environment_.on_trees(loop_index_, step, hash_trees(state));
    }
    output.add_to_digest(hash);
    if (output.is_stored()) {
      const std::vector records(spec_.count_records(step, hash), hash);
      output.append_bytes(std::as_bytes(std::span(records)));
    }
    if (!spec_.has_in_place_states() && !spec_.has_step_function) {
      std::ranges::fill(state, RangeValue{.end = 1, .offset = hash});  // The contract lets `apply` overwrite it.
    } else {
      spec_.advance_state(step, partition, parameters, state, /*can_throw=*/true);
    }
  }

  void fold_sparse_input(const StepContext& context, std::uint64_t parameters, SparseView<RangeValue> input) {
    update_touched_elements(context, parameters, input, [&](auto& copy) { fold_input(context, parameters, copy); });
  }

  void apply_sparse_state(const StepContext& context, std::uint64_t parameters, SparseView<RangeValue> state,
                          StepOutput& output) {
    update_touched_elements(context, parameters, state,
                            [&](auto& copy) { apply_state(context, parameters, copy, output); });
  }

  void update_touched_elements(const StepContext& context, std::uint64_t parameters, SparseView<RangeValue> view,
                               const std::function<void(std::vector<RangeValue>&)>& update) const {
    const std::vector<std::size_t> indices =
        spec_.list_touched_indices(context.step, static_cast<int>(context.partition), parameters);
    std::vector<RangeValue> copy = copy_elements(view, indices);
    update(copy);
    for (const std::size_t index : indices) view[index] = copy[index];
  }

  void combine_with_input(std::uint64_t step, int partition, std::uint64_t parameters,
                          std::span<RangeValue> vector) const {
    std::vector<RangeValue> input(vector.size());
    spec_.fold_input(step, partition, parameters, input);
    std::ranges::transform(vector, input, vector.begin(), std::bind_front(&LoopSpec::combine_values, &spec_));
  }

  void begin_call(std::uint64_t step, int partition, Function function) {
    // A step must fit the timeout, so each rank has at most one costly partition.
    const int first_partition = rank_ * spec_.partition_count / communicator_.size();
    environment_.on_call(spec_.costly_steps.contains(step) && function == spec_.costly_function &&
                         spec_.costly_partition.value_or(first_partition) == partition);
    if (spec_.has_failure(step, function, partition)) throw std::runtime_error("an injected failure");
  }

  void report_violation(const std::string& description) {
    environment_.report_violation(fmt::format("loop {} on rank {}: {}", loop_index_, rank_, description));
  }

  const ExpectedLoop& expected_;
  const LoopSpec& spec_;
  std::size_t loop_index_;
  Communicator& communicator_;
  int rank_;
  RankEnvironment& environment_;
  std::optional<std::uint64_t> start_epoch_;  // Of the latest on_start.
  bool has_repeated_steps_ = false;
  std::uint64_t first_step_ = 0;
  std::map<int, std::uint64_t> next_steps_;  // By partition.
  std::set<std::pair<std::uint64_t, int>>
      wrong_steps_;  // The steps and partitions whose latest `apply` got a wrong state.
};

}  // namespace

bool is_promise_failure(const Status& status) {
  return status.code() == StatusCode::kMismatch ||
         (status.code() == StatusCode::kInvalidArgument &&
          status.message().find(": verification failed") != std::string::npos);
}

bool is_step_failure(const Status& status) {
  return status.code() == StatusCode::kOperatorFailed || is_promise_failure(status);
}

std::string ProgramOutcome::describe() const {
  return fmt::format("{} loops with tree hash {:x}, then {}: {}", completed_loop_count, tree_hash,
                     get_code_name(status.code()), status.message());
}

ProgramOutcome run_program(Communicator& communicator, std::span<const ExpectedLoop> program,
                           RankEnvironment& environment) {
  ProgramOutcome outcome;
  std::uint64_t digest = 0;
  for (const ExpectedLoop& expected : program) {
    CheckedLoop loop(expected, outcome.completed_loop_count, communicator, environment);
    try {
      const auto result = loop.run_steps(digest);
      digest = result.digest;
      outcome.tree_hash += hash_trees(result.carry);
      outcome.chained_step_count += result.statistics.chained_step_count;
      ++outcome.completed_loop_count;
    } catch (const Error& error) {
      outcome.status = error.status();
      if (is_step_failure(outcome.status)) loop.check_step_failure(outcome.status);
      break;
    }
  }
  return outcome;
}

}  // namespace rankscan::generated
