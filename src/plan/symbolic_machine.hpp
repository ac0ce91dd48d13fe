// Executes lane routines on symbolic values, and checks the rules of routine.hpp on each instruction.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "plan/verifier.hpp"

namespace rankscan::plan {

template <typename... Arguments>
void check_rule(bool holds, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!holds) {
    throw VerificationError(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
}

enum class SymbolKind : std::uint8_t { kVector, kSummary, kReport };

struct Symbol {
  Range ranks;             // For a summary, its slices. Empty in a slot that was never written.
  std::uint64_t hash = 0;  // Of the parenthesisation.
  SymbolKind kind = SymbolKind::kVector;
  Range restriction;  // Unless it is empty, the vector has only the part that these ranks need.
};

Symbol make_input_symbol(int rank);
// Throws VerificationError unless the operands are adjacent vectors or adjacent summaries.
Symbol combine_symbols(const Symbol& lower, const Symbol& upper);

// The fraction of a vector that `instruction` touches.
double get_vector_share(const Plan& plan, const Instruction& instruction);

class LaneSet {
 public:
  void insert(int lane);
  void merge(const LaneSet& other);
  [[nodiscard]] int get_size() const;

 private:
  std::vector<std::uint64_t> words_;
};

// What happened before a point of a routine.
struct History {
  LaneSet started;
  LaneSet prepared;
  int hops = 0;
  int application_depth = 0;
  std::vector<int> signal_counts;  // By LaneState::host_lane.

  void merge(const History& other);
};

struct SlotState {
  Symbol symbol;
  int signal_count = 0;  // The writer's, at the last write.
  int write_count = 0;
  bool follows_prepare = false;  // The last write does.
  bool is_retained = false;
};

struct LaneState {
  const LaneRoutine* routine = nullptr;
  int endpoint = 0;
  int lane = 0;
  int host_lane = 0;  // Its index among the lanes of the endpoints that share a gateway.
  Range ranks;
  std::size_t next_instruction = 0;
  int round = 0;
  int prepare_count = 0;
  int started_at_prepare = 0;  // The lanes whose start precedes kPrepare.
  History history;
  std::vector<History> signals;
  std::vector<SlotState> slots;
};

class SymbolicMachine {
 public:
  // Of a sliced plan, it executes the instructions that touch `slice`. For slice 0 the other messages are sent too,
  // without their values, which proves that they are matched and cause no deadlock. The scan of a chained plan's
  // summaries is executed with every slice.
  SymbolicMachine(const Topology& topology, const Plan& plan, const RoutineSet& routines, int slice);

  // Throws VerificationError on a violated rule, a deadlock, or a message without a receive.
  void run();

  // In rank order.
  [[nodiscard]] const std::vector<LaneState>& get_lanes() const { return lanes_; }
  [[nodiscard]] std::vector<MessageDescription> take_messages() { return std::move(descriptions_); }

 private:
  struct Message {
    std::vector<Symbol> values;
    History history;
    Range slices;
  };
  using MessageKey = std::tuple<int, int, int>;  // Round, sender, receiver.

  // These return false if the instruction blocks.
  bool execute(LaneState& lane, const Instruction& instruction);
  bool execute_await(LaneState& lane, const Instruction& instruction);
  bool execute_receive(LaneState& lane, const Instruction& instruction);
  void execute_send(LaneState& lane, const Instruction& instruction);
  void execute_summarize(LaneState& lane, const Instruction& instruction);
  void execute_resolve(LaneState& lane, const Instruction& instruction);
  void check_slice_totals(LaneState& lane, const Instruction& instruction, ValueRef totals);

  [[nodiscard]] bool touches_slice(const Instruction& instruction) const {
    return instruction.slices.is_empty() || instruction.slices == kSummarySlices || instruction.slices.contains(slice_);
  }
  [[nodiscard]] bool can_follow_prepare(const LaneState& lane, const Instruction& instruction) const;
  void run_lane(LaneState& lane);
  void resume_lanes(int endpoint);
  LaneState& find_lane(int endpoint, int lane);
  std::span<const ValueRef> check_message(LaneState& lane, const Instruction& instruction) const;
  Symbol read_operand(LaneState& reader, const Instruction& instruction, ValueRef location);
  Symbol read_slot(LaneState& reader, ValueRef location, bool must_retain = false);
  static void write_slot(LaneState& writer, ValueRef location, const Symbol& symbol);

  Plan plan_;
  int slice_;
  int resolve_count_ = 0;
  std::vector<std::vector<int>> linked_endpoints_;
  std::vector<LaneState> lanes_;
  std::vector<int> first_lanes_;  // By endpoint, with one entry after the last.
  std::map<MessageKey, Message> in_flight_;
  std::vector<MessageDescription> descriptions_;
  std::vector<int> runnable_endpoints_;
};

}  // namespace rankscan::plan
