// A block is one step of a batch: a header, then the step's vector. A batch is a single scan whose elements are blocks.
//
// All blocks of a loop have one size. A sparse block has its elements at the start of the vector's memory, and their
// indices and writers after that memory, so it never accesses most of its pages. Neither does a block of nodes, which
// has room for the most vectors that any range of partitions needs.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "base/prefetch.hpp"
#include "loop/block/block_header.hpp"
#include "operators/pair_combiner.hpp"
#include "operators/selective_combiner.hpp"
#include "rankscan/operator.hpp"
#include "rankscan/sparse_view.hpp"
#include "rankscan/status.hpp"

namespace rankscan::loop {

// The writer of a sparse block's element is the last lane whose input the element includes. The carry has none.
inline constexpr std::uint32_t kNoWriter = 0;

[[nodiscard]] bool can_use_sparse_blocks(const OperatorView& operation, std::size_t vector_bytes, StepProgram& program,
                                         const StepLoopOptions& options) noexcept;

// Lifts the user's operator to blocks. An exception in a speculated step must not fail the call, so it becomes a flag
// of that step's header. Only a lack of resources fails the call.
//
// The operator's promises make only predictions faster. advance_state, which defines an exact operator's states, and
// all applications of a rounding operator, which nothing verifies, do not rely on them.
//
// Unless a method says otherwise, its result overlaps none of its arguments.
class BlockOperator {
 public:
  // With `is_sparse`, the programs that the methods receive must be SparseStepPrograms. Unless
  // `tree_partition_count` is 0, all blocks hold nodes of the canonical tree of that many partitions.
  BlockOperator(const OperatorView& operation, std::size_t vector_bytes, bool is_sparse = false,
                const ProgramTraits& traits = {}, std::uint32_t tree_partition_count = 0);
  BlockOperator(const BlockOperator&) = delete;
  BlockOperator& operator=(const BlockOperator&) = delete;

  [[nodiscard]] OperatorView get_view() const noexcept;
  [[nodiscard]] const OperatorView& get_vector_operator() const noexcept { return operation_; }
  [[nodiscard]] bool is_sparse() const noexcept { return index_bytes_ != 0; }
  [[nodiscard]] bool has_tree_nodes() const noexcept { return tree_partition_count_ != 0; }
  [[nodiscard]] std::uint32_t get_tree_partition_count() const noexcept { return tree_partition_count_; }
  // True if a block mostly uses a small part of its memory.
  [[nodiscard]] bool has_variable_blocks() const noexcept { return is_sparse() || has_tree_nodes(); }
  [[nodiscard]] std::size_t get_element_count() const noexcept { return element_count_; }
  [[nodiscard]] std::size_t get_vector_bytes() const noexcept { return vector_bytes_; }
  [[nodiscard]] std::size_t get_node_bytes() const noexcept { return node_bytes_; }
  [[nodiscard]] std::size_t get_block_bytes() const noexcept { return block_bytes_; }

  // The stored elements, which are contiguous unless the block has nodes, and their number.
  template <typename Byte>
  [[nodiscard]] Byte* get_vector(Byte* block) const noexcept {
    return block + vector_offset_;
  }
  [[nodiscard]] const std::byte* get_element(const std::byte* vector, std::size_t index) const noexcept {
    return vector + index * operation_.element_bytes;
  }
  [[nodiscard]] std::size_t get_stored_count(const std::byte* block) const noexcept {
    const BlockHeader& header = get_header(block);
    if (!header.has_vector() || header.form == BlockForm::kHeaderOnly) return 0;
    if (header.form == BlockForm::kNodes) return header.sparse_count * (node_bytes_ / operation_.element_bytes);
    return header.form == BlockForm::kDense ? element_count_ : header.sparse_count;
  }
  template <typename Byte>
  [[nodiscard]] Byte* get_node(Byte* block, std::size_t index) const noexcept {
    return get_vector(block) + (index + (get_header(block).is_state ? 1 : 0)) * node_bytes_;
  }
  // The indices of a sparse block's stored elements. They ascend, except between fold_block and finish_block.
  [[nodiscard]] std::span<std::uint32_t> get_indices(std::byte* block) const noexcept {
    return {reinterpret_cast<std::uint32_t*>(block + index_offset_), get_stored_count(block)};
  }
  [[nodiscard]] std::span<const std::uint32_t> get_indices(const std::byte* block) const noexcept {
    return {reinterpret_cast<const std::uint32_t*>(block + index_offset_), get_stored_count(block)};
  }
  // Their writers, in the same order. fold_block and apply_block overwrite them with a table of positions.
  [[nodiscard]] std::span<std::uint32_t> get_writers(std::byte* block) const noexcept {
    return get_writers_as<std::uint32_t>(block);
  }
  [[nodiscard]] std::span<const std::uint32_t> get_writers(const std::byte* block) const noexcept {
    return get_writers_as<const std::uint32_t>(block);
  }
  // The bytes that copy_block copies.
  [[nodiscard]] std::size_t get_used_bytes(const std::byte* block) const noexcept {
    const std::size_t index_bytes = get_header(block).form == BlockForm::kSparse ? 2 * sizeof(std::uint32_t) : 0;
    return vector_offset_ + get_stored_count(block) * (operation_.element_bytes + index_bytes);
  }

