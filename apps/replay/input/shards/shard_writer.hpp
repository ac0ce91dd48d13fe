// Writes a directory of shards with bounded memory. Throws InputError or std::system_error.
//
// The directory must be empty or absent. Its contents are synchronised to disk on success and removed on failure. The
// manifest is written last, so what a killed conversion leaves is not accepted.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/copy_placement.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

// The job that is going to read the shards.
struct ShardOptions {
  std::uint32_t rank_count = 1;
  std::uint64_t step_count = 0;  // 0 for that of shards that are converted again, or else the standard one.
  std::uint32_t host_count = 1;  // At most rank_count.
  // If set, only the shards that this host stores are written. Otherwise all are, and each of several hosts gets a
  // subdirectory with hard links to its own.
  std::optional<std::uint32_t> host;
  std::uint32_t copy_count = kDefaultCopyCount;  // The hosts that store each shard, or all if there are fewer.
};

// Several threads each open a reader, and read only the events of the selected shards. All readers must have the same
// events.
EventSummary write_shards(const std::function<std::unique_ptr<EventReader>()>& open_reader, const ShardOptions& options,
                          const std::filesystem::path& directory);

// `produce_batches` must throw unless it has produced `event_count` events.
EventSummary write_shards_in_order(const BatchProducer& produce_batches, std::uint64_t event_count,
                                   const ShardOptions& options, const std::filesystem::path& directory);

}  // namespace rankscan::replay
