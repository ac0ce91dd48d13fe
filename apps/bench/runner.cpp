#include "bench/runner.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "bench/workload.hpp"
#include "common/process_metrics.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::bench {

namespace {

// The loops have different inputs, so an output that is left over from the warm-up fails the check.
constexpr std::uint64_t kWarmupSeed = 1;
constexpr std::uint64_t kTimedSeed = 2;
constexpr std::chrono::milliseconds kVerificationCallInterval{20};

void check_status(const Status& status) {
  if (!status.ok()) [[unlikely]] {
    throw Error(status);
  }
}

// A loop of dependent calls.
class CallLoop {
 public:
  CallLoop(Communicator& communicator, const BenchSettings& settings)
      : communicator_(communicator),
        model_(get_element_model(settings.operator_kind)),
        operation_(model_.operation, settings.operator_cost, settings.count),
        shape_{settings.collective, communicator.size(), settings.root, settings.count},
        commit_(settings.commit),
        prefix_(shape_.has_prefix() ? shape_.count : 0, get_element_bytes()),
        total_(shape_.has_total(communicator.rank()) ? shape_.count : 0, get_element_bytes()) {}

  [[nodiscard]] std::size_t get_element_bytes() const { return model_.operation.element_bytes; }

  // Returns the workload, which has consumed every result.
  Workload run(std::uint64_t seed, std::uint64_t iteration_count, apps::StepTimer& timer) {
    shape_.seed = seed;
    Workload workload(model_, shape_, communicator_.rank());
    const Call call{.collective = shape_.collective,
                    .commit = commit_,
                    .root = shape_.root,
                    .count = shape_.count,
                    .input = workload.get_input(),
                    .prefix = prefix_.data(),
                    .total = total_.data(),
                    .operation = operation_.get_view()};
    check_status(communicator_.barrier());
    communicator_.reset_statistics();
    timer.start();
    if (commit_ == Commit::kDeferred) {
      run_deferred_calls(call, iteration_count, workload, timer);
    } else {
      run_blocking_calls(call, iteration_count, workload, timer);
    }
    timer.stop();
    return workload;
  }

  // Collective. The fold can outlast the timeout of a call, so the ranks that run it keep making calls with the others.
  bool verify_results(const Workload& workload) {
    auto last_call_time = std::chrono::steady_clock::now();
    const Checksums checksums = workload.compute_checksums(prefix_.data(), total_.data(), [&] {
      if (std::chrono::steady_clock::now() - last_call_time > kVerificationCallInterval) {
        count_busy_ranks(true);
        last_call_time = std::chrono::steady_clock::now();
      }
    });
    while (count_busy_ranks(false) != 0) {
    }
    // The third word keeps an all-reduce that returns equal garbage, such as zeros, from passing.
    std::array<std::uint64_t, 3> sums{checksums.actual, checksums.expected, 1};
    check_status(communicator_.all_reduce(sums, sums, make_sum_operator<std::uint64_t>()));
    return sums[0] == sums[1] && std::cmp_equal(sums[2], communicator_.size());
  }

 private:
  std::uint64_t count_busy_ranks(bool is_busy) {
    std::array<std::uint64_t, 1> count{is_busy ? 1U : 0U};
    check_status(communicator_.all_reduce(count, count, make_sum_operator<std::uint64_t>()));
    return count[0];
  }

  [[gnu::hot]] void run_blocking_calls(const Call& call, std::uint64_t iteration_count, Workload& workload,
                                       apps::StepTimer& timer) {
    for (std::uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
      check_status(communicator_.run(call));
      workload.consume_results(prefix_.data(), total_.data());
      timer.record_step();
    }
  }

  // Each call reads the provisional views and carries the agreement of the previous one. Only the last has outputs.
  [[gnu::hot]] void run_deferred_calls(const Call& last_call, std::uint64_t iteration_count, Workload& workload,
                                       apps::StepTimer& timer) {
    Call call = last_call;
    call.prefix = nullptr;
    call.total = nullptr;
    Request previous;
    for (std::uint64_t iteration = 0; iteration < iteration_count; ++iteration) {
      Request current = communicator_.start(iteration + 1 == iteration_count ? last_call : call);
      const Provisional provisional = current.wait_provisional();
      check_status(provisional.status);
      workload.consume_results(provisional.prefix.data(), provisional.total.data());
      check_status(previous.wait());
      previous = std::move(current);
      timer.record_step();
    }
    check_status(previous.wait());
  }

  Communicator& communicator_;
  ElementModel model_;
  DelayedOperator operation_;
  WorkloadShape shape_;
  Commit commit_;
  ElementBuffer prefix_;
  ElementBuffer total_;
};

}  // namespace

BenchResult run_benchmark(Communicator& communicator, const BenchSettings& settings) {
  check_status(communicator.barrier());
  const double startup_seconds = apps::get_seconds_since_launch();

  CallLoop loop(communicator, settings);
  apps::StepTimer timer(std::max(settings.iteration_count, settings.warmup_count));
  loop.run(kWarmupSeed, settings.warmup_count, timer);
  const Workload workload = loop.run(kTimedSeed, settings.iteration_count, timer);

  BenchResult result{apps::gather_loop_report(communicator, apps::CallSummary(communicator), timer,
                                              loop.get_element_bytes(), startup_seconds)};
  result.is_verified = loop.verify_results(workload);
  return result;
}

}  // namespace rankscan::bench
