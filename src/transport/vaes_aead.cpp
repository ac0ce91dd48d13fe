// AES-256-GCM from libipsec-mb, with seven times the throughput of libsodium 1.0.18 (journal/datagram-cipher.md).
#include "transport/aead.hpp"

#ifdef RANKSCAN_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>

#include <array>

#include "base/instruction_set.hpp"
#include "transport/sodium_support.hpp"

// The header declares only the AVX2 forms of these exported functions. Its dispatcher, IMB_MGR, would link all
// algorithms of the library (12 MB) and cost each rank 200 KiB of private memory.
extern "C" {
decltype(aes_keyexp_256_enc_avx2) aes_keyexp_256_enc_avx512;
decltype(aes_gcm_precomp_256_avx_gen4) aes_gcm_precomp_256_vaes_avx512;
decltype(aes_gcm_enc_256_avx_gen4) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_avx_gen4) aes_gcm_dec_256_vaes_avx512;
}

namespace rankscan::transport {
namespace {

class VaesGcm final : public Aead {
 public:
  explicit VaesGcm(const protocol::Key& key) { set_key(key); }

  void set_key(const protocol::Key& key) override {
    ::aes_keyexp_256_enc_avx512(key.data(), expanded_key_.expanded_keys);
    ::aes_gcm_precomp_256_vaes_avx512(&expanded_key_);
  }

  void seal(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    gcm_context_data context;
    ::aes_gcm_enc_256_vaes_avx512(&expanded_key_, &context, body, body, body_bytes, nonce, header, header_bytes, tag,
                                  kTagBytes);
  }

  [[nodiscard]] bool open(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    gcm_context_data context;
    // The function reports no errors. If it writes no tag, this initial value fails the comparison.
    std::array<unsigned char, kTagBytes> expected_tag{static_cast<unsigned char>(~tag[0])};
    ::aes_gcm_dec_256_vaes_avx512(&expanded_key_, &context, body, body, body_bytes, nonce, header, header_bytes,
                                  expected_tag.data(), kTagBytes);
    return ::crypto_verify_16(expected_tag.data(), tag) == 0;
  }

 private:
  // The header's own alignment attribute depends on a macro of its build system.
  alignas(64) gcm_key_data expanded_key_{};
};

bool has_vaes() {
  // Only the first test includes the kernel's support for the 512-bit registers.
  return has_instruction_set(InstructionSet::kAvx512) &&
         (::imb_get_feature_flags() & IMB_CPUFLAGS_AVX512_T2) == IMB_CPUFLAGS_AVX512_T2;
}

}  // namespace

std::unique_ptr<Aead> make_vaes_aead(const protocol::Key& key) {
  static const bool is_supported = has_vaes();
  return is_supported ? std::make_unique<VaesGcm>(key) : nullptr;
}

}  // namespace rankscan::transport

#else

std::unique_ptr<rankscan::transport::Aead> rankscan::transport::make_vaes_aead(const protocol::Key& /*key*/) {
  return nullptr;
}

#endif
