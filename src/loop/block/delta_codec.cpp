#include "loop/block/delta_codec.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>

#include "base/assert.hpp"

namespace rankscan {
namespace {

static_assert(std::endian::native == std::endian::little);

using Word = std::uint64_t;
constexpr std::size_t kWordBytes = sizeof(Word);
constexpr std::size_t kGroupWordCount = 64;
constexpr std::size_t kGroupBytes = kGroupWordCount * kWordBytes;
// The mask, the codes and the differences, and one more word, because every access to a difference is a whole word.
constexpr std::size_t kMaxEncodedGroupBytes = 1 + kWordBytes + kGroupWordCount / 2 + kGroupBytes + kWordBytes;

// A code below 8 announces code + 1 bytes. A greater one is itself the value code - 7, so that the sign extension of a
// wider integer takes no byte.
constexpr Word kMaxImmediateValue = 8;

struct CodeMeaning {
  Word byte_mask = 0;
  std::uint32_t immediate_value = 0;
  std::uint32_t byte_count = 0;
};

constexpr auto kCodeMeanings = [] {
  std::array<CodeMeaning, kWordBytes + kMaxImmediateValue> meanings{};
  for (std::uint32_t code = 0; code < kWordBytes; ++code) {
    meanings[code] = {.byte_mask = ~Word{0} >> (56 - 8 * code), .byte_count = code + 1};
    meanings[kWordBytes + code].immediate_value = code + 1;
  }
  return meanings;
}();

Word load_word(const std::byte* bytes) {
  Word word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

void store_word(Word word, std::byte* bytes) { std::memcpy(bytes, &word, sizeof word); }

// Zigzag encoding gives small negative differences few significant bytes too.
Word encode_zigzag(Word value) { return (value << 1U) ^ (0 - (value >> 63U)); }
Word decode_zigzag(Word value) { return (value >> 1U) ^ (0 - (value & 1U)); }

// `output` has kMaxEncodedGroupBytes. Returns the length of the encoding.
std::size_t encode_group(const std::byte* group, const std::byte* reference, std::byte* output) {
  const auto get_difference = [&](std::size_t index) {
    return load_word(group + index * kWordBytes) - load_word(reference + index * kWordBytes);
  };
  // The first byte says which bytes of the mask are nonzero, and only those follow.
  std::byte* codes = output + 1;
  Word mask = 0;
  unsigned nonzero_mask_bytes = 0;
  for (std::size_t byte_index = 0; byte_index < kWordBytes; ++byte_index) {
    Word bits = 0;
#pragma GCC unroll 8
    for (std::size_t bit = 0; bit < 8; ++bit) bits |= (get_difference(8 * byte_index + bit) != 0 ? Word{1} : 0) << bit;
    const unsigned is_nonzero = bits != 0 ? 1 : 0;
    *codes = static_cast<std::byte>(bits);
    codes += is_nonzero;
    nonzero_mask_bytes |= is_nonzero << byte_index;
    mask |= bits << (8 * byte_index);
  }
  *output = static_cast<std::byte>(nonzero_mask_bytes);

  std::byte* end = codes + (std::popcount(mask) + 1) / 2;
  const auto encode_next_word = [&] {
    const Word value = encode_zigzag(get_difference(std::countr_zero(mask)));
    mask &= mask - 1;
    const Word code = (std::bit_width(value) - 1) / 8 + (value <= kMaxImmediateValue ? value + kWordBytes - 1 : 0);
    store_word(value, end);
    end += kCodeMeanings[code].byte_count;
    return code;
  };
  while (mask != 0) {
    const Word first_code = encode_next_word();
    *codes++ = static_cast<std::byte>(first_code | (mask != 0 ? encode_next_word() << 4U : 0));
  }
  return end - output;
}

// `input` has kMaxEncodedGroupBytes. Returns the length of the encoding.
std::size_t decode_group(const std::byte* input, const std::byte* reference, std::byte* group) {
  const std::byte* codes = input + 1;
  Word mask = 0;
  for (auto bits = std::to_integer<unsigned>(*input); bits != 0; bits &= bits - 1) {
    mask |= std::to_integer<Word>(*codes++) << (8U * std::countr_zero(bits));
  }
  std::memcpy(group, reference, kGroupBytes);

  const std::byte* end = codes + (std::popcount(mask) + 1) / 2;
  const auto decode_next_word = [&](const CodeMeaning& meaning) {
    const std::size_t offset = std::countr_zero(mask) * kWordBytes;
    mask &= mask - 1;
    const Word value = (load_word(end) & meaning.byte_mask) | meaning.immediate_value;
    store_word(load_word(reference + offset) + decode_zigzag(value), group + offset);
    end += meaning.byte_count;
  };
  while (mask != 0) {
    const auto code_pair = std::to_integer<unsigned>(*codes++);
    decode_next_word(kCodeMeanings[code_pair % 16]);
    if (mask != 0) decode_next_word(kCodeMeanings[code_pair / 16]);
  }
  return end - input;
}

}  // namespace

DeltaCodec::DeltaCodec(Bytes reference) : element_bytes_(reference.size()), references_(element_bytes_ + kGroupBytes) {
  RANKSCAN_ASSERT(!reference.empty());
  for (std::size_t offset = 0; offset < references_.size(); ++offset) {
    references_[offset] = reference[offset % element_bytes_];
  }
}

std::optional<std::size_t> DeltaCodec::encode_vector(Bytes vector, std::span<std::byte> output) const noexcept {
  std::array<std::byte, kGroupBytes> padded_group;             // NOLINT(*-member-init): written before it is read.
  std::array<std::byte, kMaxEncodedGroupBytes> padded_output;  // NOLINT(*-member-init): the same.
  std::size_t length = 0;
  for (std::size_t offset = 0; offset < vector.size(); offset += kGroupBytes) {
    const std::byte* const reference = get_reference(offset);
    const std::byte* group = vector.data() + offset;
    if (vector.size() - offset < kGroupBytes) {
      std::memcpy(padded_group.data(), reference, kGroupBytes);
      std::memcpy(padded_group.data(), group, vector.size() - offset);
      group = padded_group.data();
    }
    const std::span rest = output.subspan(length);
    const bool has_capacity = rest.size() >= kMaxEncodedGroupBytes;
    const std::size_t group_length = encode_group(group, reference, has_capacity ? rest.data() : padded_output.data());
    if (group_length > rest.size()) return std::nullopt;
    if (!has_capacity) std::memcpy(rest.data(), padded_output.data(), group_length);
    length += group_length;
  }
  return length;
}

std::optional<std::size_t> DeltaCodec::decode_vector(Bytes input, std::span<std::byte> vector) const noexcept {
  std::array<std::byte, kGroupBytes> padded_group;            // NOLINT(*-member-init): written before it is read.
  std::array<std::byte, kMaxEncodedGroupBytes> padded_input;  // NOLINT(*-member-init): the same.
  std::size_t length = 0;
  for (std::size_t offset = 0; offset < vector.size(); offset += kGroupBytes) {
    const Bytes rest = input.subspan(length);
    const std::byte* encoding = rest.data();
    if (rest.size() < kMaxEncodedGroupBytes) {
      std::fill(std::ranges::copy(rest, padded_input.begin()).out, padded_input.end(), std::byte{0});
      encoding = padded_input.data();
    }
    const bool is_whole_group = vector.size() - offset >= kGroupBytes;
    const std::size_t group_length =
        decode_group(encoding, get_reference(offset), is_whole_group ? vector.data() + offset : padded_group.data());
    if (group_length > rest.size()) return std::nullopt;
    if (!is_whole_group) std::memcpy(vector.data() + offset, padded_group.data(), vector.size() - offset);
    length += group_length;
  }
  return length;
}

}  // namespace rankscan
