#include "transport/aead.hpp"

#include <algorithm>

#include "transport/keys.hpp"
#include "transport/sodium_support.hpp"

namespace rankscan::transport {
namespace {

static_assert(kNonceBytes == crypto_aead_aes256gcm_NPUBBYTES);
static_assert(kNonceBytes == crypto_aead_chacha20poly1305_ietf_NPUBBYTES);

class SodiumAesGcm final : public Aead {
 public:
  explicit SodiumAesGcm(const protocol::Key& key) { set_key(key); }

  void set_key(const protocol::Key& key) override { ::crypto_aead_aes256gcm_beforenm(&expanded_key_, key.data()); }

  void seal(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    ::crypto_aead_aes256gcm_encrypt_detached_afternm(body, tag, nullptr, body, body_bytes, header, header_bytes,
                                                     nullptr, nonce, &expanded_key_);
  }

  [[nodiscard]] bool open(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    return ::crypto_aead_aes256gcm_decrypt_detached_afternm(body, nullptr, body, body_bytes, tag, header, header_bytes,
                                                            nonce, &expanded_key_) == 0;
  }

 private:
  crypto_aead_aes256gcm_state expanded_key_{};
};

class SodiumChaChaPoly final : public Aead {
 public:
  explicit SodiumChaChaPoly(const protocol::Key& key) : key_(key) {}

  void set_key(const protocol::Key& key) override { key_ = key; }

  void seal(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    ::crypto_aead_chacha20poly1305_ietf_encrypt_detached(body, tag, nullptr, body, body_bytes, header, header_bytes,
                                                         nullptr, nonce, key_.data());
  }

  [[nodiscard]] bool open(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    return ::crypto_aead_chacha20poly1305_ietf_decrypt_detached(body, nullptr, body, body_bytes, tag, header,
                                                                header_bytes, nonce, key_.data()) == 0;
  }

 private:
  protocol::Key key_;
};

}  // namespace

void Aead::seal_parts(const AeadMessage& message, std::span<const Bytes> parts) const {
  unsigned char* output = message.body;
  for (const Bytes part : parts) output = std::copy_n(as_unsigned_chars(part.data()), part.size(), output);
  seal(message);
}

std::unique_ptr<Aead> make_sodium_aead(protocol::Cipher cipher, const protocol::Key& key) {
  if (cipher > get_best_cipher()) {
    throw Error(StatusCode::kUnavailable, "the epoch uses AES-256-GCM, which this CPU does not support");
  }
  if (cipher == protocol::Cipher::kAes256Gcm) return std::make_unique<SodiumAesGcm>(key);
  return std::make_unique<SodiumChaChaPoly>(key);
}

std::unique_ptr<Aead> make_aead(protocol::Cipher cipher, const protocol::Key& key) {
  if (cipher == protocol::Cipher::kAes256Gcm) {
    for (const InstructionSet instruction_set : {InstructionSet::kAvx512, InstructionSet::kAvx2}) {
      if (std::unique_ptr<Aead> aead = make_ipsec_aead(instruction_set, key)) return aead;
    }
  }
  return make_sodium_aead(cipher, key);
}

}  // namespace rankscan::transport
