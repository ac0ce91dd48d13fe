// Decodes what another task of the same conversion has encoded. Malformed bytes are a fault of the storage, and not of
// the input, so they are a std::system_error.
#pragma once

#include <cstdint>
#include <system_error>
#include <vector>

#include "base/field_codec.hpp"

namespace rankscan::replay {

// It changes with anything that tasks store or compute for each other, so that no job resumes from another release's.
inline constexpr std::uint64_t kIntermediateVersion = 11;

[[noreturn]] inline void throw_corrupt_intermediate() {
  throw std::system_error(std::make_error_code(std::errc::io_error), "temporary data of the conversion is corrupt");
}

// Removes the value from the start of `bytes`.
template <typename Value>
[[nodiscard]] Value take_intermediate(Bytes& bytes) {
  FieldReader reader(bytes);
  Value value{};
  if (!reader.read(value)) throw_corrupt_intermediate();
  bytes = reader.get_remaining_bytes();
  return value;
}

template <typename Value>
[[nodiscard]] Value decode_intermediate(Bytes bytes) {
  auto value = take_intermediate<Value>(bytes);
  if (!bytes.empty()) throw_corrupt_intermediate();
  return value;
}

// A frame delimits itself, and is compressed unless `bytes` has fewer than `min_compressed_bytes`.
[[nodiscard]] std::vector<std::byte> encode_frame(std::vector<std::byte> bytes, std::size_t min_compressed_bytes);
// Removes a frame from the start of `bytes`, and returns its content.
[[nodiscard]] std::vector<std::byte> take_frame(Bytes& bytes);

}  // namespace rankscan::replay
