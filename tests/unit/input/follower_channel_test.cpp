#include "input/follower_channel.hpp"

#include <gmock/gmock.h>

#include <array>
#include <random>

namespace rankscan::input {
namespace {

using Message = std::vector<std::byte>;

// A follower reads each window only after the leader has written the next one, which is the latest possible time.
TEST(FollowerChannel, MessagesOfAnySizePassSmallWindowsWholeAndInOrder) {
  std::mt19937 random(1);
  const auto make_message = [&] {
    Message message(random() % 200);
    for (std::byte& byte : message) byte = static_cast<std::byte>(random());
    return message;
  };
  std::array<std::byte, 100> memory{};
  std::array<std::uint64_t, 3> round_counts{};
  for (int run = 0; run < 50; ++run) {
    FollowerChannel leader(memory, round_counts[0]);
    FollowerChannel deputy(memory, round_counts[1]);
    FollowerChannel follower(memory, round_counts[2]);
    std::vector<Message> backups(random() % 5);
    for (Message& backup : backups) leader.send_backup(backup = make_message());
    const Message result = make_message();
    leader.send_result(result);
    std::vector<Message> received_backups;
    for (bool is_written = leader.write_window(), is_last = false; !is_last;) {
      leader.acknowledge_window();
      is_last = std::exchange(is_written, leader.write_window());
      deputy.read_window([&](Bytes backup) { received_backups.emplace_back(backup.begin(), backup.end()); });
      follower.read_window({});
    }
    EXPECT_EQ(received_backups, backups);
    EXPECT_EQ(deputy.take_result(), result);
    EXPECT_EQ(follower.take_result(), result);
  }
}

}  // namespace
}  // namespace rankscan::input
