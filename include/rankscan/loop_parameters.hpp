// What a step loop derives from the type of its parameters. See "Uniform parameters" in
// docs/guides/step-loop.md.
#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "rankscan/padding.hpp"

namespace rankscan::detail {

// Its bytes, without padding, are its value in any process: it has neither a pointer nor a union.
template <typename T>
concept PlainValue = std::is_trivially_copyable_v<T> &&
                         sizeof(T) <= kMaxInspectedElementBytes&& HasConstantBitCast<T> &&
                     (std::is_empty_v<T> || can_clear_padding<T>());

template <typename T>
inline constexpr bool kIsPlainSequence = false;
template <PlainValue T>
inline constexpr bool kIsPlainSequence<std::vector<T>> = !std::is_same_v<T, bool>;
template <>
inline constexpr bool kIsPlainSequence<std::string> = true;

template <typename T>
concept HasValueBytes = kIsPlainSequence<T> || PlainValue<T>;

// The result refers to `values` or to `buffer`.
template <PlainValue T>
std::span<const std::byte> get_sequence_bytes(std::span<const T> values, std::vector<std::byte>& buffer) {
  if constexpr (std::has_unique_object_representations_v<T>) {
    return std::as_bytes(values);
  } else {
    buffer.assign(values.size_bytes(), std::byte{});
    for (std::size_t index = 0; !std::is_empty_v<T> && index < values.size(); ++index) {
      T value = values[index];
      clear_padding(value);
      std::memcpy(&buffer[index * sizeof(T)], &value, sizeof(T));
    }
    return buffer;
  }
}

template <HasValueBytes T>
std::span<const std::byte> get_value_bytes(const T& value, std::vector<std::byte>& buffer) {
  if constexpr (kIsPlainSequence<T>) {
    return get_sequence_bytes(std::span<const typename T::value_type>(value), buffer);
  } else {
    return get_sequence_bytes(std::span<const T>(&value, 1), buffer);
  }
}

}  // namespace rankscan::detail
