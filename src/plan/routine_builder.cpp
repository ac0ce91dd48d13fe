#include "plan/routine_builder.hpp"

#include <algorithm>
#include <functional>
#include <utility>

namespace rankscan::plan {
namespace {

// Allocates the slots above the inputs that are not exported.
class SlotAllocator {
 public:
  SlotAllocator(int input_count, std::vector<int> exported_slots)
      : next_slot_(input_count), exported_slots_(std::move(exported_slots)) {
    std::sort(exported_slots_.begin(), exported_slots_.end(), std::greater<>());
  }

  int allocate_unwritten() {
    for (; !exported_slots_.empty() && exported_slots_.back() == next_slot_; ++next_slot_) {
      exported_slots_.pop_back();
    }
    return next_slot_++;
  }

  // Prefers the slot that was released last, which is the most likely to be in cache.
  int allocate() {
    if (free_slots_.empty()) {
      return allocate_unwritten();
    }
    const int slot = free_slots_.back();
    free_slots_.pop_back();
    return slot;
  }

  void release(int slot) { free_slots_.push_back(slot); }

  [[nodiscard]] int get_slot_count() const {
    return exported_slots_.empty() ? next_slot_ : exported_slots_.front() + 1;
  }

 private:
  int next_slot_;
  std::vector<int> exported_slots_;  // Those from next_slot_ upwards, in descending order.
  std::vector<int> free_slots_;
};

}  // namespace

RoutineBuilder::RoutineBuilder(int lane, int input_count, bool is_in_place)
    : lane_(lane), input_count_(input_count), is_in_place_(is_in_place), last_input_reads_(input_count + 1, -1) {
  if (is_in_place) exported_slots_.push_back(input_count);
}

Value RoutineBuilder::refer_to(ValueRef location) {
  definitions_.push_back({.location = location, .is_retained = true});
  return static_cast<Value>(definitions_.size()) - 1;
}

Value RoutineBuilder::define_value() {
  definitions_.push_back({.location = {.lane = lane_}});
  return static_cast<Value>(definitions_.size()) - 1;
}

std::vector<Value> RoutineBuilder::refer_to_slots(ValueRef first, int value_count) {
  std::vector<Value> values(value_count);
  for (Value& value : values) value = refer_to({first.lane, first.slot++});
  return values;
}

std::vector<Value> RoutineBuilder::define_values(int value_count) {
  std::vector<Value> values(value_count);
  for (Value& value : values) value = define_value();
  return values;
}

void RoutineBuilder::add_operation(Opcode opcode, Value result, Value lower, Value upper) {
  const auto index = static_cast<int>(operations_.size());
  for (const Value operand : {lower, upper}) {
    const ValueRef location = operand == kNoValue ? ValueRef{} : definitions_[operand].location;
    if (location.lane == lane_ && Range{0, input_count_}.contains(location.slot))
      last_input_reads_[location.slot] = index;
  }
  if (opcode != Opcode::kCopy) definitions_[result].operation = index;
  operations_.push_back({{.opcode = opcode, .slices = slices_}, result, lower, upper});
}

Value RoutineBuilder::compute_value(Opcode opcode, Value lower, Value upper) {
  const Value result = define_value();
  add_operation(opcode, result, lower, upper);
  return result;
}

Value RoutineBuilder::combine(Value lower, Value upper) {
  if (lower == kNoValue || upper == kNoValue) {
    return lower == kNoValue ? upper : lower;
  }
  return compute_value(Opcode::kCombine, lower, upper);
}

Value RoutineBuilder::summarize_slice(Value totals) { return compute_value(Opcode::kSummarize, totals, kNoValue); }

RoutineBuilder::Resolution RoutineBuilder::resolve_slice(Value preceding, Value totals) {
  const Resolution resolution{compute_value(Opcode::kResolve, preceding, totals), define_value()};
  Instruction& instruction = operations_.back().instruction;
  instruction.first_value = static_cast<int>(message_values_.size());
  instruction.value_count = 1;
  message_values_.push_back(resolution.reports);
  definitions_[resolution.reports].is_retained = true;
  return resolution;
}

Value RoutineBuilder::restrict_prefix(Value prefix, Value inputs) {
  return compute_value(Opcode::kRestrict, prefix, inputs);
}

Value RoutineBuilder::copy_value(Value value) { return compute_value(Opcode::kCopy, value, kNoValue); }

void RoutineBuilder::copy_into(Value destination, Value source) {
  add_operation(Opcode::kCopy, destination, source, kNoValue);
}

Value RoutineBuilder::export_value(Value value, int slot) {
  const Value result = definitions_[value].location.slot == ValueRef::kAbsent ? value : copy_value(value);
  definitions_[result].location.slot = slot;
  definitions_[result].is_retained = true;
  exported_slots_.push_back(slot);
  return result;
}

void RoutineBuilder::export_values(std::span<const Value> values, int first_slot) {
  for (const Value value : values) export_value(value, first_slot++);
}

void RoutineBuilder::signal() { operations_.push_back({{.opcode = Opcode::kSignal}}); }

void RoutineBuilder::await(int lane, int signal_count) {
  operations_.push_back({{.opcode = Opcode::kAwait, .peer = lane, .signal_count = signal_count}});
}

void RoutineBuilder::prepare() { operations_.push_back({{.opcode = Opcode::kPrepare}}); }

void RoutineBuilder::add_message(Opcode opcode, int endpoint, int round, std::span<const Value> values) {
  operations_.push_back({{.opcode = opcode,
                          .peer = endpoint,
                          .round = round,
                          .slices = slices_,
                          .first_value = static_cast<int>(message_values_.size()),
                          .value_count = static_cast<int>(values.size())}});
  for (const Value value : values) {
    definitions_[value].is_retained = true;
    message_values_.push_back(value);
  }
}

void RoutineBuilder::send(int endpoint, int round, std::span<const Value> values) {
  add_message(Opcode::kSend, endpoint, round, values);
}

void RoutineBuilder::receive_into(int endpoint, int round, std::span<const Value> values) {
  add_message(Opcode::kReceive, endpoint, round, values);
}

std::vector<Value> RoutineBuilder::receive(int endpoint, int round, int value_count) {
  std::vector<Value> values = define_values(value_count);
  receive_into(endpoint, round, values);
  return values;
}

Value RoutineBuilder::retain_output(Value value, int in_place_slot) {
  if (value == kNoValue) {
    return refer_to({.lane = lane_, .slot = ValueRef::kIdentity});
  }
  const ValueRef location = definitions_[value].location;
  if (is_in_place_) {
    const ValueRef destination{lane_, in_place_slot};
    // An application that follows the last read of the input can overwrite it directly.
    const bool is_direct =
        !definitions_[value].is_retained && definitions_[value].operation > last_input_reads_[in_place_slot];
    const Value output = is_direct || location == destination ? value : copy_value(value);
    definitions_[output] = {.location = destination, .is_retained = true};
    return output;
  }
  const bool is_input = location.slot >= 0 && location.slot < input_count_;
  const Value output = location.lane != lane_ || is_input ? copy_value(value) : value;
  definitions_[output].is_retained = true;
  return output;
}

void RoutineBuilder::add_prefix(Value value) {
  prefixes_.push_back(retain_output(value, static_cast<int>(prefixes_.size())));
}

void RoutineBuilder::set_total(Value value) { total_ = retain_output(value, input_count_); }

bool RoutineBuilder::is_used(const Operation& operation) const {
  return operation.result == kNoValue || definitions_[operation.result].is_retained ||
         definitions_[operation.result].last_use >= 0;
}

void RoutineBuilder::compute_last_uses() {
  for (int index = static_cast<int>(operations_.size()) - 1; index >= 0; --index) {
    const Operation& operation = operations_[index];
    for (const Value operand : {operation.lower, operation.upper}) {
      if (operand != kNoValue && is_used(operation)) {
        definitions_[operand].last_use = std::max(definitions_[operand].last_use, index);
      }
    }
  }
}

int RoutineBuilder::allocate_slots() {
  SlotAllocator allocator(input_count_, std::move(exported_slots_));
  const auto is_unallocated = [this](Value value) { return definitions_[value].location.slot == ValueRef::kAbsent; };
  for (int index = 0; index < static_cast<int>(operations_.size()); ++index) {
    const Operation& operation = operations_[index];
    const Instruction& instruction = operation.instruction;
    // A message can arrive early, so it never shares a slot with a temporary.
    for (const Value value : std::span(message_values_).subspan(instruction.first_value, instruction.value_count)) {
      if (is_unallocated(value)) {
        definitions_[value].location.slot = allocator.allocate_unwritten();
      }
    }
    if (operation.result != kNoValue && is_used(operation) && is_unallocated(operation.result)) {
      definitions_[operation.result].location.slot = allocator.allocate();
    }
    for (const Value operand : {operation.lower, operation.upper}) {
      if (operand != kNoValue && !definitions_[operand].is_retained && definitions_[operand].last_use == index) {
        allocator.release(definitions_[operand].location.slot);
      }
    }
  }
  return allocator.get_slot_count();
}

LaneRoutine RoutineBuilder::finish() && {
  compute_last_uses();
  LaneRoutine routine{.is_in_place = is_in_place_};
  routine.slot_count = allocate_slots();
  const auto locate = [this](Value value) { return value == kNoValue ? ValueRef{} : definitions_[value].location; };
  routine.instructions.reserve(operations_.size());
  for (const Operation& operation : operations_) {
    if (is_used(operation)) {
      Instruction& instruction = routine.instructions.emplace_back(operation.instruction);
      instruction.result = locate(operation.result);
      instruction.lower = locate(operation.lower);
      instruction.upper = locate(operation.upper);
    }
  }
  std::transform(message_values_.begin(), message_values_.end(), std::back_inserter(routine.message_values), locate);
  std::transform(prefixes_.begin(), prefixes_.end(), std::back_inserter(routine.prefixes), locate);
  routine.total = locate(total_);
  return routine;
}

}  // namespace rankscan::plan
