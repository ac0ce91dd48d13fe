// Reads of stored input that throw an InputError, which names the file, unless it has the expected size and header.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/aligned_buffer.hpp"
#include "base/bytes.hpp"
#include "rankscan/affine.hpp"
#include "replay/hash.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

static_assert(std::endian::native == std::endian::little, "the structures are stored as they are in memory");

[[noreturn]] void throw_corrupt(const File& file, std::string_view cause);
void check_file_size(const File& file, Int128 expected_size);
void read_exactly(const File& file, std::uint64_t offset, std::span<std::byte> buffer);

struct FileBytes {
  AlignedBuffer memory;
  Bytes bytes;  // A part of `memory`.
};

// Also for a file with direct reads.
[[nodiscard]] FileBytes read_range(const File& file, std::uint64_t offset, std::size_t byte_count);

// Every version of a stored file begins with this.
struct FormatPrefix {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
};

// Returns the version of `file`, which is from 1 to that of `latest`.
[[nodiscard]] std::uint32_t read_format_version(const File& file, const FormatPrefix& latest);

// A header has no padding, and ends with `header_checksum`.
template <typename Header>
[[nodiscard]] std::uint64_t hash_header(const Header& header) {
  return hash_bytes(std::as_bytes(std::span(&header, 1)).first(offsetof(Header, header_checksum)));
}

template <typename Header>
[[nodiscard]] Header read_header(const File& file) {
  Header header;
  read_exactly(file, 0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.header_checksum != hash_header(header)) throw_corrupt(file, "the header is invalid");
  return header;
}

template <typename Header>
void write_header(File& file, Header header) {
  header.header_checksum = hash_header(header);
  file.write_at(0, std::as_bytes(std::span(&header, 1)));
}

}  // namespace rankscan::replay
