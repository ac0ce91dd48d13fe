// Stores an agent's durable state on another thread, so that the agent answers its peers while the disk is busy.
#pragma once

#include <future>
#include <optional>

#include "launcher/host_memory.hpp"
#include "launcher/state_file.hpp"

namespace rankscan::launcher {

class StateWriter {
 public:
  // `file` outlives this object, or is null. The destructor waits for a store that is in progress.
  StateWriter(StateFile* file, HostMemory memory) : file_(file), memory_(std::move(memory)) {}

  // These two are protocol::FormationOptions::store_state and finish_store.
  std::optional<bool> begin_store(const protocol::DurableState& state);
  std::optional<bool> finish_store(bool should_wait);

 private:
  [[nodiscard]] bool write_state(Bytes encoded_state) const;

  StateFile* file_;
  HostMemory memory_;
  std::future<bool> result_;
};

}  // namespace rankscan::launcher
