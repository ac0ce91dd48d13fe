// The inputs of a loop of dependent collective calls, and the check of its results. It does not communicate, so the
// MPI peer program runs the same code.
//
// Up to kMaxSampledElements elements, spread over the vector, are sampled: each call's results of those are hashed
// into a checksum, and the hash changes the same element of the next input. The other elements are constant during
// one loop, and are hashed after its last call. An element depends on no other element, so the sequential fold that
// predicts the checksums is divided among the ranks by element: O(p * iterations * elements) applications in all.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <vector>

#include "bench/element_model.hpp"
#include "rankscan/call.hpp"

namespace rankscan::bench {

inline constexpr std::uint64_t kMaxSampledElements = 64;

struct WorkloadShape {
  Collective collective = Collective::kExclusiveScan;
  int rank_count = 1;
  int root = 0;
  std::uint64_t count = 0;
  std::uint64_t seed = 0;

  [[nodiscard]] bool has_prefix() const;
  [[nodiscard]] bool has_total(int rank) const;
};

// The results are right if and only if, up to a hash collision, both have the same sum over all ranks.
struct Checksums {
  std::uint64_t actual = 0;
  std::uint64_t expected = 0;
};

// One rank's part of one loop.
class Workload {
 public:
  Workload(const ElementModel& model, const WorkloadShape& shape, int rank);

  [[nodiscard]] const std::byte* get_input() const { return input_.data(); }

  // Takes the results of one call, and prepares the next input. An output that this rank lacks is not read.
  void consume_results(const std::byte* prefix, const std::byte* total);

  // Takes the outputs of the last call again, and runs this rank's part of the sequential fold, which calls
  // `on_progress` after each pass over the ranks.
  [[nodiscard]] Checksums compute_checksums(
      const std::byte* prefix, const std::byte* total, const std::function<void()>& on_progress = [] {}) const;

 private:
  ElementModel model_;
  WorkloadShape shape_;
  int rank_;
  bool has_prefix_;
  bool has_total_;
  std::vector<std::uint64_t> sampled_indices_;  // Ascending.
  ElementBuffer input_;
  std::uint64_t iteration_count_ = 0;
  std::uint64_t checksum_ = 0;
};

}  // namespace rankscan::bench
