// Tests an operator's `is_exact` on the operands that a lane combines anyway.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/engine/commit_rule.hpp"
#include "protocol/engine/pending_call.hpp"

namespace rankscan::protocol {

// Records how the lane has parenthesised each result of an execution, computes other parenthesisations of its first
// elements, and compares them. It combines only adjacent rank ranges, as another plan could have, so a correct operator
// passes.
//
// Each execution compares one triple of operands. Most triples of an operator that rounds agree, so a result can also
// be searched: it is compared with the right fold of all its operands, and so is each triple of that fold.
class ExactnessCheck {
 public:
  // The applications that a lane may spend on the searches of one shape.
  static constexpr std::uint32_t kSearchBudget = 64;

  struct Application {
    const std::byte* lower = nullptr;
    const std::byte* upper = nullptr;
    const std::byte* result = nullptr;
    std::uint64_t element_count = 0;
    bool needs_search = false;
  };

  // Requires operation.is_equal. Returns the number of applications that it made, and subtracts those of a search from
  // `search_budget`. Throws Error(kInvalidArgument).
  std::uint32_t check_application(const ExecutionPosition& position, const OperatorView& operation,
                                  const Application& application, std::uint32_t& search_budget);

 private:
  static constexpr int kNoNode = -1;

  // A value of the execution. Its first elements are at get_copy() of its index. A leaf has no operands.
  struct Node {
    const std::byte* address = nullptr;
    int lower = kNoNode;
    int upper = kNoNode;
    std::uint32_t leaf_count = 1;
  };

  void clear_nodes(ExecutionIndex execution, const OperatorView& operation, std::uint64_t element_count);
  [[nodiscard]] std::byte* get_copy(int index) const { return copies_ + index * stride_; }
  int add_node(const Node& node);
  int find_or_add_node(const std::byte* address);
  void list_leaves(int index, std::vector<const std::byte*>& leaves) const;

  const std::byte* combine_values(const std::byte* lower, const std::byte* upper, int scratch_index);
  [[nodiscard]] bool are_equal(const std::byte* first, const std::byte* second) const;
  // These propagate the operator's exceptions. The last two require at least three leaves.
  bool agrees_with_overlapping_pair(int index);
  bool equals_rotated_tree(int index);
  bool equals_right_fold(int index);

  ExecutionIndex execution_ = 0;
  ExecutionIndex checked_execution_ = 0;
  const OperatorView* operation_ = nullptr;
  std::uint64_t element_count_ = 0;  // Of the applications in nodes_.
  std::uint64_t copied_count_ = 0;
  std::uint64_t stride_ = 0;
  std::uint32_t application_count_ = 0;
  std::vector<Node> nodes_;
  StagingBuffer memory_;
  std::byte* copies_ = nullptr;
};

}  // namespace rankscan::protocol
