#include "input/block_loader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "base/field_codec.hpp"
#include "input/linked_stop_source.hpp"
#include "rankscan/recovery.hpp"
#include "system/clock.hpp"

namespace rankscan::input {
namespace {

// A reader that lacks a piece finds a copy that the host's leader has fetched after at most this time.
constexpr Nanoseconds kMaxCatalogAgeNs = 5'000'000'000;
// The page cache is faster than this, and a device or a network file system is slower.
constexpr Nanoseconds kSlowLoadNs = 1'000'000;

class WatchedRead {
 public:
  WatchedRead(storage::IoWatchdog& watchdog, const std::string& path) : watchdog_(watchdog) {
    watchdog_.begin_operation("read the data set in", path);
  }
  WatchedRead(const WatchedRead&) = delete;
  WatchedRead& operator=(const WatchedRead&) = delete;
  ~WatchedRead() { watchdog_.end_operation(); }

 private:
  storage::IoWatchdog& watchdog_;
};

struct Run {
  std::uint64_t step = 0;
  Bytes bytes;
};

void append_runs(Bytes piece, StepRange steps, std::vector<Run>& runs) {
  for (RunStep step = 0; !piece.empty();) {
    FieldReader reader(piece);
    std::uint8_t distance = 0;
    RunLength length = 0;
    reader.read(distance);
    step += distance;
    if ((distance == kExplicitStep && !reader.read(step)) || !reader.read(length) ||
        reader.get_remaining_bytes().size() < length) {
      throw Error(StatusCode::kInvalidArgument, "a piece of the data set has a valid checksum, but an invalid format");
    }
    if (steps.begin <= step && step < steps.end) runs.push_back({step, reader.get_remaining_bytes().first(length)});
    piece = reader.get_remaining_bytes().subspan(length);
  }
}

}  // namespace

Bytes CellBlock::find_cell(std::uint64_t step) const noexcept {
  if (cells.empty()) return {};
  std::size_t index = step - cells.front().step;
  if (index >= cells.size() || cells[index].step != step) {
    index = std::ranges::lower_bound(cells, step, {}, &Cell::step) - cells.begin();
    if (index == cells.size() || cells[index].step != step) return {};
  }
  const std::uint64_t offset = index == 0 ? 0 : cells[index - 1].end_offset;
  return {&bytes[offset], cells[index].end_offset - offset};
}

BlockPlan::BlockPlan(const SetRecord& record, std::uint64_t block_bytes) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> beginnings;  // A step, and a chunk's bytes.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> endings;
  for (const ChunkDescriptor& chunk : record.chunks) {
    const std::uint64_t byte_count = chunk.byte_count + chunk.partitions.get_length() * sizeof(PieceEntry);
    beginnings.emplace_back(chunk.steps.begin, byte_count);
    endings.emplace_back(chunk.steps.end, byte_count);
  }
  std::ranges::sort(beginnings);
  std::ranges::sort(endings);
  std::uint64_t open_bytes = 0;
  std::uint64_t ended_bytes = 0;
  auto beginning = beginnings.begin();
  for (auto ending = endings.begin(); ending != endings.end();) {
    const std::uint64_t step = ending->first;
    for (; beginning != beginnings.end() && beginning->first < step; ++beginning) open_bytes += beginning->second;
    for (; ending != endings.end() && ending->first == step; ++ending) {
      open_bytes -= ending->second;
      ended_bytes += ending->second;
    }
    if (ending != endings.end() &&
        ended_bytes >= std::max(open_bytes, block_bytes * record.definition.partition_count)) {
      end_steps_.push_back(step);
      ended_bytes = 0;
    }
  }
  end_steps_.push_back(record.definition.step_count);
  chunks_.resize(end_steps_.size());
  for (std::uint32_t index = 0; index < record.chunks.size(); ++index) {
    const StepRange steps = record.chunks[index].steps;
    const std::size_t last_block = find_block(steps.end - 1);
    for (std::size_t block = find_block(steps.begin); block <= last_block; ++block) chunks_[block].push_back(index);
  }
}

std::size_t BlockPlan::find_block(std::uint64_t step) const noexcept {
  return std::ranges::upper_bound(end_steps_, step) - end_steps_.begin();
}

