// Searches the events of an input for the last ones of its opening books. Another delivery of a book's last rows has
// its last trade or its last event.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// It refers to no other object, and its const methods are thread-safe.
class EventSearch {
 public:
  explicit EventSearch(const InputMetadata& input);

  // `book` is the input's index of `opening`. The first is for a book whose times do not exclude those events.
  void add_last_events(std::uint32_t book, const BookRow& opening);
  void add_last_trade(std::uint32_t book, const BookRow& opening) {
    books_[book].last_trade_hash = opening.last_trade_hash;
  }

  // An EventFilter for check_batch.
  [[nodiscard]] bool may_repeat_event(std::span<const Event> events) const;
  // Throws InputError.
  void check_batch(const EventBatch& batch) const;

 private:
  // A hash is 0 if it is not searched.
  struct SearchedBook {
    std::uint64_t last_trade_hash = 0;
    std::uint64_t last_event_hash = 0;
    std::uint64_t name_hash = 0;
    EventTime last_time;
  };

  [[nodiscard]] bool is_last_event(const EventBatch& batch, std::size_t index) const;

  std::vector<std::string> book_names_;
  std::vector<std::string> source_files_;
  std::vector<SearchedBook> books_;
};

}  // namespace rankscan::replay
