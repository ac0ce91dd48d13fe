#include "launcher/state_writer.hpp"

#include <fmt/core.h>

#include "base/duration.hpp"
#include "system/clock.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::launcher {
namespace {

// The file comes first, so that the next agent never has a state that a reboot would lose.
bool write_state(StateFile* file, const agent::HostMemory& memory, Bytes encoded_state) {
  const bool is_stored = file == nullptr || file->store_state(encoded_state);
  if (is_stored) memory.store_state(encoded_state);
  return is_stored;
}

bool wait_for_result(const std::future<bool>& result, Nanoseconds deadline) {
  if (deadline == kNever) result.wait();
  const Nanoseconds duration_ns = deadline == kNever ? 0 : std::max<Nanoseconds>(deadline - get_monotonic_time(), 0);
  return result.wait_for(std::chrono::nanoseconds(duration_ns)) == std::future_status::ready;
}

}  // namespace

std::optional<bool> StateWriter::begin_store(const protocol::DurableState& state) {
  std::vector<std::byte> encoded_state = encode_fields(state);
  if (file_ == nullptr) return write_state(file_, memory_, encoded_state);
  if (result_.valid()) {
    // The previous store has timed out. Its late success counts, so that a disk that is always slow still gives a vote.
    if (!wait_for_result(result_, 0)) return false;
    if (result_.get() && encoded_state == encoded_state_) return true;
  }
  encoded_state_ = std::move(encoded_state);
  try {
    result_ = start_detached_task(std::bind_front(write_state, file_, memory_, encoded_state_));
  } catch (const std::system_error&) {
    return write_state(file_, memory_, encoded_state_);
  }
  deadline_ = add_duration(get_monotonic_time(), get_timeout_());
  return std::nullopt;
}

std::optional<bool> StateWriter::finish_store(bool should_wait) {
  if (wait_for_result(result_, should_wait ? deadline_ : 0)) return result_.get();
  if (!should_wait && get_monotonic_time() < deadline_) return std::nullopt;
  print_diagnostic(
      fmt::format("warning: a write of the state file has blocked for {}; this host has no vote until it ends",
                  format_duration(get_timeout_())));
  return false;
}

}  // namespace rankscan::launcher
