// Reads the cells of a block of consecutive steps, from this host's files or from other hosts.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "input/data_set_state.hpp"

namespace rankscan::input {

struct CellBlock {
  struct Cell {
    std::uint64_t step = 0;
    std::uint64_t end_offset = 0;
  };

  std::vector<Cell> cells;  // Those that are not empty, ascending.
  std::vector<std::byte> bytes;
  bool was_slow = false;  // It came from a device or from another host.

  [[nodiscard]] Bytes find_cell(std::uint64_t step) const noexcept;
};

// Divides the steps into blocks. A block has about `block_bytes` of each partition, but at least as many as the chunks
// that continue in the next one, because those are read again.
class BlockPlan {
 public:
  BlockPlan(const SetRecord& record, std::uint64_t block_bytes);

  [[nodiscard]] std::size_t get_block_count() const noexcept { return end_steps_.size(); }
  [[nodiscard]] std::size_t find_block(std::uint64_t step) const noexcept;
  [[nodiscard]] StepRange get_steps(std::size_t block) const noexcept {
    return {block == 0 ? 0 : end_steps_[block - 1], end_steps_[block]};
  }
  // The indices of the chunks that overlap it, ascending.
  [[nodiscard]] std::span<const std::uint32_t> get_chunks(std::size_t block) const noexcept { return chunks_[block]; }
  // Those of them that have any of `partitions`. The time does not grow with the number of the others.
  [[nodiscard]] std::vector<std::uint32_t> find_chunks(std::size_t block, PartitionRange partitions) const;
  [[nodiscard]] std::uint64_t get_mean_cell_bytes() const noexcept { return mean_cell_bytes_; }

 private:
  struct IndexedChunk {
    std::uint32_t max_length = 0;  // The number of its partitions, rounded up to a power of two.
    std::uint32_t first_partition = 0;
    std::uint32_t end_partition = 0;
    std::uint32_t chunk_index = 0;

    [[nodiscard]] auto get_key() const noexcept { return std::pair(max_length, first_partition); }
  };

  std::uint64_t mean_cell_bytes_ = 0;
  std::vector<std::uint64_t> end_steps_;
  std::vector<std::vector<std::uint32_t>> chunks_;
  std::vector<std::vector<IndexedChunk>> indexed_chunks_;  // The same, by their keys.
};

struct LoadedPieces {
  struct Slot {
    std::uint64_t chunk_id = 0;
    std::uint64_t partition = 0;
    std::size_t offset = 0;
    std::size_t byte_count = 0;
    bool is_filled = false;
  };

  std::vector<Slot> slots;
  std::vector<std::byte> bytes;
};

// Buffers that one thread reuses.
struct LoadBuffers {
  PieceReadState read_state{};
  LoadedPieces pieces{};
  LoadedPieces previous_pieces{};  // Only load_partitions uses them.
};

// Thread-safe. It does not keep the set open.
class BlockLoader {
 public:
  BlockLoader(const DataSetState& set, std::uint64_t block_bytes);

  [[nodiscard]] const BlockPlan& get_plan() const noexcept { return *plan_; }
  // Returns nullopt unless this host has all pieces.
  [[nodiscard]] std::optional<CellBlock> load_locally(std::uint64_t partition, std::size_t block,
                                                      LoadBuffers& buffers) const;
  // It waits for hosts that do not answer while `is_needed`. Returns nullopt if it is not, or after a stop request.
  // Throws what DataSetReader::read does, or RecoveryRequest if a recovery can recompute the cells.
  [[nodiscard]] std::optional<CellBlock> load_from_any_host(std::uint64_t partition, std::size_t block,
                                                            const std::atomic<bool>& is_needed,
                                                            const std::stop_token& stop_token) const;
  // Sets `blocks` to the cells of each of `partitions` in `steps`, which are within one block. It does not read a piece
  // again that the previous call with `buffers` has read. It waits and throws as load_from_any_host does, and returns
  // false after a stop request. In the scope of an AwaitedRead it returns false instead of waiting.
  [[nodiscard]] bool load_partitions(PartitionRange partitions, StepRange steps, LoadBuffers& buffers,
                                     const std::stop_token& stop_token, std::vector<CellBlock>& blocks) const;

 private:
  class Pieces;

  // Returns false if it gives up.
  [[nodiscard]] bool read_from_any_host(Pieces& pieces, LoadBuffers& buffers, const std::atomic<bool>& is_needed,
                                        const std::stop_token& stop_token) const;
  [[nodiscard]] std::string describe_missing_partition(std::uint64_t partition, const std::string& local_fault,
                                                       const PieceFetch* fetch, bool is_final) const;

  std::shared_ptr<const SetRecord> record_;
  std::shared_ptr<SetFiles> files_;
  std::shared_ptr<RemoteCopies> remote_;
  std::string path_;
  bool is_recomputable_;
  std::shared_ptr<const BlockPlan> plan_;
};

}  // namespace rankscan::input
