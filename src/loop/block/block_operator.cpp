#include "loop/block/block_operator.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <numeric>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

constexpr std::size_t kIdentityPatternBytes = 256;

std::size_t align_size(std::size_t byte_count, std::size_t alignment) {
  return (byte_count + alignment - 1) / alignment * alignment;
}

bool has_elements(const std::byte* block) {
  return get_header(block).has_vector() && get_header(block).form != BlockForm::kHeaderOnly;
}

OperatorView remove_promises(OperatorView operation, const ProgramTraits& traits) {
  operation.has_exact_identity = false;
  operation.is_element_wise = operation.is_element_wise && (traits.has_element_function || operation.is_builtin);
  return operation;
}

}  // namespace

BlockOperator::BlockOperator(const OperatorView& operation, std::size_t vector_bytes, bool is_sparse,
                             const ProgramTraits& traits, std::uint32_t tree_partition_count)
    : operation_(operation.is_exact ? operation : remove_promises(operation, traits)),
      sequential_operation_(remove_promises(operation, traits)),
      element_count_(vector_bytes / operation.element_bytes),
      vector_bytes_(vector_bytes),
      alignment_(std::max(operators::kOperandAlignment, operation.element_alignment)),
      tree_partition_count_(tree_partition_count),
      // A range has at most two maximal nodes of each width. A state has one of each, and the carry.
      max_node_count_(2 * std::bit_width(tree_partition_count)),
      node_bytes_(align_size(vector_bytes, std::lcm(alignment_, operation.element_bytes))),
      vector_offset_(align_size(sizeof(BlockHeader) + (has_tree_nodes() ? sizeof(NodeRange) : 0), alignment_)),
      index_offset_(vector_offset_ +
                    (has_tree_nodes() ? max_node_count_ * node_bytes_ : align_size(vector_bytes, alignment_))),
      index_bytes_(is_sparse ? align_size(element_count_ * sizeof(std::uint32_t), alignment_) : 0),
      block_bytes_(index_offset_ + 2 * index_bytes_) {
  sequential_operation_.identity = nullptr;
  const auto* const identity = static_cast<const std::byte*>(operation.identity);
  while (identity != nullptr && identities_.size() < std::min(vector_bytes, kIdentityPatternBytes)) {
    identities_.insert(identities_.end(), identity, identity + operation.element_bytes);
  }
}

OperatorView BlockOperator::get_view() const noexcept {
  return {.name = operation_.name,
          .apply = &combine_blocks,
          .context = this,
          .element_bytes = block_bytes_,
          .element_alignment = alignment_,
          .can_fail = operation_.can_fail,
          .is_exact = operation_.is_exact || has_tree_nodes(),
          .is_element_wise = true};
}

[[gnu::hot]] void BlockOperator::initialize_block(std::uint64_t step, std::byte* block) const noexcept {
  new (block) BlockHeader{.step = step, .form = has_tree_nodes() ? BlockForm::kNodes : BlockForm::kDense};
  if (has_tree_nodes()) {
    get_node_range(block) = {};
  } else {
    fill_with_identity(get_vector(block));
  }
}

[[gnu::hot]] void BlockOperator::fill_with_identity(std::byte* vector) const noexcept {
  const std::size_t element_bytes = operation_.element_bytes;
  const auto* const identity = static_cast<const std::byte*>(operation_.identity);
  if (identity == nullptr) {
    std::memset(vector, 0, vector_bytes_);
  } else if (element_bytes % operators::kInlineCopyBytes == 0) {
    for (std::byte *element = vector, *end = vector + vector_bytes_; element < end; element += element_bytes) {
      operators::copy_element(identity, element, element_bytes);
    }
  } else {
    std::memcpy(vector, identities_.data(), identities_.size());
    for (std::size_t filled_bytes = identities_.size(); filled_bytes < vector_bytes_; filled_bytes *= 2) {
      std::memcpy(vector + filled_bytes, vector, std::min(filled_bytes, vector_bytes_ - filled_bytes));
    }
  }
}

[[gnu::hot]] void BlockOperator::initialize_input(std::uint64_t step, std::byte* block) const noexcept {
  if (is_sparse()) {
    new (block) BlockHeader{.step = step, .form = BlockForm::kSparse};
  } else {
    initialize_block(step, block);
  }
}

[[gnu::hot]] void BlockOperator::copy_block(const std::byte* source, std::byte* destination) const noexcept {
  std::memcpy(destination, source, vector_offset_ + get_stored_count(source) * operation_.element_bytes);
  if (get_header(source).form == BlockForm::kSparse) {
    std::ranges::copy(get_indices(source), get_indices(destination).begin());
    std::ranges::copy(get_writers(source), get_writers(destination).begin());
  }
}

