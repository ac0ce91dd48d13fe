// The series of keys that seal an epoch's datagrams.
//
// libsodium limits an AES-GCM key to about 350 GB. All senders of an epoch share its keys, so each sender moves to the
// next key after its share of kMaxBytesPerKey. The high bits of a datagram's counter are the index of its key, so the
// senders need no coordination.
#pragma once

#include <array>
#include <cstdint>
#include <memory>

#include "transport/aead.hpp"

namespace rankscan::transport {

inline constexpr std::uint64_t kMaxBytesPerKey = std::uint64_t{1} << 38U;  // 275 GB.

class KeySchedule {
 public:
  explicit KeySchedule(const protocol::EpochSettings& settings);

  // Returns the counter of this sender's next datagram, which has `sealed_bytes`.
  std::uint64_t allocate_counter(std::size_t sealed_bytes);
  // `message` has the latest allocated counter. See Aead::seal_parts.
  void seal(const AeadMessage& message, std::span<const Bytes> parts);
  // A message that does not authenticate allocates nothing and evicts no key.
  [[nodiscard]] bool open(std::uint64_t counter, const AeadMessage& message);

 private:
  struct IndexedKey {
    std::uint64_t index = 0;
    std::unique_ptr<Aead> aead;
  };

  // Senders pass through the keys at different rates, so a receiver needs several at a time.
  static constexpr std::size_t kCachedKeyCount = 16;

  IndexedKey& get_slot(std::uint64_t key_index) { return cached_keys_[key_index % kCachedKeyCount]; }
  Aead& load_key(std::uint64_t key_index);
  void cache_loaded_key(std::uint64_t key_index);

  std::uint64_t next_counter_ = 0;
  std::uint64_t sealed_bytes_ = 0;  // With the current key.
  std::uint64_t sender_bytes_per_key_;
  std::array<IndexedKey, kCachedKeyCount> cached_keys_;
  std::unique_ptr<Aead> spare_aead_;
  protocol::Cipher cipher_;
  protocol::Key epoch_key_;
};

}  // namespace rankscan::transport
