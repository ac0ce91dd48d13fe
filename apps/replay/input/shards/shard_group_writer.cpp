#include "replay/input/shards/shard_group_writer.hpp"

#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "base/assert.hpp"
#include "replay/input/binary/event_codec.hpp"

namespace rankscan::replay {
namespace {

// Over all shards. Encoded events and annotations each have this many bytes.
constexpr std::size_t kMaxPendingEventCount = 1 << 20;
constexpr std::size_t kMaxBufferedBytes = 96 << 20;
constexpr std::size_t kMaxExtentBytes = 1 << 20;
constexpr std::uint64_t kReservedEventBytes = 7;

bool can_keep_files_open(std::size_t file_count) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && file_count <= limit.rlim_cur / 2;
}

}  // namespace

ShardFileWriter::ShardFileWriter(const std::filesystem::path& directory, const ShardLayout& layout, std::uint32_t shard,
                                 std::size_t total_shard_count)
    : path_(get_shard_path(directory, shard)),
      header_{.shard = shard, .layout = layout},
      segment_event_count_(std::bit_floor(
          std::clamp(kMaxPendingEventCount / total_shard_count, kBlockEventCount, kMaxSegmentEventCount))),
      segments_(sizeof(ShardHeader), segment_event_count_,
                std::min(kMaxExtentBytes, kMaxBufferedBytes / total_shard_count),
                [this](std::uint64_t offset, Bytes bytes) {
                  write_file([&](File& file) {
                    file.write_at(offset, bytes);
                    file.start_writeback(offset, bytes.size());
                  });
                }) {
  // The files grow in turns, and would otherwise be interleaved on the disk.
  File file = File::create_new(path_);
  file.reserve_space(sizeof(ShardHeader) + layout.count_events(shard) * kReservedEventBytes);
  if (can_keep_files_open(total_shard_count)) file_.emplace(std::move(file));
}

void ShardFileWriter::write_file(const std::function<void(File&)>& write) {
  if (file_) return write(*file_);
  File file = File::open_for_writing(path_);
  write(file);
  file.sync();
}

void ShardFileWriter::append_events(const EventBatch& batch, EventRange rows) {
  while (rows.begin < rows.end) {
    const std::uint64_t end_row = std::min(rows.end, rows.begin + segment_event_count_ - pending_.events.size());
    pending_.events.reserve(std::min(segment_event_count_, header_.layout.event_count / header_.layout.shard_count));
    append_rows(pending_, batch, {rows.begin, end_row});
    rows.begin = end_row;
    if (pending_.events.size() == segment_event_count_) encode_pending_events();
  }
}

void ShardFileWriter::encode_pending_events() {
  segments_.append_segment(encode_segment(pending_, {0, pending_.events.size()}));
  pending_.events.clear();
  pending_.annotations = {};
}

void ShardFileWriter::complete_file(std::uint64_t input_id, std::uint64_t annotation_id) {
  if (!pending_.events.empty()) encode_pending_events();
  header_.input_id = input_id;
  header_.annotation_id = annotation_id;
  header_.segments = segments_.finish();
  RANKSCAN_ASSERT(header_.segments.event_count == header_.layout.count_events(header_.shard));
  write_file([&](File& file) {
    file.truncate(header_.segments.get_end_offset());
    write_header(file, header_);
  });
}

void ShardFileWriter::sync_file() const {
  if (file_) file_->sync();
}

ShardGroupWriter::ShardGroupWriter(const std::filesystem::path& directory, const ShardLayout& layout,
                                   std::span<const std::uint32_t> shards, std::size_t total_shard_count)
    : partition_(layout.get_partition()), part_(partition_.get_range(0, shards.front())) {
  for (const std::uint32_t shard : shards) writers_.emplace_back(directory, layout, shard, total_shard_count);
}

void ShardGroupWriter::append_batch(const EventBatch& batch) {
  const std::uint64_t end_index = batch.first_index + batch.events.size();
  while (step_ < partition_.step_count && part_.begin < end_index) {
    if (const std::uint64_t end = std::min(part_.end, end_index); end > part_.begin) {
      RANKSCAN_ASSERT(part_.begin >= batch.first_index);
      writers_[writer_index_].append_events(batch, {part_.begin - batch.first_index, end - batch.first_index});
      part_.begin = end;
    }
    if (part_.begin == part_.end) advance_part();
  }
}

void ShardGroupWriter::copy_events(EventReader& reader) {
  for (std::uint64_t step = 0; step < partition_.step_count; ++step) {
    for (auto first = writers_.begin(); first != writers_.end();) {
      auto last = first;
      while (last + 1 != writers_.end() && last[1].get_shard() == last->get_shard() + 1) ++last;
      reader.copy_batches(
          {partition_.get_range(step, first->get_shard()).begin, partition_.get_range(step, last->get_shard()).end},
          [&](const EventBatch& batch) { append_batch(batch); });
      first = last + 1;
    }
  }
}

void ShardGroupWriter::finish(std::uint64_t input_id, std::uint64_t annotation_id) {
  for (ShardFileWriter& writer : writers_) writer.complete_file(input_id, annotation_id);
  for (const ShardFileWriter& writer : writers_) writer.sync_file();
}

void ShardGroupWriter::advance_part() {
  if (++writer_index_ == writers_.size()) {
    writer_index_ = 0;
    ++step_;
  }
  part_ = partition_.get_range(step_, writers_[writer_index_].get_shard());
}

}  // namespace rankscan::replay
