// XXH3-64, the checksum of every stored format.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string_view>

namespace rankscan::storage {

[[nodiscard]] std::uint64_t compute_checksum(std::span<const std::byte> bytes, std::uint64_t seed = 0) noexcept;

// Never 0.
[[nodiscard]] inline std::uint64_t hash_text(std::string_view text) noexcept {
  return compute_checksum(std::as_bytes(std::span(text))) | 1U;
}

// The checksum of the chunks that read_chunk() returns before an empty one.
[[nodiscard]] std::uint64_t compute_stream_checksum(const std::function<std::span<const std::byte>()>& read_chunk);

}  // namespace rankscan::storage