  [[nodiscard]] AlignedBuffer allocate_vector() const { return allocate_aligned(vector_bytes_, alignment_); }
  [[nodiscard]] AlignedBuffer copy_vector(const std::byte* vector) const {
    AlignedBuffer copy = allocate_vector();
    std::copy_n(vector, vector_bytes_, copy.get());
    return copy;
  }
  [[nodiscard]] AlignedBuffer allocate_blocks(std::size_t block_count) const {
    return allocate_aligned(block_count * block_bytes_, alignment_);
  }

  void prefetch_block(const std::byte* block) const noexcept {
    prefetch<false>(block, sizeof(BlockHeader));
    prefetch_vector(get_vector(block));
  }
  void prefetch_vector(const std::byte* vector) const noexcept {
    prefetch<false>(vector, std::min<std::uint64_t>(vector_bytes_, kMaxPrefetchBytes));
  }

  void fill_with_identity(std::byte* vector) const noexcept;
  // Writes the header of `step`, and a dense vector of identity elements or an empty range of nodes.
  void initialize_block(std::uint64_t step, std::byte* block) const noexcept;
  // The same value in the loop's own form.
  void initialize_input(std::uint64_t step, std::byte* block) const noexcept;
  // Calls `fold` on a block that has been initialized, and neither copied nor finished since. Throws what `fold`
  // throws.
  void fold_block(StepProgram& program, const StepContext& context, const void* parameters, std::byte* block) const {
    if (get_header(block).form != BlockForm::kDense) return fold_sparse_block(program, context, parameters, block);
    program.fold(context, parameters, {get_vector(block), vector_bytes_});
  }
  // Call it between the last fold_block and any other use of the block.
  void finish_block(std::byte* block) const {
    if (get_header(block).form == BlockForm::kSparse) sort_elements(block);
  }
  // Calls `apply` on a state. Throws what `apply` throws.
  void apply_block(StepProgram& program, const StepContext& context, const void* parameters, std::byte* state,
                   StepOutput& output) const {
    if (get_header(state).form != BlockForm::kDense)
      return apply_sparse_block(program, context, parameters, state, output);
    program.apply(context, parameters, {get_vector(state), vector_bytes_}, output);
  }

  void copy_block(const std::byte* source, std::byte* destination) const noexcept;
  // Copies the elements of `source` that a sparse `input` has, or all if `input` is dense. `result` may be `source`.
  void restrict_block(const std::byte* source, const std::byte* input, std::byte* result) const noexcept;
  // Lets combine_block copy its lower operand where the upper operand `input` has the identity, if that gives the same
  // bits. The last factor of that lower operand must be `previous_input`.
  void mark_neutral_identities(const std::byte* previous_input, std::byte* input) const {
    get_header(input).has_neutral_identities =
        !is_sparse() && get_header(previous_input).has_vector() && get_header(input).has_vector() &&
        combiner_.prove_neutral_identities(operation_, get_vector(previous_input), get_vector(input), element_count_);
  }
  // The same for any upper operand, if the last factor of the lower operand is `input`.
  void mark_absorbed_identity(std::byte* input) const {
    get_header(input).absorbs_identity =
        !is_sparse() && get_header(input).has_vector() &&
        combiner_.prove_neutral_identities(operation_, get_vector(input), nullptr, element_count_);
  }
  // The operator's exception sets has_operator_failed. If an operand has only a header, so has the result.
  void combine_block(const std::byte* lower, const std::byte* upper, std::byte* result) const;
  // The function of get_view(). `context` is a BlockOperator.
  static void combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                             std::size_t block_count);
  [[nodiscard]] static BlockHeader combine_headers(const BlockHeader& lower, const BlockHeader& upper) noexcept {
    return loop::combine_headers(lower, upper);
  }

  // The following methods require blocks that have their vectors, and throw what the user's operator throws.
  // A carry is a dense vector without a header.

