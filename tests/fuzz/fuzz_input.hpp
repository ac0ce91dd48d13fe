// Interprets a fuzzer's input as edits of valid datagrams, so that a harness reaches deep states without a seed corpus.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "protocol/platform.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace rankscan::fuzz {

using ByteVector = std::vector<std::byte>;

class FuzzInput {
 public:
  FuzzInput(const std::uint8_t* data, std::size_t size) : rest_(std::as_bytes(std::span(data, size))) {}

  [[nodiscard]] bool is_empty() const { return rest_.empty(); }
  // Returns a value below `limit`, which is at most 65,536. An exhausted input yields 0.
  std::size_t take_index(std::size_t limit);
  // Returns one of `originals` after 0 to 3 edits. Its allocation has no spare capacity to hide an overread.
  ByteVector take_datagram(const std::vector<ByteVector>& originals);

 private:
  Bytes take_bytes(std::size_t max_count);
  void apply_edit(ByteVector& datagram);

  Bytes rest_;
};

// Passes the input, a datagram at a time, to a harness that is constructed once for all inputs.
template <typename Harness>
int run_persistent_harness(const std::uint8_t* data, std::size_t size) {
  static Harness harness;
  for (FuzzInput input(data, size); !input.is_empty();) harness.run(input);
  return 0;
}

// Keeps what is sent, and receives nothing.
struct RecordingNetwork final : protocol::Network {
  void send(const protocol::Address& destination, std::span<const Bytes> parts) override;
  void flush() override {}
  std::optional<protocol::Datagram> receive() override { return std::nullopt; }

  std::vector<protocol::Address> destinations;
  std::vector<ByteVector> datagrams;
};

// Prints `property` and aborts if it does not hold.
void check_property(bool holds, const char* property);

}  // namespace rankscan::fuzz
