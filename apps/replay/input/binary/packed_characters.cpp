#include "replay/input/binary/packed_characters.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>
#include <utility>

#include "replay/schema/key_reader.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaskBitCount = 64;  // Only so many leading bytes of the heads can be constant.
constexpr std::size_t kGroupSize = 8;      // These characters take as many bytes as one takes bits.
constexpr std::size_t kBlockBytes = 16;    // Of copy_blocks. Each buffer has this padding.
constexpr std::uint8_t kAbsentIndex = 0x80;

struct Alphabet {
  std::string_view characters;  // A power of 2.
  std::size_t bit_count;
  std::array<std::uint8_t, 256> indices{};  // By byte.

  constexpr explicit Alphabet(std::string_view all_characters)
      : characters(all_characters), bit_count(std::countr_zero(characters.size())) {
    indices.fill(kAbsentIndex);
    for (std::size_t index = 0; index < characters.size(); ++index) {
      indices[static_cast<unsigned char>(characters[index])] = static_cast<std::uint8_t>(index);
    }
  }
  [[nodiscard]] std::size_t count_packed_bytes(std::size_t character_count) const noexcept {
    return (character_count * bit_count + 7) / 8;
  }
};

// Their order is part of the format. Each begins with '0'.
constexpr std::array kAlphabets{Alphabet("0123456789abcdef"), Alphabet("0123456789ABCDEF"),
                                Alphabet("0123456789ABCDEFGHJKMNPQRSTVWXYZ"),
                                Alphabet("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz-_")};

// Returns the end of the copy. It reads and writes up to kBlockBytes after the end.
char* copy_blocks(const char* source, std::size_t byte_count, char* target) noexcept {
  std::memcpy(target, source, kBlockBytes);
  for (std::size_t offset = kBlockBytes; offset < byte_count; offset += kBlockBytes) {
    std::memcpy(target + offset, source + offset, kBlockBytes);
  }
  return target + byte_count;
}

// A head alternates between varying and constant bytes, and ends with varying ones. Any such range may be empty.
class HeadLayout {
 public:
  struct Segment {
    std::size_t varying_count;
    std::size_t constant_count;
  };

  explicit HeadLayout(std::uint64_t constant_mask) : last_offset_(std::bit_width(constant_mask)) {
    while (constant_mask != 0) {
      const auto varying_count = static_cast<std::size_t>(std::countr_zero(constant_mask));
      const auto constant_count = static_cast<std::size_t>(std::countr_one(constant_mask >> varying_count));
      segments_[segment_count_++] = {varying_count, constant_count};
      constant_mask = constant_mask >> varying_count >> 1U >> (constant_count - 1);
    }
  }

  [[nodiscard]] std::span<const Segment> get_segments() const noexcept { return {segments_.data(), segment_count_}; }
  // Of the varying bytes that follow all segments.
  [[nodiscard]] std::size_t get_last_offset() const noexcept { return last_offset_; }

 private:
  std::array<Segment, kMaskBitCount / 2> segments_;  // Not initialized.
  std::size_t segment_count_ = 0;
  std::size_t last_offset_;
};

// Memory is readable for kBlockBytes after each head.
std::uint64_t find_constant_bytes(std::span<const char* const> heads, std::size_t min_size) {
  std::uint64_t mask = 0;
  const std::size_t byte_count = std::min(min_size, kMaskBitCount);
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(std::uint64_t)) {
    const auto load_word = [offset](const char* head) {
      std::uint64_t word = 0;
      std::memcpy(&word, head + offset, sizeof word);
      return word;
    };
    std::uint64_t differences = 0;
    for (const char* const head : heads) differences |= load_word(head) ^ load_word(heads[0]);
    for (std::size_t index = offset; index < std::min(offset + sizeof differences, byte_count); ++index) {
      mask |= std::uint64_t{(differences >> 8 * (index - offset) & 0xffU) == 0} << index;
    }
  }
  return mask;
}

