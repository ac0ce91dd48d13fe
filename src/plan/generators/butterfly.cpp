// Mixed-radix butterfly, for any member count.
//
// Invariant: after a level, a member has the total of each run of its block, and its prefixes within them. All members
// of a block fold the same part totals from left to right, so all totals share one parenthesisation. With radix k:
// ceil(log_k n) stages of at most k applications; k - 1 ports, or up to 2(k - 1) if parts are unequal.
#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

// The member of `source` that serves the member at `offset` in `reader_part`. A part is at most one member larger than
// `source`; the extra members of different parts use different sources.
int find_source(Range source, int reader_part, int offset) {
  return source.first + (offset < source.get_size() ? offset : reader_part % source.get_size());
}

std::vector<int> list_readers(const Block& block, int member, bool includes_lower_parts) {
  const Range own = block.get_part(block.own_part);
  std::vector<int> readers;
  for (const int part : block.list_other_parts()) {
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
  RunFolder folder(group.get_algebra(), group.get_all_ranks().first);
  Runs runs = folder.fold_runs(request.list_inputs(), PrefixDemand::kAll);
  // The ranks of a gateway's attached endpoints can follow those of any other member.
  const bool needs_all_parts =
      request.needs_total || request.must_synchronize || group.get_algebra().get_plan().uses_gateways;
  for (const Block& block : list_enclosing_blocks(group.get_size(), request.radix, group.get_index())) {
    // No prefix contains the last member, so without a total the last block is never folded.
    const bool needs_upper_parts = needs_all_parts || block.members.end < group.get_size();
    group.publish_runs(select_needed_runs(group, request, runs),
                       list_readers(block, group.get_index(), needs_upper_parts));
    const int offset = group.get_index() - block.get_part(block.own_part).first;
    for (int part = 0; part < (needs_upper_parts ? block.part_count : block.own_part); ++part) {
      if (part == block.own_part) continue;
      const Range members = block.get_part(part);
      fetch_needed_runs(group, request, find_source(members, block.own_part, offset), members, runs);
    }
    runs = folder.fold_runs(std::move(runs), PrefixDemand::kFew);
  }
  return collect_results(request, folder, runs.front());
}

}  // namespace rankscan::plan
