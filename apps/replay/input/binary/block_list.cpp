#include "replay/input/binary/block_list.hpp"

#include <fmt/format.h>

#include <utility>

#include "replay/hash.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/compression.hpp"
#include "replay/input/binary/file_section.hpp"

namespace rankscan::replay {

BlockList::BlockList(std::shared_ptr<File> file, std::uint64_t offset, const BlockDigest& digest)
    : file_(std::move(file)),
      offset_(offset),
      end_offset_(offset + digest.byte_count),
      checksum_key_(digest.checksum),
      digest_(digest) {}

void BlockList::append_block(std::span<const std::byte> bytes) {
  const std::vector<std::byte> frame = compress_bytes(bytes);
  if (!file_) {
    file_ = std::make_shared<File>(File::create_unnamed(std::filesystem::temp_directory_path()));
  }
  end_offset_ = write_section(*file_, end_offset_, checksum_key_, frame);
  digest_ = {end_offset_, hash_bytes(frame, digest_.checksum)};
}

std::vector<std::byte> BlockList::read_compressed_block(std::uint64_t& offset) const {
  const FileSection section = locate_section(*file_, offset, checksum_key_);
  if (section.offset + section.byte_count > end_offset_) {
    throw_corrupt(*file_, fmt::format("the block at offset {} ends after its list", offset));
  }
  offset = section.offset + section.byte_count;
  return read_section(*file_, section);
}

std::vector<std::byte> BlockList::read_next_block() {
  std::optional<std::vector<std::byte>> bytes = decompress_bytes(read_compressed_block(offset_));
  if (!bytes) throw_corrupt(*file_, fmt::format("the block before offset {} cannot be decompressed", offset_));
  return std::move(*bytes);
}

std::uint64_t BlockList::copy_blocks(File& file, std::uint64_t offset) const {
  for (std::uint64_t source_offset = offset_; source_offset < end_offset_;) {
    offset = write_section(file, offset, digest_.checksum, read_compressed_block(source_offset));
  }
  return offset;
}

}  // namespace rankscan::replay
