// A message in memory that several processes share. The first one that is stored stays.
#pragma once

#include <array>
#include <atomic>
#include <string>
#include <string_view>

namespace rankscan::agent {

class SharedText {
 public:
  // Truncates `text` to kMaxBytes.
  void store_first_text(std::string_view text) {
    if (!is_claimed_.exchange(true)) byte_count_ = text.copy(bytes_.data(), bytes_.size());
  }
  // Empty until a store has ended.
  [[nodiscard]] std::string read_text() const { return {bytes_.data(), byte_count_}; }

 private:
  static constexpr std::size_t kMaxBytes = 8192;

  std::atomic<bool> is_claimed_ = false;
  std::atomic<std::size_t> byte_count_ = 0;
  std::array<char, kMaxBytes> bytes_{};
};

}  // namespace rankscan::agent
