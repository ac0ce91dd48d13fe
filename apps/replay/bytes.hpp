// Conversions between trivially copyable objects and bytes.
#pragma once

#include <cassert>
#include <cstddef>
#include <cstring>
#include <span>
#include <vector>

namespace rankscan::replay {

template <typename T>
[[nodiscard]] std::span<const std::byte> get_bytes(const T& object) noexcept {
  return std::as_bytes(std::span(&object, 1));
}

template <typename T>
[[nodiscard]] std::span<std::byte> get_writable_bytes(T& object) noexcept {
  return std::as_writable_bytes(std::span(&object, 1));
}

template <typename T>
void append_object(std::vector<std::byte>& bytes, const T& object) {
  bytes.resize(bytes.size() + sizeof(T));
  std::memcpy(&bytes[bytes.size() - sizeof(T)], &object, sizeof(T));
}

// Removes the object from the front of `bytes`.
template <typename T>
[[nodiscard]] T take_object(std::span<const std::byte>& bytes) noexcept {
  assert(bytes.size() >= sizeof(T));
  T object;
  std::memcpy(&object, bytes.data(), sizeof(T));
  bytes = bytes.subspan(sizeof(T));
  return object;
}

}  // namespace rankscan::replay
