#include "replay/export/parquet_encodings.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>

#include "replay/input/vectorized_call.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMiniblockCount = 4;
constexpr std::size_t kMiniblockSize = 32;
constexpr std::size_t kBlockSize = kMiniblockCount * kMiniblockSize;

// Writes a whole number of bytes, padded with zero bits.
template <typename Unsigned>
void add_packed_bits(std::span<const Unsigned> values, unsigned width, ValueBuffer& page) {
  auto* cursor = page.add_values<std::byte>((values.size() * width + 7) / 8);
  std::uint64_t word = 0;
  unsigned bit_count = 0;
  const auto add_bits = [&](std::uint64_t bits, unsigned count) {
    word |= bits << bit_count;
    bit_count += count;
    std::memcpy(cursor, &word, sizeof(word));
    cursor += bit_count / 8;
    word >>= bit_count & ~7U;
    bit_count %= 8;
  };
  std::size_t index = 0;
  // Each addition depends on the previous one, so narrow values are combined first.
  for (; width <= 14 && index + 4 <= values.size(); index += 4) {
    const auto combine = [&](std::size_t first) { return values[first] | std::uint64_t{values[first + 1]} << width; };
    add_bits(combine(index) | combine(index + 2) << (2 * width), 4 * width);
  }
  for (const std::uint64_t value : values.subspan(index)) {
    add_bits(value & UINT32_MAX, std::min(width, 32U));
    if (width > 32) add_bits(value >> 32U, width - 32);
  }
}

template <typename Signed>
void add_delta_blocks(std::span<const std::int64_t> values, ValueBuffer& page) {
  using Unsigned = std::make_unsigned_t<Signed>;
  const auto add_zigzag = [&](std::int64_t value) {
    add_varint(static_cast<std::uint64_t>(value) << 1U ^ static_cast<std::uint64_t>(value >> 63U), page);
  };
  for (const std::size_t count : {kBlockSize, kMiniblockCount, values.size()}) add_varint(count, page);
  add_zigzag(values.empty() ? 0 : static_cast<Signed>(values.front()));
  for (std::size_t first = 1; first < values.size(); first += kBlockSize) {
    const std::size_t count = std::min(kBlockSize, values.size() - first);
    std::array<Unsigned, kBlockSize> deltas;  // Not initialized.
    Signed least = std::numeric_limits<Signed>::max();
    for (std::size_t index = 0; index < count; ++index) {
      deltas[index] = static_cast<Unsigned>(values[first + index]) - static_cast<Unsigned>(values[first + index - 1]);
      least = std::min(least, static_cast<Signed>(deltas[index]));
    }
    std::fill(deltas.begin() + count, deltas.end(), static_cast<Unsigned>(least));
    std::array<std::uint8_t, kMiniblockCount> widths{};
    for (std::size_t block = 0; block < kMiniblockCount; ++block) {
      Unsigned bits = 0;
      for (std::size_t index = 0; index < kMiniblockSize; ++index) {
        bits |= deltas[block * kMiniblockSize + index] -= static_cast<Unsigned>(least);
      }
      widths[block] = static_cast<std::uint8_t>(std::bit_width(bits));
    }
    add_zigzag(least);
    page.add_value(widths);
    for (std::size_t block = 0; block < kMiniblockCount; ++block) {
      if (widths[block] == 0) continue;
      add_packed_bits<Unsigned>({&deltas[block * kMiniblockSize], kMiniblockSize}, widths[block], page);
    }
  }
}

}  // namespace

void add_varint(std::uint64_t value, ValueBuffer& page) {
  for (; value >= 0x80; value >>= 7U) page.add_value(static_cast<std::uint8_t>(value | 0x80U));
  page.add_value(static_cast<std::uint8_t>(value));
}

