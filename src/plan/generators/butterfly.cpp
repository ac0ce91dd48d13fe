// Mixed-radix butterfly, for any member count.
//
// Invariant: after a level, a member has the total of its block and its own prefix within it. All members of a block
// fold the same part totals from left to right, so all totals share one parenthesisation.
// With radix k: ceil(log_k n) steps of at most k applications; k - 1 ports, or up to 2(k - 1) if parts are unequal.
#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

// The member of `source` that serves the member at `offset` in `reader_part`. A part is at most one member larger than
// `source`; the extra members of different parts use different sources.
int find_source(Range source, int reader_part, int offset) {
  return source.first + (offset < source.get_size() ? offset : reader_part % source.get_size());
}

// Starts at the next part, so that the members do not all send to the same one first.
std::vector<int> list_readers(const Block& block, int member, bool includes_lower_parts) {
  const Range own = block.get_part(block.own_part);
  std::vector<int> readers;
  for (int distance = 1; distance < block.part_count; ++distance) {
    const int part = (block.own_part + distance) % block.part_count;
    if (part < block.own_part && !includes_lower_parts) {
      break;
    }
    const Range members = block.get_part(part);
    if (member - own.first < members.get_size()) {
      readers.push_back(members.first + member - own.first);
    }
    if (members.get_size() > own.get_size() && find_source(own, part, own.get_size()) == member) {
      readers.push_back(members.end - 1);
    }
  }
  return readers;
}

}  // namespace

ScanResult emit_butterfly(Group& group, const ScanRequest& request) {
  PartialAlgebra& algebra = group.get_algebra();
  ScanResult result{.total = request.input};
  for (const Block& block : list_enclosing_blocks(group.get_size(), request.radix, group.get_index())) {
    // No prefix contains the last member, so without a total the last block is never folded.
    const auto is_needed = [&](Range members) { return request.needs_total || members.end < group.get_size(); };
    const bool needs_upper_parts = is_needed(block.members) || request.must_synchronize;
    const Range own = block.get_part(block.own_part);
    const Partial own_total = is_needed(own) ? result.total : Partial{};
    group.publish(own_total, list_readers(block, group.get_index(), needs_upper_parts));

    Partial lower_parts;
    result.total = {};
    for (int part = 0; part < (needs_upper_parts ? block.part_count : block.own_part + 1); ++part) {
      if (part == block.own_part) {
        lower_parts = result.total;
        result.total = algebra.combine(result.total, own_total);
        continue;
      }
      const Range members = block.get_part(part);
      const int source = find_source(members, block.own_part, group.get_index() - own.first);
      const Partial part_total = group.fetch(source, is_needed(members) ? group.get_ranks(members) : Range{});
      result.total = algebra.combine(result.total, part_total);
    }
    result.prefix = algebra.combine(lower_parts, result.prefix);
  }
  return result;
}

}  // namespace rankscan::plan
