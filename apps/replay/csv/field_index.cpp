#include "replay/csv/field_index.hpp"

#include <algorithm>
#include <bit>
#include <utility>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace rankscan::replay::csv {
namespace {

// The bytes that follow those of `mask`. `carry` says whether the previous block's last byte is in the mask.
std::uint64_t find_next_bytes(std::uint64_t mask, std::uint64_t& carry) noexcept {
  return mask << 1U | std::exchange(carry, mask >> (kBlockBytes - 1));
}

class PortableBlock : public Block {
 public:
  explicit PortableBlock(const char* bytes) noexcept : Block({bytes, kBlockBytes}) {}

  // Writes `base` plus the index of each bit of `mask`, and then up to kBlockBytes values without a meaning. Whole
  // groups let the usual block take no branch that depends on its count.
  static void write_offsets(std::uint64_t mask, std::uint32_t base, std::uint32_t* offsets) noexcept {
    do {
#pragma GCC unroll 8
      for (int index = 0; index < 8; ++index, mask &= mask - 1) {
        *offsets++ = base + std::countr_zero(mask | std::uint64_t{1} << (kBlockBytes - 1));
      }
    } while (mask != 0);
  }
};

#if defined(__x86_64__)
class Avx2Block {
 public:
  explicit Avx2Block(const char* bytes) noexcept : bytes_(reinterpret_cast<const __m256i*>(bytes)) {}

  [[nodiscard]] RANKSCAN_TARGET_AVX2 std::uint64_t find_bytes(char character) const noexcept {
    const __m256i pattern = _mm256_set1_epi8(character);
    return join_masks(_mm256_cmpeq_epi8(_mm256_loadu_si256(bytes_), pattern),
                      _mm256_cmpeq_epi8(_mm256_loadu_si256(bytes_ + 1), pattern));
  }
  [[nodiscard]] RANKSCAN_TARGET_AVX2 std::uint64_t find_invisible_bytes() const noexcept {
    const __m256i limit = _mm256_set1_epi8('!');
    return join_masks(_mm256_cmpgt_epi8(limit, _mm256_loadu_si256(bytes_)),
                      _mm256_cmpgt_epi8(limit, _mm256_loadu_si256(bytes_ + 1)));
  }
  // As in PortableBlock. A table of the bit indices of each byte was slower.
  RANKSCAN_TARGET_AVX2 static void write_offsets(std::uint64_t mask, std::uint32_t base,
                                                 std::uint32_t* offsets) noexcept {
    const auto write_group = [&](int count) RANKSCAN_TARGET_AVX2 {
#pragma GCC unroll 9
      for (int index = 0; index < count; ++index, mask &= mask - 1) {
        *offsets++ = base + static_cast<std::uint32_t>(_tzcnt_u64(mask));
        asm("" : "+r"(offsets));  // Joining the stores into a vector costs more than it saves.
      }
    };
    write_group(9);
    while (mask != 0) write_group(5);
  }

 private:
  RANKSCAN_TARGET_AVX2 static std::uint64_t join_masks(__m256i low, __m256i high) noexcept {
    return static_cast<std::uint32_t>(_mm256_movemask_epi8(low)) |
           std::uint64_t{static_cast<std::uint32_t>(_mm256_movemask_epi8(high))} << 32U;
  }

  const __m256i* bytes_;
};

class Avx512Block {
 public:
  explicit Avx512Block(const char* bytes) noexcept : bytes_(bytes) {}