void add_hybrid_run(std::span<const std::uint32_t> values, unsigned width, ValueBuffer& page) {
  if (values.empty()) return;
  if (std::memcmp(values.data(), values.data() + 1, values.size_bytes() - sizeof(std::uint32_t)) == 0) {
    add_varint(2 * values.size(), page);
    std::memcpy(page.add_values<std::byte>((width + 7) / 8), values.data(), (width + 7) / 8);
    return;
  }
  const std::size_t group_count = (values.size() + 7) / 8;
  add_varint(2 * group_count + 1, page);
  const std::size_t end = page.get_size() + group_count * width;
  call_vectorized([=, &page] { add_packed_bits(values, width, page); });
  while (page.get_size() < end) page.add_value(std::byte{0});
}

void add_delta_values(std::span<const std::int64_t> values, bool is_int32, ValueBuffer& page) {
  call_vectorized([=, &page] {
    is_int32 ? add_delta_blocks<std::int32_t>(values, page) : add_delta_blocks<std::int64_t>(values, page);
  });
}

void extend_bounds(std::span<const std::int64_t> values, std::int64_t mask, std::int64_t& least,
                   std::int64_t& greatest) {
  std::tie(least, greatest) = call_vectorized([=] {
    std::int64_t new_least = least;
    std::int64_t new_greatest = greatest;
    for (const std::int64_t value : values) {
      new_least = std::min(new_least, value ^ mask);
      new_greatest = std::max(new_greatest, value ^ mask);
    }
    return std::pair(new_least, new_greatest);
  });
}

// A structure in Thrift's compact protocol. Each field begins with the difference of its number and its type.
void add_page_header(const PageHeader& header, ValueBuffer& page) {
  constexpr unsigned kIntegerType = 5;
  constexpr unsigned kStructureType = 12;
  const auto add_next_integer = [&](std::uint64_t value) {
    page.add_value(std::uint8_t{1U << 4U | kIntegerType});
    add_varint(2 * value, page);
  };
  add_next_integer(header.is_dictionary ? 2 : 0);
  add_next_integer(header.uncompressed_bytes);
  add_next_integer(header.stored_bytes);
  page.add_value(static_cast<std::uint8_t>((header.is_dictionary ? 4U : 2U) << 4U | kStructureType));
  add_next_integer(header.value_count);
  add_next_integer(static_cast<unsigned>(header.encoding));
  if (!header.is_dictionary) {
    add_next_integer(static_cast<unsigned>(PageEncoding::kRunLength));  // Of the definition levels.
    add_next_integer(static_cast<unsigned>(PageEncoding::kRunLength));  // Of the repetition levels.
  }
  page.add_value(std::uint16_t{0});  // The ends of both structures.
}

// A Snappy stream is its decoded size and then elements, each with its kind in the low two bits of its first byte.
void compress_as_literal(Bytes bytes, ValueBuffer& page) {
  constexpr std::uint8_t kLiteralWithFourSizeBytes = 63 << 2U;
  add_varint(bytes.size(), page);
  if (bytes.empty()) return;
  page.add_value(kLiteralWithFourSizeBytes);
  page.add_value(static_cast<std::uint32_t>(bytes.size() - 1));
  std::ranges::copy(bytes, page.add_values<std::byte>(bytes.size()));
}

