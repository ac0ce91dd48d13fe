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
};

struct ReplayConfig {
  InputConfig input;
  std::uint64_t step_count = 1;
  Surcharge surcharge;
  std::uint64_t window = 0;      // As StepLoopOptions::window.
  bool is_blocking = false;      // Commit::kBlocking instead of Commit::kDeferred.
  std::string output_directory;  // If empty, records are only hashed.
  bool is_resumed = false;
  std::int64_t checkpoint_interval_ns = 5'000'000'000;
  std::int64_t io_timeout_ns = 60'000'000'000;
};

}  // namespace rankscan::replay
