// Whether a host can still read the input that it serves. The server's process reads it periodically, because a read
// can block forever, and the agent's process samples the results.
#pragma once

#include <atomic>
#include <cstddef>
#include <functional>
#include <memory>

namespace rankscan::launcher {

class InputProbe {
 public:
  // Before both processes are forked. `read_input` throws if the input is unreadable, and may be null.
  // `is_readable` holds until its first call has ended.
  explicit InputProbe(std::function<void()> read_input, bool is_readable = true);

  // In the server's process.
  [[noreturn]] void run_reads() const;
  // The agent calls it in each sample of HangPolicy. True if the latest read has failed, or none has ended for 5 s.
  [[nodiscard]] bool sample_failure();

 private:
  [[nodiscard]] std::atomic_ref<std::byte> get_result() const { return std::atomic_ref(*result_); }

  std::function<void()> read_input_;
  std::shared_ptr<std::byte> result_;  // Of the latest read, until the agent has sampled it.
  bool has_failed_;
  int empty_sample_count_ = 0;  // Consecutive ones. A pause of the whole machine counts as one.
};

}  // namespace rankscan::launcher
