// Authenticated encryption with associated data (AEAD).
#pragma once

#include <cstddef>
#include <memory>
#include <span>

#include "base/bytes.hpp"
#include "base/instruction_set.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::transport {

inline constexpr std::size_t kNonceBytes = 12;
inline constexpr std::size_t kTagBytes = 16;

struct AeadMessage {
  const unsigned char* nonce = nullptr;
  const unsigned char* header = nullptr;  // Authenticated, but not encrypted.
  std::size_t header_bytes = 0;
  unsigned char* body = nullptr;
  std::size_t body_bytes = 0;
  unsigned char* tag = nullptr;
};

class Aead {
 public:
  virtual ~Aead() = default;
  // Allocates nothing.
  virtual void set_key(const protocol::Key& key) = 0;
  // Encrypts the body in place.
  virtual void seal(const AeadMessage& message) const = 0;
  // Writes the encrypted concatenation of `parts` to the body, which has their size and overlaps none of them.
  virtual void seal_parts(const AeadMessage& message, std::span<const Bytes> parts) const;
  // Returns false, and leaves the body unspecified, if the message does not authenticate.
  [[nodiscard]] virtual bool open(const AeadMessage& message) const = 0;
};

// The fastest implementation of `cipher`. Throws Error(kUnavailable) if this CPU has none.
std::unique_ptr<Aead> make_aead(protocol::Cipher cipher, const protocol::Key& key);

// The implementations that make_aead chooses from. They interoperate.
std::unique_ptr<Aead> make_sodium_aead(protocol::Cipher cipher, const protocol::Key& key);
// AES-256-GCM. Returns null if the CPU lacks `instruction_set` or its AES instructions, or the build lacks libipsec-mb.
std::unique_ptr<Aead> make_ipsec_aead(InstructionSet instruction_set, const protocol::Key& key);

}  // namespace rankscan::transport
