#include "replay/generator.hpp"

#include <fmt/core.h>

#include <numeric>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kColumnWeight = 1U << 16U;

// Zipf weights with a mean of kColumnWeight. Integer arithmetic makes them equal on every machine.
std::vector<std::uint64_t> compute_weights(std::uint32_t book_count) {
  std::vector<std::uint64_t> weights(book_count);
  for (std::uint32_t book = 0; book < book_count; ++book) {
    weights[book] = (std::uint64_t{1} << 32U) / (book + 1);
  }
  const std::uint64_t total = std::accumulate(weights.begin(), weights.end(), std::uint64_t{0});
  for (std::uint64_t& weight : weights) {
    weight = weight * kColumnWeight * book_count / total;
  }
  return weights;
}

}  // namespace

EventGenerator::EventGenerator(std::uint64_t seed, std::uint32_t book_count) : key_(mix_bits(seed)) {
  if (book_count == 0 || book_count > kMaxBookCount) {
    throw InputError(fmt::format("the book count is {}; it must be from 1 to {}", book_count, kMaxBookCount));
  }
  std::vector<std::uint64_t> weights = compute_weights(book_count);
  std::vector<std::uint16_t> underfull;
  std::vector<std::uint16_t> overfull;
  for (std::uint32_t index = 0; index < book_count; ++index) {
    const auto book = static_cast<std::uint16_t>(index);
    columns_.push_back({0, book});
    (weights[book] < kColumnWeight ? underfull : overfull).push_back(book);
  }
  while (!underfull.empty() && !overfull.empty()) {
    const std::uint16_t book = underfull.back();
    const std::uint16_t alias = overfull.back();
    underfull.pop_back();
    columns_[book] = {static_cast<std::uint16_t>(weights[book]), alias};
    weights[alias] -= kColumnWeight - weights[book];
    if (weights[alias] < kColumnWeight) {
      overfull.pop_back();
      underfull.push_back(alias);
    }
  }
}

}  // namespace rankscan::replay