// `characters` has whole groups. It writes up to a word after the packed bytes.
template <std::size_t kBitCount>
bool try_pack_groups(const Alphabet& alphabet, std::string_view characters, char* packed) noexcept {
  for (std::size_t first = 0; first < characters.size(); first += kGroupSize, packed += kBitCount) {
    std::uint64_t word = 0;
    std::uint64_t any_bits = 0;
#pragma GCC unroll 8
    for (std::size_t offset = 0; offset < kGroupSize; ++offset) {
      const std::uint64_t index = alphabet.indices[static_cast<unsigned char>(characters[first + offset])];
      any_bits |= index;
      word |= index << offset * kBitCount;
    }
    if ((any_bits & kAbsentIndex) != 0) return false;
    std::memcpy(packed, &word, sizeof word);
  }
  return true;
}

// It writes whole groups.
template <std::size_t kBitCount>
void unpack_groups(const Alphabet& alphabet, std::string_view packed, char* characters) noexcept {
  const char* const table = alphabet.characters.data();
  for (; !packed.empty(); characters += kGroupSize) {
    std::uint64_t word = 0;
    if (packed.size() >= sizeof word) {
      std::memcpy(&word, packed.data(), sizeof word);
    } else {
      std::memcpy(&word, packed.data(), packed.size());
    }
    packed.remove_prefix(std::min(packed.size(), kBitCount));
#pragma GCC unroll 8
    for (std::size_t offset = 0; offset < kGroupSize; ++offset) {
      characters[offset] = table[word >> offset * kBitCount & ((1U << kBitCount) - 1)];
    }
  }
}

// Returns visit(std::integral_constant of alphabet.bit_count).
template <typename Visitor>
auto visit_bit_count(const Alphabet& alphabet, const Visitor& visit) {
  if (alphabet.bit_count == 4) return visit(std::integral_constant<std::size_t, 4>());
  if (alphabet.bit_count == 5) return visit(std::integral_constant<std::size_t, 5>());
  return visit(std::integral_constant<std::size_t, 6>());
}

// Collects texts in one buffer, and then appends them to a column at once.
class TextBuffer {
 public:
  explicit TextBuffer(std::size_t byte_count) : bytes_(byte_count + kBlockBytes, '\0') { offsets_[0] = 0; }

  // Memory is readable for kBlockBytes after the bytes. Returns their end.
  const char* append_bytes(const char* bytes, std::size_t byte_count) noexcept {
    end_ = copy_blocks(bytes, byte_count, end_);
    return bytes + byte_count;
  }
  void end_text() noexcept { offsets_[++text_count_] = static_cast<std::uint32_t>(end_ - bytes_.data()); }
  [[nodiscard]] std::string_view get_bytes() const noexcept { return {bytes_.data(), end_}; }
  void append_to(TextColumn& column) const {
    column.append_values(get_bytes(), std::span(offsets_).first(text_count_ + 1));
  }

 private:
  std::string bytes_;
  char* end_ = bytes_.data();
  std::array<std::uint32_t, kMaxPackedValueCount + 1> offsets_;  // Not initialized.
  std::size_t text_count_ = 0;
};

std::string copy_with_padding(std::string_view bytes) {
  std::string copy;
  copy.reserve(bytes.size() + kBlockBytes);
  copy.append(bytes).append(kBlockBytes, '\0');
  return copy;
}

}  // namespace

