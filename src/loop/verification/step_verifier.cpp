#include "loop/verification/step_verifier.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"
#include "loop/block/element_cursor.hpp"

namespace rankscan::loop {
namespace {

// Added to a position, so that terms of different chains never cancel. That of the states is 0.
constexpr std::uint64_t kCarryDomain = std::uint64_t{1} << 32U;
constexpr std::uint64_t kParameterDomain = 2 * kCarryDomain;
constexpr std::uint64_t kSliceDomain = 3 * kCarryDomain;

}  // namespace

StepVerifier::StepVerifier(const BlockOperator& operation, const ProgramTraits& traits, const LanePosition& lane,
                           bool has_sparse_blocks, std::uint64_t first_step)
    : operation_(operation),
      hasher_(operation.get_vector_operator(), traits),
      lane_(lane),
      has_sparse_blocks_(has_sparse_blocks),
      first_step_(first_step) {}

[[gnu::hot]] Hash128 StepVerifier::hash_state(const std::byte* state) {
  if (get_header(state).form == BlockForm::kDense) return hash_vector(operation_.get_vector(state));
  return hasher_.hash_elements(operation_.get_vector(state), operation_.get_stored_count(state));
}

[[gnu::hot]] Hash128 StepVerifier::hash_carry(const std::byte* carry) {
  return hasher_.hash_elements(carry, operation_.get_element_count());
}

// With sparse blocks it is a sum over the elements, so that a part of it can be replaced.
[[gnu::hot]] Hash128 StepVerifier::hash_vector(const std::byte* vector) {
  if (!has_sparse_blocks_) return hash_carry(vector);
  Hash128 sum;
  for (std::size_t index = 0; index < operation_.get_element_count(); ++index) {
    sum += hasher_.hash_indexed_element(operation_.get_element(vector, index), index);
  }
  return sum;
}

Hash128 StepVerifier::hash_covered_elements(const std::byte* vector, const VectorDigest& digest) {
  if (!has_sparse_blocks_) return hash_vector(vector);
  Hash128 sum;
  for (const std::uint32_t index : digest.indices) {
    sum += hasher_.hash_indexed_element(operation_.get_element(vector, index), index);
  }
  return sum;
}

[[gnu::hot]] StepVerifier::StepDigest& StepVerifier::get_digest(std::uint64_t step) {
  RANKSCAN_ASSERT(step >= first_step_);
  while (step - first_step_ >= digests_.size()) digests_.emplace_back();
  return digests_[step - first_step_];
}

// A state that no lower lane has written is a copy of the carry, and has no term.
[[gnu::hot]] void StepVerifier::record_start_state(std::uint64_t step, const std::byte* state) {
  StepDigest& digest = get_digest(step);
  VectorDigest& start = digest.start.emplace();
  if (!has_sparse_blocks_) {
    start.hash = hash_state(state);
    if (lane_.first_rank > 0) digest.sums.states -= hash_with_position(start.hash, step, lane_.first_rank);
    return;
  }
  RANKSCAN_ASSERT(get_header(state).form == BlockForm::kSparse);
  start.indices.assign(operation_.get_indices(state).begin(), operation_.get_indices(state).end());
  ElementReader reader(operation_, state);
  for (const std::uint32_t index : start.indices) {
    const std::uint32_t writer = reader.get_writer();
    const Hash128 hash = hasher_.hash_indexed_element(reader.read_element(), index);
    start.hash += hash;
    if (writer != kNoWriter) digest.sums.states -= hash_with_position(hash, step, writer);
  }
}

[[gnu::hot]] void StepVerifier::record_end_state(std::uint64_t step, const std::byte* state) {
  StepDigest& digest = get_digest(step);
  Hash128& end_hash = digest.end_hash.emplace();
  if (!has_sparse_blocks_) {
    end_hash = hash_state(state);
    digest.sums.states += hash_with_position(end_hash, step, lane_.end_rank);
    return;
  }
  ElementReader reader(operation_, state);
  for (const std::uint32_t index : operation_.get_indices(state)) {
    const Hash128 hash = hasher_.hash_indexed_element(reader.read_element(), index);
    end_hash += hash;
    digest.sums.states += hash_with_position(hash, step, lane_.writer);
  }
}

[[gnu::hot]] CarryDigest StepVerifier::describe_next_carry(const std::byte* total, const std::byte* next_carry) {
  const std::uint64_t step = get_header(total).step;
  if (!has_sparse_blocks_) {
    const Hash128 hash = hash_vector(next_carry);
    return {{.hash = hash}, hash_with_position(hash, step, lane_.job_rank_count)};
  }
  RANKSCAN_ASSERT(get_header(total).form == BlockForm::kSparse);
  const std::span<const std::uint32_t> indices = operation_.get_indices(total);
  const std::span<const std::uint32_t> writers = operation_.get_writers(total);
  CarryDigest carry{.vector = {.indices = {indices.begin(), indices.end()}}};
  for (std::size_t position = 0; position < indices.size(); ++position) {
    const Hash128 hash =
        hasher_.hash_indexed_element(operation_.get_element(next_carry, indices[position]), indices[position]);
    carry.vector.hash += hash;
    carry.term += hash_with_position(hash, step, writers[position]);
  }
  return carry;
}

// These terms of all lanes cancel if all have the same `value`.
[[gnu::hot]] Hash128 StepVerifier::compare_with_neighbors(Hash128 value, std::uint64_t step,
                                                          std::uint64_t domain) const noexcept {
  Hash128 terms;
  if (lane_.first_rank > 0) terms -= hash_with_position(value, step, domain + lane_.first_rank);
  if (lane_.end_rank < lane_.job_rank_count) terms += hash_with_position(value, step, domain + lane_.end_rank);
  return terms;
}

[[gnu::hot]] void StepVerifier::record_own_carry(std::uint64_t step, CarryDigest carry) {
  StepDigest& digest = get_digest(step);
  digest.sums.states += compare_with_neighbors(carry.term, step, kCarryDomain);
  if (lane_.end_rank == lane_.job_rank_count) digest.sums.states -= carry.term;
  digest.next_carry = std::move(carry.vector);
}

void StepVerifier::record_chained_carry(std::uint64_t step, CarryDigest carry) {
  StepDigest& digest = get_digest(step);
  digest.sums.states -= carry.term;
  digest.next_carry = std::move(carry.vector);
}

void StepVerifier::record_slice_boundary(std::uint64_t step, Hash128 carry_hash, bool is_slice_start) {
  const Hash128 term = hash_with_position(carry_hash, step, kSliceDomain);
  get_digest(step).slice_terms += is_slice_start ? Hash128() - term : term;
}

[[gnu::hot]] void StepVerifier::record_parameters(std::uint64_t step, Hash128 hash) {
  get_digest(step).sums.parameters += compare_with_neighbors(hash, step, kParameterDomain);
}

[[gnu::hot]] StepSums StepVerifier::get_sums(std::uint64_t step) const noexcept {
  if (step - first_step_ >= digests_.size()) return {};
  const StepDigest& digest = digests_[step - first_step_];
  return {digest.sums.states + digest.slice_terms, digest.sums.parameters};
}

[[gnu::hot]] Hash128 StepVerifier::sum_steps(std::uint64_t end_step) const noexcept {
  Hash128 sum;
  std::uint64_t step = first_step_;
  for (auto digest = digests_.begin(); digest != digests_.end() && step < end_step; ++digest, ++step) {
    sum += digest->sums.states + digest->slice_terms + digest->sums.parameters;
  }
  return sum;
}

[[gnu::hot]] void StepVerifier::release_steps(std::uint64_t end_step) {
  if (end_step <= first_step_) return;
  const std::uint64_t count = std::min<std::uint64_t>(end_step - first_step_, digests_.size());
  digests_.erase(digests_.begin(), digests_.begin() + static_cast<std::ptrdiff_t>(count));
  first_step_ = end_step;
}

bool StepVerifier::accept_sequential_step(std::uint64_t step, const std::byte* start_state, Hash128 end_hash,
                                          const std::byte* carry, const std::byte* next_carry) {
  StepDigest& digest = get_digest(step);
  digest.sums.states = {};
  if (digest.start) {
    if (hash_covered_elements(start_state, *digest.start) != digest.start->hash) return false;
    if (digest.end_hash && hash_vector(start_state) - digest.start->hash + *digest.end_hash != end_hash) return false;
  }
  return !digest.next_carry ||
         hash_vector(carry) - hash_covered_elements(carry, *digest.next_carry) + digest.next_carry->hash ==
             hash_vector(next_carry);
}

}  // namespace rankscan::loop