  // Unless it is null, `previous_result` is lower·previous_upper, and its elements are reused where possible.
  void combine_vectors(const std::byte* lower, const std::byte* upper, std::byte* result,
                       const std::byte* previous_upper = nullptr, const std::byte* previous_result = nullptr) const {
    combiner_.combine_vectors(operation_, {lower, upper, result, element_count_, previous_upper, previous_result});
  }
  // Writes the dense vector state·input as the sequential program computes it. If `previous_state` is not null, `state`
  // is previous_state·previous_input, and an element whose operands are those of that product is not computed again.
  void advance_state(const std::byte* state, const std::byte* input, std::byte* result,
                     const std::byte* previous_state = nullptr, const std::byte* previous_input = nullptr) const {
    sequential_combiner_.combine_vectors(sequential_operation_, {.lower = state,
                                                                 .upper = input,
                                                                 .result = result,
                                                                 .count = element_count_,
                                                                 .previous_upper = previous_input,
                                                                 .previous_result = state,
                                                                 .previous_lower = previous_state});
  }
  // Writes lower·upper with the header of `lower`, so the operands may belong to different steps.
  void combine_elements(const std::byte* lower, const std::byte* upper, std::byte* result) const;
  // Writes the block carry·prefix for the ranks whose combined input is `input`; if that is sparse, only its elements.
  // `prefix` is null for the first rank. If it is a state already, `carry` is not read. A null `input` counts as dense.
  void seed_state(std::uint64_t step, const std::byte* carry, const std::byte* prefix, const std::byte* input,
                  std::byte* state) const;
  // The same for dense blocks, where `previous_state` is carry·previous_prefix. It keeps a rounding operator's bits.
  void seed_next_state(const std::byte* carry, const std::byte* previous_prefix, const std::byte* previous_state,
                       const std::byte* prefix, std::byte* state) const;
  // Extends the range of a block of nodes by the node of `width` partitions from `begin` on. The node replaces those of
  // the block that it contains.
  void append_node(std::byte* block, const std::byte* node, std::uint32_t begin, std::uint32_t width) const;
  // Replaces `carry` with carry·total or, if `total` is a state, with its elements. An exception leaves it unchanged.
  void advance_carry(std::byte* carry, const std::byte* total) const;

  // Call it in a catch block, for the operator's exception in the scan of `step`. Throws Error for a lack of resources.
  void record_current_exception(std::uint64_t step) const;
  // A rounding operator's first recorded exception in this process since clear_error(step), or an ok status.
  [[nodiscard]] Status find_error(std::uint64_t step) const;
  void clear_error(std::uint64_t step) {
    if (!operation_.is_exact && !errors_.empty()) errors_.erase(step);
  }

 private:
  template <typename Word, typename Byte>
  [[nodiscard]] std::span<Word> get_writers_as(Byte* block) const noexcept {
    return {reinterpret_cast<Word*>(block + index_offset_ + index_bytes_), get_stored_count(block)};
  }

  // sparse_blocks.cpp defines these.
  [[nodiscard]] SparseVector::Storage get_storage(std::byte* block) const noexcept;
  void fold_sparse_block(StepProgram& program, const StepContext& context, const void* parameters,
                         std::byte* block) const;
  void apply_sparse_block(StepProgram& program, const StepContext& context, const void* parameters, std::byte* state,
                          StepOutput& output) const;
  void sort_indices(std::span<std::uint32_t> indices) const;
  void sort_elements(std::byte* block) const;
  [[nodiscard]] bool have_equal_indices(const std::byte* first, const std::byte* second) const noexcept;
  void merge_elements(const std::byte* lower, const std::byte* upper, std::byte* result) const;
  void seed_sparse_state(const std::byte* carry, const std::byte* prefix, const std::byte* input,
                         std::byte* state) const;
  void advance_sparse_carry(std::byte* carry, const std::byte* total) const;

  // tree_nodes.cpp defines these, and append_node.
  void join_nodes(const std::byte* lower, const std::byte* upper, std::byte* result) const;
  void append_nodes(std::byte* block, const std::byte* upper) const;
  void seed_node_state(const std::byte* carry, const std::byte* prefix, std::byte* state) const;
  void advance_carry_by_nodes(std::byte* carry, const std::byte* total) const;

  [[nodiscard]] std::byte* get_scratch_vector() const;

  OperatorView operation_;
  OperatorView sequential_operation_;  // Without promises.
  std::size_t element_count_;
  std::size_t vector_bytes_;
  std::size_t alignment_;
  std::uint32_t tree_partition_count_;
  std::size_t max_node_count_;  // 0 without nodes.
  std::size_t node_bytes_;      // From one node to the next: aligned, and a whole number of elements.
  std::size_t vector_offset_;
  std::size_t index_offset_;
  std::size_t index_bytes_;  // Of the indices, and of the writers after them. 0 if all blocks are dense.
  std::size_t block_bytes_;
  std::vector<std::byte> identities_;  // The start of a vector of identity elements.
  mutable operators::SelectiveCombiner combiner_;
  mutable operators::SelectiveCombiner sequential_combiner_;
  mutable operators::PairCombiner pairs_;
  mutable AlignedBuffer scratch_vector_;
  mutable AlignedBuffer scratch_block_;
  mutable std::vector<std::uint64_t> index_bitmap_;  // All zero between calls.
  mutable std::map<std::uint64_t, Status> errors_;   // By step.
};

}  // namespace rankscan::loop
