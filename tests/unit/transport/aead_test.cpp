#include "transport/aead.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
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

using IpsecAead = testing::TestWithParam<InstructionSet>;
INSTANTIATE_TEST_SUITE_P(InstructionSets, IpsecAead, testing::Values(InstructionSet::kAvx2, InstructionSet::kAvx512),
                         [](const auto& test) { return test.param == InstructionSet::kAvx2 ? "Avx2" : "Avx512"; });

// Hosts with different CPUs use different implementations in one epoch.
TEST_P(IpsecAead, InteroperatesWithSodiumAndRejectsAModifiedByte) {
  const protocol::Key key = generate_key();
  const std::unique_ptr<Aead> ipsec = make_ipsec_aead(GetParam(), key);
  if (!ipsec) GTEST_SKIP() << "not applicable: this CPU or build does not support the instruction set";
  const std::unique_ptr<Aead> sodium = make_sodium_aead(protocol::Cipher::kAes256Gcm, key);

  for (std::size_t body_bytes = 0; body_bytes < 66'000; body_bytes += body_bytes < 2000 ? 1 : 251) {
    std::vector<unsigned char> original(kHeaderBytes + body_bytes + kTagBytes);
    std::iota(original.begin(), original.end(), static_cast<unsigned char>(body_bytes));
    std::vector<unsigned char> sealed = original;
    std::vector<unsigned char> expected = original;
    ipsec->seal(split_message(sealed));
    sodium->seal(split_message(expected));
    ASSERT_EQ(sealed, expected) << body_bytes;

    // The parts end inside the cipher's blocks, and one is empty.
    const Bytes body = std::as_bytes(std::span(original)).subspan(kHeaderBytes, body_bytes);
    const std::size_t first_end = std::min(body_bytes, body_bytes % 61);
    const std::size_t second_end =
        std::max(first_end, body_bytes % 7 == 0 ? first_end + body_bytes % 3 : body_bytes / 3);
    const std::array parts{body.first(first_end), Bytes(),
                           body.first(std::min(second_end, body_bytes)).subspan(first_end),
                           body.subspan(std::min(second_end, body_bytes))};
    for (const Aead* aead : {ipsec.get(), sodium.get()}) {
      std::vector<unsigned char> bytes(original.begin(), original.begin() + kHeaderBytes);
      bytes.resize(original.size());
      aead->seal_parts(split_message(bytes), parts);
      ASSERT_EQ(bytes, expected) << body_bytes;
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
