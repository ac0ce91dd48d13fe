#include "base/loop_records.hpp"

#include <algorithm>

namespace rankscan::detail {

JobCallId find_repeated_loop(const SubgroupLoopRecords& records, const SubgroupLoopRecord& loop, LoopNaming naming,
                             std::size_t kind, JobCallId min_call, bool has_split) {
  const auto own = records.find(loop.member_hash);
  const bool has_own_records = own != records.end();
  if (has_own_records) {
    for (const SubgroupLoopRecord& record : own->second) {
      if (record.hashes[kind] == loop.hashes[kind] &&
          (naming == LoopNaming::kIdentity || record.hashes[kResultHash] == loop.hashes[kResultHash]))
        return record.previous_call;
    }
    min_call = std::max(min_call, own->second.rbegin()->previous_call.get_next());
  }
  // The subgroup's later records were lost with its processes, so those of other subgroups replace them. Equal results
  // of different subgroups prove nothing. Nor do equal settings with different paths, unless the subgroup was lost
  // before its second split().
  if (kind == kResultHash || (naming == LoopNaming::kDirectory && kind != kPathHash && (has_own_records || !has_split)))
    return kMaxJobCallId;
  JobCallId first_call = kMaxJobCallId;
  for (const auto& [member_hash, other_records] : records) {
    // The stages of a pipeline use the same names at different times.
    if (has_own_records && other_records.begin()->hashes[kind] != own->second.begin()->hashes[kind]) continue;
    for (const SubgroupLoopRecord& record : other_records) {
      if (record.hashes[kind] == loop.hashes[kind] && record.previous_call >= min_call)
        first_call = std::min(first_call, record.previous_call);
    }
  }
  return first_call;
}

}  // namespace rankscan::detail
