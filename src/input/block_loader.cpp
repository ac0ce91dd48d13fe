#include "input/block_loader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <unordered_map>
#include <utility>

#include "base/field_codec.hpp"
#include "input/awaited_read.hpp"
#include "input/linked_stop_source.hpp"
#include "rankscan/recovery.hpp"
#include "system/clock.hpp"

namespace rankscan::input {
namespace {

// A reader that lacks a piece finds a copy that the host's leader has fetched after at most this time.
constexpr Nanoseconds kMaxCatalogAgeNs = 5'000'000'000;
// The page cache is faster than this, and a device or a network file system is slower.
constexpr Nanoseconds kSlowLoadNs = 1'000'000;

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
    mean_cell_bytes_ += chunk.byte_count;
  }
  mean_cell_bytes_ /= std::max<std::uint64_t>(record.definition.step_count, 1) * record.definition.partition_count;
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
  for (const std::vector<std::uint32_t>& indices : chunks_) {
    std::vector<IndexedChunk>& chunks = indexed_chunks_.emplace_back();
    chunks.reserve(indices.size());
    for (const std::uint32_t index : indices) {
      const auto begin = static_cast<std::uint32_t>(record.chunks[index].partitions.begin);
      const auto end = static_cast<std::uint32_t>(record.chunks[index].partitions.end);
      chunks.push_back({std::bit_ceil(end - begin), begin, end, index});
    }
    std::ranges::stable_sort(chunks, {}, &IndexedChunk::get_key);
  }
}

std::vector<std::uint32_t> BlockPlan::find_chunks(std::size_t block, PartitionRange partitions) const {
  const std::vector<IndexedChunk>& chunks = indexed_chunks_[block];
  const auto find_key = [&](std::uint32_t max_length, std::uint64_t first_partition) {
    return std::ranges::lower_bound(chunks, std::pair(max_length, static_cast<std::uint32_t>(first_partition)), {},
                                    &IndexedChunk::get_key);
  };
  std::vector<std::uint32_t> indices;
  for (auto chunk = chunks.begin(); chunk != chunks.end();) {
    const std::uint32_t max_length = chunk->max_length;
    const auto end = find_key(max_length, partitions.end);
    for (chunk = find_key(max_length, partitions.begin - std::min<std::uint64_t>(partitions.begin, max_length));
         chunk != end; ++chunk) {
      if (chunk->end_partition > partitions.begin) indices.push_back(chunk->chunk_index);
    }
    chunk = find_key(max_length + 1, 0);
  }
  if (!std::ranges::is_sorted(indices)) std::ranges::sort(indices);
  return indices;
}

std::size_t BlockPlan::find_block(std::uint64_t step) const noexcept {
  return std::ranges::upper_bound(end_steps_, step) - end_steps_.begin();
}

// The verified pieces of one load.
class BlockLoader::Pieces {
 public:
  Pieces(const BlockLoader& loader, PartitionRange partitions, StepRange steps, LoadBuffers& buffers)
      : partitions_(partitions), steps_(steps), buffers_(buffers), slots_(buffers.pieces.slots) {
    slots_.clear();
    buffers_.pieces.bytes.clear();
    buffers_.read_state.fault.clear();
    for (const std::uint32_t index : loader.plan_->find_chunks(loader.plan_->find_block(steps.begin), partitions)) {
      const ChunkDescriptor& chunk = loader.record_->chunks[index];
      if (chunk.steps.intersect(steps).is_empty()) continue;
      const PartitionRange common = chunk.partitions.intersect(partitions);
      for (std::uint64_t partition = common.begin; partition < common.end; ++partition) {
        slots_.push_back({chunk.id, partition});
      }
    }
  }

  void copy_pieces(const LoadedPieces& pieces) {
    for (const Slot& source : pieces.slots) {
      if (Slot* const slot = source.is_filled ? find_slot(source.chunk_id, source.partition) : nullptr) {
        fill_slot(*slot, Bytes(pieces.bytes).subspan(source.offset, source.byte_count));
      }
    }
  }

  // Returns true if no piece is missing afterwards.
  bool read_locally(const FragmentCatalog& catalog) {
    const std::vector<ChunkRange> missing = list_missing_pieces();
    buffers_.read_state.started_count = 0;
    auto first_slot = slots_.begin();
    for (std::span<const ChunkRange> ranges = missing; !ranges.empty(); ranges = ranges.subspan(1)) {
      first_slot = std::ranges::find(first_slot, slots_.end(), false, &Slot::is_filled);
      catalog.read_pieces(ranges, buffers_.read_state, [&](const ChunkRange& range, std::span<const Piece> pieces) {
        auto slot = first_slot + static_cast<std::ptrdiff_t>(range.partitions.begin - first_slot->partition);
        for (const Piece& piece : pieces) fill_slot(*slot++, piece.bytes);
      });
      first_slot += static_cast<std::ptrdiff_t>(ranges.front().partitions.get_length());
    }
    return is_complete();
  }

