#include "protocol/messaging/message_outbox.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>
#include <vector>

namespace rankscan::protocol {
namespace {

class MessageOutboxTest : public testing::Test {
 protected:
  MessageOutbox get_outbox(ExecutionIndex execution) { return {std::as_writable_bytes(std::span(memory_)), execution}; }

  Bytes add_text(ExecutionIndex execution, std::uint32_t instruction_index, std::string_view text) {
    const std::span<std::byte> message = get_outbox(execution).get_free_bytes().first(text.size());
    std::ranges::copy(std::as_bytes(std::span(text)), message.begin());
    get_outbox(execution).add_message(instruction_index, message);
    return message;
  }

  std::optional<std::string> find_text(ExecutionIndex execution, std::uint32_t instruction_index) {
    const std::optional<Bytes> message = get_outbox(execution).find_message(instruction_index);
    if (!message) return std::nullopt;
    return std::string(reinterpret_cast<const char*>(message->data()), message->size());
  }

 private:
  std::vector<std::uint64_t> memory_ = std::vector<std::uint64_t>(4096);
};

TEST_F(MessageOutboxTest, AnExecutionFindsNoMessageOfAnotherOneInItsEntry) {
  add_text(1, 3, "first");
  add_text(1, 4, "second");
  EXPECT_EQ(find_text(1, 4), "second");
  EXPECT_EQ(find_text(9, 4), std::nullopt);
  add_text(9, 3, "third");
  EXPECT_EQ(find_text(9, 3), "third");
  EXPECT_EQ(find_text(9, 4), std::nullopt);
  EXPECT_EQ(find_text(1, 3), std::nullopt);
}

TEST_F(MessageOutboxTest, RepeatingAnEarlierMessageKeepsTheLaterOnes) {
  const Bytes first = add_text(1, 0, "first");
  add_text(1, 1, "second");
  get_outbox(1).add_message(2, first);
  add_text(1, 3, "third");
  EXPECT_EQ(find_text(1, 1), "second");
  EXPECT_EQ(find_text(1, 2), "first");
  EXPECT_EQ(find_text(1, 3), "third");
}

TEST_F(MessageOutboxTest, AFullTableOffersNoMemoryAndKeepsItsMessages) {
  std::uint32_t count = 0;
  for (; get_outbox(1).get_free_bytes().size() >= 8; ++count) add_text(1, count, std::to_string(count));
  EXPECT_GT(count, 0U);
  EXPECT_TRUE(get_outbox(1).get_free_bytes().empty());
  for (std::uint32_t index = 0; index < count; ++index) EXPECT_EQ(find_text(1, index), std::to_string(index));
  EXPECT_FALSE(get_outbox(2).get_free_bytes().empty());
}

}  // namespace
}  // namespace rankscan::protocol
