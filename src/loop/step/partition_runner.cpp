#include "loop/step/partition_runner.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <exception>
#include <stdexcept>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"

namespace rankscan::loop {
namespace {

// The indices of the scratch vectors. A chain keeps its latest two inputs and three products.
constexpr std::size_t kFirstInputVector = 0;
constexpr std::size_t kInputVectorCount = 2;
constexpr std::size_t kStateVector = kFirstInputVector + kInputVectorCount;
constexpr std::size_t kPreviousPrefixVector = kStateVector + 1;
constexpr std::size_t kPreviousStateVector = kPreviousPrefixVector + 1;
constexpr std::size_t kSuccessorVector = kPreviousStateVector + 1;
constexpr std::size_t kFirstProductVector = kSuccessorVector + 1;
constexpr std::size_t kChainVectorCount = 3;
// For each unit of the memory scale. A rank with one partition has as much for its inputs and states in flight.
constexpr std::size_t kNodeCacheBytes = std::size_t{1} << 20U;

// Call it in a catch block. Unlike the program's exceptions, the reader's keep their codes.
Status convert_input_exception() try { throw; } catch (const Error& error) {
  return convert_current_exception(error.status().code());
} catch (...) {
  return convert_current_exception(StatusCode::kInvalidArgument);
}

// Passes apply_range's selection to the runner too.
class TrackedOutput final : public RangeOutput {
 public:
  TrackedOutput(RangeOutput& output, std::uint32_t& index, std::uint32_t range_length) noexcept
      : output_(output), index_(index), range_length_(range_length) {}

  [[nodiscard]] bool is_stored() const override { return output_.is_stored(); }
  void append_bytes(std::span<const std::byte> bytes) override { output_.append_bytes(bytes); }
  void add_to_digest(std::uint64_t value) noexcept override { output_.add_to_digest(value); }
  void append_input(std::span<const std::byte> input) override { output_.append_input(input); }
  [[nodiscard]] PartitionGroup get_group() const override { return output_.get_group(); }
  void select_partition(std::size_t index) override {
    if (index >= range_length_) {
      throw std::out_of_range(fmt::format("index {} is out of range for {} partitions", index, range_length_));
    }
    index_ = static_cast<std::uint32_t>(index);
    output_.select_partition(index);
  }

 private:
  RangeOutput& output_;
  std::uint32_t& index_;
  std::uint32_t range_length_;
};

}  // namespace

PartitionMap make_partition_map(const StepLoopOptions& options, int rank_count) {
  const auto count = static_cast<std::uint32_t>(rank_count);
  return {options.partition_count == 0 ? count : static_cast<std::uint32_t>(options.partition_count), count};
}

PartitionRunner::PartitionRunner(StepProgram& program, const BlockOperator& operation, const StepLoopOptions& options,
                                 int rank, int rank_count, std::chrono::nanoseconds timeout)
    : program_(program),
      operation_(operation),
      naming_{.map = make_partition_map(options, rank_count),
              .names_partitions = options.partition_count != 0,
              .has_step_function = program.get_traits().has_step_function},
      rank_(rank),
      first_partition_(naming_.map.get_first_partition(rank)),
      range_length_(naming_.map.count_partitions(rank)),
      is_program_in_place_(options.is_in_place && operation.get_vector_operator().is_exact),
      has_range_functions_(is_program_in_place_ && range_length_ > 0 && program.get_traits().has_range_functions) {
  if (naming_.has_step_function && !is_program_in_place_) find_distant_element_ = options.find_distant_element;
  if (options.input && range_length_ > 0) input_.emplace(*options.input, range_length_, timeout);
  if (operation.has_tree_nodes()) {
    method_ = Method::kTree;
    const std::size_t entry_bytes = std::max(range_length_, 1U) * operation.get_node_bytes();
    node_cache_ = {entry_bytes, operation.get_view().element_alignment,
                   kNodeCacheBytes * get_map().get_memory_scale() / entry_bytes};
  } else if (!naming_.map.has_one_partition_per_rank() && !is_program_in_place_) {
    method_ = Method::kChain;
  }
}

[[gnu::hot]] StepContext PartitionRunner::make_context(std::uint64_t step, std::uint32_t index, StepPhase phase) {
  index_ = index;
  phase_ = StepPhase::kInput;
  StepContext context{.step = step, .partition = first_partition_ + index, .is_prediction = phase != StepPhase::kApply};
  if (input_) context.input = input_->read_cell(step, context.partition);
  phase_ = phase;
  return context;
}

std::span<const StepContext> PartitionRunner::list_contexts(std::uint64_t step, StepPhase phase) {
  contexts_.clear();
  cells_.clear();
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    const StepContext& context = contexts_.emplace_back(make_context(step, index, phase));
    cells_.insert(cells_.end(), context.input.begin(), context.input.end());
  }
  const std::byte* cell = cells_.data();
  for (StepContext& context : contexts_) {
    context.input = {cell, context.input.size()};
    cell += context.input.size();
  }
  index_ = 0;
  return contexts_;
}

