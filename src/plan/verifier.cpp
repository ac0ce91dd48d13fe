#include "plan/verifier.hpp"

#include <algorithm>
#include <utility>

#include "plan/collective_traits.hpp"
#include "plan/generators/sliced.hpp"
#include "plan/limits.hpp"
#include "plan/symbolic_machine.hpp"

namespace rankscan::plan {
namespace {

// The canonical prefix that ends at each rank from 0 to rank_count, derived independently of the generators.
std::vector<Symbol> compute_canonical_prefixes(int rank_count) {
  std::vector<Symbol> nodes(rank_count + 1);  // The largest aligned block that ends at each rank.
  std::vector<Symbol> prefixes(rank_count + 1);
  for (int end = 1; end <= rank_count; ++end) {
    Symbol node = make_input_symbol(end - 1);
    for (int size = 1; end % (2 * size) == 0; size *= 2) {
      node = combine_symbols(nodes[end - size], node);
    }
    nodes[end] = node;
    prefixes[end] = node.ranks.first == 0 ? node : combine_symbols(prefixes[node.ranks.first], node);
  }
  return prefixes;
}

class OutputChecker {
 public:
  OutputChecker(const Plan& plan, int rank_count) : plan_(plan), rank_count_(rank_count) {
    if (plan.payload == Payload::kCanonical) {
      canonical_prefixes_ = compute_canonical_prefixes(rank_count);
    }
  }

  void check_lane(const LaneState& lane, Verification& verification) const {
    const LaneRoutine& routine = *lane.routine;
    const bool has_outputs = plan_.payload != Payload::kNone;
    const int prefix_count = has_outputs && has_prefix(plan_.collective) ? lane.ranks.get_size() : 0;
    check_rule(std::ssize(routine.prefixes) == prefix_count, "the lane of rank {} has {} prefixes, expected {}",
               lane.ranks.first, routine.prefixes.size(), prefix_count);
    for (int index = 0; index < prefix_count; ++index) {
      const int end = lane.ranks.first + index + (is_exclusive_scan(plan_.collective) ? 0 : 1);
      verification.prefix_hashes.push_back(
          check_output(lane, routine.prefixes[index], index, {plan_.get_origin(), end}));
    }
    if (has_outputs && has_total(plan_.collective) &&
        (plan_.collective != Collective::kReduce || lane.ranks.contains(plan_.root))) {
      const Range ranks =
          plan_.collective == Collective::kBroadcast ? Range{plan_.root, plan_.root + 1} : Range{0, rank_count_};
      verification.total_hashes.push_back(check_output(lane, routine.total, lane.ranks.get_size(), ranks));
    } else {
      check_rule(routine.total.slot == ValueRef::kAbsent, "the lane of rank {} has an unexpected total",
                 lane.ranks.first);
    }
  }

 private:
  [[nodiscard]] std::uint64_t check_output(const LaneState& lane, ValueRef location, int in_place_slot,
                                           Range expected) const {
    if (expected.is_empty()) {
      check_rule(location.slot == ValueRef::kIdentity, "the prefix of rank 0 is slot {}, expected kIdentity",
                 location.slot);
      return 0;
    }
    check_rule(location.lane == lane.lane && location.slot >= 0 && location.slot < std::ssize(lane.slots),
               "output slot {} of lane {} is not a slot of lane {}", location.slot, location.lane, lane.lane);
    check_rule(lane.routine->is_in_place || location.slot >= lane.ranks.get_size(),
               "output slot {} is not a writable slot", location.slot);
    const Symbol& symbol = lane.slots[location.slot].symbol;
    check_rule(symbol.ranks == expected, "an output of the lane of rank {} is [{}, {}), expected [{}, {})",
               lane.ranks.first, symbol.ranks.first, symbol.ranks.end, expected.first, expected.end);
    const bool is_report = plan_.is_chained() && expected.first != kCarryRank;
    check_rule(symbol.kind == (is_report ? SymbolKind::kReport : SymbolKind::kVector),
               "an output of the lane of rank {} is not a {}", lane.ranks.first, is_report ? "report" : "vector");
    const bool is_restricted = plan_.chaining == Chaining::kRestrictedPrefixes && !is_report;
    check_rule(symbol.restriction == (is_restricted ? lane.ranks : Range{}),
               "an output of the lane of rank {} is restricted to ranks [{}, {})", lane.ranks.first,
               symbol.restriction.first, symbol.restriction.end);
    check_rule(!lane.routine->is_in_place || location.slot == in_place_slot, "in-place output slot {}, expected {}",
               location.slot, in_place_slot);
    check_rule(canonical_prefixes_.empty() || symbol.hash == canonical_prefixes_[expected.end].hash,
               "the output [0, {}) does not have the canonical parenthesisation", expected.end);
    return symbol.hash;
  }

