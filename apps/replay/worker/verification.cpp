#include "replay/worker/verification.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <stdexcept>
#include <system_error>

#include "base/field_codec.hpp"
#include "replay/input/decimal.hpp"
#include "replay/worker/boundary_verification.hpp"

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

// Any host can check a range between two samples. A task has consecutive ranges.
class RangeChecker {
 public:
  RangeChecker(const ReplayConfig& config, const StateSamples& samples, const Snapshot& result)
      : config_(config), samples_(samples), result_(result), boundaries_(samples.list_positions()) {
    boundaries_.insert(boundaries_.begin(), 0);
    boundaries_.push_back(config.step_count * config.partition_count);
    const std::uint64_t min_event_count = config.input.event_set ? kMinVerifiedEventCount : 0;
    for (std::size_t index = 1; index < boundaries_.size(); ++index) {
      const EventRange events = find_events(first_ranges_.back(), index);
      if (events.end - events.begin >= min_event_count || index + 1 == boundaries_.size())
        first_ranges_.push_back(index);
    }
  }

  [[nodiscard]] std::vector<Task> list_tasks() const {
    std::vector<Task> tasks;
    for (std::size_t task = 1; task < first_ranges_.size(); ++task) {
      tasks.push_back({"the events before " + describe_boundary(first_ranges_[task]),
                       boundaries_[first_ranges_[task]] - boundaries_[first_ranges_[task - 1]]});
    }
    return tasks;
  }

  [[nodiscard]] std::vector<std::byte> run_task(const TaskContext& context) const {
    const std::size_t first_index = first_ranges_[context.task_index];
    const std::size_t end_index = first_ranges_[context.task_index + 1];
    EventSource source(config_.input, context.stop_token);
    source.get_reader().select_events(find_events(first_index, end_index), kAllPartitions);
    SequentialState state = first_index == 0 ? SequentialState{{.books = source.get_opening_books()}}
                                             : samples_.get_sample(boundaries_[first_index]);
    for (std::size_t index = first_index; index < end_index; ++index) {
      const std::string difference = check_range(index, source, state, context.stop_token);
      if (difference.empty()) continue;
      return encode_fields(RangeResult{0, fmt::format("before {}, {}", describe_boundary(index + 1), difference)});
    }
    return encode_fields(RangeResult{state.snapshot.digest, ""});
  }

  [[nodiscard]] std::optional<std::string> find_difference(std::span<const TaskResult> tasks) const {
    std::uint64_t digest = 0;
    for (const TaskResult& task : tasks) {
      RangeResult range = decode_fields<RangeResult>(task.summary).value();
      if (!range.difference.empty()) return std::move(range.difference);
      digest += range.digest;
    }
    if (digest == result_.digest) return std::nullopt;
    return fmt::format("the digest is {:016x} instead of {:016x}", result_.digest, digest);
  }

 private:
  [[nodiscard]] EventRange find_events(std::size_t first_index, std::size_t end_index) const {
    const Partition& partition = samples_.get_partition();
    return {find_first_event(partition, boundaries_[first_index]), find_first_event(partition, boundaries_[end_index])};
  }

  // Applies the range to `state`, and returns what describe_difference does.
  [[nodiscard]] std::string check_range(std::size_t index, EventSource& source, SequentialState& state,
                                        const std::stop_token& stop_token) const try {
    const EventRange positions{boundaries_[index], boundaries_[index + 1]};
    replay_positions(source, config_.input.fee_rate, config_.surcharge, samples_.get_partition(), positions, state,
                     stop_token);
    SequentialState actual =
        positions.end == boundaries_.back() ? SequentialState{result_} : samples_.get_sample(positions.end);
    if (positions.end % config_.partition_count == 0) actual.is_surcharged.clear();
    return describe_difference(actual, state, source);
  } catch (const std::overflow_error& error) {
    return fmt::format("the sequential replay overflows: {}", error.what());
  }

  [[nodiscard]] std::string describe_boundary(std::size_t index) const {
    if (index + 1 == boundaries_.size()) return "the end";
    return fmt::format("partition {} of step {}", boundaries_[index] % config_.partition_count,
                       boundaries_[index] / config_.partition_count);
  }

  const ReplayConfig& config_;
  const StateSamples& samples_;
  const Snapshot& result_;
  std::vector<std::uint64_t> boundaries_;     // Range i has the positions from element i to element i + 1.
  std::vector<std::size_t> first_ranges_{0};  // Of each task, and then the range count.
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

template <typename Checker>
std::vector<TaskResult> run_checker(Communicator& communicator, const Checker& checker, TaskOptions options,
                                    const std::function<void(const std::exception_ptr&)>& on_read_error) {
  ReadErrorChannel read_errors;
  const auto run_task = [&](const TaskContext& context) {
    try {
      return checker.run_task(context);
    } catch (const std::system_error&) {
      read_errors.report_current_exception(context.stop_token);
      throw;
    }
  };
  options.on_progress = [&, on_progress = std::move(options.on_progress)](const StageProgress& progress) {
    if (const std::exception_ptr error = read_errors.get_error()) on_read_error(error);
    if (on_progress) on_progress(progress);
  };
  return run_tasks(communicator, checker.list_tasks(), run_task, options);
}

}  // namespace

StateSamples create_samples(const Communicator& communicator, const ReplayConfig& config, const EventSource& source,
                            const std::string& state_file_path) {
  const Partition partition = source.make_partition(config.step_count, config.partition_count);
  // Each host has all events of any other input.
  if (!config.input.event_set) return {partition, source.get_book_count()};
  constexpr std::uint64_t kMemoryDivisor = 16;
  return {partition, source.get_book_count(),
          std::make_shared<BoundaryStates>(
              state_file_path, partition, source.get_book_count(), communicator.size(),
              std::min(BoundaryStates::kMaxHostBytes, config.available_memory_bytes / kMemoryDivisor))};
}

std::optional<std::string> find_wrong_result(Communicator& communicator, const ReplayConfig& config,
                                             StateSamples& samples, const Snapshot& result, TaskOptions options,
                                             const std::function<void(const std::exception_ptr&)>& on_read_error) {
  options.stage = "verify";
  options.identity = {{"digest", std::to_string(result.digest)}};
  BoundaryStates* const states = samples.get_boundaries();
  const std::optional<BoundaryChecker::Boundaries> boundaries =
      states != nullptr ? BoundaryChecker::agree_on_boundaries(communicator, samples.get_partition(), *states)
                        : std::nullopt;
  if (boundaries) {
    BoundaryChecker checker(config, samples.get_partition(), *states, *boundaries);
    checker.spread_remote_bands(communicator);
    TaskOptions local_options = options;
    local_options.get_locality = std::bind_front(&BoundaryChecker::get_locality, &checker);
    const std::vector<TaskResult> tasks = run_checker(communicator, checker, std::move(local_options), on_read_error);
    if (checker.is_result_confirmed(tasks, result)) return std::nullopt;
  }
  // After a difference between the boundaries, the ranges only show its step and its book.
  samples.share_samples(communicator, config.input.cache_path);
  const RangeChecker checker(config, samples, result);
  std::optional<std::string> difference =
      checker.find_difference(run_checker(communicator, checker, std::move(options), on_read_error));
  if (boundaries && !difference) return "a host has begun a step with other books than the earlier events lead to";
  return difference;
}

}  // namespace rankscan::replay
