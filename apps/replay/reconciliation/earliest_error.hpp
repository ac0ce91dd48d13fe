// Selects the error that a sequential reader would meet first, among those that tasks find in any order.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <tuple>
#include <utility>

namespace rankscan::replay {

struct ErrorPosition {
  // The order of the checks at one row index. Those of whole files precede the row.
  enum class Check : std::uint8_t { kFile, kJoin, kHistory, kRead };

  std::uint64_t row_index = UINT64_MAX;
  Check check = Check::kRead;
  std::uint64_t order = UINT64_MAX;  // Among equal checks.

  static auto get_fields(auto& self) { return std::tie(self.row_index, self.check, self.order); }
  friend auto operator<=>(const ErrorPosition&, const ErrorPosition&) = default;
};

// Of the error that has ended the reading. The rows before it may have an earlier one.
inline constexpr ErrorPosition kReadErrorPosition{.order = 0};

class EarliestError {
 public:
  // Calls make_message() unless an earlier error is known. For one position, the least message counts.
  template <typename MessageMaker>
  void report_error(const ErrorPosition& position, const MessageMaker& make_message) {
    if (position > position_) return;
    std::string message = make_message();
    if (position < position_ || message < message_) {
      position_ = position;
      message_ = std::move(message);
    }
  }
  // For an error that a comparison of rows has found.
  template <typename MessageMaker>
  void report_error(std::uint64_t row_index, const MessageMaker& make_message) {
    report_error({row_index, ErrorPosition::Check::kJoin, 0}, make_message);
  }
  void add_error(const EarliestError& other) {
    if (other.has_error()) report_error(other.position_, [&] { return other.message_; });
  }

  [[nodiscard]] bool has_error() const noexcept { return position_ != ErrorPosition(); }
  [[nodiscard]] const ErrorPosition& get_position() const noexcept { return position_; }
  [[nodiscard]] const std::string& get_message() const noexcept { return message_; }

  static auto get_fields(auto& self) { return std::tie(self.position_, self.message_); }

 private:
  ErrorPosition position_;
  std::string message_;
};

}  // namespace rankscan::replay
