#include "replay/worker/verification.hpp"

#include <fmt/core.h>

#include <condition_variable>
#include <mutex>
#include <stdexcept>
#include <system_error>

#include "base/field_codec.hpp"
#include "replay/input/decimal.hpp"

namespace rankscan::replay {
namespace {

struct RangeResult {
  std::uint64_t digest = 0;
  std::string difference;  // Empty if the range ends in the state of its successor.

  static auto get_fields(auto& self) { return std::tie(self.digest, self.difference); }
};

std::string describe_state(const AffineState& state) {
  return fmt::format("position {}, cash {} and fees {}", format_decimal(state[kPosition], kQuantityDecimals),
                     format_decimal(state[kCash], kMoneyDecimals), format_decimal(state[kFees], kMoneyDecimals));
}

// `actual.is_surcharged` is empty at the start of a step, where the next range derives it from the books.
std::string describe_difference(const SequentialState& actual, const SequentialState& expected,
                                const EventSource& source) {
  for (std::size_t book = 0; book < source.get_book_count(); ++book) {
    const auto describe_book = [&] { return fmt::format("book {} ({})", book, source.get_symbol(book)); };
    if (actual.snapshot.books[book] != expected.snapshot.books[book]) {
      return fmt::format("{} has {} instead of {}", describe_book(), describe_state(actual.snapshot.books[book]),
                         describe_state(expected.snapshot.books[book]));
    }
    if (!actual.is_surcharged.empty() && actual.is_surcharged[book] != expected.is_surcharged[book]) {
      return describe_book() + " has the wrong fee rate";
    }
  }
  if (actual.snapshot.record_count == expected.snapshot.record_count) return "";
  return fmt::format("there are {} records instead of {}", actual.snapshot.record_count,
                     expected.snapshot.record_count);
}

class RangeChecker {
 public:
  RangeChecker(const ReplayConfig& config, const StateSamples& samples, const Snapshot& result)
      : config_(config), samples_(samples), result_(result), boundaries_(samples.list_positions()) {
    boundaries_.insert(boundaries_.begin(), 0);
    boundaries_.push_back(config.step_count * config.partition_count);
  }

  [[nodiscard]] std::vector<Task> list_tasks() const {
    std::vector<Task> tasks;
    for (std::size_t index = 1; index < boundaries_.size(); ++index) {
      tasks.push_back({"the events before " + describe_boundary(index), boundaries_[index] - boundaries_[index - 1]});
    }
    return tasks;
  }

  [[nodiscard]] RangeResult check_range(const TaskContext& context) const {
    const std::size_t index = context.task_index;
    const EventRange positions{boundaries_[index], boundaries_[index + 1]};
    EventSource source(config_.input, context.stop_token);
    SequentialState state =
        index == 0 ? SequentialState{{.books = source.get_opening_books()}} : samples_.get_sample(positions.begin);
    std::string difference;
    try {
      replay_positions(source, config_.input.fee_rate, config_.surcharge,
                       source.make_partition(config_.step_count, config_.partition_count), positions, state,
                       context.stop_token);
      SequentialState actual =
          positions.end == boundaries_.back() ? SequentialState{result_} : samples_.get_sample(positions.end);
      if (positions.end % config_.partition_count == 0) actual.is_surcharged.clear();
      difference = describe_difference(actual, state, source);
    } catch (const std::overflow_error& error) {
      difference = fmt::format("the sequential replay overflows: {}", error.what());
    }
    if (!difference.empty()) difference = fmt::format("before {}, {}", describe_boundary(index + 1), difference);
    return {state.snapshot.digest, std::move(difference)};
  }

 private:
  [[nodiscard]] std::string describe_boundary(std::size_t index) const {
    if (index + 1 == boundaries_.size()) return "the end";
    return fmt::format("partition {} of step {}", boundaries_[index] % config_.partition_count,
                       boundaries_[index] / config_.partition_count);
  }

  const ReplayConfig& config_;
  const StateSamples& samples_;
  const Snapshot& result_;
  std::vector<std::uint64_t> boundaries_;  // Task i has the positions from element i to element i + 1.
};

// A task's exception fails the job, but another host may be able to read its input.
class ReadErrorChannel {
 public:
  // Blocks until the stage has failed.
  void report_current_exception(const std::stop_token& stop_token) {
    std::unique_lock lock(mutex_);
    error_ = std::current_exception();
    std::condition_variable_any().wait(lock, stop_token, [] { return false; });
  }
  [[nodiscard]] std::exception_ptr get_error() {
    const std::scoped_lock lock(mutex_);
    return error_;
  }

 private:
  std::mutex mutex_;
  std::exception_ptr error_;
};

}  // namespace

std::optional<std::string> find_wrong_result(Communicator& communicator, const ReplayConfig& config,
                                             StateSamples& samples, const Snapshot& result, TaskOptions options,
                                             const std::function<void(const std::exception_ptr&)>& on_read_error) {
  samples.share_samples(communicator);
  const RangeChecker checker(config, samples, result);
  ReadErrorChannel read_errors;
  const auto run_task = [&](const TaskContext& context) {
    try {
      return encode_fields(checker.check_range(context));
    } catch (const std::system_error&) {
      read_errors.report_current_exception(context.stop_token);
      throw;
    }
  };
  options.stage = "verify";
  options.identity = {{"digest", std::to_string(result.digest)}};
  options.on_progress = [&, on_progress = std::move(options.on_progress)](const StageProgress& progress) {
    if (const std::exception_ptr error = read_errors.get_error()) on_read_error(error);
    if (on_progress) on_progress(progress);
  };
  std::uint64_t digest = 0;
  for (const TaskResult& task : run_tasks(communicator, checker.list_tasks(), run_task, options)) {
    RangeResult range = decode_fields<RangeResult>(task.summary).value();
    if (!range.difference.empty()) return std::move(range.difference);
    digest += range.digest;
  }
  if (digest == result.digest) return std::nullopt;
  return fmt::format("the digest is {:016x} instead of {:016x}", result.digest, digest);
}

}  // namespace rankscan::replay