  [[nodiscard]] RANKSCAN_TARGET_AVX512 std::uint64_t find_bytes(char character) const noexcept {
    return _mm512_cmpeq_epi8_mask(_mm512_loadu_si512(bytes_), _mm512_set1_epi8(character));
  }
  [[nodiscard]] RANKSCAN_TARGET_AVX512 std::uint64_t find_invisible_bytes() const noexcept {
    return _mm512_cmplt_epi8_mask(_mm512_loadu_si512(bytes_), _mm512_set1_epi8('!'));
  }
  RANKSCAN_TARGET_AVX512 static void write_offsets(std::uint64_t mask, std::uint32_t base,
                                                   std::uint32_t* offsets) noexcept {
    using OffsetVector = std::uint32_t __attribute__((vector_size(64)));
    OffsetVector values = OffsetVector{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15} + base;
#pragma GCC unroll 4
    for (int part = 0; part < 4; ++part, mask >>= 16U, values += 16) {
      _mm512_storeu_si512(offsets, _mm512_maskz_compress_epi32(static_cast<__mmask16>(mask), __m512i(values)));
      offsets += std::popcount(mask & 0xFFFFU);
    }
  }

 private:
  const char* bytes_;
};
#endif

// Writes the offset after each separator, until there are `max_count` or a byte is irregular.
template <typename BlockType>
SeparatorSummary find_separators(std::string_view text, Dialect dialect, std::size_t max_count,
                                 std::uint32_t* offsets) noexcept {
  SeparatorSummary summary;
  std::uint64_t separator_carry = 1;
  std::uint64_t invisible_carry = 0;
  std::uint64_t return_carry = 0;
  std::uint64_t opening_carry = 0;
  std::uint64_t closing_carry = 0;
  std::uint64_t quoted_carry = 0;
  std::uint64_t any_carry = 0;  // Of those that a plain block cannot follow.
  std::uint64_t padding = 0;
  for (std::size_t offset = 0; offset + kBlockBytes + kPaddingBytes <= text.size() && summary.count < max_count;
       offset += kBlockBytes) {
    const BlockType block(text.data() + offset);
    const std::uint64_t line_feeds = block.find_bytes('\n');
    const std::uint64_t quotes = block.find_bytes('"');
    std::uint64_t separators = line_feeds | block.find_bytes(dialect.delimiter);
    std::uint64_t invisible = block.find_invisible_bytes();
    std::uint64_t irregular = 0;
    if ((quotes | (invisible & ~separators) | any_carry) == 0) [[likely]] {
      separator_carry = separators >> (kBlockBytes - 1);
    } else {
      const std::uint64_t returns = block.find_bytes('\r');
      const std::uint64_t quoted = compute_prefix_parity(quotes ^ quoted_carry);
      const std::uint64_t opening = quotes & quoted;
      const std::uint64_t closing = quotes & ~quoted;
      quoted_carry = quoted >> (kBlockBytes - 1);
      separators &= ~quoted;
      const std::uint64_t field_starts = find_next_bytes(separators, separator_carry);
      const std::uint64_t field_ends = separators | returns;
      invisible &= ~field_ends;
      irregular = (find_next_bytes(returns, return_carry) & ~line_feeds) | (opening & ~field_starts) |
                  (find_next_bytes(closing, closing_carry) & ~field_ends) | ((line_feeds | returns) & quoted) |
                  (dialect.escape == Escape::kNone ? quotes : 0) |
                  (dialect.escape == Escape::kBackslash ? block.find_bytes('\\') & quoted : 0);
      padding |= (invisible & (field_starts | find_next_bytes(opening, opening_carry))) |
                 (find_next_bytes(invisible, invisible_carry) & (field_ends | closing));
      any_carry = invisible_carry | return_carry | closing_carry | quoted_carry;
      summary.has_quotes |= quotes != 0;
      summary.has_returns |= returns != 0;
      separators &= (irregular - 1) & ~irregular;  // Those before the first irregular byte.
    }
    BlockType::write_offsets(separators, static_cast<std::uint32_t>(offset + 1), offsets + summary.count);
    summary.count += std::popcount(separators);
    summary.line_end_count += std::popcount(separators & line_feeds);
    if (irregular != 0) break;
  }
  summary.has_padding = padding != 0;
  return summary;
}

template <typename... Arguments>
[[gnu::flatten]] SeparatorSummary find_separators_portably(Arguments... arguments) noexcept {
  return find_separators<PortableBlock>(arguments...);
}

#if defined(__x86_64__)
template <typename... Arguments>
[[gnu::flatten]] RANKSCAN_TARGET_AVX2 SeparatorSummary find_separators_with_avx2(Arguments... arguments) noexcept {
  return find_separators<Avx2Block>(arguments...);
}

template <typename... Arguments>
[[gnu::flatten]] RANKSCAN_TARGET_AVX512 SeparatorSummary find_separators_with_avx512(Arguments... arguments) noexcept {
  return find_separators<Avx512Block>(arguments...);
}
#endif

template <typename... Arguments>
SeparatorSummary dispatch_find_separators([[maybe_unused]] InstructionSet instruction_set,
                                          Arguments... arguments) noexcept {
#if defined(__x86_64__)
  if (instruction_set == InstructionSet::kAvx512) return find_separators_with_avx512(arguments...);
  if (instruction_set == InstructionSet::kAvx2) return find_separators_with_avx2(arguments...);
#endif
  return find_separators_portably(arguments...);
}

}  // namespace

