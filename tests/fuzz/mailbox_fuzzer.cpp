// Authenticated but arbitrary fragments at an endpoint's mailbox.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "protocol/messaging/mailbox.hpp"
#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::fuzz {
namespace {

using namespace protocol;

constexpr std::uint32_t kEndpoint = 1;
// Small, so that messages have many fragments and can fill an inbox.
const EpochSettings kSettings{
    .max_datagram_bytes = sizeof(FragmentHeader) + 16, .max_segment_bytes = 64, .lane_entry_scale = 1};

std::vector<ByteVector> make_fragments() {
  RecordingNetwork network;
  MessageWriter writer(network);
  std::uint32_t sender = 0;
  for (const std::uint32_t byte_count : {0, 5, 16, 40, 150}) {
    const ByteVector value(byte_count, static_cast<std::byte>(byte_count));
    for (const std::uint32_t entry : {0, kEntryCount - 1}) {
      const MessageKey key{.execution = 1 + sender % 2, .sender = sender++ / 2, .receiver = kEndpoint, .entry = entry};
      writer.write_range({{}, {.burst_end = byte_count, .key = key}, {value}}, {0, byte_count},
                         kSettings.max_datagram_bytes);
    }
  }
  return network.datagrams;
}

std::uint32_t store_datagram(Mailbox& mailbox, Bytes datagram) {
  const auto header = read_header<FragmentHeader>(datagram);
  return header ? mailbox.store_fragment(*header, datagram.subspan(sizeof *header), 0).added_bytes : 0;
}

void check_stored_fragment(const Mailbox& mailbox, const ByteVector& datagram) {
  const FragmentHeader header = read_header<FragmentHeader>(datagram).value();
  const std::uint32_t offset = header.position.offset;
  const OffsetRange range{offset, static_cast<std::uint32_t>(offset + datagram.size() - sizeof header)};
  const ReceivedMessage* message = mailbox.find(header.key);
  check_property(message != nullptr && message->content.find_missing_range(range).is_empty(),
                 "a stored fragment is not requested again");
}

// Checks the accepted fragments whose inbox has not moved on to a later execution.
void check_payloads(const Mailbox& mailbox, const std::vector<ByteVector>& accepted) {
  for (const ByteVector& datagram : accepted) {
    const FragmentHeader header = read_header<FragmentHeader>(datagram).value();
    const ReceivedMessage* message = mailbox.find(header.key);
    if (message == nullptr) continue;
    const Bytes expected = Bytes(datagram).subspan(sizeof header);
    const std::size_t offset = header.position.offset;
    check_property(std::ranges::equal(message->content.get_bytes().subspan(offset, expected.size()), expected),
                   "no later datagram overwrites a stored fragment");
  }
}

void run_harness(FuzzInput input) {
  static const std::vector<ByteVector> fragments = make_fragments();
  ByteVector memory(get_mailbox_bytes(kSettings));
  LossEstimator loss_estimator(kSettings.costs);
  Mailbox mailbox(memory.data(), kSettings, loss_estimator);

  std::vector<ByteVector> accepted;
  std::vector<ByteVector> wholly_accepted;  // They overlapped no earlier fragment.
  while (!input.is_empty()) {
    ByteVector datagram = input.take_datagram(fragments);
    const std::uint32_t added_bytes = store_datagram(mailbox, datagram);
    if (added_bytes == 0) continue;
    check_stored_fragment(mailbox, datagram);
    if (added_bytes == datagram.size() - sizeof(FragmentHeader)) wholly_accepted.push_back(datagram);
    accepted.push_back(std::move(datagram));
  }
  for (const ByteVector& datagram : accepted) {
    check_property(store_datagram(mailbox, datagram) == 0, "a replay is not stored");
  }
  check_payloads(mailbox, wholly_accepted);
}

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rankscan::fuzz::run_harness({data, size});
  return 0;
}
