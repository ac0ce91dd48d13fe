// Sets the padding bytes of an element to zero, so that equal values have equal bytes.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <type_traits>
#include <utility>

namespace rankscan::detail {

template <typename T>
using ObjectBytes = std::array<unsigned char, sizeof(T)>;

#if __has_builtin(__builtin_clear_padding)

// The largest element of a call. The code has one store for each gap, so the compile time grows with the size.
inline constexpr std::size_t kMaxInspectedElementBytes = std::size_t{1} << 20U;

template <typename T>
constexpr bool can_clear_padding() noexcept {
  return std::has_unique_object_representations_v<T> || sizeof(T) <= kMaxInspectedElementBytes;
}

// GCC 12.2 clears a long array with a loop, and the padding after that array at wrong offsets. In a union it emits no
// loop.
template <typename T>
void clear_padding(T& element) noexcept {
  if constexpr (!std::has_unique_object_representations_v<T> && can_clear_padding<T>()) {
    union Wrapper {
      T value;
    };
    __builtin_clear_padding(static_cast<Wrapper*>(static_cast<void*>(&element)));
  }
}

#else

// A cast to T and back leaves each padding byte indeterminate, and reading such a byte is no constant expression.
template <typename T, std::size_t kIndex>
concept HasValueByte = requires {
  typename std::bool_constant<std::bit_cast<ObjectBytes<T> >(std::bit_cast<T>(ObjectBytes<T>{}))[kIndex] == 0>;
};

// The compile time grows with the square of the size.
inline constexpr std::size_t kMaxInspectedElementBytes = 512;

// False for a larger element, and for one that has a union, a bit field or a pointer.
template <typename T>
constexpr bool can_clear_padding() noexcept {
  if constexpr (!std::has_unique_object_representations_v<T> && sizeof(T) <= kMaxInspectedElementBytes) {
    return HasValueByte<T, 0>;
  }
  return std::has_unique_object_representations_v<T>;
}

template <typename T>
void clear_padding(T& element) noexcept {
  if constexpr (!std::has_unique_object_representations_v<T> && can_clear_padding<T>()) {
    constexpr auto kIsValueByte = []<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
      return std::array<bool, sizeof(T)>{HasValueByte<T, kIndexes>...};
    }
    (std::make_index_sequence<sizeof(T)>());
    for (std::size_t index = 0; index < sizeof(T); ++index) {
      if (!kIsValueByte[index]) reinterpret_cast<unsigned char*>(&element)[index] = 0;
    }
  }
}

#endif

// A cast to a type with a union is no constant expression.
template <typename T>
concept HasConstantBitCast = requires {
  typename std::bool_constant<(static_cast<void>(std::bit_cast<T>(ObjectBytes<T>{})), true)>;
};

// clear_padding keeps the unused bytes of a union, such as the payload of an empty std::optional. True weakens the
// comparison of results, so it needs evidence: the cast to a type that is not literal fails without a union too.
template <typename T>
constexpr bool may_contain_union() noexcept {
  if constexpr (std::is_scalar_v<T> || std::has_unique_object_representations_v<T> || !__is_literal_type(T) ||
                sizeof(T) > kMaxInspectedElementBytes) {
    return false;
  } else {
    return !HasConstantBitCast<T>;
  }
}

}  // namespace rankscan::detail
