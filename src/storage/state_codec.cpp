#include "storage/state_codec.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::storage {
namespace {

using Words = std::vector<std::uint64_t>;

constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// A chunk has a mask of its eight pairs of words. Each pair that differs has a byte of two lengths, and the two words.
constexpr std::size_t kChunkWordCount = 16;
constexpr std::size_t kMaxChunkBytes = 1 + kChunkWordCount / 2 + kChunkWordCount * kWordBytes;
constexpr std::uint64_t kKeyFlag = 1;
constexpr std::uint64_t kCarryFlag = 2;

struct EntryHeader {
  // Of the decoded vectors. Two processes can write neighbouring entries, and need not agree on an element's unused
  // bytes.
  std::uint64_t checksum = 0;
  std::uint64_t flags = 0;
  std::uint64_t parameter_step = 0;
};

std::size_t count_words(std::size_t byte_count) {
  return (byte_count + kChunkWordCount * kWordBytes - 1) / (kChunkWordCount * kWordBytes) * kChunkWordCount;
}

void copy_to_words(std::span<const std::byte> bytes, Words& words) {
  words.resize(count_words(bytes.size()));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(words)).begin());
}

std::uint64_t hash_vectors(const Words& state, const Words& carry, bool has_carry) {
  const std::uint64_t checksum = compute_checksum(std::as_bytes(std::span(state)));
  return has_carry ? compute_checksum(std::as_bytes(std::span(carry)), checksum) : checksum;
}

// `output` has room for kMaxChunkBytes for each chunk. Returns the end of the encoding.
std::byte* encode_difference(std::span<const std::uint64_t> words, std::span<const std::uint64_t> reference,
                             std::byte* output) {
  const auto write_word = [&output](std::uint64_t word) {
    const auto byte_count = static_cast<unsigned>(std::bit_width(word) + 7) / 8;
    std::memcpy(output, &word, kWordBytes);
    output += byte_count;
    return byte_count;
  };
  for (std::size_t chunk = 0; chunk < words.size(); chunk += kChunkWordCount) {
    std::byte& mask_byte = *output++;
    unsigned mask = 0;
    for (std::size_t pair = 0; pair < kChunkWordCount / 2; ++pair) {
      const std::size_t index = chunk + 2 * pair;
      const std::uint64_t first = words[index] ^ reference[index];
      const std::uint64_t second = words[index + 1] ^ reference[index + 1];
      if ((first | second) == 0) continue;
      mask |= 1U << pair;
      std::byte& lengths = *output++;
      const unsigned first_length = write_word(first);
      lengths = static_cast<std::byte>(first_length | write_word(second) << 4U);
    }
    mask_byte = static_cast<std::byte>(mask);
  }
  return output;
}

[[noreturn]] void throw_corrupt_entry() { throw std::runtime_error("an entry of the state log is corrupt"); }

// `words` holds the reference. Returns the rest of `input`, after which kWordBytes bytes must be readable.
std::span<const std::byte> apply_difference(std::span<const std::byte> input, Words& words) {
  const auto read_word = [&input](std::size_t byte_count) {
    if (byte_count > std::min(kWordBytes, input.size())) throw_corrupt_entry();
    std::uint64_t word = 0;
    std::memcpy(&word, input.data(), kWordBytes);
    input = input.subspan(byte_count);
    return byte_count == kWordBytes ? word : word & ((std::uint64_t{1} << 8 * byte_count) - 1);
  };
  for (std::size_t chunk = 0; chunk < words.size(); chunk += kChunkWordCount) {
    for (std::uint64_t mask = read_word(1); mask != 0; mask &= mask - 1) {
      const std::size_t index = chunk + 2 * static_cast<std::size_t>(std::countr_zero(mask));
      const std::uint64_t lengths = read_word(1);
      words[index] ^= read_word(lengths % 16);
      words[index + 1] ^= read_word(lengths / 16);
    }
  }
  return input;
}

}  // namespace

void StateEncoder::set_parameter_carry(std::uint64_t step, std::span<const std::byte> carry) {
  copy_to_words(carry, carry_);
  parameter_step_ = step;
  has_new_carry_ = true;
}

std::span<const std::byte> StateEncoder::encode_entry(std::uint64_t step, std::span<const std::byte> state) {
  std::swap(state_, previous_state_);
  copy_to_words(state, state_);
  RANKSCAN_ASSERT(carry_.size() == state_.size());
  const bool is_key = std::exchange(next_step_, step + 1) != step || step == get_key_step(step);
  const bool has_carry = std::exchange(has_new_carry_, false) || is_key;
  if (is_key) previous_state_.assign(state_.size(), 0);
  const EntryHeader header{hash_vectors(state_, carry_, has_carry),
                           (is_key ? kKeyFlag : 0) | (has_carry ? kCarryFlag : 0), parameter_step_};
  entry_.resize(sizeof(header) + 2 * (state_.size() / kChunkWordCount) * kMaxChunkBytes);
  std::memcpy(entry_.data(), &header, sizeof(header));
  std::byte* end = encode_difference(state_, previous_state_, entry_.data() + sizeof(header));
  if (has_carry) end = encode_difference(carry_, state_, end);
  return {entry_.data(), end};
}

StateDecoder::StateDecoder(std::size_t vector_bytes)
    : vector_bytes_(vector_bytes), state_(count_words(vector_bytes)), carry_(state_) {}

void StateDecoder::decode_entry(std::span<const std::byte> entry) {
  EntryHeader header;
  if (entry.size() < sizeof(header)) throw_corrupt_entry();
  std::memcpy(&header, entry.data(), sizeof(header));
  padded_entry_.assign(entry.begin(), entry.end());
  padded_entry_.resize(entry.size() + kWordBytes);
  if ((header.flags & kKeyFlag) != 0) std::ranges::fill(state_, 0);
  std::span<const std::byte> rest =
      apply_difference(std::span(padded_entry_).first(entry.size()).subspan(sizeof(header)), state_);
  const bool has_carry = (header.flags & kCarryFlag) != 0;
  if (has_carry) {
    carry_ = state_;
    rest = apply_difference(rest, carry_);
  }
  if (!rest.empty() || header.checksum != hash_vectors(state_, carry_, has_carry)) throw_corrupt_entry();
  parameter_step_ = has_carry ? std::optional(header.parameter_step) : std::nullopt;
}

}  // namespace rankscan::storage
