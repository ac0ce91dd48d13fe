#include "replay/input/binary/trade_file.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/rank_placement.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kMaxReadCount = 4096;
constexpr std::uint64_t kHostReadAheadBytes = 32 << 20;

std::uint64_t get_event_offset(std::uint64_t index) { return sizeof(TradeFileHeader) + index * sizeof(StoredEvent); }

}  // namespace

TradeFile::TradeFile(const std::filesystem::path& path) : file_(File::open_for_reading(path)) {
  const TradeFileHeader header = read_header();
  summary_ = {header.event_count, header.fingerprint,
              read_symbol_table(file_, get_event_offset(header.event_count), header.symbol_table_bytes,
                                header.symbol_table_checksum)};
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
  if (header.header_checksum != compute_header_checksum(header) || header.symbol_table_bytes > kMaxSymbolTableBytes) {
    throw_corrupt(file_, "the header is invalid");
  }
  check_file_size(file_, sizeof(header) + Int128{header.event_count} * sizeof(StoredEvent) + header.symbol_table_bytes);
  return header;
}

// One pread is cheaper than the page fault that a mapping would take at each step: see journal/trade-file.md.
std::span<const Event> TradeFile::read_valid_range(EventRange range) {
  if (!buffer_.contains_event(range.begin)) {
    if (read_ahead_) {
      prefetch_after(range.begin, *read_ahead_);
    }
    buffer_.load_events({file_, get_event_offset(0), 0, summary_.book_names.size()},
                        {range.begin, std::min(range.end, range.begin + kMaxReadCount)});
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