[[gnu::hot]] void PartitionRunner::fold_step(std::uint64_t step, const void* parameters, std::byte* block,
                                             const WorkBudget* budget) {
  if (input_) input_->begin_step(budget);
  if (method_ == Method::kChain) return fold_chain(step, parameters, block);
  if (method_ == Method::kTree) return fold_tree(step, parameters, block);
  if (!uses_range_functions(block)) return fold_directly(step, parameters, block, StepPhase::kFold);
  program_.fold_range(list_contexts(step, StepPhase::kFold), parameters,
                      {operation_.get_vector(block), operation_.get_vector_bytes()});
}

[[gnu::hot]] void PartitionRunner::fold_directly(std::uint64_t step, const void* parameters, std::byte* block,
                                                 StepPhase phase) {
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    operation_.fold_block(program_, make_context(step, index, phase), parameters, block);
  }
}

[[gnu::hot]] void PartitionRunner::apply_step(std::uint64_t step, const void* parameters, std::byte* state,
                                              RangeOutput& output) {
  if (input_) {
    input_->release_steps_before(step);
    input_->begin_step();
  }
  if (method_ == Method::kChain) return apply_chain(step, parameters, state, &output);
  if (method_ == Method::kTree) return apply_tree(step, parameters, state, output);
  if (uses_range_functions(state)) return apply_range(step, parameters, state, output);
  if (find_distant_element_) {
    return apply_rounding_step(step, parameters, 0, fold_input(step, parameters, 0), operation_.get_vector(state),
                               output);
  }
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    output.select_partition(index);
    operation_.apply_block(program_, make_context(step, index, StepPhase::kApply), parameters, state, output);
  }
}

void PartitionRunner::apply_range(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput& output) {
  const std::span<const StepContext> contexts = list_contexts(step, StepPhase::kApply);
  TrackedOutput tracked_output(output, index_, range_length_);
  tracked_output.select_partition(0);
  program_.apply_range(contexts, parameters, {operation_.get_vector(state), operation_.get_vector_bytes()},
                       tracked_output);
}

void PartitionRunner::advance_state(std::uint64_t step, const void* parameters, std::byte* state) {
  RANKSCAN_ASSERT(is_in_place() && method_ != Method::kTree);
  if (input_) input_->begin_step();
  if (method_ == Method::kChain) return apply_chain(step, parameters, state, nullptr);
  fold_directly(step, parameters, state, StepPhase::kInPlaceFold);
}

StepFailure PartitionRunner::describe_current_exception(std::uint64_t step) const {
  const StatusCode code =
      phase_ == StepPhase::kRankVerification ? StatusCode::kInvalidArgument : StatusCode::kOperatorFailed;
  const Status cause = phase_ == StepPhase::kInput ? convert_input_exception() : convert_current_exception(code);
  return make_step_failure(step, phase_, rank_, cause, index_);
}

std::byte* PartitionRunner::get_scratch_vector(std::size_t index) {
  while (scratch_vectors_.size() <= index) scratch_vectors_.push_back(operation_.allocate_vector());
  return scratch_vectors_[index].get();
}

