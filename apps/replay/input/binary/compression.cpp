#include "replay/input/binary/compression.hpp"

#include <zstd.h>

#include <cstdint>
#include <new>

namespace rankscan::replay {

std::vector<std::byte> compress_bytes(Bytes bytes) {
  constexpr int kCompressionLevel = 1;
  std::vector<std::byte> frame(ZSTD_compressBound(bytes.size()));
  const std::size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) throw std::bad_alloc();  // With that capacity, only an allocation can fail.
  frame.resize(size);
  return frame;
}

std::optional<std::vector<std::byte>> decompress_bytes(Bytes frame) {
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size > UINT32_MAX) return std::nullopt;
  std::vector<std::byte> bytes(size);
  if (ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) != size) return std::nullopt;
  return bytes;
}

}  // namespace rankscan::replay
