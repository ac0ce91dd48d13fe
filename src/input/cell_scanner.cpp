#include "input/cell_scanner.hpp"

#include <algorithm>
#include <bit>

namespace rankscan::input {
namespace {

// The least size of a window. A few of them fit into a core's cache.
constexpr std::uint64_t kWindowBytes = 512 << 10U;
// A step with more is divided by partitions.
constexpr std::uint64_t kMaxStepWindowBytes = 16 << 20U;

// A power of two, so that the scanners of a set need few plans.
std::uint64_t choose_block_bytes(const CellRange& cells) {
  return std::bit_ceil(kWindowBytes / (cells.end_partition - cells.first_partition));
}

}  // namespace

CellScanner::CellScanner(const DataSetState& set, const CellRange& cells)
    : cells_(cells), loader_(set, choose_block_bytes(cells)) {}

std::optional<Bytes> CellScanner::find_cell(std::uint64_t step, std::uint64_t partition) const noexcept {
  for (const auto& [steps, partitions, blocks] : windows_) {
    if (steps.begin <= step && step < steps.end && partitions.begin <= partition && partition < partitions.end) {
      return blocks[partition - partitions.begin].find_cell(step);
    }
  }
  return std::nullopt;
}

bool CellScanner::load_window(std::uint64_t step, std::uint64_t partition, const std::stop_token& stop_token) {
  const BlockPlan& plan = loader_.get_plan();
  const StepRange steps{step, std::min(cells_.end_step, plan.get_steps(plan.find_block(step)).end)};
  PartitionRange partitions{cells_.first_partition, cells_.end_partition};
  if (steps.get_length() == 1) {
    const std::uint64_t max_count = kMaxStepWindowBytes / (plan.get_mean_cell_bytes() + 1) + 1;
    partitions = {partition, std::min(partitions.end, partition + max_count)};
  }
  std::swap(windows_[0], windows_[1]);
  Window& window = windows_[0];
  window.steps = {};
  if (!loader_.load_partitions(partitions, steps, buffers_, stop_token, window.blocks)) return false;
  window.steps = steps;
  window.partitions = partitions;
  return true;
}

}  // namespace rankscan::input