// The result is valid until the call for index + kInputVectorCount.
const std::byte* PartitionRunner::fold_input(std::uint64_t step, const void* parameters, std::uint32_t index) {
  std::byte* const input = get_scratch_vector(kFirstInputVector + index % kInputVectorCount);
  operation_.fill_with_identity(input);
  program_.fold(make_context(step, index, StepPhase::kFold), parameters, {input, operation_.get_vector_bytes()});
  return input;
}

void PartitionRunner::apply_partition(std::uint64_t step, const void* parameters, std::uint32_t index, std::byte* state,
                                      RangeOutput& output) {
  output.select_partition(index);
  program_.apply(make_context(step, index, StepPhase::kApply), parameters, {state, operation_.get_vector_bytes()},
                 output);
}

// Only `input` reaches the later partitions, so any other change that `step` makes of `state` would be lost. The check
// uses one partition's vectors alone, so its outcome does not depend on the layout.
void PartitionRunner::apply_rounding_step(std::uint64_t step, const void* parameters, std::uint32_t index,
                                          const std::byte* input, std::byte* state, RangeOutput& output) {
  const std::size_t byte_count = operation_.get_vector_bytes();
  std::byte* const successor = get_scratch_vector(kSuccessorVector);
  // An exception of `step` precedes that of the operator, which computes the same value.
  std::exception_ptr operator_error;
  try {
    operation_.combine_vectors(state, input, successor);
  } catch (...) {
    operator_error = std::current_exception();
  }
  apply_partition(step, parameters, index, state, output);
  phase_ = StepPhase::kInPlaceFold;
  if (operator_error) std::rethrow_exception(operator_error);
  phase_ = StepPhase::kRankVerification;
  if (std::equal(state, state + byte_count, successor)) return;
  if (const std::optional<std::size_t> element = find_distant_element_({successor, byte_count}, {state, byte_count})) {
    throw std::invalid_argument(
        fmt::format("element {}: are_close is false for what step makes of the state, and state * (what it makes of "
                    "the identity), where * is operator \"{}\"; a decision that depends on the state belongs in "
                    "get_parameters",
                    *element, operation_.get_vector_operator().name));
  }
}

// Returns product·input. `link_index` counts the chain's earlier calls, whose inputs came from fold_input in order.
const std::byte* PartitionRunner::extend_chain(const std::byte* product, const std::byte* input,
                                               std::uint32_t link_index) {
  const auto get_product = [&](std::uint32_t index) {
    return get_scratch_vector(kFirstProductVector + index % kChainVectorCount);
  };
  std::byte* const result = get_product(link_index);
  if (link_index < 2) {
    operation_.advance_state(product, input, result);
  } else {
    const std::byte* const first_input = get_scratch_vector(kFirstInputVector);
    operation_.advance_state(product, input, result, get_product(link_index - 2),
                             input == first_input ? get_scratch_vector(kFirstInputVector + 1) : first_input);
  }
  return result;
}

// An exception of any `fold` precedes the operator's, so the folds continue after the latter.
void PartitionRunner::fold_chain(std::uint64_t step, const void* parameters, std::byte* block) {
  BlockHeader& header = get_header(block);
  std::byte* const vector = operation_.get_vector(block);
  const std::byte* product = vector;
  for (std::uint32_t index = 0, link_index = 0; index < range_length_; ++index) {
    const std::byte* const input = fold_input(step, parameters, index);
    if (!header.has_inputs) {
      std::copy_n(input, operation_.get_vector_bytes(), vector);  // The identity need not be neutral.
      header.has_inputs = true;
    } else if (!header.has_operator_failed) {
      header.has_operator_failed = !try_speculatively([&] { product = extend_chain(product, input, link_index++); });
    }
  }
  if (product != vector) std::copy_n(product, operation_.get_vector_bytes(), vector);
}

