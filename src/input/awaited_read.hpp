// A rank that waits for a cell inside run_stage makes no call, so it could neither ask for the idle host that has the
// cell nor recover. Such a read therefore ends the attempt, and the stage's rounds wait for it instead.
#pragma once

#include <functional>
#include <future>
#include <optional>
#include <stop_token>

#include "storage/io/io_thread.hpp"

namespace rankscan::input {

class AwaitedRead {
 public:
  // While it exists, the blocked reads of the calling thread use `read`.
  class Scope {
   public:
    explicit Scope(AwaitedRead& read) noexcept;
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope();

   private:
    AwaitedRead* outer_read_;
  };

  AwaitedRead() = default;
  AwaitedRead(const AwaitedRead&) = delete;
  AwaitedRead& operator=(const AwaitedRead&) = delete;
  ~AwaitedRead() { cancel_read(); }

  // Of the calling thread's scope, or null.
  [[nodiscard]] static AwaitedRead* find_current() noexcept;

  // `read_cell` owns all that it uses, and returns once the cell is readable or after a stop request.
  void start_read(std::function<void(const std::stop_token&)> read_cell);
  // Returns false if the read is still blocked after `timeout`. Throws its exception.
  bool wait_for_read(std::chrono::nanoseconds timeout);
  void cancel_read();

 private:
  std::stop_source stop_source_;
  std::future<void> result_;
  std::optional<storage::IoThread> thread_;
};

}  // namespace rankscan::input
