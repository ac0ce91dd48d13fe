// Compares the operations on dense and on sparse blocks with the same operations on plain vectors.
#include "loop/block/block_operator.hpp"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <random>
#include <set>
#include <stdexcept>

#include "loop/block/element_cursor.hpp"
#include "rankscan/step_loop.hpp"

namespace rankscan::loop {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// It has padding, and does not commute.
struct Line {
  std::uint64_t slope = 1;
  std::uint64_t offset = 0;
  std::uint16_t length = 0;

  bool operator==(const Line&) const = default;
};

constexpr std::uint16_t kMaxLength = 10'000;

Line compose_lines(const Line& lower, const Line& upper) {
  if (lower.length + upper.length > kMaxLength) throw std::overflow_error("the length exceeds kMaxLength");
  return {lower.slope * upper.slope, upper.slope * lower.offset + upper.offset,
          static_cast<std::uint16_t>(lower.length + upper.length)};
}

using Events = std::vector<std::pair<std::size_t, Line>>;
using Elements = std::map<std::size_t, Line>;

// Its parameters are the events of a call. Like a C program, it ignores the errors of touch_element.
class EventProgram final : public SparseStepProgram, public StepOutput {
 public:
  EventProgram() : SparseStepProgram(sizeof(Line)) {}

  Parameters get_parameters(std::uint64_t /*step*/, std::span<const std::byte> /*carry*/,
                            const Parameters& candidate) override {
    return candidate;
  }
  bool are_equal(const void* first, const void* second) override { return first == second; }
  void fold_sparse(const StepContext& /*context*/, const void* parameters, SparseVector& input) override {
    for (const auto& [index, line] : *static_cast<const Events*>(parameters)) {
      if (auto* const element = static_cast<Line*>(input.touch_element(index)))
        *element = compose_lines(*element, line);
    }
  }
  void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                    StepOutput& /*output*/) override {
    fold_sparse(context, parameters, state);
  }
  [[nodiscard]] bool is_stored() const override { return false; }
  void append_bytes(std::span<const std::byte> /*bytes*/) override {}
  void add_to_digest(std::uint64_t /*value*/) noexcept override {}
};

struct Blocks {
  Blocks(std::size_t element_count, bool is_sparse)
      : operation(lines.get_view(), element_count * sizeof(Line), is_sparse) {}

  // The memory has small random words, which look like the positions and indices of an earlier step.
  AlignedBuffer allocate_block() {
    AlignedBuffer block = operation.allocate_blocks(1);
    std::generate_n(reinterpret_cast<std::uint32_t*>(block.get()), operation.get_block_bytes() / sizeof(std::uint32_t),
                    [&] { return static_cast<std::uint32_t>(random() % 8); });
    return block;
  }
  Events draw_events(std::size_t count) {
    Events events(count);
    for (auto& event : events) event = {random() % operation.get_element_count(), {random() | 1U, random(), 1}};
    return events;
  }
  // Each event is one rank's.
  AlignedBuffer fold_events(const Events& events) {
    AlignedBuffer block = allocate_block();
    operation.initialize_input(0, block.get());
    for (const auto& event : events) {
      const Events parameters{event};
      operation.fold_block(program, {}, &parameters, block.get());
    }
    operation.finish_block(block.get());
    AlignedBuffer copy = allocate_block();
    operation.copy_block(block.get(), copy.get());
    return copy;
  }
  AlignedBuffer draw_carry() {
    AlignedBuffer carry = operation.allocate_vector();
    for (Line& line : get_lines(carry)) line = {random() | 1U, random(), 1};
    return carry;
  }
  AlignedBuffer seed_state(const AlignedBuffer& carry, const AlignedBuffer& prefix, const AlignedBuffer& input) {
    AlignedBuffer state = allocate_block();
    operation.seed_state(0, carry.get(), prefix.get(), input.get(), state.get());
    return state;
  }
  void apply_events(const Events& events, const AlignedBuffer& state) {
    operation.apply_block(program, {}, &events, state.get(), program);
  }

