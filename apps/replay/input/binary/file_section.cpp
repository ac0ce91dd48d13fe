#include "replay/input/binary/file_section.hpp"

#include <fmt/format.h>

#include <array>

#include "replay/hash.hpp"
#include "replay/input/binary/checked_read.hpp"

namespace rankscan::replay {
namespace {

struct SectionHeader {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
  std::uint64_t header_checksum = 0;
};

std::uint64_t hash_section_header(const SectionHeader& header) {
  return hash_object(std::array{header.byte_count, header.checksum});
}

}  // namespace

std::uint64_t write_section(File& file, std::uint64_t offset, std::uint64_t fingerprint,
                            std::span<const std::byte> contents) {
  SectionHeader header{contents.size(), hash_bytes(contents) ^ fingerprint};
  header.header_checksum = hash_section_header(header);
  file.write_at(offset, std::as_bytes(std::span(&header, 1)));
  file.write_at(offset + sizeof(header), contents);
  return offset + sizeof(header) + contents.size();
}

FileSection locate_section(const File& file, std::uint64_t offset, std::uint64_t fingerprint) {
  SectionHeader header;
  read_exactly(file, offset, std::as_writable_bytes(std::span(&header, 1)));
  if (header.header_checksum != hash_section_header(header) || header.byte_count > INT64_MAX) {
    throw_corrupt(file, fmt::format("the table header at offset {} is invalid", offset));
  }
  return {offset + sizeof(header), header.byte_count, header.checksum ^ fingerprint};
}

std::vector<std::byte> read_section(const File& file, const FileSection& section) {
  if (section.byte_count > file.get_size()) check_file_size(file, Int128{section.offset} + section.byte_count);
  std::vector<std::byte> contents(section.byte_count);
  read_exactly(file, section.offset, contents);
  if (hash_bytes(contents) != section.checksum) {
    throw_corrupt(file, fmt::format("the table at offset {} does not match its checksum", section.offset));
  }
  return contents;
}

}  // namespace rankscan::replay
