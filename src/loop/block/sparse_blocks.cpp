// The methods of BlockOperator for sparse blocks. Their time is proportional to the stored elements.
#include <algorithm>
#include <bit>
#include <utility>

#include "base/assert.hpp"
#include "loop/block/block_operator.hpp"
#include "loop/block/element_cursor.hpp"

namespace rankscan::loop {

bool can_use_sparse_blocks(const OperatorView& operation, std::size_t vector_bytes, StepProgram& program,
                           const StepLoopOptions& options) noexcept {
  return program.get_sparse_program() != nullptr && options.is_in_place && operation.is_exact &&
         operation.is_element_wise && operation.identity != nullptr &&
         vector_bytes / operation.element_bytes <= UINT32_MAX;
}

SparseVector::Storage BlockOperator::get_storage(std::byte* block) const noexcept {
  const BlockHeader& header = get_header(block);
  RANKSCAN_ASSERT(is_sparse() && header.form == BlockForm::kSparse);
  return {.elements = get_vector(block),
          .indices = get_indices(block).data(),
          .positions = reinterpret_cast<std::uint32_t*>(block + index_offset_ + index_bytes_),
          .count = header.sparse_count,
          .identity = header.is_state ? nullptr : operation_.identity};
}

[[gnu::hot]] void BlockOperator::fold_sparse_block(StepProgram& program, const StepContext& context,
                                                   const void* parameters, std::byte* block) const {
  SparseVector vector(element_count_, operation_.element_bytes, get_storage(block));
  program.get_sparse_program()->fold_sparse(context, parameters, vector);
  vector.throw_if_failed();
  get_header(block).sparse_count = vector.get_storage().count;
}

[[gnu::hot]] void BlockOperator::apply_sparse_block(StepProgram& program, const StepContext& context,
                                                    const void* parameters, std::byte* state,
                                                    StepOutput& output) const {
  RANKSCAN_ASSERT(get_header(state).is_state);
  SparseVector vector(element_count_, operation_.element_bytes, get_storage(state));
  program.get_sparse_program()->apply_sparse(context, parameters, vector, output);
  vector.throw_if_failed();
}

void BlockOperator::sort_indices(std::span<std::uint32_t> indices) const {
  constexpr std::size_t kWordBits = 64;
  // A comparison sort takes as long for one index as a bitmap does for this many words.
  constexpr std::size_t kWordsPerIndex = 16;
  const std::size_t word_count = (element_count_ + kWordBits - 1) / kWordBits;
  if (word_count > kWordsPerIndex * indices.size()) {
    std::ranges::sort(indices);
    return;
  }
  index_bitmap_.resize(word_count);
  for (const std::uint32_t index : indices) index_bitmap_[index / kWordBits] |= std::uint64_t{1} << index % kWordBits;
  std::size_t position = 0;
  for (std::size_t word = 0; word < word_count; ++word) {
    for (std::uint64_t bits = std::exchange(index_bitmap_[word], 0); bits != 0; bits &= bits - 1) {
      indices[position++] = static_cast<std::uint32_t>(word * kWordBits + std::countr_zero(bits));
    }
  }
  RANKSCAN_ASSERT(position == indices.size());
}

void BlockOperator::sort_elements(std::byte* block) const {
  const std::span<std::uint32_t> indices = get_indices(block);
  if (std::ranges::is_sorted(indices)) return;
  const SparseVector::Storage storage = get_storage(block);
  const std::size_t element_bytes = operation_.element_bytes;
  std::byte* const unsorted = get_scratch_vector();
  std::copy_n(storage.elements, indices.size() * element_bytes, unsorted);
  sort_indices(indices);
  for (std::size_t position = 0; position < indices.size(); ++position) {
    operators::copy_element(unsorted + storage.positions[indices[position]] * element_bytes,
                            storage.elements + position * element_bytes, element_bytes);
  }
}

bool BlockOperator::have_equal_indices(const std::byte* first, const std::byte* second) const noexcept {
  const std::size_t count = get_stored_count(first);
  return count == get_stored_count(second) &&
         (count == element_count_ || std::ranges::equal(get_indices(first), get_indices(second)));
}

void BlockOperator::merge_elements(const std::byte* lower, const std::byte* upper, std::byte* result) const {
  RANKSCAN_ASSERT(!get_header(upper).is_state);
  const BlockHeader& header = get_header(lower);
  if (header.form == BlockForm::kDense) {
    std::copy_n(get_vector(lower), vector_bytes_, get_vector(result));
    advance_sparse_carry(get_vector(result), upper);
    return;
  }
  if (header.sparse_count > 0 && get_header(upper).form == BlockForm::kSparse && have_equal_indices(lower, upper)) {
    get_header(result).form = BlockForm::kSparse;
    get_header(result).sparse_count = header.sparse_count;
    std::ranges::copy(get_indices(lower), get_indices(result).begin());
    std::ranges::copy(get_writers(upper), get_writers(result).begin());
    combiner_.combine_vectors(operation_,
                              {get_vector(lower), get_vector(upper), get_vector(result), header.sparse_count});
    return;
  }
  // An element that a state lacks is unknown, and so is its successor.
  const bool is_state = get_header(lower).is_state;
  ElementReader lower_reader(*this, lower);
  ElementReader upper_reader(*this, upper);
  ElementWriter writer(*this, result);
  pairs_.clear_pairs();
  while (true) {
    const std::size_t lower_index = lower_reader.get_index();
    const std::size_t upper_index = upper_reader.get_index();
    if (lower_index < upper_index) {
      writer.append_element(lower_reader);
    } else if (upper_index < lower_index && is_state) {
      upper_reader.read_element();
    } else if (upper_index < lower_index) {
      writer.append_element(upper_reader);
    } else if (lower_index != ElementReader::kEnd) {
      std::byte* const element = writer.append_index(lower_index, upper_reader.get_writer());
      pairs_.add_pair(lower_reader.read_element(), upper_reader.read_element(), element);
      pairs_.combine_pairs_if_full(operation_);
    } else {
      break;
    }
  }
  pairs_.combine_pairs(operation_);
}

void BlockOperator::restrict_block(const std::byte* source, const std::byte* input, std::byte* result) const noexcept {
  // Only a sparse block has writers, so a dense source becomes sparse even if it keeps all elements.
  const bool keeps_form = get_header(source).form == BlockForm::kSparse || get_header(input).form == BlockForm::kDense;
  if (!is_sparse() || (get_stored_count(input) == element_count_ && keeps_form) || get_stored_count(source) == 0) {
    if (result != source) copy_block(source, result);
    return;
  }
  ElementReader reader(*this, source);
  if (result != source) new (result) BlockHeader(get_header(source));
  ElementWriter writer(*this, result);
  for (const std::uint32_t index : get_indices(input)) {
    if (reader.skip_to(index)) writer.append_element(reader);
  }
}

void BlockOperator::seed_sparse_state(const std::byte* carry, const std::byte* prefix, const std::byte* input,
                                      std::byte* state) const {
  const bool has_carry = prefix != nullptr && get_header(prefix).is_state;
  ElementReader reader = prefix == nullptr ? ElementReader() : ElementReader(*this, prefix);
  ElementWriter writer(*this, state);
  pairs_.clear_pairs();
  for (const std::uint32_t index : get_indices(input)) {
    const bool has_element = reader.skip_to(index);
    if (has_carry) {
      RANKSCAN_ASSERT(has_element);
      writer.append_element(reader);
    } else if (!has_element) {
      operators::copy_element(get_element(carry, index), writer.append_index(index, kNoWriter),
                              operation_.element_bytes);
    } else {
      std::byte* const element = writer.append_index(index, reader.get_writer());
      pairs_.add_pair(get_element(carry, index), reader.read_element(), element);
      pairs_.combine_pairs_if_full(operation_);
    }
  }
  pairs_.combine_pairs(operation_);
}

void BlockOperator::advance_sparse_carry(std::byte* carry, const std::byte* total) const {
  const bool is_state = get_header(total).is_state;
  pairs_.clear_pairs();
  for (ElementReader reader(*this, total); reader.get_index() != ElementReader::kEnd;) {
    std::byte* const element = carry + reader.get_index() * operation_.element_bytes;
    if (is_state) {
      operators::copy_element(reader.read_element(), element, operation_.element_bytes);
    } else {
      pairs_.add_pair(element, reader.read_element(), element);
    }
  }
  pairs_.combine_pairs(operation_);
}

}  // namespace rankscan::loop
