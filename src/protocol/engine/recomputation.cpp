#include "protocol/engine/recomputation.hpp"

#include <cstring>
#include <limits>
#include <vector>

#include "plan/all_gather.hpp"
#include "protocol/engine/messenger.hpp"

namespace rankscan::protocol {
namespace {

// Runs an endpoint's lanes in one thread. A lane runs only as far as another lane awaits it.
class EndpointEvaluator {
 public:
  EndpointEvaluator(const SharedRegion& region, int endpoint, const ExecutionState& run, Bytes endpoint_inputs)
      : topology_(region.get_topology()),
        endpoint_(endpoint),
        run_(run),
        endpoint_inputs_(endpoint_inputs),
        shared_lanes_(region.list_lanes(endpoint)),
        lanes_(shared_lanes_.size()) {}

  void run_to_end(int lane) {
    // The plan has no deadlock, so a lane is on the stack at most once.
    std::vector<Target> targets{{lane, std::numeric_limits<int>::max()}};
    while (!targets.empty()) {
      const Target target = targets.back();
      PrivateLane& state = load_lane(target.lane);
      if (state.signal_count >= target.signal_count || state.instruction_index == state.routine.instructions.size()) {
        targets.pop_back();
        continue;
      }
      const plan::Instruction& instruction = state.routine.instructions[state.instruction_index++];
      if (instruction.opcode == plan::Opcode::kAwait) targets.push_back({instruction.peer, instruction.signal_count});
      execute(state, instruction);
    }
  }

  [[nodiscard]] std::byte* get_value(const plan::ValueRef& value) const {
    const LaneView& shared = shared_lanes_[value.lane];
    if (value.slot < shared.rank_count) return shared.get_slot(run_.entry, value.slot, run_.cached->stride);
    return lanes_[value.lane].slots + (value.slot - shared.rank_count) * run_.cached->stride;
  }

 private:
  struct Target {
    int lane;
    int signal_count;
  };

  struct PrivateLane {
    plan::LaneRoutine routine;
    StagingBuffer memory;
    std::byte* slots = nullptr;  // Those after the rank inputs. Null until the lane is loaded.
    std::size_t instruction_index = 0;
    int signal_count = 0;
  };

  PrivateLane& load_lane(int lane) {
    PrivateLane& state = lanes_[lane];
    if (state.slots == nullptr) {
      state.routine = plan::build_lane_routine(topology_, run_.cached->plan, run_.variant, endpoint_, lane);
      state.slots = state.memory.reserve(state.routine.slot_count * run_.cached->stride);
    }
    return state;
  }

  void execute(PrivateLane& state, const plan::Instruction& instruction) const {
    switch (instruction.opcode) {
      case plan::Opcode::kCombine:
        run_.operation->apply(run_.operation->context, get_value(instruction.lower), get_value(instruction.upper),
                              get_value(instruction.result), run_.element_count);
        break;
      case plan::Opcode::kCopy:
        std::memcpy(get_value(instruction.result), get_value(instruction.lower), run_.value_bytes);
        break;
      case plan::Opcode::kSignal:
        ++state.signal_count;
        break;
      case plan::Opcode::kReceive:
        copy_message(get_message_values(state.routine, instruction), instruction.round);
        break;
      default:  // The all-gather is never chained.
        break;
    }
  }

  void copy_message(std::span<const plan::ValueRef> values, int round) const {
    const plan::Plan& plan = run_.cached->plan;
    const plan::GatherMessage message = plan::describe_gather_message(topology_.get_endpoint_count(), endpoint_, round);
    std::size_t offset = plan::count_gathered_values(topology_, plan, message.first_endpoint) * run_.value_bytes;
    for (const plan::ValueRef& value : values) {
      // A message wraps around after the last endpoint.
      std::memcpy(get_value(value), &endpoint_inputs_[offset % endpoint_inputs_.size()], run_.value_bytes);
      offset += run_.value_bytes;
    }
  }

  plan::Topology topology_;
  int endpoint_;
  const ExecutionState& run_;
  Bytes endpoint_inputs_;
  std::vector<LaneView> shared_lanes_;
  std::vector<PrivateLane> lanes_;
};

}  // namespace

PendingCall::Destinations recompute_outputs(const SharedRegion& region, int rank, const ExecutionState& run,
                                            Bytes endpoint_inputs, PendingCall::Destinations destinations) {
  const plan::Topology topology = region.get_topology();
  const int endpoint = topology.find_endpoint(rank);
  const int lane = topology.endpoints[endpoint].find_lane(rank);
  EndpointEvaluator evaluator(region, endpoint, run, endpoint_inputs);
  evaluator.run_to_end(lane);
  const auto copy_output = [&](int slot, std::byte* destination) -> std::byte* {
    if (slot < 0) return nullptr;
    std::memcpy(destination, evaluator.get_value({lane, slot}), run.value_bytes);
    return destination;
  };
  const OutputSlots& slots = run.cached->first_outputs;
  return {copy_output(slots.prefix, destinations.prefix), copy_output(slots.total, destinations.total)};
}

}  // namespace rankscan::protocol