  const Plan& plan_;
  int rank_count_;
  std::vector<Symbol> canonical_prefixes_;
};

void check_synchronization(const Plan& plan, const LaneState& lane, int lane_count) {
  check_rule(lane.prepare_count == (plan.is_pipelined ? 0 : 1), "the lane of rank {} has {} kPrepare instructions",
             lane.ranks.first, lane.prepare_count);
  const int started = lane.history.started.get_size();
  check_rule(!(plan.is_synchronizing || plan.is_pipelined) || started == lane_count,
             "is_synchronizing is set, but the lane of rank {} depends on {} of {} lanes", lane.ranks.first, started,
             lane_count);
  check_rule(!plan.synchronizes_compute || plan.is_pipelined || lane.started_at_prepare == lane_count,
             "synchronizes_compute is set, but kPrepare of rank {} depends on {} of {} lanes", lane.ranks.first,
             lane.started_at_prepare, lane_count);
  const int prepared = lane.history.prepared.get_size();
  check_rule(!plan.has_confirm || prepared == lane_count,
             "has_confirm is set, but the lane of rank {} depends on kPrepare of {} of {} lanes", lane.ranks.first,
             prepared, lane_count);
}

void count_lane(const Plan& plan, const LaneState& lane, PlanCounts& counts) {
  int application_count = 0;
  double extra_applications = -2.0 * lane.ranks.get_size();
  for (const Instruction& instruction : lane.routine->instructions) {
    if (!applies_operator(instruction.opcode)) continue;
    ++application_count;
    extra_applications += get_vector_share(plan, instruction);
  }
  counts.max_extra_applications = std::max(counts.max_extra_applications, extra_applications);
  counts.hops = std::max(counts.hops, lane.history.hops);
  counts.application_depth = std::max(counts.application_depth, lane.history.application_depth);
  counts.shared_memory_steps = std::max(counts.shared_memory_steps, static_cast<int>(lane.signals.size()));
  counts.max_applications = std::max(counts.max_applications, application_count);
  counts.total_applications += application_count;
}

void count_messages(std::vector<MessageDescription>& messages, int endpoint_count, PlanCounts& counts) {
  const auto get_key = [](const MessageDescription& message) {
    return std::tie(message.round, message.sender, message.receiver);
  };
  std::ranges::sort(messages, {}, get_key);
  check_rule(std::ranges::adjacent_find(messages, {}, get_key) == messages.end(),
             "two messages have the same round, sender and receiver");
  struct Traffic {
    int round = -1;
    int ports = 0;
    int messages = 0;
    double vectors = 0;

    void add(const MessageDescription& message) {
      ports = std::exchange(round, message.round) == message.round ? ports + 1 : 1;
      ++messages;
      vectors += message.count_vectors();
    }
  };
  std::vector<Traffic> sent(endpoint_count);
  std::vector<Traffic> received(endpoint_count);
  int compute_rounds = 0;
  for (const MessageDescription& message : messages) {
    sent[message.sender].add(message);
    received[message.receiver].add(message);
    check_rule(received[message.receiver].messages <= kMaxReceiveCount, "endpoint {} exceeds kMaxReceiveCount",
               message.receiver);
    counts.rounds = message.round + 1;
    compute_rounds = message.is_confirm ? compute_rounds : counts.rounds;
    counts.ports = std::max({counts.ports, sent[message.sender].ports, received[message.receiver].ports});
    counts.max_sent_vectors = std::max(counts.max_sent_vectors, sent[message.sender].vectors);
    counts.max_received_vectors = std::max(counts.max_received_vectors, received[message.receiver].vectors);
  }
  counts.confirm_rounds = counts.rounds - compute_rounds;
}

void check_limits(const Plan& plan, const CallShape& shape, const PlanCounts& counts) {
  check_rule(!plan.prepares_first() || !shape.can_fail || counts.total_applications == 0,
             "applies an operator with can_fail after kPrepare");
  check_rule(counts.hops <= counts.rounds, "a chain of {} messages exceeds {} rounds", counts.hops, counts.rounds);
  check_rule(counts.shared_memory_steps <= kMaxSignalCount, "{} signals exceed kMaxSignalCount",
             counts.shared_memory_steps);
  check_rule(plan.pipeline_depth >= 1 && plan.pipeline_depth <= kMaxPipelineDepth, "pipeline_depth {} is out of range",
             plan.pipeline_depth);
  const std::uint64_t slot_bytes = compute_slot_bytes(shape, plan.segment_elements);
  check_rule(counts.max_received_vectors * static_cast<double>(slot_bytes) <= kSpareLaneBytes,
             "{} received vectors of {} bytes exceed kSpareLaneBytes", counts.max_received_vectors, slot_bytes);
}

Verification verify_slice(const Topology& topology, const Plan& plan, const RoutineSet& routines,
                          const CallShape& shape, int slice) {
  SymbolicMachine machine(topology, plan, routines, slice);
  machine.run();
  Verification verification{.messages = machine.take_messages()};
  const OutputChecker output_checker(plan, topology.get_rank_count());
  for (const LaneState& lane : machine.get_lanes()) {
    output_checker.check_lane(lane, verification);
    check_synchronization(plan, lane, static_cast<int>(machine.get_lanes().size()));
    const int input_count = lane.ranks.get_size();
    check_rule(
        fits_lane_memory(lane.routine->slot_count, input_count, compute_slot_bytes(shape, plan.segment_elements)),
        "{} slots exceed the memory of a lane of {} ranks", lane.slots.size(), input_count);
    count_lane(plan, lane, verification.counts);
  }
  const std::vector<std::uint64_t>& totals = verification.total_hashes;
  check_rule(!shape.needs_uniform_total() || std::ranges::adjacent_find(totals, std::not_equal_to<>()) == totals.end(),
             "the totals do not share one parenthesisation");
  return verification;
}

}  // namespace

RoutineSet build_routines(const Topology& topology, const Plan& plan, int variant) {
  RoutineSet routines(topology.endpoints.size());
  for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
    for (int lane = 0; lane < topology.endpoints[endpoint].lane_count; ++lane) {
      routines[endpoint].push_back(build_lane_routine(topology, plan, variant, endpoint, lane));
    }
  }
  return routines;
}

Verification verify_routines(const Topology& topology, const Plan& plan, const RoutineSet& routines,
                             const CallShape& shape) {
  Verification verification = verify_slice(topology, plan, routines, shape, 0);
  for (int slice = 1; slice < count_slices(plan); ++slice) {
    Verification other = verify_slice(topology, plan, routines, shape, slice);
    std::ranges::move(other.messages, std::back_inserter(verification.messages));
  }
  count_messages(verification.messages, topology.get_endpoint_count(), verification.counts);
  check_limits(plan, shape, verification.counts);
  return verification;
}

Verification verify_plan(const Topology& topology, const Plan& plan, const CallShape& shape) {
  Verification result;
  for (int variant = 0; variant < plan.variant_count; ++variant) {
    Verification verification = verify_routines(topology, plan, build_routines(topology, plan, variant), shape);
    if (variant == 0 || verification.counts.rounds > result.counts.rounds) {
      result = std::move(verification);
    }
  }
  return result;
}

}  // namespace rankscan::plan
