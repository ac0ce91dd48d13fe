// Searches the events of an input for the last ones of its opening books. Another delivery of a book's last rows has
// its last trade or its last event.
#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "replay/input/book_row.hpp"
#include "replay/input/event_batch.hpp"
#include "replay/input/event_stream.hpp"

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
  // For a book with a reversal, in an input whose history does not show its settlements.
  void add_fee_settlements(std::uint32_t book) { books_[book].refuses_settlement = true; }

  // Throws InputError. It may also read events near `range`.
  void check_events(EventReader& reader, EventRange range) const;
  // Returns false only if check_events would accept `range`. It reads no other events, and keeps the reader's
  // selection.
  [[nodiscard]] bool has_match(EventReader& reader, EventRange range) const;

 private:
  // A hash is 0 if it is not searched.
  struct SearchedBook {
    std::uint64_t last_trade_hash = 0;
    std::uint64_t last_event_hash = 0;
    std::uint64_t name_hash = 0;
    EventTime last_time;
    bool is_of_release_0_4 = false;  // That release may have computed last_event_hash.
    bool refuses_settlement = false;
  };

  // How the key of a book's last trade returns. A later enumerator replaces an earlier one.
  enum class KeyMatch : std::uint8_t { kNone, kOtherValues, kEqualValues };

  [[nodiscard]] bool may_have_searched_event(std::span<const Event> events) const;
  [[nodiscard]] bool is_refused_settlement(const Event& event) const;
  void check_single_events(const EventBatch& batch) const;
  [[nodiscard]] KeyMatch match_last_trade(const EventBatch& batch, std::size_t index) const;
  // Returns the error message for the first event that equals its book's last trade, or an empty string.
  [[nodiscard]] std::string describe_repeated_trade(const EventBatch& batch) const;
  // `matches` has an element for each book.
  void add_key_matches(const EventBatch& batch, std::span<KeyMatch> matches) const;
  static void refuse_unless_keys_restart(std::span<const KeyMatch> matches, const std::string& message);
  [[nodiscard]] std::string describe_event(const EventBatch& batch, std::size_t index,
                                           fmt::format_string<std::string> format) const;
  [[nodiscard]] bool is_last_event(const EventBatch& batch, std::size_t index) const;

  std::vector<std::string> book_names_;
  std::vector<std::string> source_files_;
  std::vector<SearchedBook> books_;
  bool is_input_of_release_0_4_;
};

}  // namespace rankscan::replay
