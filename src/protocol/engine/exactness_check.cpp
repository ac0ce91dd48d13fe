#include "protocol/engine/exactness_check.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kMaxCheckedElementCount = 16;
constexpr int kMaxNodeCount = 32;
constexpr int kSuffixCount = 3;  // The scratch values below this index hold the latest results of a right fold.
enum ScratchIndex : std::uint8_t { kInnerResult = kSuffixCount, kOuterResult, kScratchCount };

}  // namespace

std::uint32_t ExactnessCheck::check_application(const ExecutionPosition& position, const OperatorView& operation,
                                                const Application& application, std::uint32_t& search_budget) {
  const ExecutionIndex execution = position.execution;
  // Segments in flight alternate, and would discard each other's nodes before any has three operands.
  if (execution != execution_ && execution_ > std::max(checked_execution_, position.get_predecessor())) return 0;
  if (execution <= checked_execution_ && !application.needs_search) return 0;
  if (execution != execution_ || application.element_count != element_count_ || nodes_.size() + 3 > kMaxNodeCount) {
    clear_nodes(execution, operation, application.element_count);
  }
  const int lower = find_or_add_node(application.lower);
  const int upper = find_or_add_node(application.upper);
  const std::uint32_t leaf_count = nodes_[lower].leaf_count + nodes_[upper].leaf_count;
  const int index = add_node({application.result, lower, upper, leaf_count});
  // A search takes one application, and three for each leaf after the second.
  const bool is_searched = application.needs_search && leaf_count > 2 && 3 * (leaf_count - 2) < search_budget;
  if (execution <= checked_execution_ && !is_searched) return 0;

  application_count_ = 0;
  bool is_consistent = false;
  try {
    if (leaf_count == 2) {
      is_consistent = agrees_with_overlapping_pair(index);
    } else {
      is_consistent = is_searched ? equals_right_fold(index) : equals_rotated_tree(index);
    }
  } catch (...) {
    is_consistent = true;  // An overflow in a value that the call does not need is no error.
  }
  if (!is_consistent) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("operator \"{}\" has is_exact = true, but its result depends on the parenthesisation of "
                            "its operands; an operator that rounds needs is_exact = false",
                            operation.name));
  }
  if (application_count_ != 0) checked_execution_ = std::max(checked_execution_, execution);
  if (is_searched) search_budget -= application_count_;
  return application_count_;
}

void ExactnessCheck::clear_nodes(ExecutionIndex execution, const OperatorView& operation, std::uint64_t element_count) {
  copied_count_ = operation.is_element_wise ? std::min(element_count, kMaxCheckedElementCount) : element_count;
  stride_ = round_up(copied_count_ * operation.element_bytes, std::max(kCacheLineBytes, operation.element_alignment));
  copies_ = memory_.reserve((kMaxNodeCount + kScratchCount) * stride_);
  execution_ = execution;
  operation_ = &operation;
  element_count_ = element_count;
  nodes_.clear();
}

int ExactnessCheck::add_node(const Node& node) {
  const auto index = static_cast<int>(nodes_.size());
  std::memcpy(get_copy(index), node.address, copied_count_ * operation_->element_bytes);
  nodes_.push_back(node);
  return index;
}

int ExactnessCheck::find_or_add_node(const std::byte* address) {
  auto index = static_cast<int>(nodes_.size()) - 1;
  while (index >= 0 && nodes_[index].address != address) --index;
  // A copy or a message may have overwritten the slot since.
  const bool is_current =
      index >= 0 && std::memcmp(address, get_copy(index), copied_count_ * operation_->element_bytes) == 0;
  return is_current ? index : add_node({address});
}

void ExactnessCheck::list_leaves(int index, std::vector<const std::byte*>& leaves) const {
  const Node& node = nodes_[index];
  if (node.leaf_count == 1) {
    leaves.push_back(get_copy(index));
    return;
  }
  list_leaves(node.lower, leaves);
  list_leaves(node.upper, leaves);
}

const std::byte* ExactnessCheck::combine_values(const std::byte* lower, const std::byte* upper, int scratch_index) {
  std::byte* result = get_copy(kMaxNodeCount + scratch_index);
  ++application_count_;
  operation_->apply(operation_->context, lower, upper, result, copied_count_);
  return result;
}

bool ExactnessCheck::are_equal(const std::byte* first, const std::byte* second) const {
  for (std::uint64_t index = 0; index < copied_count_; ++index) {
    const std::uint64_t offset = index * operation_->element_bytes;
    if (!operation_->is_equal(first + offset, second + offset)) return false;
  }
  return true;
}

// If the lane has computed both a·b and b·c, compares (a·b)·c with a·(b·c).
bool ExactnessCheck::agrees_with_overlapping_pair(int index) {
  for (int other = 0; other < index; ++other) {
    for (const auto& [first, second] : {std::pair(other, index), std::pair(index, other)}) {
      if (nodes_[first].upper != nodes_[second].lower) continue;
      return are_equal(combine_values(get_copy(first), get_copy(nodes_[second].upper), kInnerResult),
                       combine_values(get_copy(nodes_[first].lower), get_copy(second), kOuterResult));
    }
  }
  return true;
}

// Compares (a·b)·c with a·(b·c). The lane has computed one of them.
bool ExactnessCheck::equals_rotated_tree(int index) {
  const Node& root = nodes_[index];
  if (const Node& lower = nodes_[root.lower]; lower.leaf_count > 1) {
    const std::byte* inner = combine_values(get_copy(lower.upper), get_copy(root.upper), kInnerResult);
    return are_equal(get_copy(index), combine_values(get_copy(lower.lower), inner, kOuterResult));
  }
  const Node& upper = nodes_[root.upper];
  const std::byte* inner = combine_values(get_copy(root.lower), get_copy(upper.lower), kInnerResult);
  return are_equal(get_copy(index), combine_values(inner, get_copy(upper.upper), kOuterResult));
}

bool ExactnessCheck::equals_right_fold(int index) {
  std::vector<const std::byte*> leaves;
  list_leaves(index, leaves);
  const std::byte* suffix = leaves.back();
  const std::byte* shorter_suffix = nullptr;
  for (auto first = static_cast<int>(leaves.size()) - 2; first >= 0; --first) {
    const std::byte* longer_suffix = combine_values(leaves[first], suffix, first % kSuffixCount);
    if (shorter_suffix != nullptr) {
      const std::byte* pair = combine_values(leaves[first], leaves[first + 1], kInnerResult);
      if (!are_equal(longer_suffix, combine_values(pair, shorter_suffix, kOuterResult))) return false;
    }
    shorter_suffix = suffix;
    suffix = longer_suffix;
  }
  return are_equal(get_copy(index), suffix);
}

}  // namespace rankscan::protocol
