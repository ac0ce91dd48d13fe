#include "replay/export/record_printer.hpp"

#include <fmt/core.h>

#include <deque>
#include <future>

#include "replay/export/table_encoder.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// Chunks grow from the least size, so that a few records need only a few reads.
constexpr std::size_t kMinChunkBytes = std::size_t{4} << 10U;
constexpr std::size_t kMaxChunkBytes = std::size_t{512} << 10U;

// Consecutive extents, and what one thread needs to decode them.
struct Chunk {
  struct Extent {
    OutputExtent extent;  // Its bytes are the next ones of `bytes`.
    std::optional<std::uint64_t> first_offset;
  };

  std::unique_ptr<RecordSource> source;
  std::unique_ptr<TableEncoder> encoder{};
  TableBatch batch{};
  std::vector<Extent> extents{};
  std::vector<std::byte> bytes{};
  std::vector<std::byte> result{};
  std::uint64_t row_count = 0;
  std::future<void> task{};  // Last, since its destructor waits for the thread.

  void clear() noexcept {
    extents.clear();
    bytes.clear();
  }

  // Calls on_records() for each group of selected records.
  template <typename Visitor>
  void decode_records(std::uint64_t max_row_count, const Visitor& on_records) {
    row_count = 0;
    Bytes remaining = bytes;
    for (auto [extent, first_offset] : extents) {
      extent.bytes = std::exchange(remaining, remaining.subspan(extent.bytes.size())).first(extent.bytes.size());
      source->begin_extent(extent, first_offset);
      while (row_count < max_row_count) {
        const std::optional<std::size_t> count = source->select_next_records(max_row_count - row_count);
        if (!count) break;
        row_count += *count;
        on_records();
      }
    }
  }

  void format_records(std::uint64_t max_row_count, bool is_binary) {
    result.clear();
    if (is_binary) return decode_records(max_row_count, [this] { source->append_binary_records(result); });
    if (!encoder) encoder = make_csv_encoder(source->get_schema(), false);
    batch.columns.resize(source->get_schema().size());
    const auto flush_batch = [this] {
      for (const Bytes text : encoder->encode_batch(batch)) result.insert(result.end(), text.begin(), text.end());
      batch.clear();
    };
    decode_records(max_row_count, [&] {
      source->append_rows(batch);
      if (batch.is_full()) flush_batch();
    });
    flush_batch();
  }
};

class ChunkReader {
 public:
  ChunkReader(const SavedOutput& output, const RunDescription& run, const PrintOptions& options)
      : output_(output), run_(run), options_(options), source_(make_record_source(run, options.selection)) {}

  [[nodiscard]] const TableSchema& get_schema() const { return source_->get_schema(); }

  // decode(chunk) runs on other threads, and consume(chunk) in order on this one, until it returns false.
  void visit_chunks(const std::function<void(Chunk&)>& decode, const std::function<bool(Chunk&)>& consume) {
    OutputCursor cursor = open_cursor();
    std::deque<std::unique_ptr<Chunk>> chunks;
    std::exception_ptr read_error;
    bool has_extents = true;
    for (std::size_t chunk_bytes = kMinChunkBytes; has_extents || !chunks.empty();) {
      std::unique_ptr<Chunk> chunk;
      if (!has_extents || chunks.size() >= (chunk_bytes < kMaxChunkBytes ? 1 : options_.thread_count + 1)) {
        chunk = std::move(chunks.front());
        chunks.pop_front();
        chunk->task.get();
        if (!consume(*chunk)) return;
        if (!has_extents) continue;
      } else {
        chunk = std::make_unique<Chunk>(Chunk{make_record_source(run_, options_.selection)});
      }
      try {
        has_extents = read_chunk(cursor, chunk_bytes, *chunk);
      } catch (const std::runtime_error&) {
        read_error = std::current_exception();
        has_extents = false;
      }
      chunk->task = std::async(std::launch::async, decode, std::ref(*chunk));
      chunks.push_back(std::move(chunk));
      chunk_bytes = std::min(2 * chunk_bytes, kMaxChunkBytes);
    }
    if (read_error) std::rethrow_exception(read_error);
  }

