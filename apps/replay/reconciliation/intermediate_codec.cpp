#include "replay/reconciliation/intermediate_codec.hpp"

#include <utility>

#include "replay/input/binary/compression.hpp"

namespace rankscan::replay {
namespace {

struct Frame {
  bool is_compressed = false;
  std::vector<std::byte> bytes;

  static auto get_fields(auto& self) { return std::tie(self.is_compressed, self.bytes); }
};

}  // namespace

std::vector<std::byte> encode_frame(std::vector<std::byte> bytes, std::size_t min_compressed_bytes) {
  const bool is_compressed = bytes.size() >= min_compressed_bytes;
  return encode_fields(Frame{is_compressed, is_compressed ? compress_bytes(bytes) : std::move(bytes)});
}

std::vector<std::byte> take_frame(Bytes& bytes) {
  auto frame = take_intermediate<Frame>(bytes);
  if (!frame.is_compressed) return std::move(frame.bytes);
  std::optional<std::vector<std::byte>> content = decompress_bytes(frame.bytes);
  if (!content) throw_corrupt_intermediate();
  return std::move(*content);
}

}  // namespace rankscan::replay
