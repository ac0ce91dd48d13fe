#include "replay/input/binary/trade_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/rank_placement.hpp"
#include "replay/input/binary/time_table.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kMaxReadCount = 4096;
constexpr std::uint64_t kMaxCachedKeyCount = 1024;
constexpr std::uint64_t kHostReadAheadBytes = 32 << 20;

std::uint64_t get_event_offset(std::uint64_t index) { return sizeof(TradeFileHeader) + index * sizeof(StoredEvent); }

}  // namespace

TradeFile::TradeFile(const std::filesystem::path& path)
    : file_(File::open_for_reading(path)), times_(file_.get_times()), header_(read_header()) {
  std::uint64_t offset = get_event_offset(header_.event_count);
  summary_ = {header_.event_count, header_.fingerprint,
              read_symbol_table(file_, offset, header_.symbol_table_bytes, header_.symbol_table_checksum)};
  offset += header_.symbol_table_bytes;
  if (has_keys()) {
    offset += read_time_table(file_, offset, header_.version, summary_);
    if (header_.version >= 6) {
      offset = locate_row_lists(offset);
    }
    if (header_.version >= 5) {
      row_table_ = locate_section(file_, offset, header_.fingerprint);
      offset = row_table_.offset + row_table_.byte_count;
    }
    key_table_offset_ = offset;
    offset += count_blocks() * sizeof(BlockKey);
  }
  check_file_size(file_, offset);
}

TradeFileHeader TradeFile::read_header() const {
  TradeFileHeader header;
  read_exactly(file_, 0, std::as_writable_bytes(std::span(&header, 1)));
  if (header.magic != kTradeFileMagic) {
    throw InputError(
        fmt::format("{} is not a binary trade file; create one with `rankscan convert`", file_.get_name()));
  }
  if (header.version == 0 || header.version > kTradeFileVersion) {
    throw InputError(fmt::format("{} has format version {}, expected 1 to {}; convert it again", file_.get_name(),
                                 header.version, kTradeFileVersion));
  }
  if (header.header_checksum == 0 && header.fingerprint == 0) {
    throw InputError(fmt::format(
        "{} is incomplete: its conversion has not finished; if it was interrupted, delete the file and convert again",
        file_.get_name()));
  }
  if (header.header_checksum != compute_header_checksum(header) || header.symbol_table_bytes > kMaxSymbolTableBytes ||
      header.event_count > kMaxEventCount) {
    throw_corrupt(file_, "the header is invalid");
  }
  return header;
}

std::uint64_t TradeFile::locate_row_lists(std::uint64_t offset) {
  std::array<std::uint64_t, kRowListCount> sizes{};
  const FileSection section = locate_section(file_, offset, 0);
  if (section.byte_count != sizeof(sizes)) {
    throw_corrupt(file_, fmt::format("the sizes of the row lists at offset {} are invalid", offset));
  }
  std::ranges::copy(read_section(file_, section), std::as_writable_bytes(std::span(sizes)).begin());
  offset = section.offset + section.byte_count;
  for (std::size_t kind = 0; kind < kRowListCount; ++kind) {
    row_list_offsets_[kind] = std::exchange(offset, offset + std::min(sizes[kind], file_.get_size()));
  }
  return offset;
}

BlockList TradeFile::open_row_list(RowListKind kind, const BlockDigest& digest) const {
  return {File::open_for_reading(file_.get_name()), row_list_offsets_[kind], digest};
}

std::uint64_t TradeFile::count_blocks() const noexcept {
  return (header_.event_count + kBlockEventCount - 1) / kBlockEventCount;
}

BlockKey TradeFile::read_key(std::uint64_t block) {
  if (block - first_cached_block_ >= cached_keys_.size()) {
    const std::uint64_t first_block = block - block % kMaxCachedKeyCount;
    std::vector<BlockKey> keys(std::min(kMaxCachedKeyCount, count_blocks() - first_block));
    read_exactly(file_, key_table_offset_ + first_block * sizeof(BlockKey), std::as_writable_bytes(std::span(keys)));
    first_cached_block_ = first_block;
    cached_keys_ = std::move(keys);
  }
  return cached_keys_[block - first_cached_block_] ^ static_cast<BlockKey>(header_.fingerprint);
}

