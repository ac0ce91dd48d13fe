#include "launcher/state_writer.hpp"

#include "base/assert.hpp"

namespace rankscan::launcher {

std::optional<bool> StateWriter::begin_store(const protocol::DurableState& state) {
  RANKSCAN_ASSERT(!result_.valid());
  if (file_ == nullptr) return write_state(encode_fields(state));
  // The write is deferred only if no thread can be created, and finish_store then blocks.
  result_ = std::async(std::launch::async | std::launch::deferred,
                       [this, encoded_state = encode_fields(state)] { return write_state(encoded_state); });
  return std::nullopt;
}

std::optional<bool> StateWriter::finish_store(bool should_wait) {
  if (!should_wait && result_.wait_for(std::chrono::seconds(0)) == std::future_status::timeout) return std::nullopt;
  return result_.get();
}

// The file comes first, so that the next agent never has a state that a reboot would lose.
bool StateWriter::write_state(Bytes encoded_state) const {
  const bool is_stored = file_ == nullptr || file_->store_state(encoded_state);
  if (is_stored) memory_.store_state(encoded_state);
  return is_stored;
}

}  // namespace rankscan::launcher
