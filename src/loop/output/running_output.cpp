#include "loop/output/running_output.hpp"

#include "input/data_set_state.hpp"
#include "input/host_thread.hpp"

namespace rankscan::loop {

std::optional<HostShare> find_host_share(const DataSet& input) {
  const std::shared_ptr<const input::SetPlacement> placement = input.get_state()->get_remote()->get_placement();
  if (!placement || !placement->layout->is_leader) return std::nullopt;
  const input::HostLayout& layout = *placement->layout;
  HostShare share{
      .core_count = input::count_host_cores(layout.own_host.resources),
      .enter_host_thread = [resources = layout.own_host.resources] { input::enter_host_thread(resources); }};
  const input::PartitionSet partitions = list_running_partitions(layout, input.get_partition_count())[layout.own_index];
  for (const input::PartitionRange range : partitions.get_ranges()) {
    for (std::uint64_t partition = range.begin; partition < range.end; ++partition)
      share.partitions.push_back(static_cast<std::uint32_t>(partition));
  }
  return share;
}

}  // namespace rankscan::loop
