// Selects the error of the earliest row among those that parallel stages find.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <string>
#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {

class EarliestError {
 public:
  // Thread-safe. Calls make_message() unless an earlier row has an error. For one row, the least message counts.
  template <typename MessageMaker>
  void report_error(std::uint64_t row_index, const MessageMaker& make_message) {
    if (row_index > row_index_) return;
    std::string message = make_message();
    const std::scoped_lock lock(mutex_);
    if (row_index < row_index_ || (row_index == row_index_ && message < message_)) {
      row_index_ = row_index;
      message_ = std::move(message);
    }
  }

  [[nodiscard]] bool has_error() const noexcept { return row_index_ != UINT64_MAX; }
  // Throws InputError if a row below `end_row_index` has an error.
  void check_rows(std::uint64_t end_row_index) const {
    if (row_index_ < end_row_index) throw InputError(message_);
  }

 private:
  std::mutex mutex_;
  std::atomic<std::uint64_t> row_index_ = UINT64_MAX;
  std::string message_;
};

}  // namespace rankscan::replay
