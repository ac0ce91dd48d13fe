// The encoded messages of one execution, in shared memory. The lane's leader appends them, and the agent, which cannot
// call the batch's ElementFormat, reads them to answer requests.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {

// A view. A message that it lacks is sent unencoded, from the lane's slots.
class MessageOutbox {
 public:
  // `memory` is SharedRegion::get_outbox of the execution's entry.
  MessageOutbox(std::span<std::byte> memory, ExecutionIndex execution);

  // The memory for the next message, which is empty if the table is full. The execution's first call discards the
  // messages of the entry's previous execution.
  [[nodiscard]] std::span<std::byte> get_free_bytes();
  // `message` is a prefix of get_free_bytes(), or an earlier message. Requires that get_free_bytes() is not empty.
  void add_message(std::uint32_t instruction_index, Bytes message);

  // If the leader reuses the entry meanwhile, the result is arbitrary, but lies within the memory.
  [[nodiscard]] std::optional<Bytes> find_message(std::uint32_t instruction_index) const;

 private:
  struct Table;

  Table& table_;
  std::span<std::byte> payloads_;
  ExecutionIndex execution_;
};

}  // namespace rankscan::protocol
