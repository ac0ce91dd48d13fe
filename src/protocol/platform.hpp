// Everything that the call protocol needs from the operating system. The runtime and the simulator implement it.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "base/bytes.hpp"
#include "protocol/epoch_config.hpp"
#include "protocol/observer.hpp"

namespace rankscan::protocol {

// Returns nullopt if `bytes` is too short.
template <typename Header>
std::optional<Header> read_header(Bytes bytes) {
  if (bytes.size() < sizeof(Header)) return std::nullopt;
  Header header;
  std::memcpy(&header, bytes.data(), sizeof header);
  return header;
}

// An authenticated plaintext of this epoch, valid until the next receive.
struct Datagram {
  Bytes bytes;
  Nanoseconds delivery_time = 0;  // With an emulated link delay, the receiver acts on it no earlier. Otherwise 0.
  // From the sender's system call to the receiver's socket, plus the unknown offset between their clocks. 0 if unknown.
  Nanoseconds transit_ns = 0;
};

// Datagrams may be lost, duplicated, delayed and reordered.
class Network {
 public:
  virtual ~Network() = default;
  // Copies and queues one datagram: the concatenation of `parts`, at most max_datagram_bytes.
  virtual void send(const Address& destination, std::span<const Bytes> parts) = 0;
  virtual void flush() = 0;
  // The bytes of flushed datagrams that still wait in this host, with the kernel's bookkeeping.
  virtual std::uint32_t get_queued_bytes() { return 0; }
  // Does not block.
  virtual std::optional<Datagram> receive() = 0;
};

class Platform {
 public:
  virtual ~Platform() = default;
  virtual Nanoseconds get_time() = 0;
  // Wakes all processes that sleep on `word`.
  virtual void wake_all(std::atomic<std::uint32_t>& word) = 0;
  // Wakes at least one process that sleeps on `word` with this Blocker::chain_mask, if there is one.
  virtual void wake_chain(std::atomic<std::uint32_t>& word, std::uint32_t /*chain_mask*/) { wake_all(word); }
  // Ranks only: asks the agent to freeze the host, after the rank has written a cause to shared memory.
  virtual void notify_agent() = 0;
  // Ranks only: the decision, if the agent of another host has answered an earlier call with it. Does not block.
  virtual std::optional<Decision> fetch_decision() { return std::nullopt; }
  // Null unless the job is traced.
  virtual Observer* get_observer() { return nullptr; }
};

}  // namespace rankscan::protocol
