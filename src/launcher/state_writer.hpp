// Stores an agent's durable state on another thread, so that the agent answers its peers while the disk is busy.
#pragma once

#include <functional>
#include <future>
#include <optional>

#include "agent/supervisor/host_memory.hpp"
#include "launcher/state_file.hpp"

namespace rankscan::launcher {

class StateWriter {
 public:
  // `file` is null, or lives until the process exits: a blocked store outlives this object.
  // A store fails after `get_timeout()`, and so do further ones until it has ended.
  StateWriter(StateFile* file, agent::HostMemory memory, std::function<Nanoseconds()> get_timeout)
      : file_(file), memory_(std::move(memory)), get_timeout_(std::move(get_timeout)) {}

  // These two are protocol::FormationOptions::store_state and finish_store.
  std::optional<bool> begin_store(const protocol::DurableState& state);
  std::optional<bool> finish_store(bool should_wait);

 private:
  StateFile* file_;
  agent::HostMemory memory_;
  std::function<Nanoseconds()> get_timeout_;
  Nanoseconds deadline_ = kNever;
  std::vector<std::byte> encoded_state_;  // Of result_.
  std::future<bool> result_;
};

}  // namespace rankscan::launcher
