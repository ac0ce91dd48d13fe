// Carries bytes from a host's leader to the host's other ranks, through shared memory: a run's result to all of them,
// and backups of the leader's state to its deputy. The leader writes one of two windows before each round, and the
// others read it after that round. It is overwritten only after the next round, which they enter after the read.
#pragma once

#include <condition_variable>
#include <functional>
#include <mutex>
#include <span>
#include <stop_token>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan::input {

using BackupHandler = std::function<void(Bytes backup)>;

// One rank's end, for one run.
class FollowerChannel {
 public:
  // `round_count` lasts as long as `memory`, and is equal on all ranks.
  FollowerChannel(std::span<std::byte> memory, std::uint64_t& round_count)
      : memory_(memory), round_count_(round_count) {}

  // For any thread of the leader. The deputy gets each backup whole, and in order.
  void send_backup(Bytes backup);
  // Returns once the deputy has all earlier backups, or a stop is requested. Rounds follow each other until then.
  void wait_for_backups(const std::function<void()>& wake_rounds, const std::stop_token& stop_token);

  // For the leader's thread that makes the rounds.
  void send_result(std::vector<std::byte> result) { result_ = std::move(result); }
  [[nodiscard]] bool needs_round();
  // Before a round. Returns false if bytes remain for a further one.
  bool write_window();
  // After a round.
  void acknowledge_window();

  // For the other ranks, after a round. Only the deputy passes `on_backup`.
  void read_window(const BackupHandler& on_backup);
  [[nodiscard]] std::vector<std::byte> take_result() { return std::move(result_); }

 private:
  [[nodiscard]] std::span<std::byte> get_window() const {
    return memory_.subspan(round_count_ % 2 * (memory_.size() / 2), memory_.size() / 2);
  }

  std::span<std::byte> memory_;
  std::uint64_t& round_count_;
  std::vector<std::byte> result_;
  std::size_t sent_result_bytes_ = 0;

  std::mutex mutex_;  // Guards the rest.
  std::condition_variable_any acknowledged_;
  std::vector<std::byte> backups_;  // That are not yet written, or not yet whole. Each follows its size.
  // Of all backups so far. Those of a round are delivered once the next round has succeeded.
  std::uint64_t written_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint64_t delivered_bytes_ = 0;
  std::uint64_t awaited_bytes_ = 0;
};

}  // namespace rankscan::input
