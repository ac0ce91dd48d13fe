// The books of a replay: the opening books in their order, and then the other books of the events.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/host_cache.hpp"
#include "replay/input/book_row.hpp"

namespace rankscan::replay {

// A view of bytes without pointers, so that the processes of a host can share them.
class BookTable {
 public:
  // `input_fingerprint` is that of the events. Throws InputError if there are too many books.
  [[nodiscard]] static std::vector<std::byte> encode_books(std::span<const BookRow> opening_rows,
                                                           std::span<const std::string> input_names,
                                                           std::uint64_t input_fingerprint);
  // `bytes` are a result of encode_books.
  explicit BookTable(SharedArray<std::byte> bytes);

  [[nodiscard]] std::size_t get_book_count() const noexcept { return name_offsets_.size() - 1; }
  // Of the events and the opening books.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return fingerprint_; }
  // Throws std::out_of_range.
  [[nodiscard]] std::string_view get_name(std::size_t book) const;
  // Of the first books.
  [[nodiscard]] std::span<const AffineState> get_opening_states() const noexcept { return opening_states_; }
  // The book for each of `input_names`. It is empty without opening books.
  [[nodiscard]] std::span<const std::uint32_t> get_input_books() const noexcept { return input_books_; }

 private:
  SharedArray<std::byte> bytes_;
  std::uint64_t fingerprint_ = 0;
  std::span<const AffineState> opening_states_;
  std::span<const std::uint32_t> input_books_;
  std::span<const std::uint32_t> name_offsets_;  // Into names_, with that of the end.
  std::string_view names_;
};

}  // namespace rankscan::replay
