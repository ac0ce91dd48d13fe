// Lets the replay read a host's own output while the loop that writes it is running.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <vector>

#include "rankscan/data_set.hpp"
#include "rankscan/saved_output.hpp"

namespace rankscan::loop {

struct HostShare {
  std::vector<std::uint32_t> partitions{};  // Those that the host's ranks run in this epoch, ascending.
  std::size_t core_count = 1;
  std::function<void()> enter_host_thread;  // Lets the calling thread use all these cores, and blocks its signals.
};

// For on_start of a loop on `input`. Returns nullopt unless this process runs its host's tasks.
[[nodiscard]] std::optional<HostShare> find_host_share(const DataSet& input);

// A cursor of the result reads any step that has reached the directory. Such steps are verified, but not saved. The
// result has no digest and no carry. Returns nullopt until the directory has a manifest.
[[nodiscard]] std::optional<SavedOutput> open_running_output(const std::filesystem::path& directory);

// As StepOutput::get_group, for the steps that are stored with `partition_count`.
[[nodiscard]] PartitionGroup find_output_group(const SavedOutput& output, std::uint32_t partition_count,
                                               std::uint32_t partition);

}  // namespace rankscan::loop
