#include "storage/catalog/input_placement.hpp"

namespace rankscan::storage {

InputPlacement::InputPlacement(std::span<const InputHost> hosts) {
  for (const InputHost& host : hosts) {
    for (const StepRange range : host.partitions.get_ranges()) ranks_.insert({{range.begin, {}}, {range.end, {}}});
  }
  for (const InputHost& host : hosts) {
    for (const StepRange range : host.partitions.get_ranges()) {
      for (auto entry = ranks_.find(range.begin); entry->first < range.end; ++entry) entry->second.push_back(host.rank);
    }
  }
}

}  // namespace rankscan::storage
