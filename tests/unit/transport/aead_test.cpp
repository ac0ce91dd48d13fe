#include "transport/aead.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

#include "transport/keys.hpp"

namespace rankscan::transport {
namespace {

constexpr std::size_t kHeaderBytes = 32;

AeadMessage split_message(std::vector<unsigned char>& bytes) {
  return {.nonce = bytes.data() + 4,
          .header = bytes.data(),
          .header_bytes = kHeaderBytes,
          .body = bytes.data() + kHeaderBytes,
          .body_bytes = bytes.size() - kHeaderBytes - kTagBytes,
          .tag = bytes.data() + bytes.size() - kTagBytes};
}

// Hosts with different CPUs use different implementations in one epoch.
TEST(Aead, BothAesImplementationsInteroperateAndRejectAModifiedByte) {
  const protocol::Key key = generate_key();
  const std::unique_ptr<Aead> vaes = make_vaes_aead(key);
  if (!vaes) GTEST_SKIP() << "not applicable: this CPU or build does not support VAES";
  const std::unique_ptr<Aead> sodium = make_sodium_aead(protocol::Cipher::kAes256Gcm, key);

  for (std::size_t body_bytes = 0; body_bytes < 66'000; body_bytes += body_bytes < 2000 ? 1 : 251) {
    std::vector<unsigned char> original(kHeaderBytes + body_bytes + kTagBytes);
    std::iota(original.begin(), original.end(), static_cast<unsigned char>(body_bytes));
    std::vector<unsigned char> sealed = original;
    std::vector<unsigned char> expected = original;
    vaes->seal(split_message(sealed));
    sodium->seal(split_message(expected));
    ASSERT_EQ(sealed, expected) << body_bytes;

    for (const Aead* aead : {vaes.get(), sodium.get()}) {
      std::vector<unsigned char> bytes = sealed;
      ASSERT_TRUE(aead->open(split_message(bytes))) << body_bytes;
      ASSERT_TRUE(std::equal(bytes.begin(), bytes.end() - kTagBytes, original.begin())) << body_bytes;
      bytes = sealed;
      bytes[body_bytes * 7 % bytes.size()] ^= 1;
      ASSERT_FALSE(aead->open(split_message(bytes))) << body_bytes;
    }
  }
}

}  // namespace
}  // namespace rankscan::transport
