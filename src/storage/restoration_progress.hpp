#pragma once

#include <atomic>
#include <chrono>

namespace rankscan::storage {

// Tells whether a host is replacing lost copies, so that other work can wait for that. Thread-safe.
class RestorationProgress {
 public:
  using Clock = std::chrono::steady_clock;

  // At the start, and after each transfer.
  void record_progress() noexcept { deadline_ = Clock::now() + kMaxSilence; }
  void record_end() noexcept { deadline_ = Clock::time_point::min(); }
  [[nodiscard]] bool is_advancing(Clock::time_point now = Clock::now()) const noexcept {
    return now < deadline_.load();
  }

 private:
  // A slower transfer has met a faulty disk or host, for which nothing must wait.
  static constexpr std::chrono::seconds kMaxSilence{2};

  std::atomic<Clock::time_point> deadline_ = Clock::time_point::min();
};

}  // namespace rankscan::storage
