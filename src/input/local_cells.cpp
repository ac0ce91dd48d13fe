#include "input/local_cells.hpp"

#include <map>

#include "input/host_read_ahead.hpp"
#include "system/clock.hpp"

namespace rankscan::input {
namespace {

constexpr std::uint64_t kBlockBytes = 64 << 10U;
constexpr std::size_t kMaxCachedBytes = 32 << 20U;
// The host may have fetched the partition since this process has read its index files.
constexpr Nanoseconds kMaxCatalogAgeNs = 1'000'000'000;

class LocalCells {
 public:
  explicit LocalCells(const DataSetState& set)
      : record_(set.get_record()),
        files_(set.get_files()),
        loader_(set, kBlockBytes),
        read_ahead_(set, loader_.get_plan(), HostReadAhead::Scope::kFurtherCopies) {}

  std::optional<Bytes> read_cell(std::uint64_t step, std::uint32_t partition) {
    if (step >= record_->definition.step_count || partition >= record_->definition.partition_count) return std::nullopt;
    auto entry = blocks_.find(partition);
    if (entry == blocks_.end() || step < entry->second.steps.begin || step >= entry->second.steps.end) {
      if (!load_block(step, partition)) return std::nullopt;
      entry = blocks_.find(partition);
    }
    return entry->second.cells.find_cell(step);
  }

 private:
  struct CachedBlock {
    StepRange steps;
    CellBlock cells;
  };

  bool load_block(std::uint64_t step, std::uint32_t partition) {
    const std::size_t block = loader_.get_plan().find_block(step);
    read_ahead_.advance_to(block);
    std::optional<CellBlock> cells = loader_.load_locally(partition, block, buffers_);
    if (!cells) {
      std::ignore = files_->get_catalog(get_monotonic_time() - kMaxCatalogAgeNs);
      cells = loader_.load_locally(partition, block, buffers_);
    }
    if (!cells) return false;
    if (const auto replaced = blocks_.extract(partition)) cached_bytes_ -= replaced.mapped().cells.bytes.size();
    if (cached_bytes_ > kMaxCachedBytes) {
      blocks_.clear();
      cached_bytes_ = 0;
    }
    cached_bytes_ += cells->bytes.size();
    blocks_[partition] = {loader_.get_plan().get_steps(block), std::move(*cells)};
    return true;
  }

  std::shared_ptr<const SetRecord> record_;
  std::shared_ptr<SetFiles> files_;
  BlockLoader loader_;
  LoadBuffers buffers_;
  HostReadAhead read_ahead_;
  std::map<std::uint32_t, CachedBlock> blocks_;  // The latest of each partition.
  std::size_t cached_bytes_ = 0;
};

}  // namespace

std::vector<storage::InputHost> list_input_hosts(const DataSetState& set) {
  const std::shared_ptr<const SetPlacement> placement = set.get_remote()->get_placement();
  if (!placement) return {};
  const SetRecord& record = *set.get_record();
  const HostLayout& layout = *placement->layout;
  std::vector<PartitionSet> planned =
      plan_copies(layout, placement->copies, record.definition.partition_count, record.copy_count, false);
  std::vector<storage::InputHost> hosts;
  for (std::size_t host = 0; host < planned.size(); ++host) {
    planned[host].insert(placement->copies[host].complete);
    hosts.push_back({static_cast<std::uint32_t>(layout.leaders[host].rank), std::move(planned[host])});
  }
  return hosts;
}

storage::LocalCellReader make_local_cell_reader(const DataSetState& set) {
  return std::bind_front(&LocalCells::read_cell, std::make_shared<LocalCells>(set));
}

}  // namespace rankscan::input
