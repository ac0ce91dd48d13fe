// Authenticated encryption of an epoch's datagrams, in place.
#pragma once

#include <sodium/crypto_aead_aes256gcm.h>

#include <cstddef>
#include <span>

#include "protocol/epoch_config.hpp"

namespace rankscan::transport {

// A `datagram` is an EpochHeader, a body and kTagBytes for the tag.
class EpochCipher {
 public:
  // Throws Error(kUnavailable) if this CPU cannot execute `cipher`.
  EpochCipher(protocol::Cipher cipher, const protocol::Key& key);

  void seal(std::span<std::byte> datagram) const;
  // Returns false, and leaves the body unspecified, if `datagram` does not authenticate.
  [[nodiscard]] bool open(std::span<std::byte> datagram) const;

 private:
  protocol::Cipher cipher_;
  protocol::Key key_;
  crypto_aead_aes256gcm_state expanded_key_{};
};

}  // namespace rankscan::transport
