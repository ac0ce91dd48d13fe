#include "bench/runner.hpp"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>
#include <cstring>
#include <numeric>
#include <sstream>
#include <algorithm>
#include <array>
#include <utility>

#include "bench/workload.hpp"
#include "common/process_metrics.hpp"
#include "rankscan/builtin_operators.hpp"

#include "../../src/base/experiment.hpp"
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

void set_slice(std::uint64_t slice_ns, std::uint32_t policy) {
  struct { std::uint32_t size = 48, policy; std::uint64_t flags = 0; std::int32_t nice = 0; std::uint32_t priority = 0; std::uint64_t runtime, deadline = 0, period = 0; } attributes{.policy = policy, .runtime = slice_ns};
  if (::syscall(SYS_sched_setattr, 0, &attributes, 0) != 0) std::perror("sched_setattr");
}

// A variant is COMMIT:PATTERN:CONFIRM:FLAGS.
void run_experiment(Communicator& communicator, const BenchSettings& settings, const char* text) {
  std::vector<std::string> names;
  std::istringstream stream(text);
  for (std::string name; stream >> name;) names.push_back(name);
  const auto parse = [](char letter) { return letter == 'b' ? 6 : letter == 't' ? 7 : letter == 's' ? 9 : letter == 'c' ? 5 : 0; };
  const ElementModel model = get_element_model(settings.operator_kind);
  constexpr std::size_t kSteps = 20, kSkipped = 3;
  std::vector<std::vector<std::int64_t>> maxima(names.size());
  std::vector<std::array<std::int64_t, 3>> sums(names.size());
  const auto start = std::chrono::steady_clock::now();
  const int lane_ranks = std::getenv("LANE_RANKS") ? std::atoi(std::getenv("LANE_RANKS")) : 32;
  for (int cycle = 0;; ++cycle) {
    for (std::size_t index = 0; index < names.size(); ++index) {
      char commit = 0, pattern = 0, confirm = 0, flags[16] = "";
      Experiment next;
      std::sscanf(names[index].c_str(), "%c:%c%d:%c%d:%15s", &commit, &pattern, &next.radix, &confirm, &next.confirm_radix, flags);
      const auto has = [&](char flag) { return std::strchr(flags, flag) != nullptr; };
      next.algorithm = parse(pattern), next.confirm = parse(confirm), next.chain = has('c'), next.yield_after_send = has('y');
      if (pattern == 'm') next.root_count = next.radix, next.algorithm = 9, next.radix = 64;
      if (confirm == 'm') next.confirm_root_count = next.confirm_radix, next.confirm = 9;
      next.is_ordered = has('o');
      next.signal_spin_ns = has('p') ? 500'000 : 0, next.socket_spin_ns = has('n') ? 500'000 : 0;
      const bool is_leader = communicator.rank() % lane_ranks == 0;
      set_slice(has('l') ? (is_leader ? 100'000 : 50'000'000) : 0, has('i') && !is_leader ? SCHED_IDLE : SCHED_OTHER);
      check_status(communicator.barrier());
      experiment = next;
      Workload workload(model, {settings.collective, communicator.size(), 0, settings.count, 2}, communicator.rank());
      OperatorView operation = model.operation;
      operation.name = names[index].c_str();
      const Call call{.collective = settings.collective, .commit = commit == 'd' ? Commit::kDeferred : Commit::kBlocking, .count = settings.count, .input = workload.get_input(), .operation = operation};
      ElementBuffer prefix(settings.count, operation.element_bytes), total(settings.count, operation.element_bytes);
      Call blocking = call;
      blocking.prefix = prefix.data(), blocking.total = total.data();
      std::vector<std::int64_t> samples;
      samples.reserve(2 * kSteps);
      std::array<std::int64_t, 3> sum{};
      communicator.reset_statistics();
      Request previous;
      auto time = std::chrono::steady_clock::now();
      for (std::size_t step = 0; step < kSteps + kSkipped; ++step) {
        if (commit == 'd') {
          Request current = communicator.start(call);
          const Provisional provisional = current.wait_provisional();
          check_status(provisional.status);
          workload.consume_results(provisional.prefix.data(), provisional.total.data());
          check_status(previous.wait());
          previous = std::move(current);
        } else {
          check_status(communicator.run(blocking));
          workload.consume_results(prefix.data(), total.data());
        }
        if (!is_leader) continue;
        const auto now = std::chrono::steady_clock::now();
        const std::int64_t duration = (now - std::exchange(time, now)).count();
        const std::int64_t send_ns = std::exchange(experiment.send_ns, 0);
        if (step < kSkipped) continue;
        samples.push_back(communicator.rank() == 0 ? duration : 0), samples.push_back(experiment.local_ns);
        sum[0] += experiment.local_ns, sum[1] += send_ns;
      }
      samples.resize(2 * kSteps);
      sum[2] = communicator.get_statistics().retransmission_requests;
      experiment.algorithm = experiment.confirm = experiment.root_count = experiment.confirm_root_count = 0;
      check_status(previous.wait());
      experiment = {};
      check_status(communicator.all_reduce(samples, samples, make_max_operator<std::int64_t>()));
      check_status(communicator.all_reduce(sum, sum, make_sum_operator<std::int64_t>()));
      maxima[index].insert(maxima[index].end(), samples.begin(), samples.end());
      for (int field = 0; field < 3; ++field) sums[index][field] += sum[field];
    }
    std::array<std::int64_t, 1> elapsed{(std::chrono::steady_clock::now() - start).count()};
    check_status(communicator.all_reduce(elapsed, elapsed, make_max_operator<std::int64_t>()));
    if (elapsed[0] / 1e9 * (cycle + 2) / (cycle + 1) > std::atof(std::getenv("SECONDS_LIMIT"))) break;
  }
  for (std::size_t index = 0; index < names.size() && communicator.rank() == 0; ++index) {
    std::vector<double> steps, locals;
    for (std::size_t at = 0; at < maxima[index].size(); at += 2) steps.push_back(maxima[index][at] / 1e6), locals.push_back(maxima[index][at + 1] / 1e6);
    std::ranges::sort(steps), std::ranges::sort(locals);
    const double count = steps.size(), hosts = std::atof(std::getenv("HOSTS"));
    std::printf("%-16s n=%.0f mean %.2f p50 %.2f p95 %.2f | local mean %.2f max-p50 %.2f | send %.3f probes %.2f\n", names[index].c_str(), count,
                std::accumulate(steps.begin(), steps.end(), 0.0) / count, steps[count / 2], steps[count * 0.95], sums[index][0] / 1e6 / count / hosts, locals[count / 2],
                sums[index][1] / 1e6 / count / hosts, sums[index][2] / count);
  }
  set_slice(0, SCHED_OTHER);
}

BenchResult run_benchmark(Communicator& communicator, const BenchSettings& settings) {
  check_status(communicator.barrier());
  if (const char* text = std::getenv("VARIANTS")) run_experiment(communicator, settings, text);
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
