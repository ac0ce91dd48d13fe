// One call: its buffers, and what the caller observed of it.
#pragma once

#include <nlohmann/json.hpp>

#include "clock.hpp"
#include "workload.hpp"

namespace rankscan::history {

struct CallPosition {
  std::uint64_t sequence = 0;     // The expected Status::sequence(), which the calls of a group share.
  std::uint64_t group_index = 0;  // The index of the call in its group.
};

class RecordedCall {
 public:
  // Starts the call; as a batch if `batch_concurrency` is positive.
  RecordedCall(Communicator& communicator, StopClock& clock, const CallShape& shape, CallPosition position, Words input,
               int batch_concurrency = 0);

  // Waits for the provisional value of a deferred call, or for the outcome of a blocking one.
  Status wait_for_value();
  Status wait_for_outcome();

  // The line of the history; history.py documents the keys. Valid after wait_for_outcome().
  [[nodiscard]] nlohmann::json& get_record() { return record_; }
  [[nodiscard]] const Words& get_total() const { return *total_; }

 private:
  // Returns `wait()`, and keeps the duration of the longest wait.
  template <typename Wait>
  auto measure_wait(Wait wait);
  Words* select_output(bool has_output, bool is_in_place, Words& buffer);

  StopClock& clock_;
  CallShape shape_;
  bool is_batch_;
  Words input_;
  Words original_input_;
  Words prefix_buffer_;
  Words total_buffer_;
  Words* prefix_ = nullptr;
  Words* total_ = nullptr;
  std::int64_t longest_wait_ns_ = 0;
  nlohmann::json record_;
  Request request_;  // Last, because it refers to the buffers.
};

}  // namespace rankscan::history
