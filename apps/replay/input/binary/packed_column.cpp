#include "replay/input/binary/packed_column.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/assert.hpp"
#include "base/instruction_set.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/vectorized_call.hpp"
#include "replay/kernel/word_vector.hpp"

namespace rankscan::replay {
namespace {

using Unsigned128 = __uint128_t;

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kMaxVarintBytes = 10;
// A wider value is stored with 64 bits, so that one unaligned load of a word covers any value.
constexpr unsigned kMaxShiftedWidth = 56;
constexpr unsigned kWidthCount = 65;

std::uint64_t encode_zigzag(std::int64_t value) {
  return static_cast<std::uint64_t>(value) << 1U ^ static_cast<std::uint64_t>(value >> 63U);
}

std::uint64_t decode_zigzag(std::uint64_t value) { return value >> 1U ^ (0 - (value & 1U)); }

void put_varint(std::byte*& cursor, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7U) *cursor++ = static_cast<std::byte>(value | 0x80U);
  *cursor++ = static_cast<std::byte>(value);
}

// Appends bits from the lowest. It stores up to a word after its end.
class BitWriter {
 public:
  explicit BitWriter(std::byte* cursor) noexcept : cursor_(cursor) {}

  // Appends the values of each whole group of kGroupSize with one store, and returns the others.
  template <std::size_t kGroupSize>
  std::span<const std::int64_t> write_groups(std::span<const std::int64_t> values, std::uint64_t base, unsigned width) {
    std::uint64_t group_base = 0;
    for (std::size_t index = 0; index < kGroupSize; ++index) group_base = (group_base << width) + base;
    for (; values.size() >= kGroupSize; values = values.subspan(kGroupSize)) {
      std::uint64_t bits = 0;
#pragma GCC unroll 8
      for (std::size_t index = 1; index <= kGroupSize; ++index) {
        bits = (bits << width) + static_cast<std::uint64_t>(values[kGroupSize - index]);
      }
      word_ |= (bits - group_base) << bit_count_;
      bit_count_ += kGroupSize * width;
      std::memcpy(cursor_, &word_, kWordBytes);
      cursor_ += bit_count_ / 8;
      word_ >>= bit_count_ & ~7U;
      bit_count_ %= 8;
    }
    return values;
  }
  [[nodiscard]] std::byte* get_end() const noexcept { return cursor_ + static_cast<int>(bit_count_ != 0); }

 private:
  std::byte* cursor_;
  std::uint64_t word_ = 0;
  std::size_t bit_count_ = 0;
};

std::byte* pack_bits(std::span<const std::int64_t> values, std::uint64_t base, unsigned width, std::byte* cursor) {
  if (width > kMaxShiftedWidth) {
    for (const std::int64_t value : values) {
      const std::uint64_t word = static_cast<std::uint64_t>(value) - base;
      cursor = std::copy_n(reinterpret_cast<const std::byte*>(&word), kWordBytes, cursor);
    }
    return cursor;
  }
  BitWriter writer(cursor);
  if (width <= kMaxShiftedWidth / 6) {
    values = writer.write_groups<6>(values, base, width);
  } else if (width <= kMaxShiftedWidth / 3) {
    values = writer.write_groups<3>(values, base, width);
  }
  writer.write_groups<1>(values, base, width);
  return writer.get_end();
}

std::byte* pack_constant(std::int64_t value, unsigned exponent, std::byte* cursor) {
  exponent = value == 0 ? 0 : exponent + remove_common_zeros<std::uint64_t>(std::span<std::int64_t>(&value, 1));
  put_varint(cursor, kWidthCount * exponent);
  put_varint(cursor, encode_zigzag(value));
  return cursor;
}

std::byte* pack_column(std::span<const std::int64_t> values, unsigned exponent, std::byte* cursor) {
  std::int64_t any_bits = 0;
  std::int64_t all_bits = -1;
  for (const std::int64_t value : values) {
    any_bits |= value;
    all_bits &= value;
  }
  if (any_bits == all_bits) return pack_constant(any_bits, exponent, cursor);
  PackedValues quotients;  // Not initialized.
  if (any_bits % 2 == 0) {
    const std::span<std::int64_t> copy(quotients.begin(), std::ranges::copy(values, quotients.begin()).out);
    exponent += remove_common_zeros<std::uint64_t>(copy);
    values = copy;
  }
  std::int64_t least = INT64_MAX;
  std::int64_t greatest = INT64_MIN;
  for (const std::int64_t value : values) {
    least = std::min(least, value);
    greatest = std::max(greatest, value);
  }
  const auto base = static_cast<std::uint64_t>(least);
  auto width = static_cast<unsigned>(std::bit_width(static_cast<std::uint64_t>(greatest) - base));
  if (width > kMaxShiftedWidth) width = 64;
  put_varint(cursor, width + kWidthCount * exponent);
  put_varint(cursor, encode_zigzag(least));
  return pack_bits(values, base, width, cursor);
}

#if defined(__x86_64__)
// Eight values take exactly `width` bytes, and each lies in two neighbouring words of those.
RANKSCAN_TARGET_AVX512 void unpack_bits_avx512(Bytes packed, std::size_t width, std::uint64_t base, std::uint64_t scale,
                                               std::span<std::int64_t> values) {
  const WordVector bits = kWordIndices * width;
  const std::uint64_t mask = UINT64_MAX >> (64 - width);
  for (std::size_t first = 0, offset = 0; first < values.size(); first += kVectorWordCount, offset += width) {
    const auto byte_count = static_cast<unsigned>(std::min(width, packed.size() - offset));
    const __m512i words = _mm512_maskz_loadu_epi8(_bzhi_u64(UINT64_MAX, byte_count), &packed[offset]);
    const auto low = WordVector(_mm512_maskz_permutexvar_epi64(0xff, __m512i(bits / 64), words));
    const auto high = WordVector(_mm512_maskz_permutexvar_epi64(0xff, __m512i(bits / 64 + 1), words));
    const WordVector result = (((low >> bits % 64 | high << 1U << (63 - bits % 64)) & mask) + base) * scale;
    _mm512_mask_storeu_epi64(&values[first], make_prefix_mask(values.size() - first), __m512i(result));
  }
}
#endif

}  // namespace

