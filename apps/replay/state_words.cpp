#include "replay/state_words.hpp"

#include <algorithm>

namespace rankscan::replay {
namespace {

constexpr std::size_t kWordBits = 64;
constexpr std::size_t kBookWordCount = sizeof(AffineState) / sizeof(std::uint64_t);

}  // namespace

std::size_t count_state_words(std::size_t book_count) noexcept {
  return 1 + book_count * kBookWordCount + (book_count + kWordBits - 1) / kWordBits;
}

std::vector<std::uint64_t> encode_state(const SequentialState& state) {
  const std::span<const AffineState> books = state.snapshot.books;
  std::vector<std::uint64_t> words(count_state_words(books.size()));
  words[0] = state.snapshot.record_count + 1;
  std::ranges::copy(std::as_bytes(books), std::as_writable_bytes(std::span(words).subspan(1)).begin());
  const std::span<std::uint64_t> bits = std::span(words).subspan(1 + books.size() * kBookWordCount);
  for (std::size_t book = 0; book < state.is_surcharged.size(); ++book) {
    if (state.is_surcharged[book]) bits[book / kWordBits] |= std::uint64_t{1} << book % kWordBits;
  }
  return words;
}

SequentialState decode_state(std::span<const std::uint64_t> words, std::size_t book_count) {
  SequentialState state{{.record_count = words[0] - 1, .books = std::vector<AffineState>(book_count)},
                        std::vector<bool>(book_count)};
  std::ranges::copy(std::as_bytes(words.subspan(1, book_count * kBookWordCount)),
                    std::as_writable_bytes(std::span(state.snapshot.books)).begin());
  const std::span<const std::uint64_t> bits = words.subspan(1 + book_count * kBookWordCount);
  for (std::size_t book = 0; book < book_count; ++book) {
    if ((bits[book / kWordBits] >> book % kWordBits & 1U) != 0) state.is_surcharged[book] = true;
  }
  return state;
}

}  // namespace rankscan::replay
