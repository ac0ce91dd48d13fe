// A checksummed part of a file that is read only on demand. Its functions throw InputError or std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "system/file.hpp"

namespace rankscan::replay {

struct FileSection {
  std::uint64_t offset = 0;  // Of the contents, which follow the section's header.
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
};

// The checksum is stored XOR `fingerprint`, so the contents are invalid in a file of another input. Returns the
// offset of the section's end.
std::uint64_t write_section(File& file, std::uint64_t offset, std::uint64_t fingerprint,
                            std::span<const std::byte> contents);
// Reads only the header at `offset`.
[[nodiscard]] FileSection locate_section(const File& file, std::uint64_t offset, std::uint64_t fingerprint);
[[nodiscard]] std::vector<std::byte> read_section(const File& file, const FileSection& section);

}  // namespace rankscan::replay