// If every field_count_-th separator is a line end, and there is no other, each row has that many fields.
std::size_t FieldIndex::count_regular_rows() const noexcept {
  const auto follows_line_end = [&](std::size_t index) { return text_[offsets_[index] - 1] == '\n'; };
  const std::size_t max_row_count = separators_.count / field_count_;
  std::size_t row_count = 0;
  while (row_count < max_row_count && follows_line_end((row_count + 1) * field_count_)) ++row_count;
  if (row_count == separators_.line_end_count) return row_count;
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t field = 1; field < field_count_; ++field) {
      if (follows_line_end(row * field_count_ + field)) return row;
    }
  }
  return row_count;
}

std::size_t FieldIndex::index_rows(std::string_view text, const Dialect& dialect, std::size_t field_count,
                                   std::size_t max_row_count) {
  text_ = text.data();
  field_count_ = field_count;
  offsets_.resize(std::max(offsets_.size(), max_row_count * field_count + 2 * kBlockBytes));
  separators_ = dispatch_find_separators(instruction_set_, text.substr(0, kMaxRowBytes), dialect,
                                         max_row_count * field_count, offsets_.data() + 1);
  value_offsets_.resize(field_count);
  return row_count_ = std::min(count_regular_rows(), max_row_count);
}

FieldColumn FieldIndex::get_column(std::size_t column) {
  FieldColumn fields{text_, offsets_.data() + column, field_count_};
  const auto replace_fields = [&](const auto& get_value) {
    value_offsets_[column].resize(2 * kMaxBlockRowCount);
    std::uint32_t* const offsets = value_offsets_[column].data();
    const FieldColumn source = std::exchange(fields, {text_, offsets, 2});
    for (std::size_t row = 0, row_count = row_count_; row < row_count; ++row) {
      const std::string_view value = get_value(source[row]);
      offsets[2 * row] = static_cast<std::uint32_t>(value.data() - source.text);
      offsets[2 * row + 1] = static_cast<std::uint32_t>(value.data() - source.text + value.size() + 1);
    }
  };
  // An empty field lies between two separators, so its neighbours can be read in place of its bytes.
  if (separators_.has_returns && column + 1 == field_count_) {
    replace_fields([](std::string_view field) {
      return std::string_view(field.data(), field.size() - (*(field.end() - 1) == '\r' ? 1 : 0));
    });
  }
  if (separators_.has_quotes) {
    replace_fields([](std::string_view field) {
      const std::size_t quote_bytes = *field.begin() == '"' ? 1 : 0;
      return std::string_view(field.data() + quote_bytes, field.size() - 2 * quote_bytes);
    });
  }
  if (separators_.has_padding) replace_fields([](std::string_view field) { return trim_padding(field); });
  return fields;
}

}  // namespace rankscan::replay::csv
