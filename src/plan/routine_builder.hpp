// Builds a lane routine in static single assignment form, then removes unused applications and allocates slots.
#pragma once

#include <span>
#include <vector>

#include "plan/routine.hpp"

namespace rankscan::plan {

// A vector that the routine under construction can read.
using Value = int;
inline constexpr Value kNoValue = -1;

class RoutineBuilder {
 public:
  // See LaneRoutine::is_in_place. The caller of an in-place builder exports nothing to slot `input_count`.
  RoutineBuilder(int lane, int input_count, bool is_in_place = false);

  // An input, or a slot that another lane exported.
  Value refer_to(ValueRef location);
  std::vector<Value> refer_to_slots(ValueRef first, int value_count);
  // A kNoValue operand is the identity, and costs no application.
  Value combine(Value lower, Value upper);
  Value copy_value(Value value);
  // For a chained plan; see the opcodes. `preceding` is kNoValue for the first slice.
  struct Resolution {
    Value carries = kNoValue;
    Value reports = kNoValue;
  };
  Value summarize_slice(Value totals);
  Resolution resolve_slice(Value preceding, Value totals);
  Value restrict_prefix(Value prefix, Value inputs);
  // Stores `value` in `slot`, whose index other lanes or the agent can compute. Returns the stored value.
  Value export_value(Value value, int slot);
  void export_values(std::span<const Value> values, int first_slot);

  // The following instructions touch only `slices`, or whole vectors if it is empty.
  void select_slices(Range slices) { slices_ = slices; }
  // The caller writes each slice of these values once: by receive_into(), and then by copy_into().
  std::vector<Value> define_values(int value_count);
  void receive_into(int endpoint, int round, std::span<const Value> values);
  void copy_into(Value destination, Value source);

  void signal();
  void await(int lane, int signal_count);
  void send(int endpoint, int round, std::span<const Value> values);
  std::vector<Value> receive(int endpoint, int round, int value_count);
  void prepare();

  // Call once for each rank, in rank order, after the last use of its input. kNoValue is the identity.
  void add_prefix(Value value);
  void set_total(Value value);

  LaneRoutine finish() &&;

 private:
  struct Definition {
    ValueRef location;         // The slot is kAbsent until it is allocated.
    bool is_retained = false;  // The slot is never reused.
    int last_use = -1;         // Index into operations_.
    int operation = -1;        // The one that computes it, unless that is a copy.
  };
  struct Operation {
    Instruction instruction;
    Value result = kNoValue;
    Value lower = kNoValue;
    Value upper = kNoValue;
  };

  Value define_value();
  void add_operation(Opcode opcode, Value result, Value lower, Value upper);
  Value compute_value(Opcode opcode, Value lower, Value upper);
  Value retain_output(Value value, int in_place_slot);
  void add_message(Opcode opcode, int endpoint, int round, std::span<const Value> values);
  [[nodiscard]] bool is_used(const Operation& operation) const;
  void compute_last_uses();
  int allocate_slots();

  int lane_;
  int input_count_;
  bool is_in_place_;
  Range slices_;
  std::vector<int> last_input_reads_;  // By slot, the total's included: an index into operations_, or -1.
  std::vector<Definition> definitions_;
  std::vector<Operation> operations_;
  std::vector<Value> message_values_;
  std::vector<int> exported_slots_;
  std::vector<Value> prefixes_;
  Value total_ = kNoValue;
};

}  // namespace rankscan::plan
