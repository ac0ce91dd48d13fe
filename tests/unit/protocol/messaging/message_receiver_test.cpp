#include "protocol/messaging/message_receiver.hpp"

#include <gtest/gtest.h>

#include "base/field_codec.hpp"
#include "system/shared_memory.hpp"
#include "transport/epoch_link.hpp"

namespace rankscan::protocol {
namespace {

TEST(MessageReceiver, StoresNoFragmentForAnotherReceiverOrFromAnUnknownSender) {
  const EpochConfig config{.settings = {.host_count = 2, .max_segment_bytes = 2048},
                           .endpoints = {{0, 1, 1, 0}, {1, 1, 1, 1}},
                           .endpoint_addresses = {{}, {}},
                           .agent_addresses = {{}, {}}};
  const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
  std::vector<std::byte> mailbox_memory(get_mailbox_bytes(config.settings));
  transport::EpochLink unused_link(-1, config.settings, 0);
  MessageReceiver receiver(SharedRegion::create(mapping.get_address(), config), unused_link, DatagramKind::kRequest, 0,
                           mailbox_memory.data());
  const auto is_stored = [&](const MessageKey& key) {
    std::vector<std::byte> datagram =
        encode_fields(FragmentHeader{.kind = DatagramKind::kEager, .burst_end = 8, .key = key, .position = {8, 0}});
    datagram.resize(datagram.size() + 8);
    receiver.store_datagram(0, {datagram});
    return receiver.get_mailbox().find(key) != nullptr;
  };
  EXPECT_FALSE(is_stored({.execution = 1, .sender = 1, .receiver = 1}));
  EXPECT_FALSE(is_stored({.execution = 1, .sender = 2, .receiver = 0}));
  EXPECT_TRUE(is_stored({.execution = 1, .sender = 1, .receiver = 0}));
}

}  // namespace
}  // namespace rankscan::protocol
