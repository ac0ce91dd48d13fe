// What a replay computes, and how.
#pragma once

#include <cstdint>
#include <string>

#include "replay/input/fee.hpp"
#include "replay/surcharge.hpp"

namespace rankscan::replay {

struct InputConfig {
  std::string trade_file;  // A binary trade file or shards. If empty, the next three fields select generated events.
  std::uint64_t event_count = 0;
  std::uint64_t seed = 1;
  std::uint32_t book_count = 8;
  FeeRate fee_rate;
  std::string opening_file;      // The books before event 0. If empty, all are zero.
  std::uint32_t host_count = 1;  // Affects only how far ranks read ahead.
  std::uint64_t input_id = 0;    // Of trade_file when the launcher checked it, or 0 for any.
  std::string host_table;        // The path of a job::HostTable, if shards may come from other hosts.
  std::string manifest_file;     // With host_table: a copy of the shards' manifest, which outlives their disk.
  // With host_table: how long a read waits for a host that has its shard. If 0, it requests a recovery instead.
  std::int64_t shard_timeout_ns = 0;
};

struct ReplayConfig {
  InputConfig input;
  std::uint64_t step_count = 1;
  bool may_adopt_step_count = false;  // step_count is a default, and another host may have a stored one.
  Surcharge surcharge;
  std::uint64_t window = 0;      // As StepLoopOptions::window.
  bool is_blocking = false;      // Commit::kBlocking instead of Commit::kDeferred.
  std::string output_directory;  // If empty, records are only hashed.
  bool is_resumed = false;
  std::int64_t checkpoint_interval_ns = 5'000'000'000;
  std::int64_t io_timeout_ns = 60'000'000'000;
  int output_copy_count = 2;
  // How long the ranks wait for a host that has a shard. It is 0 on all hosts or on none, since the wait is collective.
  std::int64_t input_timeout_ns = 0;
  // These two may differ between hosts.
  bool is_verified = false;
  std::string closing_path;
  std::uint64_t launcher_id = 0;  // Random. It is the owner of each StagedFile of this launcher and its ranks.
};

}  // namespace rankscan::replay
