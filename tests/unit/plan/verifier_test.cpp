// Applies one mutation at a time to a correct plan, and expects the verifier to name it.
#include "plan/verifier.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "unit/plan/test_layouts.hpp"

namespace rankscan::plan {
namespace {

class PlanMutation : public ::testing::Test {
 protected:
  void SetUp() override { build_plan({.algorithm = Algorithm::kCirculant, .radix = 2}); }

  void build_plan(PlanSettings settings) {
    settings.lane_shape = LaneShape::kCentral;
    plan_ = choose_plan({{layouts_}, settings}, shape_);
    routines_ = build_routines({layouts_}, plan_, 0);
    ASSERT_NO_THROW(verify_routines({layouts_}, plan_, routines_, shape_));
  }

  void build_plan_with_separate_outputs() {
    build_plan({.segment_bytes = 256});
    ASSERT_FALSE(get_routine().is_in_place);
  }

  LaneRoutine& get_routine(int lane = kNetworkLane) { return routines_[2][lane]; }
  Plan& get_plan() { return plan_; }
  CallShape& get_shape() { return shape_; }

  std::vector<Instruction>::iterator find_first(Opcode opcode, int lane = kNetworkLane) {
    return std::ranges::find(get_routine(lane).instructions, opcode, &Instruction::opcode);
  }

  void expect_violation(const char* text) {
    EXPECT_THAT([&] { verify_routines({layouts_}, plan_, routines_, shape_); },
                ::testing::ThrowsMessage<VerificationError>(::testing::HasSubstr(text)));
  }

