#include "replay/export/file_exporter.hpp"

#include <algorithm>

#include "rankscan/status.hpp"
#include "replay/export/record_offsets.hpp"
#include "replay/hash.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kWriteBytes = std::size_t{2} << 20U;

class FileChecksum {
 public:
  FileChecksum() { XXH3_64bits_reset(&state_); }

  void add_bytes(Bytes bytes) {
    XXH3_64bits_update(&state_, bytes.data(), bytes.size());
    byte_count_ += bytes.size();
  }
  [[nodiscard]] std::uint64_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] std::uint64_t get_checksum() const { return XXH3_64bits_digest(&state_); }

 private:
  XXH3_state_t state_{};
  std::uint64_t byte_count_ = 0;
};

// Like an OutputCursor, but it reads many extents in one call of the IoRunner.
class ExtentReader {
 public:
  ExtentReader(const SavedOutput& output, const OutputRange& range, const IoRunner& run_io)
      : output_(output), range_(range), run_io_(run_io) {}

  std::optional<OutputExtent> read_extent() {
    if (next_index_ == extents_.size()) run_io_([this] { fill_buffer(); });
    if (next_index_ == extents_.size()) return std::nullopt;
    const auto& [extent, offset] = extents_[next_index_++];
    return OutputExtent{extent.step, extent.partition, Bytes(bytes_).subspan(offset, extent.bytes.size())};
  }

 private:
  void fill_buffer() try {
    constexpr std::size_t kBufferBytes = 256 << 10U;
    if (!cursor_) cursor_ = output_.make_cursor({range_});
    extents_.clear();
    bytes_.clear();
    next_index_ = 0;
    while (!is_at_end_ && bytes_.size() < kBufferBytes) {
      const std::optional<OutputExtent> extent = cursor_->read_extent();
      is_at_end_ = !extent;
      if (!extent) return;
      bytes_.resize(bytes_.size() + -bytes_.size() % alignof(std::max_align_t));
      extents_.emplace_back(*extent, bytes_.size());
      bytes_.insert(bytes_.end(), extent->bytes.begin(), extent->bytes.end());
    }
  } catch (const Error& error) {
    throw UnreadableOutput(error.what());
  }

  const SavedOutput& output_;
  const OutputRange& range_;
  const IoRunner& run_io_;
  std::optional<OutputCursor> cursor_;
  bool is_at_end_ = false;
  std::vector<std::pair<OutputExtent, std::size_t>> extents_;  // With the offset of each one's copy in bytes_.
  std::vector<std::byte> bytes_;
  std::size_t next_index_ = 0;
};

}  // namespace

FileExporter::FileExporter(const RunDescription& run, const ExportContent& content)
    : source_(make_record_source(run, content.selection)),
      encoder_(content.format == ExportFormat::kParquet ? make_parquet_encoder(source_->get_schema())
                                                        : make_csv_encoder(source_->get_schema(), true)),
      batch_{std::vector<ColumnValues>(source_->get_schema().size())},
      write_buffer_(allocate_aligned(kWriteBytes, kDirectIoAlignment)) {}

ExportedFile FileExporter::write_file(const SavedOutput& output, const ExportFile& planned, File& file,
                                      const std::stop_token& stop_token, const IoRunner& run_io) {
  FileChecksum checksum;
  // New pages of the cache took a quarter of the export's CPU time on virtual machines, and nothing reads them.
  const auto append_bytes = [&](Bytes bytes) {
    while (!bytes.empty()) {
      const std::size_t offset = checksum.get_byte_count() % kWriteBytes;
      const Bytes part = bytes.first(std::min(bytes.size(), kWriteBytes - offset));
      std::ranges::copy(part, write_buffer_.get() + offset);
      checksum.add_bytes(part);
      if (offset + part.size() == kWriteBytes)
        run_io([&] { file.write_next_directly({write_buffer_.get(), kWriteBytes}); });
      bytes = bytes.subspan(part.size());
    }
  };
  std::uint64_t row_count = 0;
  const auto flush_batch = [&] {
    std::ranges::for_each(encoder_->encode_batch(batch_), append_bytes);
    row_count += batch_.row_count;
    batch_.clear();
  };
  std::optional<std::uint64_t> offset = planned.first_offset;
  const RangeSegments segments(planned.range);
  std::optional<std::size_t> segment_index;
  ExtentReader reader(output, planned.range, run_io);
  while (const std::optional<OutputExtent> extent = reader.read_extent()) {
    if (!planned.segment_offsets.empty()) {
      const std::size_t index = segments.find_index(*extent);
      if (std::exchange(segment_index, index) != index) offset = planned.segment_offsets.at(index);
    }
    const std::uint64_t record_count = source_->begin_extent(*extent, offset).record_count;
    if (offset) *offset += record_count;
    while (source_->select_next_records(UINT64_MAX)) {
      if (stop_token.stop_requested()) throw Error(StatusCode::kInterrupted, "the export was stopped");
      source_->append_rows(batch_);
      if (batch_.is_full()) flush_batch();
    }
  }
  flush_batch();
  std::ranges::for_each(encoder_->finish_file(), append_bytes);
  run_io([&] { file.write_next({write_buffer_.get(), checksum.get_byte_count() % kWriteBytes}); });
  return {.row_count = row_count,
          .byte_count = checksum.get_byte_count(),
          .checksum = checksum.get_checksum(),
          .totals = source_->take_totals()};
}

bool is_file_intact(const std::filesystem::path& path, const ExportedFile& expected) try {
  File file = File::open_for_reading(path);
  // The page cache could hide damage on the device.
  file.sync();
  file.drop_cached_pages();
  FileChecksum checksum;
  std::vector<std::byte> buffer(kBatchBytes);
  while (const std::size_t byte_count = file.read_next(buffer)) checksum.add_bytes(Bytes(buffer).first(byte_count));
  return checksum.get_byte_count() == expected.byte_count && checksum.get_checksum() == expected.checksum;
} catch (const std::system_error&) {
  return false;
}

}  // namespace rankscan::replay
