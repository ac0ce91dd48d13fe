#include "operators/affine_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "base/decimal_scale.hpp"

namespace rankscan::operators {
namespace {

static_assert(std::endian::native == std::endian::little);

using Unsigned128 = __uint128_t;

constexpr std::size_t kGroupMapCount = 64;
// The words before the translation: the coefficients and the counter.
constexpr std::size_t kHeadWordCount = offsetof(AffineMap, translation) / sizeof(std::uint64_t);
using Head = std::array<std::uint64_t, kHeadWordCount>;

// The mask follows it, with one bit for each map of the group.
struct GroupHeader {
  std::uint8_t is_constant = 0;  // The reference is the constant zero.
  std::array<std::uint8_t, kStateSize> exponents{};
};

// A map begins with 16 bits: a length code of 4 bits for each component, and this flag. With the flag, 16 bits after
// the components select the words of the head that differ, and each of those has a length code of 8 bits.
constexpr unsigned kHasHead = 1U << (4 * kStateSize);
// Every access to a value covers 16 bytes.
constexpr std::size_t kMaxMapBytes = 4 + kStateSize * sizeof(Int128) + kHeadWordCount * (1 + sizeof(Int128));

// By length code. No code stands for 15 bytes.
constexpr std::size_t get_byte_count(unsigned code) { return code + (code + 1) / 16; }

constexpr auto kValueMasks = [] {
  std::array<Unsigned128, 16> masks{};
  for (unsigned code = 1; code < masks.size(); ++code)
    masks[code] = ~Unsigned128{0} >> (128 - 8 * get_byte_count(code));
  return masks;
}();

template <typename Value>
Value load_value(const void* bytes) {
  Value value;
  std::memcpy(&value, bytes, sizeof value);
  return value;
}

template <typename Value>
void append_value(const Value& value, std::byte*& cursor, std::size_t byte_count = sizeof(Value)) {
  std::memcpy(cursor, &value, sizeof value);
  cursor += byte_count;
}

// Returns the length code.
unsigned append_signed(Int128 value, std::byte*& cursor) {
  const Unsigned128 zigzag = static_cast<Unsigned128>(value) << 1U ^ static_cast<Unsigned128>(value >> 127U);
  const auto high = static_cast<std::uint64_t>(zigzag >> 64U);
  const auto width =
      static_cast<unsigned>(high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<std::uint64_t>(zigzag)));
  const unsigned code = std::min((width + 7) / 8, 15U);
  append_value(zigzag, cursor, get_byte_count(code));
  return code;
}

// The result is in two's complement.
Unsigned128 read_signed(unsigned code, const std::byte*& cursor) {
  const Unsigned128 zigzag = load_value<Unsigned128>(cursor) & kValueMasks[code];
  cursor += get_byte_count(code);
  return zigzag >> 1U ^ (0 - (zigzag & 1U));
}

AffineMap make_reference(const GroupHeader& header) {
  return header.is_constant != 0 ? AffineMap{.linear = {}} : AffineMap{};
}

bool have_equal_heads(const AffineMap& first, const AffineMap& second) {
  std::uint64_t difference = 0;
  for (std::size_t offset = 0; offset < sizeof(Head); offset += sizeof difference) {
    difference |= load_value<std::uint64_t>(reinterpret_cast<const std::byte*>(&first) + offset) ^
                  load_value<std::uint64_t>(reinterpret_cast<const std::byte*>(&second) + offset);
  }
  return difference == 0;
}

void append_head(const Head& head, const Head& reference, std::byte*& cursor) {
  std::byte* mask_cursor = std::exchange(cursor, cursor + sizeof(std::uint16_t));
  unsigned mask = 0;
  for (std::size_t index = 0; index < kHeadWordCount; ++index) {
    if (head[index] == reference[index]) continue;
    mask |= 1U << index;
    std::byte& code = *cursor++;
    code = static_cast<std::byte>(append_signed(static_cast<std::int64_t>(head[index] - reference[index]), cursor));
  }
  append_value(static_cast<std::uint16_t>(mask), mask_cursor);
}

void read_head(const std::byte*& cursor, AffineMap& map) {
  auto head = load_value<Head>(&map);
  const unsigned mask = load_value<std::uint16_t>(std::exchange(cursor, cursor + sizeof(std::uint16_t)));
  for (std::size_t index = 0; index < kHeadWordCount; ++index) {
    if ((mask >> index & 1U) == 0) continue;
    const unsigned code = std::to_integer<unsigned>(*cursor++) % kValueMasks.size();
    head[index] += static_cast<std::uint64_t>(read_signed(code, cursor));
  }
  std::memcpy(reinterpret_cast<std::byte*>(&map), &head, sizeof head);
}

bool encode_group(std::span<const AffineMap> maps, std::span<std::byte>& output) {
  const std::size_t mask_bytes = (maps.size() + 7) / 8;
  if (output.size() < sizeof(GroupHeader) + mask_bytes) return false;
  GroupHeader header{.is_constant = static_cast<std::uint8_t>(maps.front().linear[kCash][kCash] == 0)};
  std::array<std::array<Int128, kGroupMapCount>, kStateSize>
      columns;  // NOLINT(*-member-init): written before it is read.
  for (std::size_t row = 0; row < kStateSize; ++row) {
    for (std::size_t index = 0; index < maps.size(); ++index) columns[row][index] = maps[index].translation[row];
    header.exponents[row] =
        static_cast<std::uint8_t>(remove_common_zeros<Unsigned128>(std::span(columns[row]).first(maps.size())));
  }
  const AffineMap reference = make_reference(header);
  std::byte* cursor = output.data() + sizeof header + mask_bytes;
  std::byte* const end = output.data() + output.size();
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < maps.size(); ++index) {
    const bool has_head = !have_equal_heads(maps[index], reference);
    if (!has_head && (columns[0][index] | columns[1][index] | columns[2][index]) == 0) continue;
    if (static_cast<std::size_t>(end - cursor) < kMaxMapBytes) return false;
    mask |= std::uint64_t{1} << index;
    std::byte* code_cursor = std::exchange(cursor, cursor + sizeof(std::uint16_t));
    unsigned codes = has_head ? kHasHead : 0;
    for (std::size_t row = 0; row < kStateSize; ++row) codes |= append_signed(columns[row][index], cursor) << 4 * row;
    append_value(static_cast<std::uint16_t>(codes), code_cursor);
    if (has_head) append_head(load_value<Head>(&maps[index]), load_value<Head>(&reference), cursor);
  }
  std::memcpy(output.data(), &header, sizeof header);
  std::memcpy(output.data() + sizeof header, &mask, mask_bytes);
  output = {cursor, end};
  return true;
}