  [[nodiscard]] std::span<Line> get_lines(const AlignedBuffer& carry) const {
    return {reinterpret_cast<Line*>(carry.get()), operation.get_element_count()};
  }
  [[nodiscard]] std::vector<Line> copy_lines(const AlignedBuffer& carry) const {
    return {get_lines(carry).begin(), get_lines(carry).end()};
  }
  [[nodiscard]] Elements list_elements(const AlignedBuffer& block) const {
    Elements elements;
    for (ElementReader reader(operation, block.get()); reader.get_index() != ElementReader::kEnd;) {
      const std::size_t index = reader.get_index();
      EXPECT_TRUE(elements.empty() || elements.rbegin()->first < index);
      elements[index] = *reinterpret_cast<const Line*>(reader.read_element());
    }
    return elements;
  }
  // The elements of `vector` that a state for `events` stores.
  [[nodiscard]] Elements select_elements(const std::vector<Line>& vector, const Events& events) const {
    Elements elements;
    for (std::size_t index = 0; !operation.is_sparse() && index < vector.size(); ++index)
      elements[index] = vector[index];
    for (const auto& event : events) elements[event.first] = vector[event.first];
    return elements;
  }

  Operator<Line, decltype(&compose_lines)> lines = make_operator("line", Line{}, &compose_lines, {.is_exact = true});
  BlockOperator operation;
  EventProgram program;
  std::mt19937_64 random{1};
};

void compose_events(std::vector<Line>& vector, const Events& events) {
  for (const auto& [index, line] : events) vector[index] = compose_lines(vector[index], line);
}

// One step of three lanes. With `is_chained`, each lane receives a state that is restricted to its elements.
void check_step(Blocks& blocks, const AlignedBuffer& carry, std::size_t max_event_count, bool is_chained) {
  const BlockOperator& operation = blocks.operation;
  std::vector<Line> expected = blocks.copy_lines(carry);
  AlignedBuffer prefix;
  for (int lane = 0; lane < 3; ++lane) {
    const Events events = blocks.draw_events(blocks.random() % (max_event_count + 1));
    AlignedBuffer input = blocks.fold_events(events);
    AlignedBuffer state = blocks.seed_state(carry, prefix, input);
    if (is_chained) {
      const AlignedBuffer received = blocks.seed_state(carry, prefix, nullptr);
      operation.restrict_block(received.get(), input.get(), received.get());
      EXPECT_EQ(blocks.list_elements(received), blocks.select_elements(expected, events));
      state = blocks.seed_state(nullptr, received, input);
    }
    EXPECT_EQ(blocks.list_elements(state), blocks.select_elements(expected, events));
    AlignedBuffer result = blocks.allocate_block();
    operation.combine_elements(state.get(), input.get(), result.get());
    EXPECT_EQ(blocks.list_elements(state) != blocks.list_elements(result), !events.empty());
    blocks.apply_events(events, state);
    compose_events(expected, events);
    EXPECT_EQ(blocks.list_elements(state), blocks.select_elements(expected, events));
    EXPECT_EQ(blocks.list_elements(state), blocks.list_elements(result));
    if (prefix != nullptr) operation.combine_block(prefix.get(), input.get(), result.get());
    prefix = std::move(prefix == nullptr ? input : result);
  }
  const AlignedBuffer next_carry = blocks.allocate_block();
  operation.combine_elements(blocks.seed_state(carry, nullptr, nullptr).get(), prefix.get(), next_carry.get());
  if (is_chained) prefix = blocks.seed_state(carry, prefix, prefix);
  operation.advance_carry(carry.get(), prefix.get());
  EXPECT_EQ(blocks.copy_lines(carry), expected);
  EXPECT_EQ(blocks.list_elements(next_carry), blocks.list_elements(blocks.seed_state(carry, nullptr, nullptr)));
}

