// Reads a host's partitions into the page cache well before its ranks need them. In a step loop, one rank that waits
// for the device stalls all hosts. The ranks' pieces are adjacent, so one process requests them all, in large reads.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "input/block_loader.hpp"

namespace rankscan::input {

// It does not keep the set open.
class HostReadAhead {
 public:
  enum class Scope : std::uint8_t {
    kRunning,  // The partitions that this host runs. It has an effect only in the leader, which stands for all ranks.
    kFurtherCopies,  // The others that this host has.
  };

  // `plan` must outlive it.
  HostReadAhead(const DataSetState& set, const BlockPlan& plan, Scope scope)
      : record_(set.get_record()), files_(set.get_files()), remote_(set.get_remote()), plan_(plan), scope_(scope) {}
  HostReadAhead(const HostReadAhead&) = delete;
  HostReadAhead& operator=(const HostReadAhead&) = delete;
  ~HostReadAhead() { stop_source_.request_stop(); }

  // The reader is about to load `block`. It does not wait.
  void advance_to(std::size_t block);

 private:
  void begin_placement(std::shared_ptr<const SetPlacement> placement);
  void request_block(std::size_t block);

  std::shared_ptr<const SetRecord> record_;
  std::shared_ptr<SetFiles> files_;
  std::shared_ptr<RemoteCopies> remote_;
  const BlockPlan& plan_;
  Scope scope_;
  std::shared_ptr<const SetPlacement> placement_;
  PartitionSet partitions_;
  std::vector<std::uint64_t> offsets_;  // By block: about how many of their bytes precede it.
  std::size_t end_block_ = 0;           // Of the requests so far.
  std::stop_source stop_source_;
  std::optional<storage::IoThread> thread_;
};

}  // namespace rankscan::input
