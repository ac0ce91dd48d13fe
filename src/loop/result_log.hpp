// The outcomes of the loops that have ended on a communicator. A restarted rank runs its program from the beginning,
// and each loop that the other ranks have already left returns its outcome from this log, without running a step.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "loop/loop_key.hpp"
#include "rankscan/step_program.hpp"

namespace rankscan::loop {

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

using KeyMatcher = std::function<bool(const LoopKey&, MatchLevel)>;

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
  // Appends all further records of another rank, for replay_loop. `running_key` is that of the loop in which it waits.
  void add_received_records(std::vector<LoopRecord> records, LoopKey running_key);

  // Returns the received record of the loop that the program has called, or null if that loop has not ended on the
  // other ranks. `matches` is empty if this process is known to be in the first loop that it has not left. Throws
  // std::runtime_error if it selects no single loop. `recovery_count` is that of the communicator at the call.
  [[nodiscard]] const LoopRecord* replay_loop(const KeyMatcher& matches, std::uint64_t recovery_count);

  [[nodiscard]] const LoopRecord& get_record(std::uint64_t index) const { return records_.at(index - first_index_); }

  // Returns a number that is different for each path, and for each of this process's calls with that path.
  [[nodiscard]] std::uint64_t allocate_directory_key(const std::filesystem::path& directory);

 private:
  [[nodiscard]] const LoopKey& get_key(std::uint64_t index) const;
  [[nodiscard]] bool has_failed(std::uint64_t index) const;
  [[nodiscard]] bool has_failed_at_entry(std::uint64_t index) const;
  // The loops from first_index on that have the call's configuration.
  [[nodiscard]] std::vector<std::uint64_t> list_candidates(std::uint64_t first_index, const KeyMatcher& matches) const;
  [[nodiscard]] std::optional<std::uint64_t> select_loop(std::vector<std::uint64_t> candidates,
                                                         const KeyMatcher& matches) const;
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
  std::map<std::uint64_t, std::uint64_t> directory_use_counts_;  // By the hash of the path.
  LoopKey running_key_;
  bool is_catching_up_ = false;  // The last record is a received one, and running_key_ belongs to get_end_index().
};

}  // namespace rankscan::loop
