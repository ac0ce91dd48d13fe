// Numbers the distinct books of one extent in the order of their first events, in memory that grows with their count.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace rankscan::replay {

class BookIndex {
 public:
  // Forgets all books. At most `max_book_count` distinct ones follow.
  void reset(std::size_t max_book_count) {
    slots_.assign(std::bit_ceil(2 * max_book_count + 2), Slot());
    book_count_ = 0;
  }

  [[nodiscard]] std::uint32_t get_book_count() const noexcept { return book_count_; }

  // Returns the book's number. That of a new book is the previous get_book_count().
  std::uint32_t add_book(std::uint32_t book) noexcept {
    constexpr std::uint64_t kMultiplier = 0x9e3779b97f4a7c15;
    for (std::size_t position = book * kMultiplier >> 32U;; ++position) {
      Slot& slot = slots_[position & (slots_.size() - 1)];
      if (slot.book == kNoBook) slot = {book, book_count_++};
      if (slot.book == book) return slot.number;
    }
  }

 private:
  static constexpr std::uint32_t kNoBook = UINT32_MAX;

  struct Slot {
    std::uint32_t book = kNoBook;
    std::uint32_t number = 0;
  };

  std::vector<Slot> slots_;
  std::uint32_t book_count_ = 0;
};

}  // namespace rankscan::replay
