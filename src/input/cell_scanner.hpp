// Reads DataSetReaderOptions::scanned_cells. It loads windows of many steps and partitions, on the calling thread, with
// one read for each chunk and one request for each other host.
#pragma once

#include <array>

#include "input/block_loader.hpp"

namespace rankscan::input {

class CellScanner {
 public:
  // `cells` is not empty, and within the set.
  CellScanner(const DataSetState& set, const CellRange& cells);

  [[nodiscard]] bool has_cell(std::uint64_t step, std::uint64_t partition) const noexcept {
    return step < cells_.end_step && cells_.first_partition <= partition && partition < cells_.end_partition;
  }
  // Returns nullopt unless the cell is in memory.
  [[nodiscard]] std::optional<Bytes> find_cell(std::uint64_t step, std::uint64_t partition) const noexcept;
  // Loads the cell with those that follow it. Requires has_cell. Returns false after a stop request, and throws what
  // BlockLoader::load_from_any_host does.
  [[nodiscard]] bool load_window(std::uint64_t step, std::uint64_t partition, const std::stop_token& stop_token);

 private:
  struct Window {
    StepRange steps;
    PartitionRange partitions;
    std::vector<CellBlock> blocks;  // By partition.
  };

  CellRange cells_;
  BlockLoader loader_;
  LoadBuffers buffers_;
  std::array<Window, 2> windows_;  // The latest, and the previous one for a reader that goes back a little.
};

}  // namespace rankscan::input
