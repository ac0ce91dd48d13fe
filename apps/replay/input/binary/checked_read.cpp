#include "replay/input/binary/checked_read.hpp"

#include <fmt/format.h>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

[[noreturn]] void throw_truncated(const File& file, Int128 expected_size) {
  throw InputError(fmt::format("{} is truncated: it has {} bytes, expected at least {}; copy or convert it again",
                               file.get_name(), file.get_size(), expected_size));
}

}  // namespace

void throw_corrupt(const File& file, std::string_view cause) {
  throw InputError(fmt::format("{} is corrupt: {}; copy or convert it again", file.get_name(), cause));
}

void check_file_size(const File& file, Int128 expected_size) {
  const std::uint64_t size = file.get_size();
  if (size < expected_size) {
    throw_truncated(file, expected_size);
  }
  if (size > expected_size) {
    throw_corrupt(file, fmt::format("it has {} bytes, expected {}", size, expected_size));
  }
}

void read_exactly(const File& file, std::uint64_t offset, std::span<std::byte> buffer) {
  if (file.read_at(offset, buffer) < buffer.size()) {
    throw_truncated(file, offset + buffer.size());
  }
}

FileBytes read_range(const File& file, std::uint64_t offset, std::size_t byte_count) {
  AlignedBuffer memory = allocate_aligned(byte_count, 1);
  const std::span bytes(memory.get(), byte_count);
  read_exactly(file, offset, bytes);
  return {std::move(memory), bytes};
}

std::uint32_t read_format_version(const File& file, const FormatPrefix& latest) {
  FormatPrefix prefix;
  read_exactly(file, 0, std::as_writable_bytes(std::span(&prefix, 1)));
  if (prefix.magic != latest.magic) throw_corrupt(file, "the header is invalid");
  if (prefix.version == 0 || prefix.version > latest.version) {
    throw InputError(fmt::format("{} has format version {}, expected 1 to {}; convert it again", file.get_name(),
                                 prefix.version, latest.version));
  }
  return prefix.version;
}

}  // namespace rankscan::replay