bool try_write_heads(const TextColumn& column, EventRange rows, PackedWriter& writer, TextColumn& tails) {
  const std::size_t row_count = rows.end - rows.begin;
  const std::string_view all_bytes(column[rows.begin].begin(), column[rows.end - 1].end());
  const std::string bytes = copy_with_padding(all_bytes);
  std::array<const char*, kMaxPackedValueCount> heads;  // Not initialized, like the next.
  PackedValues sizes;
  TextBuffer tail_buffer(all_bytes.size());
  std::size_t min_size = SIZE_MAX;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::string_view text = column[rows.begin + row];
    const std::size_t size = std::min(text.find(kKeySeparator), text.size());
    heads[row] = bytes.data() + (text.data() - all_bytes.data());
    sizes[row] = static_cast<std::int64_t>(size);
    min_size = std::min(min_size, size);
    tail_buffer.append_bytes(heads[row] + size, text.size() - size);
    tail_buffer.end_text();
  }
  const std::uint64_t constant_mask = find_constant_bytes(std::span(heads).first(row_count), min_size);
  const HeadLayout layout(constant_mask);
  TextBuffer varying(all_bytes.size() + kGroupSize);
  for (std::size_t row = 0; row < row_count; ++row) {
    const char* cursor = heads[row];
    for (const auto [varying_count, constant_count] : layout.get_segments()) {
      cursor = varying.append_bytes(cursor, varying_count) + constant_count;
    }
    varying.append_bytes(cursor, sizes[row] - layout.get_last_offset());
  }
  const std::size_t character_count = varying.get_bytes().size();
  static constexpr std::array<char, kBlockBytes> kZeros{'0', '0', '0', '0', '0', '0', '0'};
  varying.append_bytes(kZeros.data(), (0 - character_count) % kGroupSize);

  std::string packed(varying.get_bytes().size() + sizeof(std::uint64_t), '\0');
  const auto* const alphabet = std::ranges::find_if(kAlphabets, [&](const Alphabet& candidate) {
    return visit_bit_count(candidate, [&](auto bit_count) {
      return try_pack_groups<bit_count>(candidate, varying.get_bytes(), packed.data());
    });
  });
  if (alphabet == kAlphabets.end()) return false;
  writer.write_varint(alphabet - kAlphabets.begin());
  writer.write_column(std::span(sizes).first(row_count));
  writer.write_varint(constant_mask);
  for (std::uint64_t mask = constant_mask; mask != 0; mask &= mask - 1) {
    writer.write_text({heads[0] + std::countr_zero(mask), 1});
  }
  writer.write_text({packed.data(), alphabet->count_packed_bytes(character_count)});
  if (!tail_buffer.get_bytes().empty()) tail_buffer.append_to(tails);
  return true;
}

PackedHeads::PackedHeads(PackedReader& reader, std::size_t row_count) : row_count_(row_count) {
  const Alphabet& alphabet = kAlphabets[reader.read_varint(kAlphabets.size() - 1)];
  const std::span sizes = std::span(sizes_).first(row_count);
  reader.read_column(sizes, UINT32_MAX);
  constant_mask_ = reader.read_varint();
  byte_count_ = static_cast<std::size_t>(std::reduce(sizes.begin(), sizes.end()));
  if (std::cmp_greater(std::bit_width(constant_mask_), std::ranges::min(sizes))) PackedReader::throw_malformed();
  constants_ = reader.read_text(std::popcount(constant_mask_));
  const std::size_t character_count = byte_count_ - row_count * constants_.size();
  const std::string_view packed = reader.read_text(alphabet.count_packed_bytes(character_count));
  characters_.resize(character_count + kGroupSize + kBlockBytes);
  visit_bit_count(alphabet, [&](auto bit_count) { unpack_groups<bit_count>(alphabet, packed, characters_.data()); });
}

void PackedHeads::append_texts(const TextColumn& tails, TextColumn& column) const {
  const HeadLayout layout(constant_mask_);
  std::array<char, kMaskBitCount + kBlockBytes> constants{};
  std::ranges::copy(constants_, constants.begin());
  const std::string tail_bytes = copy_with_padding(tails.get_bytes());
  if (byte_count_ + tail_bytes.size() > UINT32_MAX) PackedReader::throw_malformed();
  TextBuffer texts(byte_count_ + tail_bytes.size());
  const char* varying = characters_.data();
  const char* tail = tail_bytes.data();
  for (std::size_t row = 0; row < row_count_; ++row) {
    const char* constant = constants.data();
    for (const auto [varying_count, constant_count] : layout.get_segments()) {
      varying = texts.append_bytes(varying, varying_count);
      constant = texts.append_bytes(constant, constant_count);
    }
    varying = texts.append_bytes(varying, sizes_[row] - layout.get_last_offset());
    if (!tails.empty()) tail = texts.append_bytes(tail, tails[row].size());
    texts.end_text();
  }
  texts.append_to(column);
}

}  // namespace rankscan::replay
