#include "simulation/scenario.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/shared_region/shared_region.hpp"
#include "protocol/view_change/timing.hpp"
#include "simulation/network.hpp"
#include "simulation/workload.hpp"

namespace rankscan::simulation {
namespace {

constexpr std::uint64_t kMaxShortSegmentCount = 130;  // Twice as many can exceed the short timeout without faults.
constexpr Nanoseconds kShortTimeoutNs = 400 * kMillisecond;
constexpr Nanoseconds kLongTimeoutNs = 2000 * kMillisecond;

template <typename Enum>
Enum draw_enumerator(Random& random, Enum last) {
  return static_cast<Enum>(random.draw_between(0, static_cast<int>(last)));
}

bool is_one_host_seed(std::uint64_t seed) { return seed >= kFirstOneHostSeed && seed < kFirstBatchSeed; }

bool is_large(const Job& job) { return job.config.endpoints.size() > kMaxSmallEndpointCount; }

void draw_layout(Random& random, int endpoint_count, protocol::EpochConfig& config) {
  const bool is_small = endpoint_count == 0;
  if (is_small) endpoint_count = random.draw_between(1, kMaxSmallEndpointCount);
  const int host_limit = is_small ? random.draw_between(1, endpoint_count) : random.draw_one_of({16, 64, 1000});
  const int host_count = std::min(endpoint_count, is_small && random.draw_percent(60) ? endpoint_count : host_limit);
  const int max_rank_count = is_small ? random.draw_one_of({1, 1, 3, 7}) : 1;
  const bool is_round_robin = random.draw_percent(50);
  int first_rank = 0;
  for (int endpoint = 0; endpoint < endpoint_count; ++endpoint) {
    const int rank_count = random.draw_between(1, max_rank_count);
    const int host = is_round_robin ? endpoint % host_count : endpoint * host_count / endpoint_count;
    config.endpoints.push_back({first_rank, rank_count, random.draw_between(1, rank_count), host});
    config.endpoint_addresses.push_back(make_address(endpoint));
    first_rank += rank_count;
  }
  for (int host = 0; host < host_count; ++host) config.agent_addresses.push_back(make_address(endpoint_count + host));
  config.settings.host_count = host_count;
  // The other jobs are flat: the endpoints of a host communicate through sockets.
  if ((first_rank + host_count) % 3 != 0) plan::assign_gateways(config.endpoints);
}

void draw_one_host_layout(Random& random, protocol::EpochConfig& config) {
  const int rank_count = random.draw_between(2, 11);
  config.endpoints = {{.rank_count = rank_count, .lane_count = rank_count}};
  config.endpoint_addresses = {make_address(0)};
  config.agent_addresses = {make_address(1)};
  config.settings.host_count = 1;
}

void draw_settings(Random& random, protocol::EpochSettings& settings) {
  const Nanoseconds latency_ns = random.draw_one_of({5, 50, 300}) * kMicrosecond;
  settings.max_datagram_bytes = random.draw_one_of({1400U, 1400U, 9000U});
  settings.costs.latency_ns = static_cast<double>(latency_ns);
  set_timeout(settings, settings.host_count > kMaxSmallEndpointCount ? kLongTimeoutNs : kShortTimeoutNs);
  settings.costs.message_overhead_ns = random.draw_one_of({100.0, 4000.0, 150'000.0});
  settings.costs.byte_ns = random.draw_one_of({1.0, 1000.0});
  settings.plan.agreement = random.draw_one_of({Agreement::kUniform, Agreement::kUniform, Agreement::kUniform,
                                                Agreement::kUniform, Agreement::kSurvivors, Agreement::kNone});
  settings.plan.max_ports = random.draw_one_of({0, 0, 1, 3});
  if (random.draw_percent(45)) settings.plan.algorithm = draw_enumerator(random, plan::Algorithm::kAllGather);
  settings.plan.lane_shape =
      random.draw_one_of({plan::LaneShape::kAuto, draw_enumerator(random, plan::LaneShape::kSliced)});
  // Tiny segments pipeline vectors that are short enough to simulate.
  settings.plan.segment_bytes = random.draw_one_of({0, 0, 0, 3}) * sizeof(Element);
  settings.plan.parenthesisation = draw_enumerator(random, Parenthesisation::kLayout);
}

// Half of the jobs become one endpoint with sliced lanes, which share their total.
void force_aligned_segments(Random& random, protocol::EpochConfig& config) {
  config.settings.plan.segment_bytes = 8 * sizeof(Element);
  if (random.draw_percent(50)) return;
  const int rank_count = random.draw_between(2, 7);
  config.endpoints = {{0, rank_count, rank_count, 0}};
  config.endpoint_addresses.resize(1);
  config.agent_addresses = {make_address(1)};
  config.settings.host_count = 1;
  config.settings.plan.lane_shape = plan::LaneShape::kSliced;
}

CallSpec draw_call(Random& random, const Job& job) {
  const bool is_survivors = job.config.settings.plan.agreement == Agreement::kSurvivors;
  CallSpec call{.collective = draw_enumerator(random, Collective::kBarrier),
                .commit = random.draw_percent(45) ? Commit::kDeferred : Commit::kBlocking,
                .root = random.draw_index(job.get_rank_count()),
                .count = random.draw_one_of<std::uint64_t>({0, 1, 1, 1, 2, 2, 8, 8, 8, 8, 50, 130}),
                .is_exact = random.draw_percent(60),
                .can_fail = random.draw_percent(is_survivors ? 10 : 50),
                .is_element_wise = random.draw_percent(85),
                .is_in_place = random.draw_percent(25),
                .has_initial = random.draw_percent(20)};
  if (is_large(job)) call.count = std::min<std::uint64_t>(call.count, 2);
  call.is_builtin = is_one_host_seed(job.seed) && !call.can_fail;
  return call;
}

std::uint64_t count_forced_segments(const Job& job) {
  const std::uint64_t segment_bytes = job.config.settings.plan.segment_bytes;
  std::uint64_t byte_count = 0;
  for (const CallSpec& call : job.calls) byte_count += call.count * sizeof(Element);
  return segment_bytes == 0 ? 0 : byte_count / segment_bytes;
}

// A repeated call makes the engine calibrate and plan again; a long series exhausts the entries of shared memory.
void draw_calls(Random& random, Job& job) {
  const bool is_series = !is_large(job) && random.draw_percent(4);
  const int call_count = is_series ? 40 : random.draw_between(1, is_large(job) ? 3 : 7);
  const int repeat_percent = is_series ? 97 : random.draw_one_of({0, 50, 95});
  while (static_cast<int>(job.calls.size()) < call_count) {
    const bool is_repeat = !job.calls.empty() && random.draw_percent(repeat_percent);
    job.calls.push_back(is_repeat ? job.calls.back() : draw_call(random, job));
    if (is_series) job.calls.back().count = std::min<std::uint64_t>(job.calls.back().count, 2);
  }
  if (is_series) job.config.settings.costs.load_factor = 2;  // As between machines.
  // One wait can span all executions of the job, and must fit the timeout without faults.
  if (is_series || count_forced_segments(job) > kMaxShortSegmentCount) set_timeout(job.config.settings, kLongTimeoutNs);
}

void draw_actions(Random& random, Job& job) {
  const auto max_in_flight = random.draw_one_of<std::size_t>({1, 2, 2, 4, 40});
  const int provisional_percent = random.draw_one_of({0, 50, 100});
  std::vector<int> in_flight;
  const auto wait_until_below = [&](std::size_t limit) {
    while (in_flight.size() >= limit) {
      const int index = random.draw_percent(80) ? 0 : random.draw_index(static_cast<int>(in_flight.size()));
      job.actions.push_back({ActionKind::kWait, in_flight[index]});
      in_flight.erase(in_flight.begin() + index);
    }
  };
  for (int call = 0; call < static_cast<int>(job.calls.size()); ++call) {
    job.actions.push_back({ActionKind::kStart, call});
    in_flight.push_back(call);
    if (job.calls[call].commit == Commit::kDeferred && random.draw_percent(provisional_percent)) {
      job.actions.push_back({ActionKind::kWaitProvisional, call});
    }
    wait_until_below(max_in_flight);
  }
  wait_until_below(1);
}

void draw_batch_calls(Random& random, Job& job) {
  const int call_count = is_large(job) ? 4 : random.draw_one_of({3, 5, 8, 12, 24});
  const int change_percent = random.draw_one_of({0, 30, 100});
  CallSpec batch = draw_call(random, job);
  batch.collective = Collective::kExclusiveScanWithTotal;
  batch.commit = Commit::kDeferred;
  batch.is_in_place = batch.has_initial = false;
  for (int call = 0; call < call_count; ++call) {
    if (call == 0 || random.draw_percent(change_percent)) {
      batch.count = is_large(job) ? 2 : random.draw_one_of<std::uint64_t>({1, 1, 2, 3, 8, 50, 180});
    }
    if (call == 0 || random.draw_percent(change_percent / 2)) {
      batch.batch_concurrency = random.draw_between(1, kMaxBatchConcurrency);
    }
    job.calls.push_back(random.draw_percent(88) ? batch : draw_call(random, job));
  }
  if (count_forced_segments(job) > kMaxShortSegmentCount) set_timeout(job.config.settings, kLongTimeoutNs);
}

// Like a step loop, the ranks read each value some calls late, and its outcome later still. They skip some values.
void draw_batch_actions(Random& random, Job& job) {
  const auto call_count = static_cast<int>(job.calls.size());
  const int irregular_percent = random.draw_one_of({0, 30});
  int read_count = 0;
  int completed_count = 0;
  for (int call = 0; call <= call_count; ++call) {
    int value_lag = call == call_count ? 0 : std::max(job.calls[call].batch_concurrency - 1, 0);
    int outcome_lag = call == call_count ? 0 : value_lag + 1;
    if (call < call_count && random.draw_percent(irregular_percent)) {
      value_lag = random.draw_between(0, 5);
      outcome_lag = random.draw_between(0, 5);
    }
    for (; read_count < call - value_lag; ++read_count) {
      if (job.calls[read_count].commit == Commit::kDeferred && random.draw_percent(90)) {
        job.actions.push_back({ActionKind::kWaitProvisional, read_count});
      }
    }
    while (completed_count < read_count - outcome_lag) job.actions.push_back({ActionKind::kWait, completed_count++});
    if (call < call_count) job.actions.push_back({ActionKind::kStart, call});
  }
}

// The slots of a simulated job have a few KiB, so an exchange of such blocks has up to about 100 segments.
void draw_exchange_calls(Random& random, Job& job) {
  using enum Collective;
  for (int call_count = random.draw_between(1, is_large(job) ? 2 : 5); call_count > 0; --call_count) {
    CallSpec& call = job.calls.emplace_back(draw_call(random, job));
    if (job.calls.size() > 1 && random.draw_percent(40)) continue;
    call = {.collective = is_large(job) ? random.draw_one_of({kGather, kScatter})
                                        : random.draw_one_of({kAllGather, kGather, kScatter, kAllToAll, kAllToAll}),
            .root = call.root,
            .count = call.count,
            .block_pattern = draw_enumerator(random, BlockPattern::kSkewed),
            .block_seed = random.draw_bits()};
  }
  if (job.get_rank_count() > kMaxSmallEndpointCount || count_forced_segments(job) > kMaxShortSegmentCount)
    set_timeout(job.config.settings, kLongTimeoutNs);
}

bool can_plan_all_calls(const Job& job) {
  try {
    for (const CallSpec& call : job.calls) choose_plan(job, call);
    return true;
  } catch (const Error&) {
    return false;
  }
}

Fault draw_fault(Random& random, const Job& job, std::int64_t boundary_count) {
  const Nanoseconds timeout_ns = job.config.settings.timeout_ns;
  Fault fault{.kind = draw_enumerator(random, FaultKind::kOutboundPartition),
              .duration_ns = random.draw_one_of({kNever, kNever, random.draw_between<Nanoseconds>(1, timeout_ns / 16),
                                                 random.draw_between(timeout_ns / 2, timeout_ns),
                                                 random.draw_between(timeout_ns, 3 * timeout_ns)}),
              .boundary_index = random.draw_between<std::int64_t>(0, boundary_count)};
  if (random.draw_percent(20)) fault.kind = FaultKind::kProcess;
  return fault;
}

void draw_program_error(Random& random, const Job& job, EpochScript& script) {
  if (random.draw_percent(50)) {
    script.operator_failure_period = random.draw_one_of<std::uint64_t>({1, 5, 20}) * job.get_rank_count();
  } else {
    script.defect = draw_defect(random, job);
  }
}

}  // namespace

void set_timeout(protocol::EpochSettings& settings, Nanoseconds timeout_ns) {
  settings.timeout_ns = timeout_ns;
  settings.view_change_timeout_ns =
      protocol::compute_view_change_timeout(timeout_ns, static_cast<Nanoseconds>(settings.costs.latency_ns));
}

Job draw_job(std::uint64_t seed, int endpoint_count) {
  Random random(seed);
  Job job{.seed = seed};
  protocol::EpochSettings& settings = job.config.settings;
  if (is_one_host_seed(seed)) {
    draw_one_host_layout(random, job.config);
  } else {
    draw_layout(random, endpoint_count, job.config);
  }
  draw_settings(random, settings);
  if (is_one_host_seed(seed) && random.draw_percent(70)) settings.plan.lane_shape = plan::LaneShape::kAllGather;
  if (seed >= kFirstPipelineSeed) force_aligned_segments(random, job.config);
  const bool has_exchanges = seed >= kFirstExchangeSeed && seed < kFirstPipelineSeed;
  const bool has_batches = seed >= kFirstBatchSeed && seed < kFirstExchangeSeed;
  const auto draw_other_calls = has_exchanges ? draw_exchange_calls : draw_calls;
  (has_batches ? draw_batch_calls : draw_other_calls)(random, job);
  (has_batches ? draw_batch_actions : draw_actions)(random, job);
  if (is_large(job) && settings.plan.agreement == Agreement::kSurvivors) settings.plan.agreement = Agreement::kUniform;
  // These algorithms take linear time or quadratic memory.
  if (is_large(job) && settings.plan.algorithm >= plan::Algorithm::kLinear) settings.plan.algorithm = {};
  if (!can_plan_all_calls(job)) settings.plan = {.agreement = settings.plan.agreement};
  const std::uint64_t max_count = std::ranges::max(job.calls, {}, &CallSpec::count).count + 1;
  settings.max_segment_bytes = protocol::round_up(2 * max_count * sizeof(Element), protocol::kPageBytes);
  // For the header of a piece for each endpoint.
  if (has_exchanges && is_large(job)) settings.max_segment_bytes += protocol::kPageBytes * (endpoint_count / 32 + 1);
  return job;
}

std::optional<Defect> draw_defect(Random& random, const Job& job) {
  const auto kind = draw_enumerator(random, DefectKind::kInvalidArgument);
  const Defect defect{kind, random.draw_index(job.get_rank_count()),
                      random.draw_index(static_cast<int>(job.calls.size()))};
  const Collective collective = job.calls[defect.call].collective;
  if (job.get_rank_count() == 1 && kind != DefectKind::kInvalidArgument) return std::nullopt;
  if ((kind == DefectKind::kRoot && !has_root(collective)) ||
      (kind == DefectKind::kCount && collective == Collective::kBarrier)) {
    return std::nullopt;
  }
  // Without agreement, mismatched calls are undefined, as in MPI.
  if (job.config.settings.plan.agreement == Agreement::kNone) return std::nullopt;
  return defect;
}

EpochScript draw_fault_free_script(Random& random, const Job& job) {
  const auto latency_ns = static_cast<Nanoseconds>(job.config.settings.costs.latency_ns);
  return {.seed = random.draw_bits(),
          .duplicate_percent = random.draw_one_of({0, 0, 20}),
          .preemption_percent = is_large(job) ? 0 : random.draw_one_of({0, 3, 25}),
          .jitter_ns = random.draw_one_of({0, 1, 2}) * latency_ns,
          .application_ns = is_large(job) ? 0 : random.draw_one_of({0, 1, 10}) * kMicrosecond};
}

EpochScript draw_faulty_script(Random& random, const Job& job, std::int64_t boundary_count) {
  EpochScript script = draw_fault_free_script(random, job);
  script.loss_percent = random.draw_one_of({0, 0, 0, 2, 25});
  if (random.draw_percent(25)) draw_program_error(random, job, script);
  for (int count = random.draw_one_of({0, 1, 1, 1, 2, 3}); count > 0; --count) {
    script.faults.push_back(draw_fault(random, job, boundary_count));
  }
  for (int count = random.draw_one_of({0, 0, 1, 3}); count > 0; --count) {
    Fault& fault =
        script.faults.emplace_back(draw_fault(random, job, 15 * std::int64_t{job.config.settings.host_count}));
    fault.is_during_recovery = true;
  }
  return script;
}

void force_chaining(Job& job) {
  plan::PlanSettings& settings = job.config.settings.plan;
  settings.algorithm = plan::Algorithm::kChainedTree;
  settings.parenthesisation = Parenthesisation::kAuto;
  if (settings.max_ports == 1) settings.max_ports = 0;
  if (settings.lane_shape == plan::LaneShape::kFenwick) settings.lane_shape = plan::LaneShape::kAuto;
}

std::string describe_job(const Job& job) {
  const protocol::EpochSettings& settings = job.config.settings;
  std::string text =
      fmt::format("{} ranks, {} endpoints, {} hosts, agreement {}, algorithm {}, max_ports {}\n", job.get_rank_count(),
                  job.config.endpoints.size(), settings.host_count, static_cast<int>(settings.plan.agreement),
                  plan::get_algorithm_name(settings.plan.algorithm), settings.plan.max_ports);
  for (const plan::EndpointLayout& endpoint : job.config.endpoints) {
    if (is_large(job)) break;
    text += fmt::format("  endpoint: {} ranks, {} lanes, host {}\n", endpoint.rank_count, endpoint.lane_count,
                        endpoint.host);
  }
  for (const CallSpec& call : job.calls) {
    const plan::Plan plan = choose_plan(job, call);
    text += fmt::format(
        "  call: collective {}, commit {}, root {}, count {}, is_exact {}, can_fail {}, "
        "concurrency {}: {}, {} segments\n",
        static_cast<int>(call.collective), static_cast<int>(call.commit), call.root, call.count, call.is_exact,
        call.can_fail, call.batch_concurrency, plan::get_algorithm_name(plan.algorithm), plan.segment_count);
  }
  text += "  actions (start, provisional, wait):";
  for (const Action& action : job.actions)
    text += fmt::format(" {}{}", "spw"[static_cast<int>(action.kind)], action.call);
  return text;
}

std::string describe_script(const EpochScript& script) {
  std::string text = fmt::format("epoch from call {}, loss {}%, operator_failure_period {}", script.first_call,
                                 script.loss_percent, script.operator_failure_period);
  if (script.defect) {
    text += fmt::format(", defect {} on rank {} in call {}", static_cast<int>(script.defect->kind), script.defect->rank,
                        script.defect->call);
  }
  return text;
}

}  // namespace rankscan::simulation