// The verified pieces of one load.
class BlockLoader::Pieces {
 public:
  Pieces(const BlockLoader& loader, std::uint64_t partition, std::size_t block, LoadBuffers& buffers)
      : partition_(partition), steps_(loader.plan_.get_steps(block)), buffers_(buffers) {
    buffers_.pieces.clear();
    buffers_.read_state.fault.clear();
    for (const std::uint32_t index : loader.plan_.get_chunks(block)) {
      const ChunkDescriptor& chunk = loader.record_->chunks[index];
      if (chunk.partitions.begin <= partition && partition < chunk.partitions.end) slots_.push_back({chunk.id});
    }
  }

  // Returns true if no piece is missing afterwards.
  bool read_locally(const FragmentCatalog& catalog) {
    const std::vector<ChunkRange> missing = list_missing_pieces();
    std::span<const ChunkRange> ranges = missing;
    buffers_.read_state.started_count = 0;
    for (Slot& slot : slots_) {
      if (slot.is_filled) continue;
      catalog.read_pieces(ranges, buffers_.read_state, [&](const ChunkRange& /*range*/, std::span<const Piece> pieces) {
        fill_slot(slot, pieces.front().bytes);
      });
      ranges = ranges.subspan(1);
    }
    return is_complete();
  }

  // Returns what PieceFetch::ask_hosts does.
  bool read_remotely(PieceFetch& fetch, const std::stop_token& stop_token) {
    std::vector<ChunkRange> missing = list_missing_pieces();
    std::unordered_map<std::uint64_t, Slot*> slots;
    for (Slot& slot : slots_) slots[slot.chunk_id] = &slot;
    const auto visit = [&](const FragmentView& fragment) {
      const auto slot = slots.find(fragment.header.range.chunk_id);
      if (slot != slots.end() && fragment.header.range.partitions == PartitionRange{partition_, partition_ + 1}) {
        if (const std::optional<Bytes> piece = fragment.get_piece(partition_)) fill_slot(*slot->second, *piece);
      }
    };
    return fetch.ask_hosts(missing, true, visit, stop_token);
  }

  [[nodiscard]] bool is_complete() const { return std::ranges::all_of(slots_, &Slot::is_filled); }

  [[nodiscard]] CellBlock merge_pieces(bool was_slow) const {
    std::vector<Run> runs;
    for (const Slot& slot : slots_)
      append_runs(Bytes(buffers_.pieces).subspan(slot.offset, slot.byte_count), steps_, runs);
    if (!std::ranges::is_sorted(runs, {}, &Run::step)) std::ranges::stable_sort(runs, {}, &Run::step);
    CellBlock block{.was_slow = was_slow};
    block.cells.reserve(std::min<std::uint64_t>(runs.size(), steps_.get_length()));
    block.bytes.reserve(std::transform_reduce(runs.begin(), runs.end(), std::size_t{0}, std::plus(),
                                              [](const Run& run) { return run.bytes.size(); }));
    for (const Run& run : runs) {
      if (run.bytes.empty()) continue;
      block.bytes.insert(block.bytes.end(), run.bytes.begin(), run.bytes.end());
      if (block.cells.empty() || block.cells.back().step != run.step) block.cells.push_back({run.step});
      block.cells.back().end_offset = block.bytes.size();
    }
    return block;
  }

 private:
  struct Slot {
    std::uint64_t chunk_id = 0;
    std::size_t offset = 0;
    std::size_t byte_count = 0;
    bool is_filled = false;
  };

  [[nodiscard]] std::vector<ChunkRange> list_missing_pieces() const {
    std::vector<ChunkRange> missing;
    missing.reserve(slots_.size());
    for (const Slot& slot : slots_) {
      if (!slot.is_filled) missing.push_back({slot.chunk_id, {partition_, partition_ + 1}});
    }
    return missing;
  }

  void fill_slot(Slot& slot, Bytes piece) {
    slot = {slot.chunk_id, buffers_.pieces.size(), piece.size(), true};
    buffers_.pieces.insert(buffers_.pieces.end(), piece.begin(), piece.end());
  }

