// A set of hosts or ranks as a bitmap, which is run-length encoded in messages.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/field_codec.hpp"

namespace rankscan::protocol {

class IndexSet {
 public:
  IndexSet() = default;
  explicit IndexSet(std::span<const int> indices) {
    for (const int index : indices) insert(index);
  }

  // Ignores a negative `index`.
  void insert(int index) {
    if (index < 0) return;
    words_.resize(std::max(words_.size(), get_word_index(index) + 1));
    words_[get_word_index(index)] |= get_bit(index);
  }

  void merge(const IndexSet& other) {
    words_.resize(std::max(words_.size(), other.words_.size()));
    for (std::size_t index = 0; index < other.words_.size(); ++index) words_[index] |= other.words_[index];
  }

  [[nodiscard]] bool contains(int index) const { return (get_word(get_word_index(index)) & get_bit(index)) != 0; }

  [[nodiscard]] bool includes(const IndexSet& other) const {
    for (std::size_t index = 0; index < other.words_.size(); ++index) {
      if ((other.words_[index] & ~get_word(index)) != 0) return false;
    }
    return true;
  }

  // Sets come from peers, so every query that enumerates takes the end of the valid indices.
  [[nodiscard]] int count_below(int end) const {
    int count = std::popcount(get_word(get_word_index(end)) & (get_bit(end) - 1));
    for (std::size_t index = 0; index < get_word_index(end); ++index) count += std::popcount(get_word(index));
    return count;
  }

  // Ascending.
  [[nodiscard]] std::vector<int> list_below(int end) const {
    std::vector<int> indices;
    for (int index = 0; index < end && get_word_index(index) < words_.size(); ++index) {
      if (contains(index)) indices.push_back(index);
    }
    return indices;
  }

  bool operator==(const IndexSet&) const = default;
  static auto get_fields(auto& self) { return std::tuple(Packed(self.words_)); }

 private:
  static std::size_t get_word_index(int index) { return static_cast<std::size_t>(index) / 64; }
  static std::uint64_t get_bit(int index) { return std::uint64_t{1} << (static_cast<unsigned>(index) % 64); }
  [[nodiscard]] std::uint64_t get_word(std::size_t index) const { return index < words_.size() ? words_[index] : 0; }

  std::vector<std::uint64_t> words_;
};

}  // namespace rankscan::protocol
