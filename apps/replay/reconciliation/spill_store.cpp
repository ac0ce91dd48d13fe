#include "replay/reconciliation/spill_store.hpp"

#include <filesystem>
#include <utility>

#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {

SpilledBlock SpillStore::append_block(Bytes bytes) {
  if (bytes.size() <= free_memory_bytes_) {
    free_memory_bytes_ -= bytes.size();
    return {memory_blocks_.emplace_back(bytes.begin(), bytes.end()).data(), 0, bytes.size()};
  }
  File& file = file_ ? *file_ : file_.emplace(File::create_unnamed(std::filesystem::temp_directory_path()));
  file.write_at(file_size_, bytes);
  return {nullptr, std::exchange(file_size_, file_size_ + bytes.size()), bytes.size()};
}

std::vector<std::byte> SpillStore::read_block(const SpilledBlock& block) const {
  if (block.memory != nullptr) return {block.memory, block.memory + block.byte_count};
  std::vector<std::byte> bytes(block.byte_count);
  if (!file_ || file_->read_at(block.file_offset, bytes) != bytes.size()) throw_corrupt_intermediate();
  return bytes;
}

}  // namespace rankscan::replay