using BlockOperatorTest = testing::TestWithParam<bool>;

TEST_P(BlockOperatorTest, StepsEqualTheSequentialComposition) {
  for (const std::size_t element_count : {1, 5, 130, 5000}) {
    Blocks blocks(element_count, GetParam());
    const AlignedBuffer carry = blocks.draw_carry();
    for (const std::size_t max_event_count : {0, 1, 4, 4, 4, 30, 200}) {
      SCOPED_TRACE(testing::Message() << element_count << " elements, up to " << max_event_count << " events");
      for (const bool is_chained : {false, true}) check_step(blocks, carry, max_event_count, is_chained);
    }
  }
}

TEST_P(BlockOperatorTest, ExceptionSetsAFlagAndLeavesTheCarryUnchanged) {
  Blocks blocks(8, GetParam());
  const AlignedBuffer total = blocks.fold_events({{1, {3, 4, 1}}, {6, {5, 6, kMaxLength}}});
  const AlignedBuffer carry = blocks.draw_carry();
  const std::vector<Line> expected = blocks.copy_lines(carry);
  EXPECT_THROW(blocks.operation.advance_carry(carry.get(), total.get()), std::overflow_error);
  EXPECT_EQ(blocks.copy_lines(carry), expected);
  const AlignedBuffer result = blocks.allocate_block();
  blocks.operation.combine_block(total.get(), total.get(), result.get());
  EXPECT_TRUE(get_header(result.get()).has_operator_failed);
  check_step(blocks, carry, 10, false);
}

TEST_P(BlockOperatorTest, IndexOutOfRangeFailsAlthoughTheProgramIgnoresIt) {
  Blocks blocks(8, GetParam());
  EXPECT_THAT(
      [&] {
        blocks.fold_events({{8, {}}});
      },
      ThrowsMessage<std::out_of_range>(HasSubstr("index 8 is out of range")));
}

INSTANTIATE_TEST_SUITE_P(IsSparse, BlockOperatorTest, testing::Bool());

TEST(SparseBlock, ApplyFailsOnAnElementThatFoldHasNotTouched) {
  Blocks blocks(8, true);
  const AlignedBuffer state = blocks.seed_state(blocks.draw_carry(), nullptr, blocks.fold_events({{2, {}}}));
  EXPECT_THAT(
      [&] {
        blocks.apply_events({{2, {}}, {3, {}}}, state);
      },
      ThrowsMessage<std::out_of_range>(HasSubstr("element 3, which fold has not touched")));
}

TEST(SparseBlock, AccessesOnlyThePagesOfTouchedElements) {
  Blocks blocks(10'000'000, true);
  const BlockOperator& operation = blocks.operation;
  const std::size_t block_bytes = operation.get_block_bytes();
  const std::size_t byte_count = 4 * block_bytes;
  void* const memory =
      mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  ASSERT_NE(memory, MAP_FAILED);
  madvise(memory, byte_count, MADV_NOHUGEPAGE);
  auto* const input = static_cast<std::byte*>(memory);
  std::byte* const total = input + block_bytes;
  std::byte* const state = total + block_bytes;
  std::byte* const carry = state + block_bytes;
  const Events events = blocks.draw_events(20);
  operation.initialize_input(0, input);
  operation.fold_block(blocks.program, {}, &events, input);
  operation.finish_block(input);
  operation.combine_block(input, input, total);
  operation.seed_state(0, carry, total, input, state);
  operation.apply_block(blocks.program, {}, &events, state, blocks.program);
  operation.advance_carry(carry, total);
  std::vector<unsigned char> pages(byte_count / sysconf(_SC_PAGESIZE) + 1);
  ASSERT_EQ(mincore(memory, byte_count, pages.data()), 0);
  EXPECT_LT(std::ranges::count_if(pages, [](unsigned char flags) { return (flags & 1U) != 0; }), 100);
  munmap(memory, byte_count);
}

}  // namespace
}  // namespace rankscan::loop
