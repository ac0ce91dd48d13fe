// In-order binary tree (Sanders and Träff 2006). With several segments in flight its two phases overlap, which is the
// doubly pipelined algorithm. Alternating its two variants is the two-tree algorithm (Sanders, Speck and Träff 2009):
// an inner node of one variant is a leaf of the other.
//
// Invariant: a node sends the total of its subtree up, and receives the prefix before its subtree from above.
// A segment takes at most 4 applications and 4 received vectors on an endpoint, and 2·depth rounds of 2 ports. With
// radix 2 the two children use separate rounds, so it takes twice the rounds and 1 port.
#include <array>
#include <bit>
#include <tuple>

#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

// The member whose index + 1 + variant has the most trailing zeros, so indices of the other parity are leaves.
int find_subtree_root(Range members, int variant) {
  const auto before = static_cast<unsigned>(members.first + variant);
  const auto last = static_cast<unsigned>(members.end + variant);
  return static_cast<int>(last & ~(std::bit_floor(before ^ last) - 1)) - 1 - variant;
}

class BinaryTreeScan {
 public:
  BinaryTreeScan(EndpointGroup& group, const ScanRequest& request, int variant)
      : group_(group), request_(request), variant_(variant), subtree_{0, group.get_size()} {
    const int index = group.get_index();
    for (int node = find_subtree_root(subtree_, variant); node != index; node = find_subtree_root(subtree_, variant)) {
      parent_ = node;
      subtree_ = index < node ? Range{subtree_.first, node} : Range{node + 1, subtree_.end};
    }
    children_ = {Range{subtree_.first, index}, Range{index + 1, subtree_.end}};
  }

  ScanResult emit() {
    std::array<Partial, 2> child_totals;
    for (const int side : {0, 1}) {
      if (const Range child = children_.at(side); !child.is_empty()) {
        const int node = find_subtree_root(child, variant_);
        select_round(get_height(group_.get_index()) - 1, side);
        child_totals.at(side) = group_.fetch(node, is_needed(child) ? group_.get_ranks(child) : Range{});
      }
    }
    PartialAlgebra& algebra = group_.get_algebra();
    const Partial through_self = algebra.combine(child_totals[0], request_.input);
    ScanResult result{.total = algebra.combine(through_self, child_totals[1])};
    const Partial before_subtree = parent_ < 0 ? Partial{} : exchange_with_parent(result.total);
    if (request_.needs_prefix) {
      result.inclusive = algebra.combine(before_subtree, through_self);
    }
    for (const int side : {0, 1}) {
      if (const Range child = children_.at(side); !child.is_empty()) {
        select_round(2 * get_tree_height() - get_height(group_.get_index()), side);
        group_.send(find_subtree_root(child, variant_),
                    {side == 0 ? before_subtree : result.inclusive, receives_total(child) ? result.total : Partial{}});
      }
    }
    select_round(2 * get_tree_height() - 1, 1);
    result.prefix = algebra.combine(before_subtree, child_totals[0]);
    return result;
  }

 private:
  [[nodiscard]] int get_height(int node) const { return std::countr_zero(static_cast<unsigned>(node + 1 + variant_)); }
  [[nodiscard]] int get_tree_height() const { return get_height(find_subtree_root({0, group_.get_size()}, variant_)); }
  // No prefix contains the last endpoint.
  [[nodiscard]] bool is_needed(Range members) const { return request_.needs_total || members.end < group_.get_size(); }
  [[nodiscard]] bool receives_total(Range members) const {
    return request_.needs_total && (request_.root < 0 || members.contains(request_.root));
  }

  void select_round(int level, int side) {
    const int offset = request_.radix == 2 ? 2 * level + side : level;
    group_.advance_rounds(first_round_ + offset - group_.get_round());
  }

  // Replaces the subtree's `total` by that of the group, and returns the prefix before the subtree.
  Partial exchange_with_parent(Partial& total) {
    const int side = group_.get_index() < parent_ ? 0 : 1;
    select_round(get_height(parent_) - 1, side);
    group_.send(parent_, {is_needed(subtree_) ? total : Partial{}});
    select_round(2 * get_tree_height() - get_height(parent_), side);
    Partial prefix;
    std::tie(prefix, total) =
        group_.receive(parent_, request_.needs_prefix ? group_.get_ranks({0, subtree_.first}) : Range{},
                       receives_total(subtree_) ? group_.get_all_ranks() : Range{});
    return prefix;
  }

  EndpointGroup& group_;
  const ScanRequest& request_;
  int variant_;
  int first_round_ = group_.get_round() + 1;
  int parent_ = -1;
  Range subtree_;
  std::array<Range, 2> children_;
};

}  // namespace

ScanResult emit_binary_tree(EndpointGroup& group, const ScanRequest& request, int variant) {
  return BinaryTreeScan(group, request, variant).emit();
}

}  // namespace rankscan::plan
