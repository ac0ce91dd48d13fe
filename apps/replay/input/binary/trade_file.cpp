#include "replay/input/binary/trade_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/rank_placement.hpp"
#include "replay/input/binary/input_tables.hpp"
#include "replay/input/input_error.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_trade_file.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint32_t kUnreleasedVersion = 8;
constexpr std::uint32_t kFirstSegmentVersion = 9;  // It differs from the next only in that no run has packed heads.
constexpr std::uint64_t kHostReadAheadBytes = 32 << 20;

// A conversion first writes a header with only its prefix and the segment size.
void check_is_complete(const File& file, std::uint32_t version) {
  const auto has_no_checksum = [&](auto header) {
    read_exactly(file, 0, std::as_writable_bytes(std::span(&header, 1)));
    return header.header_checksum == 0 && header.fingerprint == 0;
  };
  if (version >= kFirstSegmentVersion ? has_no_checksum(TradeFileHeader()) : has_no_checksum(LegacyTradeFileHeader())) {
    throw InputError(fmt::format(
        "{} is incomplete: its conversion has not finished; if it was interrupted, delete the file and convert again",
        file.get_name()));
  }
}

TradeFileParts open_trade_file(const std::filesystem::path& path) {
  const auto file = std::make_shared<File>(File::open_for_reading(path));
  std::array<char, kTradeFileMagic.size()> magic{};
  read_exactly(*file, 0, std::as_writable_bytes(std::span(magic)));
  if (magic != kTradeFileMagic) {
    throw InputError(
        fmt::format("{} is not a binary trade file; create one with `rankscan convert`", file->get_name()));
  }
  const std::uint32_t version = read_format_version(*file, TradeFileHeader().format);
  if (version == kUnreleasedVersion) {
    throw InputError(
        fmt::format("{} has the unreleased format version {}; convert it again", file->get_name(), version));
  }
  check_is_complete(*file, version);
  if (version < kFirstSegmentVersion) return open_legacy_trade_file(file);
  const auto header = read_header<TradeFileHeader>(*file);
  check_segment_layout(*file, header.segments);
  check_file_size(*file, header.file_bytes);
  InputTables tables = open_input_tables(file, header.segments.get_end_offset(), header.get_table_key());
  auto events = std::make_unique<SegmentFile>(file, header.segments, tables.book_names.size());
  return {{header.segments.event_count, header.fingerprint, std::move(tables.book_names)},
          std::move(events),
          std::move(tables.metadata)};
}

}  // namespace

TradeFile::TradeFile(const std::filesystem::path& path) : parts_(open_trade_file(path)) {}

void TradeFile::check_fingerprint() {
  if (parts_.events->has_keyed_checksums()) return;
  if (compute_chained_fingerprint(*this) != parts_.summary.fingerprint) {
    throw_corrupt(parts_.events->get_file(),
                  "its events do not match its fingerprint, so another file may have overwritten some");
  }
}

EventAnnotations TradeFile::read_annotations(EventRange range) {
  EventAnnotations result;
  annotations_.copy_annotations(range, parts_.summary.event_count, kMaxSegmentEventCount,
                                std::bind_front(&EventFile::read_annotations, parts_.events.get()), result, 0);
  return result;
}

// A pread is cheaper than the page fault that a mapping would take at each step.
std::span<const Event> TradeFile::read_valid_range(EventRange range) {
  if (!buffer_.contains_event(range.begin)) {
    if (read_ahead_) {
      prefetch_after(range.begin, *read_ahead_);
    }
    const std::uint64_t segment_end = (range.begin / kMaxSegmentEventCount + 1) * kMaxSegmentEventCount;
    const std::uint64_t end = std::max(range.end, range.begin + part_event_count_);
    buffer_.load_events(*parts_.events, {range.begin, std::min({end, segment_end, parts_.summary.event_count})});
  }
  return buffer_.get_events(range);
}

void TradeFile::prepare_reads(const ReadPlan& plan) {
  part_event_count_ = parts_.summary.event_count / plan.partition.step_count / plan.partition.rank_count + 1;
  const auto rank_count = static_cast<int>(plan.partition.rank_count);
  const auto host_count = static_cast<int>(plan.host_count);
  const int host = find_block(rank_count, host_count, static_cast<int>(plan.rank));
  const std::uint64_t first_rank = get_block_start(rank_count, host_count, host);
  const std::uint64_t host_step_bytes =
      parts_.events->get_file().get_size() / plan.partition.step_count / plan.host_count;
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
      parts_.events->prefetch_events({begin, end});
    }
  }
}

}  // namespace rankscan::replay