// A null `output` omits `apply`.
void PartitionRunner::apply_chain(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput* output) {
  std::byte* const vector = operation_.get_vector(state);
  const std::byte* product = vector;
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    const std::byte* const input = fold_input(step, parameters, index);
    if (output != nullptr) {
      std::byte* const copy = get_scratch_vector(kStateVector);
      std::copy_n(product, operation_.get_vector_bytes(), copy);
      apply_partition(step, parameters, index, copy, *output);
    }
    index_ = index + 1;
    phase_ = first_partition_ + index_ == get_map().partition_count ? StepPhase::kCarry : StepPhase::kPrefix;
    product = extend_chain(product, input, index);
  }
  if (product != vector) std::copy_n(product, operation_.get_vector_bytes(), vector);
}

void PartitionRunner::fold_tree(std::uint64_t step, const void* parameters, std::byte* block) {
  BlockHeader& header = get_header(block);
  std::byte* const cached_nodes = node_cache_.begin_fold(step);
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    const std::byte* const input = fold_input(step, parameters, index);
    if (header.has_operator_failed) continue;
    try {
      operation_.append_node(block, input, first_partition_ + index, 1);
    } catch (...) {
      header.has_operator_failed = true;
      operation_.record_current_exception(step);
    }
    if (cached_nodes == nullptr || header.has_operator_failed) continue;
    std::copy_n(operation_.get_node(block, header.sparse_count - 1), operation_.get_vector_bytes(),
                cached_nodes + index * operation_.get_node_bytes());
  }
  if (cached_nodes != nullptr && !header.has_operator_failed) node_cache_.end_fold(step, get_node_range(block).begin);
}

// A partition's prefix is the product, from left to right, of the nodes before it. Appending a node changes only the
// last of those, so the earlier products remain valid.
void PartitionRunner::apply_tree(std::uint64_t step, const void* parameters, std::byte* state, RangeOutput& output) {
  const std::byte* const carry = operation_.get_vector(state);
  const auto get_product = [&](std::size_t node_count) -> const std::byte* {
    return node_count == 1 ? operation_.get_node(state, 0) : get_scratch_vector(kFirstProductVector + node_count - 2);
  };
  const std::size_t vector_bytes = operation_.get_vector_bytes();
  const NodeCache::Entry* const cached = node_cache_.find_entry(step);
  std::byte* const previous_prefix = get_scratch_vector(kPreviousPrefixVector);
  std::byte* const previous_state = get_scratch_vector(kPreviousStateVector);
  bool has_previous_state = false;
  std::size_t known_count = 1;  // The products of up to this many nodes are valid.
  for (std::uint32_t index = 0; index < range_length_; ++index) {
    const std::uint32_t partition = first_partition_ + index;
    const auto node_count = static_cast<std::size_t>(std::popcount(partition));
    index_ = index;
    phase_ = StepPhase::kPrefix;
    if (index > 0) known_count = std::max<std::size_t>(node_count, 2) - 1;
    for (; known_count < node_count; ++known_count) {
      operation_.combine_vectors(get_product(known_count), operation_.get_node(state, known_count),
                                 get_scratch_vector(kFirstProductVector + known_count - 1));
    }
    std::byte* const vector = get_scratch_vector(kStateVector);
    if (partition == 0) {
      std::copy_n(carry, vector_bytes, vector);
    } else {
      operation_.combine_vectors(carry, get_product(node_count), vector, has_previous_state ? previous_prefix : nullptr,
                                 has_previous_state ? previous_state : nullptr);
      std::copy_n(get_product(node_count), vector_bytes, previous_prefix);
      std::copy_n(vector, vector_bytes, previous_state);
      has_previous_state = true;
    }
    const std::byte* input = nullptr;
    if (find_distant_element_) {
      input = fold_input(step, parameters, index);
      apply_rounding_step(step, parameters, index, input, vector, output);
    } else {
      apply_partition(step, parameters, index, vector, output);
      if (cached == nullptr) input = fold_input(step, parameters, index);
    }
    const std::uint32_t width = cached != nullptr ? NodeRange{cached->range_begin, partition + 1}.get_last_width() : 1;
    const std::byte* const node = cached != nullptr ? cached->nodes.get() + index * operation_.get_node_bytes() : input;
    phase_ = StepPhase::kScan;
    operation_.append_node(state, node, partition + 1 - width, width);
  }
  node_cache_.release_steps_before(step + 1);
}

}  // namespace rankscan::loop
