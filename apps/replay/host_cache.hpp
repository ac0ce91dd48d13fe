// Immutable arrays that one process of a host computes, and that all its processes map.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <type_traits>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan::replay {

// Copies share the elements.
template <typename Element>
struct SharedArray {
  std::shared_ptr<const void> owner;
  std::span<const Element> elements;
};

// As load_cached_array. The bytes have the alignment of a page, or are those that `compute_bytes` has returned.
[[nodiscard]] SharedArray<std::byte> load_cached_bytes(const std::string& cache_path, std::uint64_t key,
                                                       const std::function<SharedArray<std::byte>()>& compute_bytes);

// Returns the array that the file at `cache_path` has for `key`, or else computes and adds it. The result is private to
// this process if `cache_path` is empty or unusable, or if another process holds the file's lock for seconds.
template <typename Element>
[[nodiscard]] SharedArray<Element> load_cached_array(const std::string& cache_path, std::uint64_t key,
                                                     const std::function<std::vector<Element>()>& compute_array) {
  static_assert(std::is_trivially_copyable_v<Element>);
  const auto [owner, bytes] = load_cached_bytes(cache_path, key, [&] {
    const auto array = std::make_shared<const std::vector<Element>>(compute_array());
    return SharedArray<std::byte>{array, std::as_bytes(std::span(*array))};
  });
  return {owner, {reinterpret_cast<const Element*>(bytes.data()), bytes.size() / sizeof(Element)}};
}

}  // namespace rankscan::replay
