// Sorts a task's appends by partition, until they fill a chunk.
#pragma once

#include <cstdint>
#include <vector>

#include "input/buffer_pool.hpp"
#include "input/fragment.hpp"

namespace rankscan::input {

// It is valid until the builder's next append() or clear().
struct Chunk {
  ChunkDescriptor descriptor;
  std::vector<Piece> pieces;

  // Returns the fragments for those of `partitions` that the chunk covers.
  [[nodiscard]] std::vector<std::byte> encode_fragments(const PartitionSet& partitions, BufferPool& pool) const;
};

class ChunkBuilder {
 public:
  explicit ChunkBuilder(std::uint64_t partition_count) : buffers_(partition_count) {}

  // Returns how many of `bytes` it has taken, which is fewer than all only if the chunk is full.
  std::size_t append(std::uint64_t step, std::uint64_t partition, Bytes bytes);
  [[nodiscard]] bool is_empty() const noexcept { return piece_bytes_ == 0; }
  [[nodiscard]] Chunk finish_chunk(std::uint64_t task_index, std::uint64_t chunk_index);
  void clear();

 private:
  struct Buffer {
    std::vector<std::byte> storage;
    std::uint32_t byte_count = 0;
    std::uint32_t run_offset = 0;  // Of the last run's bytes. Its length is written when it ends.
    RunStep run_step = 0;

    void begin_run(RunStep step, bool is_step_explicit);
    void end_run();
  };

  std::size_t append_to_run(RunStep step, std::uint64_t partition, Bytes bytes);

  std::vector<Buffer> buffers_;
  ChunkDescriptor descriptor_{.steps = {UINT64_MAX, 0}, .partitions = {UINT64_MAX, 0}};
  std::size_t piece_bytes_ = 0;
  std::size_t storage_bytes_ = 0;
};

}  // namespace rankscan::input
