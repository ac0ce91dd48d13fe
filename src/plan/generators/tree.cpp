// Radix-k tree: gather, an all-to-all exchange among the leaders of the top parts, scatter. It has few messages.
//
// Invariant: after a gather level, a block's leader has the block's total; after a scatter level, a part's leader has
// the prefix before the part. The leader of a range is the root if the range contains it, else its first endpoint.
// With R = ceil(log_k h): 2R - 1 rounds of k - 1 ports. A reduce that need not synchronize only gathers, in R rounds.
#include <tuple>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

class TreeScan {
 public:
  TreeScan(EndpointGroup& group, const ScanRequest& request)
      : group_(group),
        request_(request),
        blocks_(list_enclosing_blocks(group.get_size(), request.radix, group.get_index())),
        lower_parts_(blocks_.size()),
        total_(request.input) {}

  [[nodiscard]] int get_level_count() const { return static_cast<int>(blocks_.size()); }

  void emit_gather(int level) {
    const Block& block = blocks_[level];
    group_.advance_rounds(1);
    if (is_leader(block.members)) {
      fold_parts(level);
    } else if (is_leader(block.get_part(block.own_part))) {
      group_.send(find_leader(block.members), {get_part_total(block)});
    }
  }

  void emit_exchange(int level) {
    const Block& block = blocks_[level];
    group_.advance_rounds(1);
    if (!is_leader(block.get_part(block.own_part))) {
      return;
    }
    for (int distance = 1; distance < block.part_count; ++distance) {
      group_.send(find_leader(block.get_part((block.own_part + distance) % block.part_count)), {get_part_total(block)});
    }
    fold_parts(level);
    prefix_ = lower_parts_[level][block.own_part];
  }

  void emit_scatter(int level) {
    const Block& block = blocks_[level];
    const Range own = block.get_part(block.own_part);
    const bool sends_total = request_.needs_total && request_.root < 0;
    group_.advance_rounds(1);
    if (is_leader(block.members)) {
      for (int part = 0; part < block.part_count; ++part) {
        if (part != block.own_part) {
          group_.send(find_leader(block.get_part(part)),
                      {extend_prefix(level, part), sends_total ? total_ : Partial{}});
        }
      }
      prefix_ = extend_prefix(level, block.own_part);
    } else if (is_leader(own)) {
      std::tie(prefix_, total_) =
          group_.receive(find_leader(block.members), request_.needs_prefix ? group_.get_ranks({0, own.first}) : Range{},
                         sends_total ? group_.get_all_ranks() : Range{});
    }
  }

  void set_broadcast_root(int root) { leader_ = root; }
  [[nodiscard]] ScanResult get_result() const { return {.prefix = prefix_, .total = total_}; }

 private:
  [[nodiscard]] int find_leader(Range members) const { return members.contains(leader_) ? leader_ : members.first; }
  [[nodiscard]] bool is_leader(Range members) const { return find_leader(members) == group_.get_index(); }
  // No prefix contains the last endpoint.
  [[nodiscard]] bool is_needed(Range members) const { return request_.needs_total || members.end < group_.get_size(); }
  [[nodiscard]] Partial get_part_total(const Block& block) const {
    return is_needed(block.get_part(block.own_part)) ? total_ : Partial{};
  }

  Partial extend_prefix(int level, int part) {
    return request_.needs_prefix ? group_.get_algebra().combine(prefix_, lower_parts_[level][part]) : Partial{};
  }

  void fold_parts(int level) {
    const Block& block = blocks_[level];
    Partial folded;
    for (int part = 0; part < block.part_count; ++part) {
      const Range members = block.get_part(part);
      const Range ranks = is_needed(members) ? group_.get_ranks(members) : Range{};
      lower_parts_[level].push_back(folded);
      folded = group_.get_algebra().combine(
          folded, part == block.own_part ? get_part_total(block) : group_.fetch(find_leader(members), ranks));
    }
    total_ = folded;
  }

  EndpointGroup& group_;
  const ScanRequest& request_;
  int leader_ = request_.root;
  std::vector<Block> blocks_;
  std::vector<std::vector<Partial>> lower_parts_;  // By level and part: the fold of the parts before it.
  Partial prefix_;
  Partial total_;
};

}  // namespace

ScanResult emit_tree(EndpointGroup& group, const ScanRequest& request) {
  TreeScan tree(group, request);
  const int top_level = tree.get_level_count() - 1;
  for (int level = 0; level < top_level; ++level) {
    tree.emit_gather(level);
  }
  if (request.root >= 0 && !request.must_synchronize) {
    tree.emit_gather(top_level);
    return tree.get_result();
  }
  tree.emit_exchange(top_level);
  for (int level = top_level - 1; level >= 0; --level) {
    tree.emit_scatter(level);
  }
  return tree.get_result();
}

Partial emit_tree_broadcast(EndpointGroup& group, Partial total, int root, int radix) {
  const ScanRequest request{.input = total, .needs_total = true, .radix = radix};
  TreeScan tree(group, request);
  tree.set_broadcast_root(root);
  for (int level = tree.get_level_count() - 1; level >= 0; --level) {
    tree.emit_scatter(level);
  }
  return tree.get_result().total;
}

}  // namespace rankscan::plan
