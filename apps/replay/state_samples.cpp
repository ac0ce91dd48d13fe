#include "replay/state_samples.hpp"

#include <algorithm>
#include <utility>

#include "rankscan/builtin_operators.hpp"
#include "replay/hash.hpp"
#include "replay/state_words.hpp"

namespace rankscan::replay {
namespace {

// Every host holds all samples. They fit kMaxWordCount, unless that leaves fewer than kMinSampleCount.
constexpr std::uint64_t kMaxWordCount = 256 << 10;
constexpr std::uint64_t kMinSampleCount = 8;
constexpr std::uint64_t kMaxSampleCount = 1024;
constexpr std::uint64_t kMinRangeEventCount = 4096;

}  // namespace

StateSamples::StateSamples(const Partition& partition, std::size_t book_count,
                           std::shared_ptr<BoundaryStates> boundaries)
    : boundaries_(std::move(boundaries)),
      partition_(partition),
      book_count_(book_count),
      sample_word_count_(count_state_words(book_count)),
      sample_count_(
          std::min({std::clamp(kMaxWordCount / sample_word_count_, kMinSampleCount, kMaxSampleCount),
                    partition.event_count / kMinRangeEventCount + 1, partition.step_count * partition.rank_count})),
      stride_(partition.step_count * partition.rank_count / sample_count_) {}

void StateSamples::add_state(std::uint64_t step, std::uint64_t partition, const SequentialState& state) {
  if (boundaries_ && boundaries_->is_own_boundary(partition)) boundaries_->add_state(partition, step, state);
  if (const std::uint64_t position = step * partition_.rank_count + partition; is_sampled(position)) {
    add_sample(position, state);
  }
}

void StateSamples::add_sample(std::uint64_t position, const SequentialState& state) {
  const auto words = std::make_shared<const std::vector<std::uint64_t>>(encode_state(state));
  samples_[position] = {words, *words};
}

// An absent sample is all zeros, and the copies of a present one are equal, so the maximum selects it.
void StateSamples::share_samples(Communicator& communicator, const std::string& cache_path) {
  const std::uint64_t group_length = std::max<std::uint64_t>(kMaxWordCount / sample_word_count_, 1);
  for (std::uint64_t first = 0; first < sample_count_; first += group_length) {
    const std::uint64_t count = std::min(group_length, sample_count_ - first);
    std::vector<std::uint64_t> words(count * sample_word_count_);
    for (std::uint64_t index = 0; index < count; ++index) {
      const auto sample = samples_.find(get_position(first + index));
      if (sample != samples_.end()) std::ranges::copy(sample->second.elements, &words[index * sample_word_count_]);
    }
    communicator.all_reduce(words, words, make_max_operator<std::uint64_t>()).throw_if_failed();
    const SharedArray<std::uint64_t> group = load_cached_array<std::uint64_t>(
        cache_path, hash_long_bytes(std::as_bytes(std::span(words))), [&] { return std::move(words); });
    for (std::uint64_t index = 0; index < count; ++index) {
      const auto sample = group.elements.subspan(index * sample_word_count_, sample_word_count_);
      if (sample[0] != 0) samples_[get_position(first + index)] = {group.owner, sample};
    }
  }
}

std::vector<std::uint64_t> StateSamples::list_positions() const {
  std::vector<std::uint64_t> positions;
  positions.reserve(samples_.size());
  for (const auto& [position, sample] : samples_) positions.push_back(position);
  return positions;
}

SequentialState StateSamples::get_sample(std::uint64_t position) const {
  return decode_state(samples_.at(position).elements, book_count_);
}

}  // namespace rankscan::replay
