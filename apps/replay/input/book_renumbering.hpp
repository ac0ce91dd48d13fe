// Translates events from one numbering of the books to another.
#pragma once

#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "replay/input/event.hpp"

namespace rankscan::replay {

class BookRenumbering {
 public:
  // Book b becomes books[b].
  explicit BookRenumbering(std::vector<std::uint32_t> books = {}) : books_(std::move(books)) {
    for (std::size_t book = 0; book < books_.size(); ++book) {
      is_identity_ = is_identity_ && books_[book] == book;
    }
  }

  [[nodiscard]] bool is_identity() const noexcept { return is_identity_; }
  [[nodiscard]] std::uint32_t renumber_book(std::uint32_t book) const { return is_identity_ ? book : books_[book]; }

  // The result is valid until the next call, and as long as `events`.
  [[nodiscard]] std::span<const Event> renumber_events(std::span<const Event> events) {
    if (is_identity_) {
      return events;
    }
    events_.assign(events.begin(), events.end());
    for (Event& event : events_) {
      event.book = books_[event.book];
    }
    return events_;
  }

 private:
  std::vector<std::uint32_t> books_;
  bool is_identity_ = true;
  std::vector<Event> events_;
};

}  // namespace rankscan::replay