[[gnu::hot]] void BlockOperator::combine_block(const std::byte* lower, const std::byte* upper,
                                               std::byte* result) const {
  const BlockForm lower_form = get_header(lower).form;
  const BlockForm upper_form = get_header(upper).form;
  auto* header = new (result) BlockHeader(combine_headers(get_header(lower), get_header(upper)));
  if (!header->has_vector()) return;
  try {
    if (lower_form == BlockForm::kDense && upper_form == BlockForm::kDense) {
      combiner_.combine_vectors(operation_, {.lower = get_vector(lower),
                                             .upper = get_vector(upper),
                                             .result = get_vector(result),
                                             .count = element_count_,
                                             .has_neutral_identities = get_header(lower).absorbs_identity ||
                                                                       get_header(upper).has_neutral_identities});
    } else if (lower_form == BlockForm::kHeaderOnly || upper_form == BlockForm::kHeaderOnly) {
      header->form = BlockForm::kHeaderOnly;
    } else if (has_tree_nodes()) {
      join_nodes(lower, upper, result);
    } else {
      merge_elements(lower, upper, result);
    }
  } catch (...) {
    header->has_operator_failed = true;
    record_current_exception(header->step);
  }
}

[[gnu::hot]] void BlockOperator::combine_blocks(const void* context, const void* lower, const void* upper, void* result,
                                                std::size_t block_count) {
  const auto& self = *static_cast<const BlockOperator*>(context);
  for (std::size_t offset = 0; offset < block_count * self.block_bytes_; offset += self.block_bytes_) {
    self.combine_block(static_cast<const std::byte*>(lower) + offset, static_cast<const std::byte*>(upper) + offset,
                       static_cast<std::byte*>(result) + offset);
  }
}

[[gnu::hot]] void BlockOperator::combine_elements(const std::byte* lower, const std::byte* upper,
                                                  std::byte* result) const {
  RANKSCAN_ASSERT(has_elements(lower) && has_elements(upper));
  new (result) BlockHeader(get_header(lower));
  get_header(result).absorbs_identity = get_header(upper).absorbs_identity;
  if (get_header(lower).form == BlockForm::kDense && get_header(upper).form == BlockForm::kDense) {
    combine_vectors(get_vector(lower), get_vector(upper), get_vector(result));
  } else {
    merge_elements(lower, upper, result);
  }
}

[[gnu::hot]] void BlockOperator::seed_state(std::uint64_t step, const std::byte* carry, const std::byte* prefix,
                                            const std::byte* input, std::byte* state) const {
  RANKSCAN_ASSERT(prefix == nullptr || has_elements(prefix));
  new (state) BlockHeader{.step = step, .is_state = true};
  if (has_tree_nodes()) {
    seed_node_state(carry, prefix, state);
  } else if (is_sparse() && input != nullptr && get_header(input).form == BlockForm::kSparse) {
    seed_sparse_state(carry, prefix, input, state);
  } else if (prefix != nullptr && get_header(prefix).is_state) {
    RANKSCAN_ASSERT(get_stored_count(prefix) == element_count_);
    std::copy_n(get_vector(prefix), vector_bytes_, get_vector(state));
  } else if (prefix != nullptr && get_header(prefix).form == BlockForm::kDense) {
    combine_vectors(carry, get_vector(prefix), get_vector(state));
  } else {
    std::copy_n(carry, vector_bytes_, get_vector(state));
    if (prefix != nullptr) advance_sparse_carry(get_vector(state), prefix);
  }
}

[[gnu::hot]] void BlockOperator::seed_next_state(const std::byte* carry, const std::byte* previous_prefix,
                                                 const std::byte* previous_state, const std::byte* prefix,
                                                 std::byte* state) const {
  RANKSCAN_ASSERT(get_stored_count(prefix) == element_count_ && !get_header(prefix).is_state);
  RANKSCAN_ASSERT(has_elements(previous_prefix) && has_elements(previous_state));
  new (state) BlockHeader{.step = get_header(prefix).step, .is_state = true};
  combiner_.combine_vectors(operation_, {carry, get_vector(prefix), get_vector(state), element_count_,
                                         get_vector(previous_prefix), get_vector(previous_state)});
}

[[gnu::hot]] void BlockOperator::advance_carry(std::byte* carry, const std::byte* total) const {
  RANKSCAN_ASSERT(has_elements(total));
  if (get_header(total).form == BlockForm::kSparse) {
    advance_sparse_carry(carry, total);
  } else if (has_tree_nodes()) {
    advance_carry_by_nodes(carry, total);
  } else if (get_header(total).is_state) {
    std::copy_n(get_vector(total), vector_bytes_, carry);
  } else {
    std::byte* const next_carry = get_scratch_vector();
    combine_vectors(carry, get_vector(total), next_carry);
    std::copy_n(next_carry, vector_bytes_, carry);
  }
}

std::byte* BlockOperator::get_scratch_vector() const {
  if (scratch_vector_ == nullptr) scratch_vector_ = allocate_vector();
  return scratch_vector_.get();
}

void BlockOperator::record_current_exception(std::uint64_t step) const {
  const Status error = convert_current_exception(StatusCode::kOperatorFailed);
  // Another rank may compute the same total and succeed.
  if (error.code() == StatusCode::kResourceExhausted) throw Error(error);
  if (!operation_.is_exact) errors_.try_emplace(step, error);
}

Status BlockOperator::find_error(std::uint64_t step) const {
  const auto position = errors_.find(step);
  return position == errors_.end() ? Status() : position->second;
}

}  // namespace rankscan::loop
