// The state with which each host has begun each step. With them a host verifies the events that it stores, and so no
// event crosses the network. They are in a memory file of the launcher, which outlives the ranks.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "rankscan/communicator.hpp"
#include "replay/input/partition.hpp"
#include "replay/sequential_replay.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// A boundary is the first partition of a rank, if another host runs the previous partition or there is none.
// The const methods are thread-safe.
class BoundaryStates {
 public:
  static constexpr std::uint64_t kMaxHostBytes = std::uint64_t{512} << 20U;

  // The file at `path` is empty, or has states of this replay. Further states are dropped once it occupies `max_bytes`.
  // Throws std::system_error.
  BoundaryStates(const std::string& path, const Partition& partition, std::size_t book_count, std::uint64_t rank_count,
                 std::uint64_t max_bytes = kMaxHostBytes);

  [[nodiscard]] std::uint64_t get_rank_count() const noexcept { return rank_count_; }
  [[nodiscard]] std::size_t get_book_count() const noexcept { return book_count_; }
  // For get_rank_count() it is the partition count.
  [[nodiscard]] std::uint64_t get_first_partition(std::uint64_t rank) const noexcept {
    return rank * partition_.rank_count / rank_count_;
  }

  // Collective, in each epoch before its steps. Throws Error.
  void find_own_boundary(Communicator& communicator);
  [[nodiscard]] bool is_own_boundary(std::uint64_t partition) const noexcept { return own_partition_ == partition; }

  // `partition` is the first of a rank. A state that cannot be stored is absent.
  void add_state(std::uint64_t partition, std::uint64_t step, const SequentialState& state);
  // Whether this host has the states of `rank` in all of `steps`.
  [[nodiscard]] bool has_states(std::uint64_t rank, EventRange steps) const;
  // Requires that the state is present.
  [[nodiscard]] SequentialState read_state(std::uint64_t rank, std::uint64_t step) const;

 private:
  // The file is sparse. A rank's part has a byte for each step, which is set after the state is whole, and the states.
  [[nodiscard]] std::uint64_t get_flag_offset(std::uint64_t rank, std::uint64_t step) const noexcept {
    return rank * partition_.step_count * (1 + state_bytes_) + step;
  }
  [[nodiscard]] std::uint64_t get_state_offset(std::uint64_t rank, std::uint64_t step) const noexcept {
    return get_flag_offset(rank, partition_.step_count) + step * state_bytes_;
  }
  [[nodiscard]] bool reserve_space();

  File file_;
  Partition partition_;
  std::size_t book_count_;
  std::uint64_t state_bytes_;
  std::uint64_t rank_count_;
  std::uint64_t max_bytes_;
  std::uint64_t unchecked_bytes_ = 0;  // That this process may write before it checks the file's size again.
  std::optional<std::uint64_t> own_partition_;
};

}  // namespace rankscan::replay
