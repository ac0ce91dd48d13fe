#include "transport/epoch_cipher.hpp"

#include "transport/keys.hpp"
#include "transport/sodium_support.hpp"
#include "transport/wire_format.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kNonceBytes = offsetof(EpochHeader, epoch_id) - offsetof(EpochHeader, sender_id);

static_assert(kNonceBytes == crypto_aead_aes256gcm_NPUBBYTES);
static_assert(kNonceBytes == crypto_aead_chacha20poly1305_ietf_NPUBBYTES);

struct DatagramFields {
  explicit DatagramFields(std::span<std::byte> datagram)
      : header(as_unsigned_chars(datagram.data())),
        nonce(header + offsetof(EpochHeader, sender_id)),
        body(header + sizeof(EpochHeader)),
        body_bytes(datagram.size() - sizeof(EpochHeader) - kTagBytes),
        tag(body + body_bytes) {}

  unsigned char* header;
  unsigned char* nonce;
  unsigned char* body;
  std::size_t body_bytes;
  unsigned char* tag;
};

}  // namespace

EpochCipher::EpochCipher(protocol::Cipher cipher, const protocol::Key& key) : cipher_(cipher), key_(key) {
  if (cipher > get_best_cipher()) {
    throw Error(StatusCode::kUnavailable, "the epoch uses AES-256-GCM, which this CPU does not support");
  }
  if (cipher == protocol::Cipher::kAes256Gcm) ::crypto_aead_aes256gcm_beforenm(&expanded_key_, key.data());
}

void EpochCipher::seal(std::span<std::byte> datagram) const {
  const auto [header, nonce, body, body_bytes, tag] = DatagramFields(datagram);
  if (cipher_ == protocol::Cipher::kAes256Gcm) {
    ::crypto_aead_aes256gcm_encrypt_detached_afternm(body, tag, nullptr, body, body_bytes, header, sizeof(EpochHeader),
                                                     nullptr, nonce, &expanded_key_);
  } else {
    ::crypto_aead_chacha20poly1305_ietf_encrypt_detached(body, tag, nullptr, body, body_bytes, header,
                                                         sizeof(EpochHeader), nullptr, nonce, key_.data());
  }
}

bool EpochCipher::open(std::span<std::byte> datagram) const {
  const auto [header, nonce, body, body_bytes, tag] = DatagramFields(datagram);
  if (cipher_ == protocol::Cipher::kAes256Gcm) {
    return ::crypto_aead_aes256gcm_decrypt_detached_afternm(body, nullptr, body, body_bytes, tag, header,
                                                            sizeof(EpochHeader), nonce, &expanded_key_) == 0;
  }
  return ::crypto_aead_chacha20poly1305_ietf_decrypt_detached(body, nullptr, body, body_bytes, tag, header,
                                                              sizeof(EpochHeader), nonce, key_.data()) == 0;
}

}  // namespace rankscan::transport
