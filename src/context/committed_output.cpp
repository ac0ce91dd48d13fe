#include "context/committed_output.hpp"

#include <algorithm>
#include <utility>

namespace rankscan {
namespace {

template <typename Value>
void sort_unique(std::vector<Value>& values) {
  std::ranges::sort(values);
  values.erase(std::unique(values.begin(), values.end()), values.end());
}

}  // namespace

CopyTable::CopyTable(std::vector<CopySet> copy_sets) {
  for (CopySet& copy_set : copy_sets) {
    sort_unique(copy_set);
    hosts_.insert(hosts_.end(), copy_set.begin(), copy_set.end());
  }
  sort_unique(copy_sets);
  sort_unique(hosts_);
  for (const CopySet& copy_set : copy_sets) {
    for (const StorageHost& host : copy_set) {
      host_indexes_.push_back(static_cast<int>(std::ranges::lower_bound(hosts_, host) - hosts_.begin()));
    }
    host_indexes_.push_back(kEndOfSet);
  }
}

std::vector<CopySet> CopyTable::list_copy_sets() const {
  std::vector<CopySet> copy_sets;
  CopySet copy_set;
  for (const int index : host_indexes_) {
    if (index == kEndOfSet) copy_sets.push_back(std::exchange(copy_set, {}));
    if (index >= 0 && index < std::ssize(hosts_)) copy_set.push_back(hosts_[index]);
  }
  return copy_sets;
}

bool CopyTable::has_launcher(std::uint64_t launcher_id) const {
  return std::ranges::count(hosts_, launcher_id, &StorageHost::launcher_id) > 0;
}

void CopyTable::revoke_host(int host_id) {
  for (StorageHost& host : hosts_) {
    if (host.host_id == host_id) host.launcher_id = StorageHost::kNoLauncher;
  }
}

}  // namespace rankscan
