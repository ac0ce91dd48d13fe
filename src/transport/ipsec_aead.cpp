// AES-256-GCM from libipsec-mb. With 512-bit VAES it has seven times the throughput of libsodium 1.0.18, and with AVX2
// about three times.
#include "transport/aead.hpp"

#ifdef RANKSCAN_HAS_IPSEC_MB

#include <intel-ipsec-mb.h>

#include <array>

#include "transport/sodium_support.hpp"

// The header declares only the AVX2 forms of these exported functions. Its dispatcher, IMB_MGR, would link all
// algorithms of the library (12 MB) and cost each rank 200 KiB of private memory.
extern "C" {
decltype(aes_keyexp_256_enc_avx2) aes_keyexp_256_enc_avx512;
decltype(aes_gcm_precomp_256_avx_gen4) aes_gcm_precomp_256_vaes_avx512;
decltype(aes_gcm_enc_256_avx_gen4) aes_gcm_enc_256_vaes_avx512;
decltype(aes_gcm_dec_256_avx_gen4) aes_gcm_dec_256_vaes_avx512;
decltype(aes_gcm_init_256_avx_gen4) aes_gcm_init_256_vaes_avx512;
decltype(aes_gcm_enc_256_update_avx_gen4) aes_gcm_enc_256_update_vaes_avx512;
decltype(aes_gcm_enc_256_finalize_avx_gen4) aes_gcm_enc_256_finalize_vaes_avx512;
}

namespace rankscan::transport {
namespace {

struct GcmFunctions {
  std::uint64_t required_features;
  decltype(&aes_keyexp_256_enc_avx2) expand_key;
  decltype(&aes_gcm_precomp_256_avx_gen4) precompute;
  decltype(&aes_gcm_enc_256_avx_gen4) encrypt;
  decltype(&aes_gcm_dec_256_avx_gen4) decrypt;
  decltype(&aes_gcm_init_256_avx_gen4) begin_message;
  decltype(&aes_gcm_enc_256_update_avx_gen4) encrypt_part;
  decltype(&aes_gcm_enc_256_finalize_avx_gen4) end_message;
};

constexpr GcmFunctions kAvx2Functions{IMB_CPUFLAGS_AVX2,
                                      aes_keyexp_256_enc_avx2,
                                      aes_gcm_precomp_256_avx_gen4,
                                      aes_gcm_enc_256_avx_gen4,
                                      aes_gcm_dec_256_avx_gen4,
                                      aes_gcm_init_256_avx_gen4,
                                      aes_gcm_enc_256_update_avx_gen4,
                                      aes_gcm_enc_256_finalize_avx_gen4};
constexpr GcmFunctions kVaesFunctions{IMB_CPUFLAGS_AVX512_T2,
                                      aes_keyexp_256_enc_avx512,
                                      aes_gcm_precomp_256_vaes_avx512,
                                      aes_gcm_enc_256_vaes_avx512,
                                      aes_gcm_dec_256_vaes_avx512,
                                      aes_gcm_init_256_vaes_avx512,
                                      aes_gcm_enc_256_update_vaes_avx512,
                                      aes_gcm_enc_256_finalize_vaes_avx512};

class IpsecGcm final : public Aead {
 public:
  IpsecGcm(const GcmFunctions& functions, const protocol::Key& key) : functions_(functions) { set_key(key); }

  void set_key(const protocol::Key& key) override {
    functions_.expand_key(key.data(), expanded_key_.expanded_keys);
    functions_.precompute(&expanded_key_);
  }

  void seal(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    gcm_context_data context;
    functions_.encrypt(&expanded_key_, &context, body, body, body_bytes, nonce, header, header_bytes, tag, kTagBytes);
  }

  // The tag covers the ciphertext, so it is valid even if a part changes meanwhile.
  void seal_parts(const AeadMessage& message, std::span<const Bytes> parts) const override {
    // For shorter parts, a copy costs less than a call of the cipher.
    constexpr std::size_t kMinMeanPartBytes = 2048;
    if (message.body_bytes <= parts.size() * kMinMeanPartBytes) {
      Aead::seal_parts(message, parts);
      return;
    }
    gcm_context_data context;
    functions_.begin_message(&expanded_key_, &context, message.nonce, message.header, message.header_bytes);
    unsigned char* output = message.body;
    for (const Bytes part : parts) {
      if (!part.empty())
        functions_.encrypt_part(&expanded_key_, &context, output, as_unsigned_chars(part.data()), part.size());
      output += part.size();
    }
    functions_.end_message(&expanded_key_, &context, message.tag, kTagBytes);
  }

  [[nodiscard]] bool open(const AeadMessage& message) const override {
    const auto& [nonce, header, header_bytes, body, body_bytes, tag] = message;
    gcm_context_data context;
    // The function reports no errors. If it writes no tag, this initial value fails the comparison.
    std::array<unsigned char, kTagBytes> expected_tag{static_cast<unsigned char>(~tag[0])};
    functions_.decrypt(&expanded_key_, &context, body, body, body_bytes, nonce, header, header_bytes,
                       expected_tag.data(), kTagBytes);
    return ::crypto_verify_16(expected_tag.data(), tag) == 0;
  }

 private:
  const GcmFunctions& functions_;
  // The header's own alignment attribute depends on a macro of its build system.
  alignas(64) gcm_key_data expanded_key_{};
};

}  // namespace

std::unique_ptr<Aead> make_ipsec_aead(InstructionSet instruction_set, const protocol::Key& key) {
  static const std::uint64_t features = ::imb_get_feature_flags();
  const GcmFunctions& functions = instruction_set == InstructionSet::kAvx512 ? kVaesFunctions : kAvx2Functions;
  // Only has_instruction_set includes the kernel's support for the registers.
  const bool is_supported = instruction_set != InstructionSet::kBaseline && has_instruction_set(instruction_set) &&
                            (features & functions.required_features) == functions.required_features;
  return is_supported ? std::make_unique<IpsecGcm>(functions, key) : nullptr;
}

}  // namespace rankscan::transport

#else

std::unique_ptr<rankscan::transport::Aead> rankscan::transport::make_ipsec_aead(InstructionSet /*instruction_set*/,
                                                                                const protocol::Key& /*key*/) {
  return nullptr;
}

#endif
