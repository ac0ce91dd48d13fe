// The outcomes of the loops that have ended on a communicator. A restarted rank runs its program from the beginning,
// and each loop that the other ranks have already left returns its outcome from this log, without running a step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <string>
#include <tuple>
#include <vector>

#include "rankscan/step_program.hpp"

namespace rankscan::loop {

// Hashes that tell a program's loops apart. Loops with equal keys are told apart by their order.
struct LoopKey {
  std::uint64_t configuration = 0;  // Of all settings that determine the result. It is equal on all ranks.
  std::uint64_t directory = 0;      // Of the output directory's path, which can differ between ranks.

  friend bool operator==(const LoopKey&, const LoopKey&) = default;
};

struct LoopRecord {
  LoopKey key{};
  std::uint64_t recovery_count = 0;  // Of the communicator, when the loop ended.
  // If `code` is kOk, the loop has returned `summary` and `carry`. Otherwise it has thrown.
  StatusCode code = StatusCode::kOk;
  std::string message{};
  std::uint64_t sequence = 0;
  std::vector<int> failed_ranks{};
  StepLoopSummary summary{};
  std::vector<std::byte> carry{};

  Status get_status() const;
  void set_status(const Status& status);

  static auto get_fields(auto& self) {
    return std::tie(self.key, self.recovery_count, self.code, self.message, self.sequence, self.failed_ranks,
                    self.summary.step_count, self.summary.is_stopped, self.summary.digest, self.summary.statistics,
                    self.carry);
  }
};

// Records are indexed from 0, in the order of their loops. The oldest ones are evicted once all take more memory than
// `max_bytes` and four times the largest one.
class ResultLog {
 public:
  static constexpr std::size_t kDefaultMaxBytes = std::size_t{16} << 20U;

  // `first_recovery_count` is that of the communicator when this process joined it.
  explicit ResultLog(std::uint64_t first_recovery_count, std::size_t max_bytes = kDefaultMaxBytes)
      : first_recovery_count_(first_recovery_count), max_bytes_(max_bytes) {}

  [[nodiscard]] std::uint64_t get_first_index() const noexcept { return first_index_; }
  [[nodiscard]] std::uint64_t get_end_index() const noexcept { return first_index_ + records_.size(); }
  // Evicted records count too.
  [[nodiscard]] std::uint64_t get_failure_count() const noexcept { return failure_count_; }
  // Returns records from `index` on: at least one, and further ones while they take at most `max_bytes`.
  [[nodiscard]] std::vector<LoopRecord> copy_records(std::uint64_t index, std::size_t max_bytes) const;

  // Appends the outcome of a loop that this process has run.
  const LoopRecord& add_own_record(LoopRecord record);
  // Appends another rank's record, for replay_loop. `running_key` is that of the loop in which that rank waits.
  void add_received_record(LoopRecord record, const LoopKey& running_key);

  // Returns the received record of the program's next loop, or null if that loop has not ended on the other ranks.
  // `recovery_count` is that of the communicator when the program called the loop.
  [[nodiscard]] const LoopRecord* replay_loop(const LoopKey& key, std::uint64_t recovery_count);

 private:
  [[nodiscard]] const LoopRecord& get_record(std::uint64_t index) const { return records_.at(index - first_index_); }
  [[nodiscard]] std::uint64_t find_loop(const LoopKey& key) const;
  void append_record(LoopRecord record);

  std::uint64_t first_recovery_count_;
  std::size_t max_bytes_;
  std::deque<LoopRecord> records_;
  // first_index_ <= next_index_ <= get_end_index(). The program has yet to reach the records from next_index_ on.
  std::uint64_t first_index_ = 0;
  std::uint64_t next_index_ = 0;
  std::uint64_t failure_count_ = 0;
  std::size_t total_bytes_ = 0;
  std::size_t max_record_bytes_ = 0;
  LoopKey running_key_;
};

}  // namespace rankscan::loop