// `input` has kMaxMapBytes, and `map` is the reference. Returns the length of the encoding.
std::size_t decode_map(const std::byte* input, const std::array<std::uint64_t, kStateSize>& scales, AffineMap& map) {
  const unsigned codes = load_value<std::uint16_t>(input);
  const std::byte* cursor = input + sizeof(std::uint16_t);
  for (std::size_t row = 0; row < kStateSize; ++row) {
    map.translation[row] = static_cast<Int128>(read_signed(codes >> 4 * row & 15U, cursor) * scales[row]);
  }
  if ((codes & kHasHead) != 0) read_head(cursor, map);
  return cursor - input;
}

bool decode_group(Bytes& input, std::span<AffineMap> maps) {
  const std::size_t mask_bytes = (maps.size() + 7) / 8;
  if (input.size() < sizeof(GroupHeader) + mask_bytes) return false;
  const auto header = load_value<GroupHeader>(input.data());
  if (std::ranges::max(header.exponents) > kMaxDecimalExponent) return false;
  std::array<std::uint64_t, kStateSize> scales{};
  std::ranges::transform(header.exponents, scales.begin(), get_power_of_ten);
  std::uint64_t mask = 0;
  std::memcpy(&mask, input.data() + sizeof header, mask_bytes);
  input = input.subspan(sizeof header + mask_bytes);
  const AffineMap reference = make_reference(header);
  std::array<std::byte, kMaxMapBytes> padded_input;  // NOLINT(*-member-init): written before it is read.
  for (AffineMap& map : maps) {
    map = reference;
    if ((std::exchange(mask, mask >> 1U) & 1U) == 0) continue;
    const bool is_short = input.size() < kMaxMapBytes;
    if (is_short) std::fill(std::ranges::copy(input, padded_input.begin()).out, padded_input.end(), std::byte{0});
    const std::size_t length = decode_map(is_short ? padded_input.data() : input.data(), scales, map);
    if (length > input.size()) return false;
    input = input.subspan(length);
  }
  return true;
}

}  // namespace

std::optional<std::size_t> encode_affine_maps(std::span<const AffineMap> maps, std::span<std::byte> output) noexcept {
  std::span rest = output;
  for (std::size_t first = 0; first < maps.size(); first += kGroupMapCount) {
    if (!encode_group(maps.subspan(first, std::min(kGroupMapCount, maps.size() - first)), rest)) return std::nullopt;
  }
  return output.size() - rest.size();
}

std::optional<std::size_t> decode_affine_maps(Bytes input, std::span<AffineMap> maps) noexcept {
  Bytes rest = input;
  for (std::size_t first = 0; first < maps.size(); first += kGroupMapCount) {
    if (!decode_group(rest, maps.subspan(first, std::min(kGroupMapCount, maps.size() - first)))) return std::nullopt;
  }
  return input.size() - rest.size();
}

}  // namespace rankscan::operators
