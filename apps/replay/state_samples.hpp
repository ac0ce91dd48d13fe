// The states with which a few partitions have begun a step. They divide the events into the ranges of --verify, which
// trusts none of them: each must equal the state in which the previous range ends.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "rankscan/communicator.hpp"
#include "replay/input/partition.hpp"
#include "replay/sequential_replay.hpp"

namespace rankscan::replay {

// Positions are those of replay_positions. The sampled ones depend only on the constructor's arguments, and are
// scattered over the partitions, so that a restarted rank loses few consecutive samples.
class StateSamples {
 public:
  StateSamples(const Partition& partition, std::size_t book_count);

  [[nodiscard]] bool is_sampled(std::uint64_t position) const noexcept {
    const std::uint64_t index = position / stride_;
    return index < sample_count_ && position != 0 && position == get_position(index);
  }
  // Requires is_sampled(position). The digest of `state` is not kept.
  void add_sample(std::uint64_t position, const SequentialState& state);

  // Collective. Every rank gets the samples of all. Throws Error.
  void share_samples(Communicator& communicator);

  [[nodiscard]] std::vector<std::uint64_t> list_positions() const;  // Of the present samples, ascending.
  [[nodiscard]] SequentialState get_sample(std::uint64_t position) const;

 private:
  [[nodiscard]] std::uint64_t get_position(std::uint64_t index) const noexcept {
    return index * stride_ + (index * 0x9e3779b97f4a7c15 >> 16U) % stride_;
  }

  std::size_t book_count_;
  std::size_t sample_word_count_;
  std::uint64_t sample_count_;
  std::uint64_t stride_;
  // By position: the record count plus 1, the books, and a bit for each surcharged one.
  std::map<std::uint64_t, std::vector<std::uint64_t>> samples_;
};

}  // namespace rankscan::replay
