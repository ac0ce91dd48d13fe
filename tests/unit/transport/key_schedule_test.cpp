#include "transport/key_schedule.hpp"

#include <gtest/gtest.h>

#include <cstring>
#include <vector>

#include "transport/keys.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kDatagramBytes = 128;
constexpr int kDatagramsPerKey = 4;

struct SealedDatagram {
  std::uint64_t counter = 0;
  std::array<unsigned char, kDatagramBytes> bytes{};

  AeadMessage split_message() {
    return {.nonce = bytes.data(),
            .header = bytes.data(),
            .header_bytes = kNonceBytes,
            .body = &bytes[kNonceBytes],
            .body_bytes = kDatagramBytes - kNonceBytes - kTagBytes,
            .tag = &bytes[kDatagramBytes - kTagBytes]};
  }
};

class KeyScheduleTest : public testing::Test {
 protected:
  [[nodiscard]] std::vector<SealedDatagram> seal_datagrams(int datagram_count) const {
    KeySchedule sender(settings_);
    std::vector<SealedDatagram> datagrams(datagram_count);
    for (SealedDatagram& datagram : datagrams) {
      datagram.counter = sender.allocate_counter(kDatagramBytes);
      std::memcpy(datagram.bytes.data(), &datagram.counter, sizeof datagram.counter);
      const std::vector<std::byte> body(datagram.split_message().body_bytes);
      sender.seal(datagram.split_message(), std::array{Bytes(body)});
    }
    return datagrams;
  }

  protocol::EpochSettings settings_{.key = generate_key(),
                                    .cipher = get_best_cipher(),
                                    .sender_count = kMaxBytesPerKey / (kDatagramsPerKey * kDatagramBytes)};
};

TEST_F(KeyScheduleTest, SenderChangesTheKeyAfterItsShareAndNeverRepeatsACounter) {
  std::vector<SealedDatagram> datagrams = seal_datagrams(40 * kDatagramsPerKey);
  for (int index = 0; index < std::ssize(datagrams); ++index) {
    const auto aead = make_sodium_aead(settings_.cipher, derive_datagram_key(settings_.key, index / kDatagramsPerKey));
    EXPECT_TRUE(aead->open(datagrams[index].split_message())) << index;
    EXPECT_TRUE(index == 0 || datagrams[index].counter > datagrams[index - 1].counter) << index;
  }
}

TEST_F(KeyScheduleTest, ReceiverOpensDatagramsOfManyKeysInAnyOrderAndRejectsAnotherKey) {
  const std::vector<SealedDatagram> datagrams = seal_datagrams(40 * kDatagramsPerKey);
  KeySchedule receiver(settings_);
  for (std::size_t step = 0; step < 2 * datagrams.size(); ++step) {
    const std::size_t index = step * 67 % datagrams.size();
    SealedDatagram datagram = datagrams[index];
    const std::uint64_t other_counter = datagrams[(index + kDatagramsPerKey) % datagrams.size()].counter;
    EXPECT_FALSE(receiver.open(other_counter, datagram.split_message())) << index;
    datagram = datagrams[index];
    EXPECT_TRUE(receiver.open(datagram.counter, datagram.split_message())) << index;
  }
}

}  // namespace
}  // namespace rankscan::transport
