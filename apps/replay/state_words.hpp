// A SequentialState as words: the record count plus 1, the books, and a bit for each surcharged one. They lack the
// digest, and are never all zero.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replay/sequential_replay.hpp"

namespace rankscan::replay {

[[nodiscard]] std::size_t count_state_words(std::size_t book_count) noexcept;
// `state.is_surcharged` may be empty.
[[nodiscard]] std::vector<std::uint64_t> encode_state(const SequentialState& state);
[[nodiscard]] SequentialState decode_state(std::span<const std::uint64_t> words, std::size_t book_count);

}  // namespace rankscan::replay
