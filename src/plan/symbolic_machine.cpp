#include "plan/symbolic_machine.hpp"

#include <xxhash.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>

namespace rankscan::plan {
namespace {

// Checks that `upper` can follow `lower`: a restricted prefix lacks what the ranks beyond its restriction need.
void check_operands(const Symbol& lower, const Symbol& upper) {
  check_rule(lower.kind == upper.kind && lower.kind != SymbolKind::kReport,
             "the operands are neither both vectors nor both summaries");
  check_rule(lower.ranks.end == upper.ranks.first, "operands [{}, {}) and [{}, {}) are not adjacent", lower.ranks.first,
             lower.ranks.end, upper.ranks.first, upper.ranks.end);
  check_rule(upper.restriction.is_empty() && (lower.restriction.is_empty() || upper.ranks.end <= lower.restriction.end),
             "an operand is restricted to fewer ranks than [{}, {})", upper.ranks.first, upper.ranks.end);
}

Symbol restrict_symbol(Symbol prefix, const Symbol& inputs) {
  check_operands(prefix, inputs);
  check_rule(prefix.ranks.first == kCarryRank, "restricts [{}, {}), which is not a prefix", prefix.ranks.first,
             prefix.ranks.end);
  prefix.restriction = inputs.ranks;
  return prefix;
}

}  // namespace

Symbol make_input_symbol(int rank) { return {{rank, rank + 1}, static_cast<std::uint64_t>(rank) + 1}; }

Symbol combine_symbols(const Symbol& lower, const Symbol& upper) {
  check_operands(lower, upper);
  const std::array hashes{lower.hash, upper.hash};
  return {
      {lower.ranks.first, upper.ranks.end}, XXH3_64bits(hashes.data(), sizeof(hashes)), lower.kind, lower.restriction};
}

double get_vector_share(const Plan& plan, const Instruction& instruction) {
  if (instruction.slices.is_empty()) return 1;
  return static_cast<double>(get_extent(plan, instruction, plan.segment_elements, 1).element_count) /
         static_cast<double>(plan.segment_elements);
}

void LaneSet::insert(int lane) {
  words_.resize(std::max<std::size_t>(words_.size(), lane / 64 + 1));
  words_[lane / 64] |= std::uint64_t{1} << static_cast<unsigned>(lane % 64);
}

void LaneSet::merge(const LaneSet& other) {
  words_.resize(std::max(words_.size(), other.words_.size()));
  std::transform(other.words_.begin(), other.words_.end(), words_.begin(), words_.begin(), std::bit_or<>());
}

int LaneSet::get_size() const {
  return std::accumulate(words_.begin(), words_.end(), 0,
                         [](int size, std::uint64_t word) { return size + std::popcount(word); });
}

void History::merge(const History& other) {
  started.merge(other.started);
  prepared.merge(other.prepared);
  hops = std::max(hops, other.hops);
  application_depth = std::max(application_depth, other.application_depth);
  signal_counts.resize(std::max(signal_counts.size(), other.signal_counts.size()));
  for (std::size_t lane = 0; lane < other.signal_counts.size(); ++lane) {
    signal_counts[lane] = std::max(signal_counts[lane], other.signal_counts[lane]);
  }
}

SymbolicMachine::SymbolicMachine(const Topology& topology, const Plan& plan, const RoutineSet& routines, int slice)
    : plan_(plan), slice_(slice), linked_endpoints_(topology.endpoints.size()) {
  std::vector<int> host_lane_counts(topology.endpoints.size());
  for (int endpoint = 0; endpoint < topology.get_endpoint_count(); ++endpoint) {
    const EndpointLayout& layout = topology.endpoints[endpoint];
    if (plan.uses_gateways) linked_endpoints_[endpoint] = topology.list_linked_endpoints(endpoint);
    first_lanes_.push_back(static_cast<int>(lanes_.size()));
    for (int index = 0; index < layout.lane_count; ++index) {
      LaneState lane{.routine = &routines.at(endpoint).at(index),
                     .endpoint = endpoint,
                     .lane = index,
                     .ranks = {layout.get_first_rank(index), layout.get_first_rank(index + 1)}};
      check_rule(lane.routine->slot_count >= lane.ranks.get_size(), "slot_count {} is below the lane's {} inputs",
                 lane.routine->slot_count, lane.ranks.get_size());
      lane.slots.resize(lane.routine->slot_count);
      for (int rank = lane.ranks.first; rank < lane.ranks.end; ++rank) {
        if (count_values(plan, topology.get_rank_count(), {rank, rank + 1}) > 0) {
          lane.slots[rank - lane.ranks.first].symbol = make_input_symbol(rank);
        }
      }
      lane.history.started.insert(static_cast<int>(lanes_.size()));
      lane.host_lane = host_lane_counts[plan.uses_gateways ? topology.get_gateway(endpoint) : endpoint]++;
      lane.history.signal_counts.resize(lane.host_lane + 1);
      lanes_.push_back(std::move(lane));
    }
    runnable_endpoints_.push_back(topology.get_endpoint_count() - 1 - endpoint);
  }
  first_lanes_.push_back(static_cast<int>(lanes_.size()));
}

void SymbolicMachine::run() {
  while (!runnable_endpoints_.empty()) {
    const int endpoint = runnable_endpoints_.back();
    runnable_endpoints_.pop_back();
    resume_lanes(endpoint);
  }
  for (const LaneState& lane : lanes_) {
    check_rule(lane.next_instruction == lane.routine->instructions.size(),
               "deadlock: endpoint {} lane {} blocks at instruction {}", lane.endpoint, lane.lane,
               lane.next_instruction);
  }
  check_rule(in_flight_.empty(), "{} messages have no receive", in_flight_.size());
  // With one owner, all lanes have the same report.
  check_rule(resolve_count_ == (plan_.is_chained() ? 1 : 0), "slice {} has {} kResolve instructions", slice_,
             resolve_count_);
}

void SymbolicMachine::resume_lanes(int endpoint) {
  for (bool has_signalled = true; has_signalled;) {
    has_signalled = false;
    for (int index = first_lanes_[endpoint]; index < first_lanes_[endpoint + 1]; ++index) {
      const std::size_t signal_count = lanes_[index].signals.size();
      run_lane(lanes_[index]);
      has_signalled = has_signalled || lanes_[index].signals.size() > signal_count;
    }
  }
}

void SymbolicMachine::run_lane(LaneState& lane) {
  const std::vector<Instruction>& instructions = lane.routine->instructions;
  try {
    while (lane.next_instruction < instructions.size() && execute(lane, instructions[lane.next_instruction])) {
      ++lane.next_instruction;
    }
  } catch (const VerificationError& error) {
    throw VerificationError(fmt::format("endpoint {} lane {} instruction {}: {}", lane.endpoint, lane.lane,
                                        lane.next_instruction, error.what()));
  }
}

bool SymbolicMachine::execute(LaneState& lane, const Instruction& instruction) {
  const bool is_message = instruction.opcode == Opcode::kSend || instruction.opcode == Opcode::kReceive;
  if (!touches_slice(instruction) && !(is_message && slice_ == 0) && instruction.opcode != Opcode::kSummarize) {
    return true;
  }
  const bool has_payload = instruction.result.slot >= 0 || instruction.value_count > 0;
  check_rule(lane.prepare_count == 0 || !has_payload || can_follow_prepare(lane, instruction),
             "touches a slot after kPrepare");
  check_rule(instruction.result.slot < 0 ||
                 (instruction.result != instruction.lower && instruction.result != instruction.upper),
             "result slot {} is also an operand", instruction.result.slot);
  switch (instruction.opcode) {
    case Opcode::kCombine:
      write_slot(lane, instruction.result,
                 combine_symbols(read_operand(lane, instruction, instruction.lower),
                                 read_operand(lane, instruction, instruction.upper)));
      ++lane.history.application_depth;
      break;
    case Opcode::kCopy:
      write_slot(lane, instruction.result, read_operand(lane, instruction, instruction.lower));
      break;
    case Opcode::kSignal:
      ++lane.history.signal_counts[lane.host_lane];
      std::ranges::copy(linked_endpoints_[lane.endpoint], std::back_inserter(runnable_endpoints_));
      lane.signals.push_back(lane.history);
      break;
    case Opcode::kAwait:
      return execute_await(lane, instruction);
    case Opcode::kSend:
      execute_send(lane, instruction);
      break;
    case Opcode::kReceive:
      return execute_receive(lane, instruction);
    case Opcode::kPrepare:
      ++lane.prepare_count;
      lane.started_at_prepare = lane.history.started.get_size();
      lane.history.prepared.insert(first_lanes_[lane.endpoint] + lane.lane);
      break;
    case Opcode::kSummarize:
      execute_summarize(lane, instruction);
      break;
    case Opcode::kResolve:
      execute_resolve(lane, instruction);
      break;
    case Opcode::kRestrict:
      write_slot(lane, instruction.result,
                 restrict_symbol(read_operand(lane, instruction, instruction.lower),
                                 read_operand(lane, instruction, instruction.upper)));
      break;
    case Opcode::kRoute:
      break;
  }
  return true;
}

// No other rank may depend on the result: neither another host, nor a follower, which reads the outputs of a prepared
// lane. A lane batch has followers, and no confirm barrier.
bool SymbolicMachine::can_follow_prepare(const LaneState& lane, const Instruction& instruction) const {
  const bool is_infallible =
      instruction.opcode == Opcode::kCopy || (instruction.opcode == Opcode::kCombine && plan_.prepares_first());
  return is_infallible && plan_.has_confirm && lane.ranks.get_size() == 1 && linked_endpoints_.size() == 1;
}

void SymbolicMachine::check_slice_totals(LaneState& lane, const Instruction& instruction, ValueRef totals) {
  check_rule(instruction.slices == (plan_.endpoint_slice_count == 1 ? Range{} : Range{slice_, slice_ + 1}),
             "chains slices [{}, {}), expected a single one", instruction.slices.first, instruction.slices.end);
  const Symbol symbol = read_slot(lane, totals);
  check_rule(symbol.kind == SymbolKind::kVector && symbol.ranks == Range{0, lanes_.back().ranks.end},
             "chains [{}, {}), which is not the total", symbol.ranks.first, symbol.ranks.end);
}

// The operand of another slice's summary is checked when that slice is executed.
void SymbolicMachine::execute_summarize(LaneState& lane, const Instruction& instruction) {
  if (touches_slice(instruction)) check_slice_totals(lane, instruction, instruction.lower);
  Symbol summary = make_input_symbol(instruction.slices.first);
  summary.kind = SymbolKind::kSummary;
  write_slot(lane, instruction.result, summary);
  ++lane.history.application_depth;
}

void SymbolicMachine::execute_resolve(LaneState& lane, const Instruction& instruction) {
  check_slice_totals(lane, instruction, instruction.upper);
  const Symbol preceding = instruction.lower.slot == ValueRef::kAbsent ? Symbol{.kind = SymbolKind::kSummary}
                                                                       : read_slot(lane, instruction.lower);
  check_rule(preceding.kind == SymbolKind::kSummary && preceding.ranks == Range{0, slice_},
             "slice {} is not resolved with the summary of all earlier slices", slice_);
  check_rule(instruction.value_count == 1 && instruction.first_value < std::ssize(lane.routine->message_values),
             "kResolve has {} values, expected 1", instruction.value_count);
  const ValueRef reports = lane.routine->message_values[instruction.first_value];
  check_rule(reports != instruction.result && reports != instruction.lower && reports != instruction.upper,
             "report slot {} is also an operand or the result", reports.slot);
  write_slot(lane, instruction.result, make_input_symbol(kCarryRank));
  write_slot(lane, reports, {.ranks = {0, lanes_.back().ranks.end}, .kind = SymbolKind::kReport});
  ++lane.history.application_depth;
  ++resolve_count_;
}

bool SymbolicMachine::execute_await(LaneState& lane, const Instruction& instruction) {
  const LaneState& peer = find_lane(lane.endpoint, instruction.peer);
  check_rule(instruction.signal_count > 0, "signal_count {} is not positive", instruction.signal_count);
  if (std::ssize(peer.signals) < instruction.signal_count) {
    return false;
  }
  lane.history.merge(peer.signals[instruction.signal_count - 1]);
  return true;
}

std::span<const ValueRef> SymbolicMachine::check_message(LaneState& lane, const Instruction& instruction) const {
  const std::span<const ValueRef> values = lane.routine->message_values;
  check_rule(lane.lane == kNetworkLane, "only lane {} may send and receive", kNetworkLane);
  check_rule(
      instruction.peer >= 0 && instruction.peer < std::ssize(first_lanes_) - 1 && instruction.peer != lane.endpoint,
      "peer {} is not another endpoint", instruction.peer);
  check_rule(instruction.round >= lane.round, "round {} follows round {}", instruction.round, lane.round);
  check_rule(instruction.first_value + instruction.value_count <= std::ssize(values),
             "first_value {} and value_count {} exceed message_values", instruction.first_value,
             instruction.value_count);
  lane.round = instruction.round;
  return values.subspan(instruction.first_value, instruction.value_count);
}

void SymbolicMachine::execute_send(LaneState& lane, const Instruction& instruction) {
  Message message{.history = lane.history, .slices = instruction.slices};
  message.history.signal_counts.clear();
  ++message.history.hops;
  MessageDescription description{instruction.round, lane.endpoint, instruction.peer, lane.prepare_count > 0,
                                 instruction.slices == kSummarySlices};
  for (const ValueRef location : check_message(lane, instruction)) {
    message.values.push_back(touches_slice(instruction) ? read_operand(lane, instruction, location) : Symbol{});
    description.has_report = message.values.back().kind == SymbolKind::kReport;
    if (!description.has_report) description.values.push_back(message.values.back().ranks);
  }
  in_flight_.emplace(MessageKey{instruction.round, lane.endpoint, instruction.peer}, std::move(message));
  description.share = get_vector_share(plan_, instruction);
  if (std::max(instruction.slices.first, 0) == slice_) descriptions_.push_back(std::move(description));
  runnable_endpoints_.push_back(instruction.peer);
}

bool SymbolicMachine::execute_receive(LaneState& lane, const Instruction& instruction) {
  const std::span<const ValueRef> locations = check_message(lane, instruction);
  const auto entry = in_flight_.extract({instruction.round, instruction.peer, lane.endpoint});
  if (entry.empty()) {
    return false;
  }
  const Message& message = entry.mapped();
  check_rule(message.values.size() == locations.size(), "receives {} values, but endpoint {} sent {}", locations.size(),
             instruction.peer, message.values.size());
  check_rule(message.slices == instruction.slices, "receives other slices than endpoint {} sent", instruction.peer);
  lane.history.merge(message.history);
  if (!touches_slice(instruction)) return true;
  for (std::size_t index = 0; index < locations.size(); ++index) {
    write_slot(lane, locations[index], message.values[index]);
    SlotState& slot = lane.slots[locations[index].slot];
    check_rule(slot.write_count == 1, "receives into slot {}, which was already written", locations[index].slot);
    slot.is_retained = true;
  }
  return true;
}

LaneState& SymbolicMachine::find_lane(int endpoint, int lane) {
  const int linked_index = lane - (first_lanes_[endpoint + 1] - first_lanes_[endpoint]);
  const std::vector<int>& linked = linked_endpoints_[endpoint];
  check_rule(lane >= 0 && linked_index < std::ssize(linked), "lane {} does not exist", lane);
  return lanes_[linked_index < 0 ? first_lanes_[endpoint] + lane : first_lanes_[linked[linked_index]]];
}

Symbol SymbolicMachine::read_operand(LaneState& reader, const Instruction& instruction, ValueRef location) {
  const Symbol symbol = read_slot(reader, location, instruction.opcode == Opcode::kSend);
  check_rule((symbol.kind == SymbolKind::kSummary) == (instruction.slices == kSummarySlices),
             "reads slot {} of lane {} with the extent of another kind of value", location.slot, location.lane);
  return symbol;
}

Symbol SymbolicMachine::read_slot(LaneState& reader, ValueRef location, bool must_retain) {
  LaneState& owner = find_lane(reader.endpoint, location.lane);

  check_rule(location.slot >= 0 && location.slot < std::ssize(owner.slots) &&
                 !owner.slots[location.slot].symbol.ranks.is_empty(),
             "reads slot {} of lane {}, which has no value", location.slot, location.lane);
  SlotState& slot = owner.slots[location.slot];
  const bool is_remote = location.lane != reader.lane;
  const std::vector<int>& signal_counts = reader.history.signal_counts;
  check_rule(
      !is_remote || (owner.host_lane < std::ssize(signal_counts) && signal_counts[owner.host_lane] > slot.signal_count),
      "no kAwait orders the read of slot {} of lane {} after its write", location.slot, location.lane);
  check_rule(!(is_remote || must_retain) || !owner.routine->is_in_place || location.slot > owner.ranks.get_size(),
             "slot {} of lane {} is in place, but is sent or read by another lane", location.slot, location.lane);
  check_rule(!is_remote || !slot.follows_prepare, "reads slot {} of lane {}, which was written after kPrepare",
             location.slot, location.lane);
  slot.is_retained = slot.is_retained || is_remote || must_retain;
  return slot.symbol;
}

void SymbolicMachine::write_slot(LaneState& writer, ValueRef location, const Symbol& symbol) {
  check_rule(location.lane == writer.lane &&
                 location.slot >= (writer.routine->is_in_place ? 0 : writer.ranks.get_size()) &&
                 location.slot < std::ssize(writer.slots),
             "slot {} of lane {} is not writable", location.slot, location.lane);
  SlotState& slot = writer.slots[location.slot];
  check_rule(!slot.is_retained, "overwrites slot {}, which was sent, received or read by another lane", location.slot);
  slot = {symbol, static_cast<int>(writer.signals.size()), slot.write_count + 1, writer.prepare_count != 0};
}

}  // namespace rankscan::plan
