// libsodium, and its initialization.
#pragma once

#include <sodium.h>

#include <cstddef>

#include "rankscan/status.hpp"

namespace rankscan::transport {

// Must precede any other libsodium call. Thread-safe.
inline void initialize_sodium() {
  static const bool is_initialized = ::sodium_init() >= 0;
  if (!is_initialized) throw Error(StatusCode::kResourceExhausted, "sodium_init failed");
}

inline unsigned char* as_unsigned_chars(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }
inline const unsigned char* as_unsigned_chars(const std::byte* bytes) {
  return reinterpret_cast<const unsigned char*>(bytes);
}

}  // namespace rankscan::transport