  // Returns what PieceFetch::ask_hosts does.
  bool read_remotely(PieceFetch& fetch, const std::stop_token& stop_token) {
    has_asked_hosts_ = true;
    std::vector<ChunkRange> missing = list_missing_pieces();
    const auto visit = [&](const FragmentView& fragment) {
      const PartitionRange common = fragment.header.range.partitions.intersect(partitions_);
      for (std::uint64_t partition = common.begin; partition < common.end; ++partition) {
        Slot* const slot = find_slot(fragment.header.range.chunk_id, partition);
        if (slot == nullptr || slot->is_filled) continue;
        if (const std::optional<Bytes> piece = fragment.get_piece(partition)) fill_slot(*slot, *piece);
      }
    };
    return fetch.ask_hosts(missing, true, visit, stop_token);
  }

  [[nodiscard]] bool is_complete() const { return std::ranges::all_of(slots_, &Slot::is_filled); }
  [[nodiscard]] bool has_asked_hosts() const noexcept { return has_asked_hosts_; }
  // The readers of one partition spread over the hosts by that partition, and those of many by their steps.
  [[nodiscard]] std::uint64_t get_fetch_seed() const noexcept {
    return partitions_.get_length() == 1 ? 0 : steps_.begin;
  }

  [[nodiscard]] std::uint64_t find_missing_partition() const {
    std::uint64_t partition = partitions_.end - 1;
    for (const Slot& slot : slots_) partition = slot.is_filled ? partition : std::min(partition, slot.partition);
    return partition;
  }

  // `blocks` has one for each partition. It must be the last call.
  void merge_pieces(std::span<CellBlock> blocks) {
    if (blocks.size() > 1) std::ranges::stable_sort(slots_, {}, &Slot::partition);
    std::vector<Run> runs;
    auto slot = slots_.begin();
    for (std::size_t index = 0; index < blocks.size(); ++index) {
      runs.clear();
      for (; slot != slots_.end() && slot->partition == partitions_.begin + index; ++slot) {
        append_runs(Bytes(buffers_.pieces.bytes).subspan(slot->offset, slot->byte_count), steps_, runs);
      }
      merge_runs(runs, blocks[index]);
    }
  }

  // Of the only partition.
  [[nodiscard]] CellBlock merge_pieces(bool was_slow) {
    CellBlock block{.was_slow = was_slow};
    merge_pieces({&block, 1});
    return block;
  }

 private:
  using Slot = LoadedPieces::Slot;

  void merge_runs(std::vector<Run>& runs, CellBlock& block) const {
    if (!std::ranges::is_sorted(runs, {}, &Run::step)) std::ranges::stable_sort(runs, {}, &Run::step);
    block.cells.clear();
    block.bytes.clear();
    block.cells.reserve(std::min<std::uint64_t>(runs.size(), steps_.get_length()));
    block.bytes.reserve(std::transform_reduce(runs.begin(), runs.end(), std::size_t{0}, std::plus(),
                                              [](const Run& run) { return run.bytes.size(); }));
    for (const Run& run : runs) {
      if (run.bytes.empty()) continue;
      block.bytes.insert(block.bytes.end(), run.bytes.begin(), run.bytes.end());
      if (block.cells.empty() || block.cells.back().step != run.step) block.cells.push_back({run.step});
      block.cells.back().end_offset = block.bytes.size();
    }
  }

  [[nodiscard]] std::vector<ChunkRange> list_missing_pieces() const {
    std::vector<ChunkRange> missing;
    for (const Slot& slot : slots_) {
      if (slot.is_filled) continue;
      if (missing.empty() || missing.back().chunk_id != slot.chunk_id ||
          missing.back().partitions.end != slot.partition) {
        missing.push_back({slot.chunk_id, {slot.partition, slot.partition}});
      }
      ++missing.back().partitions.end;
    }
    return missing;
  }

  [[nodiscard]] Slot* find_slot(std::uint64_t chunk_id, std::uint64_t partition) {
    if (first_indices_.empty()) {
      for (std::size_t index = 0; index < slots_.size(); ++index) {
        first_indices_.try_emplace(slots_[index].chunk_id, index);
      }
    }
    const auto entry = first_indices_.find(chunk_id);
    if (entry == first_indices_.end() || partition < slots_[entry->second].partition) return nullptr;
    const std::size_t index = entry->second + (partition - slots_[entry->second].partition);
    return index < slots_.size() && slots_[index].chunk_id == chunk_id ? &slots_[index] : nullptr;
  }

