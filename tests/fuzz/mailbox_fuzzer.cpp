// Authenticated but arbitrary fragments at an endpoint's mailbox.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "protocol/mailbox.hpp"
#include "protocol/shared_region.hpp"

namespace rankscan::fuzz {
namespace {

using namespace protocol;

constexpr std::uint32_t kEndpoint = 1;
// Small, so that messages have many fragments and can fill an inbox.
const EpochSettings kSettings{.max_datagram_bytes = sizeof(FragmentHeader) + 16, .max_segment_bytes = 64};

std::vector<ByteVector> make_fragments() {
  RecordingNetwork network;
  MessageWriter writer(network, kSettings);
  std::uint32_t sender = 0;
  for (const std::size_t byte_count : {0, 5, 16, 40, 150}) {
    const ByteVector value(byte_count, static_cast<std::byte>(byte_count));
    for (const std::uint32_t entry : {0, kEntryCount - 1}) {
      const MessageKey key{.step = 1 + sender % 2, .sender = sender++ / 2, .receiver = kEndpoint, .entry = entry};
      writer.write({}, {.key = key}, std::array{Bytes(value)});
    }
  }
  return network.datagrams;
}

void check_stored_fragment(const Mailbox& mailbox, const ByteVector& datagram) {
  const FragmentHeader header = read_header<FragmentHeader>(datagram).value();
  check_property(header.key.receiver == kEndpoint, "a misdirected fragment is not stored");
  const ReceivedMessage* message = mailbox.find(header.key);
  check_property(message != nullptr && mailbox.get_received_fragments(*message, SIZE_MAX).contains(header.fragment),
                 "a stored fragment is not requested again");
}

// Checks the accepted fragments whose inbox has not moved on to a later step.
void check_payloads(const Mailbox& mailbox, const std::vector<ByteVector>& accepted) {
  for (const ByteVector& datagram : accepted) {
    const FragmentHeader header = read_header<FragmentHeader>(datagram).value();
    const ReceivedMessage* message = mailbox.find(header.key);
    if (message == nullptr) continue;
    const Bytes expected = Bytes(datagram).subspan(sizeof header);
    const std::size_t offset = std::size_t{header.fragment} * get_fragment_capacity(kSettings);
    check_property(std::ranges::equal(mailbox.get_payload(*message).subspan(offset, expected.size()), expected),
                   "no later datagram overwrites a stored fragment");
  }
}

void run_harness(FuzzInput input) {
  static const std::vector<ByteVector> fragments = make_fragments();
  struct alignas(kCacheLineBytes) CacheLine {
    std::array<std::byte, kCacheLineBytes> bytes;
  };
  std::vector<CacheLine> memory(Mailbox::get_memory_bytes(kSettings) / kCacheLineBytes);
  Mailbox mailbox(std::as_writable_bytes(std::span(memory)).data(), kSettings, kEndpoint);

  std::vector<ByteVector> accepted;
  while (!input.is_empty()) {
    ByteVector datagram = input.take_datagram(fragments);
    if (!mailbox.store({datagram})) continue;
    check_stored_fragment(mailbox, datagram);
    accepted.push_back(std::move(datagram));
  }
  for (const ByteVector& datagram : accepted) check_property(!mailbox.store({datagram}), "a replay is not stored");
  check_payloads(mailbox, accepted);
}

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rankscan::fuzz::run_harness({data, size});
  return 0;
}