void TradeFile::check_fingerprint() {
  if (has_keys()) {
    return;
  }
  TradeFileWriter fingerprinter(nullptr);
  copy_events({0, summary_.event_count}, [&](std::span<const Event> events) { fingerprinter.append_events(events); });
  if (fingerprinter.finish(summary_.book_names).fingerprint != header_.fingerprint) {
    throw_corrupt(file_, "its events do not match its fingerprint, so another file may have overwritten some");
  }
}

// Without keys, the events of another file have valid checksums. A write updates the file's times before its contents,
// so times that are unchanged after a read show that it has returned the original events.
void TradeFile::check_not_modified() {
  const FileTimes times = file_.get_times();
  if (times.change_ns == times_.change_ns && times.modification_ns == times_.modification_ns) {
    return;
  }
  EventBuffer unverified_buffer = std::exchange(buffer_, {});
  // A new link or owner is harmless, but a copy may also have restored the modification time.
  if (times.modification_ns != times_.modification_ns || read_header().fingerprint != header_.fingerprint) {
    throw InputError(fmt::format("{} was modified while it was being read", file_.get_name()));
  }
  times_ = times;
  buffer_ = std::move(unverified_buffer);
}

// One pread is cheaper than the page fault that a mapping would take at each step: see journal/trade-file.md.
std::span<const Event> TradeFile::read_valid_range(EventRange range) {
  if (!buffer_.contains_event(range.begin)) {
    if (read_ahead_) {
      prefetch_after(range.begin, *read_ahead_);
    }
    const std::uint64_t block = range.begin / kBlockEventCount;
    buffer_.load_events(
        {file_, get_event_offset(0), 0, summary_.book_names.size(), has_keys() ? read_key(block) : 0},
        {range.begin, std::min({range.end, range.begin + kMaxReadCount, (block + 1) * kBlockEventCount})});
    if (!has_keys()) {
      check_not_modified();
    }
  }
  return buffer_.get_events(range);
}

void TradeFile::prepare_reads(const ReadPlan& plan) {
  const auto rank_count = static_cast<int>(plan.partition.rank_count);
  const auto host_count = static_cast<int>(plan.host_count);
  const int host = find_block(rank_count, host_count, static_cast<int>(plan.rank));
  const std::uint64_t first_rank = get_block_start(rank_count, host_count, host);
  const std::uint64_t host_step_bytes =
      summary_.event_count / plan.partition.step_count * sizeof(StoredEvent) / plan.host_count;
  constexpr std::uint64_t kPageBytes = 4096;
  read_ahead_ = {.partition = plan.partition,
                 .first_rank = first_rank,
                 .local_rank_count = get_block_start(rank_count, host_count, host + 1) - first_rank,
                 .distance_steps = kHostReadAheadBytes / (host_step_bytes + kPageBytes),
                 .next_step = plan.rank - first_rank};
  // Long parts are sequential reads, and short steps leave no page unread. The kernel reads ahead of both.
  if (read_ahead_->distance_steps == 0 || host_step_bytes * plan.host_count < kPageBytes) {
    read_ahead_.reset();
  }
}

void TradeFile::prefetch_after(std::uint64_t event_index, ReadAhead& state) const {
  const std::uint64_t step = state.partition.find_step(event_index);
  const std::uint64_t last_step = std::min(step + state.distance_steps, state.partition.step_count - 1);
  for (; state.next_step <= last_step; state.next_step += state.local_rank_count) {
    if (state.next_step >= step) {
      const std::uint64_t begin = state.partition.get_range(state.next_step, state.first_rank).begin;
      const std::uint64_t end =
          state.partition.get_range(state.next_step, state.first_rank + state.local_rank_count - 1).end;
      file_.prefetch_range(get_event_offset(begin), (end - begin) * sizeof(StoredEvent));
    }
  }
}

}  // namespace rankscan::replay