  std::uint64_t partition_;
  StepRange steps_;
  LoadBuffers& buffers_;
  std::vector<Slot> slots_;  // In the order of the chunks.
};

BlockLoader::BlockLoader(const DataSetState& set, std::uint64_t block_bytes)
    : record_(set.get_record()),
      files_(set.get_files()),
      remote_(set.get_remote()),
      path_(files_->get_path()),
      io_timeout_(set.get_options().io_timeout),
      is_recomputable_(set.get_options().is_recomputable),
      plan_(*record_, block_bytes) {}

std::optional<CellBlock> BlockLoader::load_locally(std::uint64_t partition, std::size_t block,
                                                   LoadBuffers& buffers) const {
  const WatchedRead read(*buffers.watchdog, path_);
  const std::shared_ptr<const FragmentCatalog> catalog = files_->get_catalog();
  const Nanoseconds start_time = get_monotonic_time();
  Pieces pieces(*this, partition, block, buffers);
  if (!pieces.read_locally(*catalog)) return std::nullopt;
  return pieces.merge_pieces(get_monotonic_time() - start_time > kSlowLoadNs);
}

std::string BlockLoader::describe_missing_partition(std::uint64_t partition, const std::string& local_fault,
                                                    const PieceFetch* fetch, bool is_final) const {
  std::string text = fmt::format("no {}host has an intact copy of partition {} of the data set in {}",
                                 is_final ? "" : "reachable ", partition, path_);
  if (!local_fault.empty()) text += "; " + local_fault;
  return fetch != nullptr ? text + fetch->describe_errors() : text;
}

std::optional<CellBlock> BlockLoader::load_from_any_host(std::uint64_t partition, std::size_t block,
                                                         const std::atomic<bool>& is_needed,
                                                         const std::stop_token& stop_token) const {
  LoadBuffers buffers = create_buffers();
  Pieces pieces(*this, partition, block, buffers);
  std::optional<PieceFetch> fetch;
  BlockedTransfer blocked(remote_->get_client());
  for (const Nanoseconds start_time = get_monotonic_time(); !stop_token.stop_requested();) {
    const std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
    std::string local_fault;
    {
      const WatchedRead read(*buffers.watchdog, path_);
      const std::shared_ptr<const FragmentCatalog> catalog = files_->get_catalog(
          std::max(get_monotonic_time() - kMaxCatalogAgeNs, placement ? placement->creation_time : 0));
      if (pieces.read_locally(*catalog))
        return pieces.merge_pieces(fetch || get_monotonic_time() - start_time > kSlowLoadNs);
      files_->report_faults(buffers.read_state);
      local_fault = buffers.read_state.fault.empty() ? catalog->get_fault() : buffers.read_state.fault;
    }
    if (!local_fault.empty()) files_->warn_of_fault(local_fault);
    if (!placement) {
      throw Error(StatusCode::kInvalidArgument, describe_missing_partition(partition, local_fault, nullptr, true));
    }
    if (!fetch || fetch->get_placement() != placement) fetch.emplace(*remote_, placement);
    const LinkedStopSource transfer_source(stop_token, placement->replacement_token);
    const bool have_all_answered = pieces.read_remotely(*fetch, transfer_source.get_token());
    if (pieces.is_complete()) return pieces.merge_pieces(true);
    if (!is_needed) break;
    const bool is_outdated = placement->replacement_token.stop_requested();
    const detail::HostResources& resources = placement->layout->own_host.resources;
    const std::string description = describe_missing_partition(partition, local_fault, &*fetch, false);
    if (have_all_answered && !is_outdated) {
      // An incomplete set is being recomputed.
      if (is_recomputable_ && placement->is_complete) throw RecoveryRequest(description);
      if (!is_recomputable_ && !resources.has_absent_hosts) {
        throw Error(StatusCode::kInvalidArgument, describe_missing_partition(partition, local_fault, &*fetch, true));
      }
    }
    if (is_recomputable_ && !placement->is_complete) {
      blocked.wait({}, kNever, stop_token);
    } else {
      blocked.wait(description, resources.recover_timeout_ns, is_outdated ? stop_token : transfer_source.get_token());
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::input
