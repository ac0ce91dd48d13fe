// Stores an agent's durable state on another thread, so that the agent answers its peers while the disk is busy.
#pragma once

#include <future>
#include <optional>

#include "launcher/host_memory.hpp"
#include "launcher/state_file.hpp"

namespace rankscan::launcher {

class StateWriter {
 public:
  // `file` is null, or lives until the process exits: a blocked store outlives this object.
  // A store fails after `timeout_ns`, and so do further ones until it has ended.
  StateWriter(StateFile* file, HostMemory memory, Nanoseconds timeout_ns)
      : file_(file), memory_(std::move(memory)), timeout_ns_(timeout_ns) {}

  // These two are protocol::FormationOptions::store_state and finish_store.
  std::optional<bool> begin_store(const protocol::DurableState& state);
  std::optional<bool> finish_store(bool should_wait);

 private:
  StateFile* file_;
  HostMemory memory_;
  Nanoseconds timeout_ns_;
  Nanoseconds deadline_ = kNever;
  std::vector<std::byte> encoded_state_;  // Of result_.
  std::future<bool> result_;
};

}  // namespace rankscan::launcher