 private:
  std::vector<EndpointLayout> layouts_ = make_layouts({{6, 2}, {1, 1}, {9, 3}, {4, 2}, {3, 1}});
  CallShape shape_ = make_shape(Collective::kExclusiveScanWithTotal);
  Plan plan_;
  RoutineSet routines_;
};

TEST_F(PlanMutation, SwappedOperands) {
  std::swap(find_first(Opcode::kCombine)->lower, find_first(Opcode::kCombine)->upper);
  expect_violation("not adjacent");
}

TEST_F(PlanMutation, RepeatedOperand) {
  find_first(Opcode::kCombine)->upper = find_first(Opcode::kCombine)->lower;
  expect_violation("not adjacent");
}

TEST_F(PlanMutation, SwappedOutputs) {
  std::swap(get_routine().prefixes[0], get_routine().prefixes[1]);
  expect_violation("expected [0, 7)");
}

TEST_F(PlanMutation, OutputInAnInputSlot) {
  build_plan_with_separate_outputs();
  get_routine().total.slot = 0;
  expect_violation("not a writable slot");
}

TEST_F(PlanMutation, WriteToAnInput) {
  build_plan_with_separate_outputs();
  // Slot 2 is the lane's last input, which a bound that is too low by one would admit.
  std::vector<Instruction>& instructions = get_routine().instructions;
  std::ranges::find(instructions.rbegin(), instructions.rend(), Opcode::kCombine, &Instruction::opcode)->result.slot =
      2;
  expect_violation("not writable");
}

TEST_F(PlanMutation, InPlaceTotalInAnotherSlot) {
  get_routine().total = std::ranges::find(get_routine().instructions, get_routine().total, &Instruction::result)->lower;
  expect_violation("in-place output slot");
}

TEST_F(PlanMutation, SendOfAnInPlaceSlot) {
  get_routine().message_values[find_first(Opcode::kSend)->first_value] = {kNetworkLane, 0};
  expect_violation("is in place");
}

TEST_F(PlanMutation, MissingSend) {
  get_routine().instructions.erase(find_first(Opcode::kSend));
  expect_violation("deadlock");
}

TEST_F(PlanMutation, SendWithoutReceive) {
  get_routine().instructions.push_back({.opcode = Opcode::kSend, .peer = 0, .round = 20});
  expect_violation("no receive");
}

TEST_F(PlanMutation, DuplicateSend) {
  get_routine().instructions.insert(find_first(Opcode::kSend), Instruction(*find_first(Opcode::kSend)));
  expect_violation("same round, sender and receiver");
}

TEST_F(PlanMutation, TruncatedMessage) {
  find_first(Opcode::kSend)->value_count = 0;
  expect_violation("endpoint 2 sent 0");
}

TEST_F(PlanMutation, MissingAwait) {
  get_routine(1).instructions.erase(find_first(Opcode::kAwait, 1));
  expect_violation("lane 1");
}

TEST_F(PlanMutation, SignalBeforeTheWrite) {
  const auto signal = find_first(Opcode::kSignal, 1);
  std::rotate(get_routine(1).instructions.begin(), signal, signal + 1);
  expect_violation("no kAwait orders the read");
}

TEST_F(PlanMutation, OverwriteOfASentSlot) {
  const auto send = find_first(Opcode::kSend);
  const ValueRef sent = get_routine().message_values[send->first_value];
  get_routine().instructions.insert(send + 1, {.opcode = Opcode::kCopy, .result = sent, .lower = {0, 0}});
  expect_violation("overwrites slot");
}

TEST_F(PlanMutation, ApplicationAfterPrepare) {
  const auto prepare = find_first(Opcode::kPrepare, 1);
  std::iter_swap(prepare - 1, prepare);
  expect_violation("after kPrepare");
}

TEST_F(PlanMutation, ConfirmBeforePrepare) {
  const auto prepare = find_first(Opcode::kPrepare, 1);
  std::iter_swap(prepare, prepare + 1);
  expect_violation("has_confirm");
}

TEST_F(PlanMutation, FalseClaimOfSynchronization) {
  get_shape().collective = Collective::kExclusiveScan;
  build_plan({.algorithm = Algorithm::kTwoPhase, .agreement = Agreement::kNone});
  get_plan().is_synchronizing = true;
  expect_violation("is_synchronizing");
}

TEST_F(PlanMutation, CirculantTotalOfAnInexactOperator) {
  get_shape().is_exact = false;
  expect_violation("one parenthesisation");
}

TEST_F(PlanMutation, FalseClaimOfCanonicalParenthesisation) {
  get_plan().payload = Payload::kCanonical;
  expect_violation("canonical");
}

TEST_F(PlanMutation, SlotsBeyondTheLaneMemory) {
  get_routine().slot_count = 1 << 16;
  expect_violation("exceed the memory");
}

TEST(PrepareFirstMutation, FallibleOperatorOrLateWriteOfAnOperand) {
  const auto layouts = make_layouts({{3, 3}});
  CallShape shape{.collective = Collective::kAllReduce, .count = 1, .element_bytes = 8, .is_builtin = true};
  const Plan plan = choose_plan({{layouts}, {.lane_shape = LaneShape::kAllGather}}, shape);
  RoutineSet routines = build_routines({layouts}, plan, 0);
  const auto verify = [&] { verify_routines({layouts}, plan, routines, shape); };
  ASSERT_NO_THROW(verify());

  shape.can_fail = true;
  EXPECT_THAT(verify, ::testing::ThrowsMessage<VerificationError>(::testing::HasSubstr("can_fail after kPrepare")));

  // Lane 0 publishes a copy of its input, which it makes after its kPrepare.
  shape.can_fail = false;
  const ValueRef copy{0, routines[0][0].slot_count++};
  std::vector<Instruction>& instructions = routines[0][0].instructions;
  instructions.insert(instructions.begin() + 1, {.opcode = Opcode::kCopy, .result = copy, .lower = {0, 0}});
  std::ranges::find(routines[0][1].instructions, Opcode::kCombine, &Instruction::opcode)->lower = copy;
  EXPECT_THAT(verify, ::testing::ThrowsMessage<VerificationError>(::testing::HasSubstr("written after kPrepare")));
}

}  // namespace
}  // namespace rankscan::plan