void compress_wide_decimals(Bytes bytes, ValueBuffer& page) {
  constexpr std::size_t kValueBytes = 16;
  // The limits of a copy element of two bytes.
  constexpr std::size_t kMinCopyBytes = 4;
  constexpr std::size_t kMaxCopyBytes = 11;
  constexpr std::size_t kMaxDistance = 2047;
  add_varint(bytes.size(), page);
  const std::size_t base = page.get_size();
  auto* const begin = page.add_values<std::uint8_t>(bytes.size() / kValueBytes * (kValueBytes + 1));
  std::uint8_t* cursor = begin;
  std::array<std::size_t, 2> previous_offsets{0, 0};  // Of the latest value of each sign.
  for (std::size_t offset = 0; offset < bytes.size(); offset += kValueBytes) {
    std::array<std::uint64_t, 2> words{};
    std::array<std::uint64_t, 2> previous_words{};
    std::memcpy(words.data(), &bytes[offset], kValueBytes);
    const std::size_t distance = offset - std::exchange(previous_offsets[words[0] >> 7U & 1U], offset);
    std::memcpy(previous_words.data(), &bytes[offset - distance], kValueBytes);
    const std::size_t high_count = std::countr_zero(words[0] ^ previous_words[0]) / 8;
    const std::size_t low_count = std::countr_zero((words[1] ^ previous_words[1]) | 1U << 8 * (kMaxCopyBytes - 8)) / 8;
    std::size_t copy_bytes = high_count + high_count / 8 * low_count;
    if (copy_bytes >= kMinCopyBytes && distance - 1 < kMaxDistance) [[likely]] {
      *cursor++ = static_cast<std::uint8_t>(1U | (copy_bytes - kMinCopyBytes) << 2U | distance >> 8U << 5U);
      *cursor++ = static_cast<std::uint8_t>(distance);
    } else {
      copy_bytes = 0;
    }
    *cursor++ = static_cast<std::uint8_t>((kValueBytes - copy_bytes - 1) << 2U);
    std::memcpy(cursor, bytes.data() + offset + copy_bytes, kValueBytes);
    cursor += kValueBytes - copy_bytes;
  }
  page.truncate(base + (cursor - begin));
}

bool compress_keys(Bytes bytes, ValueBuffer& page) {
  constexpr std::size_t kMaxElementBytes = 60;  // Of a literal without size bytes. A copy can have 64.
  constexpr std::size_t kMinCopyBytes = 4;
  const std::size_t original_size = page.get_size();
  add_varint(bytes.size(), page);
  const std::size_t base = page.get_size();
  char* const begin = page.add_values<char>(2 * bytes.size());
  char* cursor = begin;
  const char* const input = view_values<char>(bytes).data();
  const auto load_word = [input](std::size_t offset) {
    std::uint64_t word = 0;
    std::memcpy(&word, input + offset, sizeof(word));
    return word;
  };
  std::array<std::uint32_t, 256> previous_offsets{};  // By a hash of the size and the first four characters.
  for (std::size_t offset = 0, size = 0; offset < bytes.size(); offset += size) {
    const std::uint64_t first_word = load_word(offset);
    size = sizeof(std::uint32_t) + static_cast<std::uint32_t>(first_word);
    if (size > kMaxElementBytes) {
      page.truncate(original_size);
      return false;
    }
    // No byte after the text may have an effect, since those after the page are arbitrary.
    const std::uint64_t hash = (first_word << (8 * (8 - std::min<std::size_t>(size, 8)))) * 0x9e3779b97f4a7c15;
    const std::size_t previous = std::exchange(previous_offsets[hash >> 56U], static_cast<std::uint32_t>(offset));
    std::size_t copy_bytes = 0;
    std::uint64_t difference = 0;
    for (; difference == 0 && copy_bytes < size; copy_bytes += std::countr_zero(difference) / 8) {
      difference = load_word(offset + copy_bytes) ^ load_word(previous + copy_bytes);
    }
    copy_bytes = std::min(copy_bytes, size);
    if (copy_bytes >= kMinCopyBytes && offset - previous - 1 < UINT16_MAX) [[likely]] {
      const auto element = static_cast<std::uint32_t>(2U | (copy_bytes - 1) << 2U | (offset - previous) << 8U);
      std::memcpy(cursor, &element, sizeof(element));
      cursor += 3;
    } else {
      copy_bytes = 0;
    }
    if (copy_bytes == size) continue;
    *cursor = static_cast<char>((size - copy_bytes - 1) << 2U);
    cursor = copy_padded_text({input + offset + copy_bytes, size - copy_bytes}, cursor + 1);
  }
  page.truncate(base + (cursor - begin));
  return true;
}

}  // namespace rankscan::replay
