#include "replay/state_samples.hpp"

#include <algorithm>
#include <cstring>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kWordBits = 64;
constexpr std::size_t kBookWordCount = sizeof(AffineState) / sizeof(std::uint64_t);
// Every rank holds all samples. They fit kMaxWordCount, unless that leaves fewer than kMinSampleCount.
constexpr std::uint64_t kMaxWordCount = 256 << 10;
constexpr std::uint64_t kMinSampleCount = 8;
constexpr std::uint64_t kMaxSampleCount = 1024;
constexpr std::uint64_t kMinRangeEventCount = 4096;

}  // namespace

StateSamples::StateSamples(const Partition& partition, std::size_t book_count)
    : book_count_(book_count),
      sample_word_count_(1 + book_count * kBookWordCount + (book_count + kWordBits - 1) / kWordBits),
      sample_count_(
          std::min({std::clamp(kMaxWordCount / sample_word_count_, kMinSampleCount, kMaxSampleCount),
                    partition.event_count / kMinRangeEventCount + 1, partition.step_count * partition.rank_count})),
      stride_(partition.step_count * partition.rank_count / sample_count_) {}

void StateSamples::add_sample(std::uint64_t position, const SequentialState& state) {
  std::vector<std::uint64_t>& words = samples_[position];
  words.assign(sample_word_count_, 0);
  words[0] = state.snapshot.record_count + 1;
  std::memcpy(&words[1], state.snapshot.books.data(), book_count_ * sizeof(AffineState));
  for (std::size_t book = 0; book < book_count_; ++book) {
    words[1 + book_count_ * kBookWordCount + book / kWordBits] |= (state.is_surcharged[book] ? 1ULL : 0ULL)
                                                                  << book % kWordBits;
  }
}

// An absent sample is all zeros, and the copies of a present one are equal, so the maximum selects it.
void StateSamples::share_samples(Communicator& communicator) {
  std::vector<std::uint64_t> words(sample_count_ * sample_word_count_);
  const auto get_words = [&](std::uint64_t index) {
    return std::span(words).subspan(index * sample_word_count_, sample_word_count_);
  };
  for (const auto& [position, sample] : samples_) std::ranges::copy(sample, get_words(position / stride_).begin());
  communicator.all_reduce(words, words, make_max_operator<std::uint64_t>()).throw_if_failed();
  for (std::uint64_t index = 0; index < sample_count_; ++index) {
    const std::span<const std::uint64_t> sample = get_words(index);
    if (sample[0] != 0) samples_[get_position(index)].assign(sample.begin(), sample.end());
  }
}

std::vector<std::uint64_t> StateSamples::list_positions() const {
  std::vector<std::uint64_t> positions;
  positions.reserve(samples_.size());
  for (const auto& [position, sample] : samples_) positions.push_back(position);
  return positions;
}

SequentialState StateSamples::get_sample(std::uint64_t position) const {
  const std::vector<std::uint64_t>& words = samples_.at(position);
  SequentialState state{{.record_count = words[0] - 1, .books = std::vector<AffineState>(book_count_)},
                        std::vector<bool>(book_count_)};
  std::memcpy(state.snapshot.books.data(), &words[1], book_count_ * sizeof(AffineState));
  for (std::size_t book = 0; book < book_count_; ++book) {
    state.is_surcharged[book] =
        (words[1 + book_count_ * kBookWordCount + book / kWordBits] >> book % kWordBits & 1U) != 0;
  }
  return state;
}

}  // namespace rankscan::replay
