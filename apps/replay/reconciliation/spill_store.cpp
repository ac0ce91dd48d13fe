#include "replay/reconciliation/spill_store.hpp"

#include <algorithm>
#include <filesystem>
#include <system_error>

#include "base/assert.hpp"

namespace rankscan::replay {

SpilledBlock SpillStore::append_block(Bytes bytes) {
  RANKSCAN_ASSERT(!bytes.empty() && bytes.size() <= UINT32_MAX);
  SpilledBlock block{.byte_count = static_cast<std::uint32_t>(bytes.size())};
  std::unique_lock lock(mutex_);
  total_byte_count_ += bytes.size();
  if (total_byte_count_ <= memory_bytes_) {
    block.memory = memory_blocks_.emplace_back(bytes.begin(), bytes.end()).data();
    return block;
  }
  block.file_index = static_cast<std::uint32_t>(file_block_count_++ % kFileCount);
  std::optional<File>& slot = files_[block.file_index];
  File& file = slot ? *slot : slot.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
  block.file_offset = file_sizes_[block.file_index];
  file_sizes_[block.file_index] += bytes.size();
  lock.unlock();
  file.write_at(block.file_offset, bytes);
  return block;
}

void SpillStore::read_bytes(const SpilledBlock& block, std::size_t offset, std::span<std::byte> buffer) const {
  RANKSCAN_ASSERT(offset + buffer.size() <= block.byte_count);
  if (block.memory != nullptr) {
    std::copy_n(block.memory + offset, buffer.size(), buffer.begin());
    return;
  }
  const std::optional<File>& file = files_[block.file_index];
  if (!file || file->read_at(block.file_offset + offset, buffer) != buffer.size()) {
    throw std::system_error(std::make_error_code(std::errc::io_error),
                            "a temporary file of the conversion is truncated");
  }
}

}  // namespace rankscan::replay
