// The bound of every loop that recovers and tries again.
#pragma once

#include <cstdint>

namespace rankscan::loop {

// Counts consecutive failed attempts without progress. Its owner defines progress.
class AttemptCounter {
 public:
  static constexpr int kMaxCount = 10;

  void record_progress() { count_ = 0; }
  // With the LoopState::host_set_id of the failed attempt. The failures of other hosts do not count, because a silent
  // host that has been replaced has caused them.
  void record_hosts(std::uint64_t host_set_id) {
    if (host_set_id != host_set_id_) record_progress();
    host_set_id_ = host_set_id;
  }
  // Returns false once `max_count` attempts have failed.
  [[nodiscard]] bool record_failure(int max_count = kMaxCount) { return ++count_ < max_count; }
  [[nodiscard]] int get_count() const { return count_; }

 private:
  int count_ = 0;
  std::uint64_t host_set_id_ = 0;
};

}  // namespace rankscan::loop
