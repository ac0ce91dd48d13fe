// The states with which a few partitions have begun a step. They divide the events into the ranges of --verify, which
// trusts none of them: each must equal the state in which the previous range ends.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "rankscan/communicator.hpp"
#include "replay/boundary_states.hpp"
#include "replay/host_cache.hpp"
#include "replay/input/partition.hpp"
#include "replay/sequential_replay.hpp"

namespace rankscan::replay {

// Positions are those of replay_positions. The sampled ones depend only on the constructor's arguments, and are
// scattered over the partitions, so that a restarted rank loses few consecutive samples.
class StateSamples {
 public:
  StateSamples(const Partition& partition, std::size_t book_count, std::shared_ptr<BoundaryStates> boundaries = {});

  [[nodiscard]] const Partition& get_partition() const noexcept { return partition_; }
  // Null unless the input is an event set. The samples then serve only if too many of these states are missing.
  [[nodiscard]] BoundaryStates* get_boundaries() const noexcept { return boundaries_.get(); }
  // Whether this rank passes the state with which `partition` begins `step` to add_state.
  [[nodiscard]] bool needs_state(std::uint64_t step, std::uint64_t partition) const noexcept {
    return (boundaries_ && boundaries_->is_own_boundary(partition)) ||
           is_sampled(step * partition_.rank_count + partition);
  }
  void add_state(std::uint64_t step, std::uint64_t partition, const SequentialState& state);

  [[nodiscard]] bool is_sampled(std::uint64_t position) const noexcept {
    const std::uint64_t index = position / stride_;
    return index < sample_count_ && position != 0 && position == get_position(index);
  }
  // Requires is_sampled(position). The digest of `state` is not kept.
  void add_sample(std::uint64_t position, const SequentialState& state);

  // Collective. Every rank gets the samples of all, in its host's cache. Throws Error.
  void share_samples(Communicator& communicator, const std::string& cache_path);

  [[nodiscard]] std::vector<std::uint64_t> list_positions() const;  // Of the present samples, ascending.
  [[nodiscard]] SequentialState get_sample(std::uint64_t position) const;

 private:
  [[nodiscard]] std::uint64_t get_position(std::uint64_t index) const noexcept {
    return index * stride_ + (index * 0x9e3779b97f4a7c15 >> 16U) % stride_;
  }

  std::shared_ptr<BoundaryStates> boundaries_;
  Partition partition_;
  std::size_t book_count_;
  std::size_t sample_word_count_;
  std::uint64_t sample_count_;
  std::uint64_t stride_;
  std::map<std::uint64_t, SharedArray<std::uint64_t>> samples_;  // By position, as encode_state returns them.
};

}  // namespace rankscan::replay
