// A short string in shared memory with one writer. It is a sequence lock, so a dead writer blocks no reader.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <string>
#include <string_view>

namespace rankscan::protocol {

// Zero bytes are the empty string.
template <std::size_t kMaxBytes>
class PublishedText {
 public:
  // Truncates `text` to kMaxBytes, and replaces its control characters by spaces.
  void store_text(std::string_view text) noexcept {
    if (has_text(text)) return;
    version_.fetch_add(1);
    for (std::size_t index = 0; index < kMaxBytes; ++index) characters_[index].store(get_character(text, index));
    version_.fetch_add(1);
  }

  // Returns the empty string during a write.
  [[nodiscard]] std::string load_text() const {
    const std::uint32_t version = version_.load();
    std::string text(characters_.begin(), std::ranges::find(characters_, '\0', &load_character));
    return version % 2 == 0 && version == version_.load() ? text : std::string();
  }

 private:
  static char load_character(const std::atomic<char>& character) noexcept { return character.load(); }

  static char get_character(std::string_view text, std::size_t index) noexcept {
    if (index >= text.size()) return '\0';
    return static_cast<unsigned char>(text[index]) < ' ' || text[index] == '\x7f' ? ' ' : text[index];
  }

  [[nodiscard]] bool has_text(std::string_view text) const noexcept {
    for (std::size_t index = 0; index < std::min(text.size() + 1, kMaxBytes); ++index) {
      if (characters_[index].load(std::memory_order_relaxed) != get_character(text, index)) return false;
    }
    return true;
  }

  std::atomic<std::uint32_t> version_;  // Odd during a write.
  std::array<std::atomic<char>, kMaxBytes> characters_;
};

}  // namespace rankscan::protocol
