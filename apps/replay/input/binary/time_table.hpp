// The stored form of the time range of each book, which shows whether converted files are in order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "replay/input/book_table.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

[[nodiscard]] std::size_t get_time_table_bytes(std::size_t book_count) noexcept;

// `ranges` has at most `book_count` elements.
[[nodiscard]] std::vector<std::byte> encode_time_table(std::span<const TimeRange> ranges, std::size_t book_count);

// Throws InputError if the table is truncated or corrupt.
[[nodiscard]] std::vector<TimeRange> read_time_table(const File& file, std::uint64_t offset, std::size_t book_count);

}  // namespace rankscan::replay
