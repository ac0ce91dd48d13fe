// Reads a host's partitions into the page cache well before its ranks need them. In a step loop, one rank that waits
// for the device stalls all hosts. The ranks' pieces are adjacent, so one process requests them all, in large reads.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "input/block_loader.hpp"

namespace rankscan::input {

// It has an effect only in a host's leader, whose position stands for that of the other ranks.
class HostReadAhead {
 public:
  HostReadAhead(const DataSetState& set, const BlockPlan& plan) : set_(set), plan_(plan) {}
  HostReadAhead(const HostReadAhead&) = delete;
  HostReadAhead& operator=(const HostReadAhead&) = delete;
  ~HostReadAhead() { stop_source_.request_stop(); }

  // The reader is about to load `block`. It does not wait.
  void advance_to(std::size_t block);

 private:
  void begin_placement(std::shared_ptr<const SetPlacement> placement);

  const DataSetState& set_;
  const BlockPlan& plan_;
  std::shared_ptr<const SetPlacement> placement_;
  PartitionSet partitions_;             // Those that this host runs.
  std::vector<std::uint64_t> offsets_;  // By block: about how many of their bytes precede it.
  std::size_t end_block_ = 0;           // Of the requests so far.
  std::stop_source stop_source_;
  std::optional<storage::IoThread> thread_;
};

}  // namespace rankscan::input