 private:
  OutputCursor open_cursor() {
    if (options_.is_local) {
      std::vector<OutputRange> ranges;
      for (StoredOutputRange& stored : output_.divide_output(UINT64_MAX)) {
        if (output_.contains_range(stored.range)) ranges.push_back(std::move(stored.range));
      }
      return output_.make_cursor(std::move(ranges));
    }
    // A binary search for the last step that begins at or before the offset, as far as extents have stored theirs.
    std::uint64_t step = 0;
    offset_ = 0;
    std::uint64_t end_step = options_.selection.first_offset == 0 ? 0 : output_.get_saved_step_count();
    while (step + 1 < end_step) {
      const std::uint64_t middle = step + (end_step - step) / 2;
      if (const std::uint64_t offset = find_step_offset(middle); offset <= options_.selection.first_offset) {
        step = middle;
        offset_ = offset;
      } else {
        end_step = middle;
      }
    }
    return output_.make_cursor({{.first_step = step}});
  }

  // Returns UINT64_MAX if it is unknown. A corrupt extent matters only if its records are needed.
  std::uint64_t find_step_offset(std::uint64_t step) try {
    OutputCursor cursor = output_.make_cursor({{.first_step = step}});
    const std::optional<OutputExtent> extent = cursor.read_extent();
    return extent ? source_->begin_extent(*extent, std::nullopt).first_offset.value_or(UINT64_MAX) : UINT64_MAX;
  } catch (const std::runtime_error&) {
    return UINT64_MAX;
  }

  void check_offset(std::uint64_t stored_offset) const {
    if (!offset_ || *offset_ == stored_offset) return;
    throw InputError(fmt::format("the output has no record {}, but its checkpoint has {} records", *offset_,
                                 run_.totals.value_or(RecordTotals()).record_count));
  }

  // Returns false at the end of the output. A chunk does not begin with a continuation.
  bool read_chunk(OutputCursor& cursor, std::size_t chunk_bytes, Chunk& chunk) {
    chunk.clear();
    for (std::size_t weight = 0;; next_extent_.reset()) {
      if (!next_extent_) next_extent_ = cursor.read_extent();
      if (!next_extent_) break;
      const ExtentSummary summary = source_->begin_extent(*next_extent_, offset_);
      if (!summary.is_continuation) {
        if (offset_ && *offset_ <= options_.selection.first_offset) {
          chunk.clear();
          weight = 0;
        }
        if (weight >= chunk_bytes) return true;
      }
      if (summary.first_offset) check_offset(*summary.first_offset);
      chunk.extents.push_back({*next_extent_, offset_});
      chunk.bytes.insert(chunk.bytes.end(), next_extent_->bytes.begin(), next_extent_->bytes.end());
      weight += std::max(next_extent_->bytes.size(), summary.record_count * kMinRecordWeight);
      if (offset_) *offset_ += summary.record_count;
    }
    if (run_.totals) check_offset(run_.totals->record_count);
    return false;
  }

  const SavedOutput& output_;
  const RunDescription& run_;
  const PrintOptions& options_;
  std::unique_ptr<RecordSource> source_;     // Reads only the extents' headers.
  std::optional<std::uint64_t> offset_;      // Of the next extent, unless some are skipped.
  std::optional<OutputExtent> next_extent_;  // The cursor has returned it, but it is in no chunk yet.
};

}  // namespace

void print_records(const SavedOutput& output, const PrintOptions& options,
                   const std::function<bool(Bytes)>& write_bytes) {
  const RunDescription run = describe_run(output);
  ChunkReader reader(output, run, options);
  const std::string header = options.is_binary ? "" : format_csv_header(reader.get_schema());
  std::uint64_t remaining_count = options.max_row_count;
  if (!write_bytes(std::as_bytes(std::span(header))) || remaining_count == 0) return;
  reader.visit_chunks([&](Chunk& chunk) { chunk.format_records(options.max_row_count, options.is_binary); },
                      [&](Chunk& chunk) {
                        if (chunk.row_count > remaining_count) chunk.format_records(remaining_count, options.is_binary);
                        remaining_count -= chunk.row_count;
                        return write_bytes(chunk.result) && remaining_count != 0;
                      });
}

RecordTotals check_records(const SavedOutput& output, std::size_t thread_count) {
  const RunDescription run = describe_run(output);
  const PrintOptions options{.thread_count = thread_count};
  RecordTotals totals;
  ChunkReader(output, run, options)
      .visit_chunks([](Chunk& chunk) { chunk.decode_records(UINT64_MAX, [] {}); },
                    [&](Chunk& chunk) {
                      totals += chunk.source->take_totals();
                      return true;
                    });
  check_totals(run, totals);
  return totals;
}

}  // namespace rankscan::replay