void PackedWriter::grow_buffer(std::size_t byte_count) { bytes_.resize(size_ + byte_count + 512); }

void PackedWriter::erase_bytes(std::size_t begin, std::size_t end) noexcept {
  std::memmove(bytes_.data() + begin, bytes_.data() + end, size_ - end);
  size_ -= end - begin;
}

void PackedWriter::move_tail(std::size_t begin, std::size_t tail) {
  const std::size_t tail_bytes = size_ - tail;
  const std::byte* const moved_tail = reserve_bytes(tail_bytes);
  std::memmove(bytes_.data() + begin + tail_bytes, bytes_.data() + begin, size_ - begin);
  std::memcpy(bytes_.data() + begin, moved_tail, tail_bytes);
}

void PackedWriter::write_varint(std::uint64_t value) {
  std::byte* cursor = reserve_bytes(kMaxVarintBytes);
  put_varint(cursor, value);
  size_ = cursor - bytes_.data();
}

void PackedWriter::write_bytes(Bytes bytes) {
  std::copy_n(bytes.data(), bytes.size(), reserve_bytes(bytes.size()));
  size_ += bytes.size();
}

void PackedWriter::write_column(std::span<const std::int64_t> values, unsigned exponent) {
  if (values.empty()) return;
  RANKSCAN_ASSERT(values.size() <= kMaxPackedValueCount);
  std::byte* const cursor = reserve_bytes(2 * kMaxVarintBytes + (values.size() + 1) * kWordBytes);
  const std::byte* const end = values.size() == 1
                                   ? pack_constant(values[0], exponent, cursor)
                                   : call_vectorized([=] { return pack_column(values, exponent, cursor); });
  size_ = end - bytes_.data();
}

void PackedWriter::write_differences(std::span<const std::int64_t> values) {
  if (values.empty()) return;
  RANKSCAN_ASSERT(values.size() <= kMaxPackedValueCount);
  write_varint(encode_zigzag(values.front()));
  PackedValues differences;  // Not initialized.
  call_vectorized([&differences, values] {
    for (std::size_t index = 1; index < values.size(); ++index) {
      differences[index - 1] = static_cast<std::int64_t>(static_cast<std::uint64_t>(values[index]) -
                                                         static_cast<std::uint64_t>(values[index - 1]));
    }
  });
  write_column(std::span(differences).first(values.size() - 1));
}