  void fill_slot(Slot& slot, Bytes piece) {
    std::vector<std::byte>& bytes = buffers_.pieces.bytes;
    slot = {slot.chunk_id, slot.partition, bytes.size(), piece.size(), true};
    bytes.insert(bytes.end(), piece.begin(), piece.end());
  }

  PartitionRange partitions_;
  StepRange steps_;
  LoadBuffers& buffers_;
  std::vector<Slot>& slots_;                                      // In the order of the chunks, then of the partitions.
  std::unordered_map<std::uint64_t, std::size_t> first_indices_;  // Of each chunk's slots. find_slot builds it.
  bool has_asked_hosts_ = false;
};

BlockLoader::BlockLoader(const DataSetState& set, std::uint64_t block_bytes)
    : record_(set.get_record()),
      files_(set.get_files()),
      remote_(set.get_remote()),
      path_(files_->get_path()),
      is_recomputable_(set.get_options().is_recomputable),
      plan_(set.get_block_plan(block_bytes)) {}

std::optional<CellBlock> BlockLoader::load_locally(std::uint64_t partition, std::size_t block,
                                                   LoadBuffers& buffers) const {
  const WatchedOperation operation = files_->watch_read();
  const std::shared_ptr<const FragmentCatalog> catalog = files_->get_catalog();
  const Nanoseconds start_time = get_monotonic_time();
  Pieces pieces(*this, {partition, partition + 1}, plan_->get_steps(block), buffers);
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
  LoadBuffers buffers;
  const Nanoseconds start_time = get_monotonic_time();
  Pieces pieces(*this, {partition, partition + 1}, plan_->get_steps(block), buffers);
  if (!read_from_any_host(pieces, buffers, is_needed, stop_token)) return std::nullopt;
  return pieces.merge_pieces(pieces.has_asked_hosts() || get_monotonic_time() - start_time > kSlowLoadNs);
}

bool BlockLoader::load_partitions(PartitionRange partitions, StepRange steps, LoadBuffers& buffers,
                                  const std::stop_token& stop_token, std::vector<CellBlock>& blocks) const {
  std::swap(buffers.pieces, buffers.previous_pieces);
  Pieces pieces(*this, partitions, steps, buffers);
  pieces.copy_pieces(buffers.previous_pieces);
  const auto read_locally = [&] {
    const WatchedOperation operation = files_->watch_read();
    return pieces.read_locally(*files_->get_catalog());
  };
  if (!read_locally() && !read_from_any_host(pieces, buffers, AwaitedRead::find_current() == nullptr, stop_token))
    return false;
  blocks.resize(partitions.get_length());
  pieces.merge_pieces(blocks);
  return true;
}

bool BlockLoader::read_from_any_host(Pieces& pieces, LoadBuffers& buffers, const std::atomic<bool>& is_needed,
                                     const std::stop_token& stop_token) const {
  std::optional<PieceFetch> fetch;
  BlockedTransfer blocked(remote_->get_client());
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const SetPlacement> placement = remote_->get_placement();
    std::string local_fault;
    {
      const WatchedOperation operation = files_->watch_read();
      const std::shared_ptr<const FragmentCatalog> catalog = files_->get_catalog(
          std::max(get_monotonic_time() - kMaxCatalogAgeNs, placement ? placement->creation_time : 0));
      if (pieces.read_locally(*catalog)) return true;
      files_->report_faults(buffers.read_state);
      local_fault = buffers.read_state.fault.empty() ? catalog->get_fault() : buffers.read_state.fault;
    }
    if (!local_fault.empty()) files_->warn_of_fault(local_fault);
    if (!placement) {
      throw Error(StatusCode::kInvalidArgument,
                  describe_missing_partition(pieces.find_missing_partition(), local_fault, nullptr, true));
    }
    if (!fetch || fetch->get_placement() != placement) fetch.emplace(*remote_, placement, pieces.get_fetch_seed());
    const LinkedStopSource transfer_source(stop_token, placement->replacement_token);
    const bool have_all_answered = pieces.read_remotely(*fetch, transfer_source.get_token());
    if (pieces.is_complete()) return true;
    if (!is_needed) break;
    const bool is_outdated = placement->replacement_token.stop_requested();
    const detail::HostResources& resources = placement->layout->own_host.resources;
    const std::uint64_t partition = pieces.find_missing_partition();
    const std::string description = describe_missing_partition(partition, local_fault, &*fetch, false);
    if (have_all_answered && !is_outdated) {
      // An incomplete set is being recomputed.
      if (is_recomputable_ ? placement->is_complete : remote_->request_recomputation())
        throw RecoveryRequest(description);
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
  return false;
}

}  // namespace rankscan::input
