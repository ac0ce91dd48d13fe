// Proves that the lanes of a step have computed what the sequential program computes, with a sum over all lanes.
//
// The scan only predicts the state with which a lane starts. The lane then reaches its end state as the sequential
// program does: by the in-place `apply` of its ranks, or by one application of the operator for each rank. It subtracts
// the hash of its start state and adds that of its end state, each with its position. The next carry is subtracted at
// the last position. The sum is zero if each lane has started where the previous one ended, and if the first lane's
// start, the carry, was right, then by induction every state was.
//
// A lane with sparse blocks does the same for each element that it touches. The position is then the last lane that has
// touched the element in this step, which the scan supplies.
//
// Values that each leader computes for itself, the carry and uniform parameters, are compared by a second chain of
// terms: a lane subtracts its value at its first rank, and adds it after its last.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "loop/block/block_operator.hpp"
#include "loop/verification/element_hasher.hpp"
#include "loop/verification/hash128.hpp"

namespace rankscan::loop {

struct LanePosition {
  int first_rank = 0;
  int end_rank = 1;
  int job_rank_count = 1;
  std::uint32_t writer = 1;  // The lane's number in sparse blocks: positive, and different for each lane.
};

// One lane's terms of one step, or their sums over lanes.
struct StepSums {
  Hash128 states{};
  Hash128 parameters{};
};

// What a leader remembers of a vector, so that it can check it again if the step runs rank after rank.
struct VectorDigest {
  Hash128 hash{};
  std::vector<std::uint32_t> indices{};  // With sparse blocks, the elements that `hash` covers.
};

struct CarryDigest {
  VectorDigest vector{};
  Hash128 term{};
};

class StepVerifier {
 public:
  // With `has_sparse_blocks`, every state and total that the record_* methods get is sparse.
  StepVerifier(const BlockOperator& operation, const ProgramTraits& traits, const LanePosition& lane,
               bool has_sparse_blocks, std::uint64_t first_step);

  // False for a rounding operator, whose states are defined by the canonical tree.
  [[nodiscard]] bool verifies_states() const noexcept { return operation_.get_vector_operator().is_exact; }
  [[nodiscard]] std::uint32_t get_writer() const noexcept { return lane_.writer; }
  // Of a block that is a state. Two hashes are comparable if their blocks have the same indices.
  [[nodiscard]] Hash128 hash_state(const std::byte* state);
  // Of a whole vector. It is comparable only with other results of this method.
  [[nodiscard]] Hash128 hash_carry(const std::byte* carry);

  // The following methods are for a leader, and for steps that it has accepted and not released.

  void record_start_state(std::uint64_t step, const std::byte* state);
  void record_end_state(std::uint64_t step, const std::byte* state);
  void record_parameters(std::uint64_t step, Hash128 hash);
  // `next_carry` is the vector that the step's `total` has led to.
  [[nodiscard]] CarryDigest describe_next_carry(const std::byte* total, const std::byte* next_carry);
  // All leaders call the first for a step or, if it is chained, the owner of its slice calls the second.
  void record_own_carry(std::uint64_t step, CarryDigest carry);
  void record_chained_carry(std::uint64_t step, CarryDigest carry);
  // The owners of two consecutive slices both compute the carry before `step`, and pass their hash_carry() of it.
  void record_slice_boundary(std::uint64_t step, Hash128 carry_hash, bool is_slice_start);

  // The steps before it have been released.
  [[nodiscard]] std::uint64_t get_first_step() const noexcept { return first_step_; }
  // Zero for a step without a digest, and so on every follower.
  [[nodiscard]] StepSums get_sums(std::uint64_t step) const noexcept;
  // The lane's terms of the steps from get_first_step() to end_step.
  [[nodiscard]] Hash128 sum_steps(std::uint64_t end_step) const noexcept;
  // Forgets the steps before end_step, which are verified.
  void release_steps(std::uint64_t end_step);

  // For a step that has run rank after rank, and whose dense vectors are verified. Returns false if a recorded vector
  // of this lane differs from those. Otherwise the step's states count as verified on this lane. `end_hash` is
  // hash_state() of the successor of the lane's last rank.
  [[nodiscard]] bool accept_sequential_step(std::uint64_t step, const std::byte* start_state, Hash128 end_hash,
                                            const std::byte* carry, const std::byte* next_carry);

 private:
  struct StepDigest {
    StepSums sums{};
    Hash128 slice_terms{};
    std::optional<VectorDigest> start{};
    std::optional<Hash128> end_hash{};  // It covers the indices of `start`.
    std::optional<VectorDigest> next_carry{};
  };

  StepDigest& get_digest(std::uint64_t step);
  [[nodiscard]] Hash128 compare_with_neighbors(Hash128 value, std::uint64_t step, std::uint64_t domain) const noexcept;
  [[nodiscard]] Hash128 hash_vector(const std::byte* vector);
  [[nodiscard]] Hash128 hash_covered_elements(const std::byte* vector, const VectorDigest& digest);

  const BlockOperator& operation_;
  ElementHasher hasher_;
  LanePosition lane_;
  bool has_sparse_blocks_;
  std::uint64_t first_step_;
  std::deque<StepDigest> digests_;  // From first_step_ on.
};

}  // namespace rankscan::loop