void PackedWriter::write_wide_column(std::span<Int128> values) {
  if (values.empty()) return;
  RANKSCAN_ASSERT(values.size() <= kMaxPackedValueCount);
  const unsigned exponent = remove_common_zeros<Unsigned128>(values);
  PackedValues low_words;   // Not initialized.
  PackedValues high_words;  // Likewise.
  std::int64_t high_bits = 0;
  for (std::size_t index = 0; index < values.size(); ++index) {
    low_words[index] = static_cast<std::int64_t>(values[index]);
    high_words[index] = static_cast<std::int64_t>(
        (static_cast<Unsigned128>(values[index]) - static_cast<Unsigned128>(low_words[index])) >> 64U);
    high_bits |= high_words[index];
  }
  write_varint(2 * exponent + static_cast<unsigned>(high_bits != 0));
  write_column(std::span(low_words).first(values.size()));
  if (high_bits != 0) write_column(std::span(high_words).first(values.size()));
}

void PackedReader::throw_malformed() { throw InputError("a block of stored events or records is malformed"); }

[[gnu::hot]] PackedColumn PackedReader::view_column(std::size_t value_count) {
  RANKSCAN_ASSERT(value_count <= kMaxPackedValueCount);
  const std::uint64_t header = read_varint(kWidthCount * (kMaxDecimalExponent + 1) - 1);
  const std::size_t width = header % kWidthCount;
  if (width > kMaxShiftedWidth && width != 64) throw_malformed();
  const std::uint64_t base = decode_zigzag(read_varint());
  return {.bits = read_bytes((value_count * width + 7) / 8).data(),
          .width = width,
          .mask = width == 0 ? 0 : UINT64_MAX >> (64 - width),
          .base = base,
          .exponent = static_cast<unsigned>(header / kWidthCount)};
}

void PackedReader::read_column(std::span<std::int64_t> values) {
  if (values.empty()) return;
  PackedColumn column = view_column(values.size());
  const std::uint64_t scale = kPowersOfTen<std::uint64_t>[column.exponent].value;
  if (column.width == 0) return std::fill(values.begin(), values.end(), static_cast<std::int64_t>(column.base * scale));
  const Bytes packed(column.bits, bytes_.data());
#if defined(__x86_64__)
  if (has_instruction_set(InstructionSet::kAvx512))
    return unpack_bits_avx512(packed, column.width, column.base, scale, values);
#endif
  std::array<std::byte, sizeof(PackedValues) + kPackedPaddingBytes> padded;  // Not initialized.
  if (bytes_.size() < kPackedPaddingBytes) {
    std::fill_n(std::ranges::copy(packed, padded.begin()).out, kPackedPaddingBytes, std::byte{0});
    column.bits = padded.data();
  }
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = static_cast<std::int64_t>(column.get_unscaled_value(index) * scale);
  }
}

void PackedReader::read_column(std::span<std::int64_t> values, std::uint64_t max_value) {
  read_column(values);
  // A value outside the range sets the sign bit, since max_value has none.
  std::uint64_t bits = 0;
  for (const std::int64_t value : values) {
    bits |= static_cast<std::uint64_t>(value) | (max_value - static_cast<std::uint64_t>(value));
  }
  if (bits >> 63U != 0) throw_malformed();
}

void PackedReader::read_differences(std::span<std::int64_t> values) {
  if (values.empty()) return;
  values.front() = static_cast<std::int64_t>(decode_zigzag(read_varint()));
  read_column(values.subspan(1));
  std::uint64_t sum = 0;
  for (std::int64_t& value : values) value = static_cast<std::int64_t>(sum += static_cast<std::uint64_t>(value));
}

void PackedReader::read_wide_column(std::span<Int128> values) {
  if (values.empty()) return;
  const std::uint64_t header = read_varint(2 * kMaxDecimalExponent + 1);
  const std::uint64_t scale = kPowersOfTen<std::uint64_t>[header / 2].value;
  PackedValues words;  // Not initialized.
  read_column(std::span(words).first(values.size()));
  for (std::size_t index = 0; index < values.size(); ++index) {
    values[index] = Int128{words[index]} * static_cast<std::int64_t>(scale);
  }
  if (header % 2 == 0) return;
  read_column(std::span(words).first(values.size()));
  for (std::size_t index = 0; index < values.size(); ++index) {
    const Unsigned128 high_part = Unsigned128{static_cast<std::uint64_t>(words[index]) * scale} << 64U;
    values[index] = static_cast<Int128>(static_cast<Unsigned128>(values[index]) + high_part);
  }
}

}  // namespace rankscan::replay
