#include "replay/input/shards/shard_writer.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <future>
#include <random>
#include <thread>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/row_table.hpp"
#include "replay/input/shards/shard_format.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kMaxBufferEventCount = 32 << 10;
constexpr std::size_t kMaxBufferedEventCount = 8 << 20;  // Over all shards.
constexpr std::size_t kMaxThreadCount = 16;

bool can_keep_files_open(std::size_t file_count) {
  rlimit limit{};
  return ::getrlimit(RLIMIT_NOFILE, &limit) == 0 && file_count <= limit.rlim_cur / 2;
}

// Only a descriptor that was open during a write is sure to report its write-back error. The file therefore stays open
// until it is synchronised or, if there are too few descriptors for that, is synchronised after each write.
class ShardFileWriter {
 public:
  ShardFileWriter(const std::filesystem::path& directory, const ShardHeader& header, std::size_t buffer_event_count,
                  bool keeps_file_open)
      : path_(get_shard_path(directory, header.shard)), header_(header) {
    const std::uint64_t event_count = header.layout.count_events(header.shard);
    // The files grow in turns, and would otherwise be interleaved on the disk.
    File file = File::create_new(path_);
    file.reserve_space(kShardHeaderBytes + event_count * sizeof(StoredEvent));
    if (keeps_file_open) {
      file_.emplace(std::move(file));
    }
    buffer_.resize(std::min<std::uint64_t>(buffer_event_count, event_count));
  }

  [[nodiscard]] std::uint32_t get_shard() const noexcept { return header_.shard; }

  void append_events(std::span<const Event> events) {
    while (!events.empty()) {
      const std::size_t count = std::min(events.size(), buffer_.size() - buffered_count_);
      encode_events(events.first(count), header_.checksum_seed + written_count_ + buffered_count_,
                    std::span(buffer_).subspan(buffered_count_, count));
      buffered_count_ += count;
      events = events.subspan(count);
      if (buffered_count_ == buffer_.size()) {
        flush_buffer();
      }
    }
  }

  void write_header(std::uint64_t input_id) {
    header_.input_id = input_id;
    flush_buffer();
    RANKSCAN_ASSERT(written_count_ == header_.layout.count_events(header_.shard));
    write_file([&](File& file) { write_shard_header(file, header_); });
  }

  void sync_file() const {
    if (file_) {
      file_->sync();
    }
  }

 private:
  void write_file(const std::function<void(File&)>& write) {
    if (file_) {
      return write(*file_);
    }
    File file = File::open_for_writing(path_);
    write(file);
    file.sync();
  }

  void flush_buffer() {
    const std::uint64_t offset = kShardHeaderBytes + written_count_ * sizeof(StoredEvent);
    const std::span<const std::byte> bytes = std::as_bytes(std::span(buffer_).first(buffered_count_));
    write_file([&](File& file) {
      file.write_at(offset, bytes);
      file.start_writeback(offset, bytes.size());
    });
    written_count_ += std::exchange(buffered_count_, 0);
  }

  std::filesystem::path path_;
  ShardHeader header_;
  std::optional<File> file_;
  std::vector<StoredEvent> buffer_;
  std::size_t buffered_count_ = 0;
  std::uint64_t written_count_ = 0;
};

// Distributes events, in ascending order, over some of the shards.
class ShardGroupWriter {
 public:
  // `shards` are ascending and not empty. `total_shard_count` includes those of concurrent writers.
  ShardGroupWriter(const std::filesystem::path& directory, const ShardLayout& layout,
                   std::span<const std::uint32_t> shards, std::size_t total_shard_count)
      : partition_(layout.get_partition()), part_(partition_.get_range(0, shards.front())) {
    std::random_device random;
    for (const std::uint32_t shard : shards) {
      const ShardHeader header{
          .shard = shard, .layout = layout, .checksum_seed = std::uniform_int_distribution<std::uint64_t>()(random)};
      writers_.emplace_back(directory, header,
                            std::min(kMaxBufferEventCount, kMaxBufferedEventCount / total_shard_count),
                            can_keep_files_open(total_shard_count));
    }
  }

  // events[0] has the index `first_index`. Events of other shards are skipped, and need not be passed.
  void append_events(std::uint64_t first_index, std::span<const Event> events) {
    const std::uint64_t end_index = first_index + events.size();
    while (step_ < partition_.step_count && part_.begin < end_index) {
      if (const std::uint64_t count = std::min(part_.end, end_index) - part_.begin; count > 0) {
        RANKSCAN_ASSERT(part_.begin >= first_index);
        writers_[writer_index_].append_events(events.subspan(part_.begin - first_index, count));
        part_.begin += count;
      }
      if (part_.begin == part_.end) {
        advance_part();
      }
    }
  }

  // Reads the parts of consecutive shards with one request.
  void copy_events(EventReader& reader) {
    for (std::uint64_t step = 0; step < partition_.step_count; ++step) {
      for (auto first = writers_.begin(); first != writers_.end();) {
        auto last = first;
        while (last + 1 != writers_.end() && last[1].get_shard() == last->get_shard() + 1) {
          ++last;
        }
        std::uint64_t index = partition_.get_range(step, first->get_shard()).begin;
        reader.copy_events({index, partition_.get_range(step, last->get_shard()).end},
                           [&](std::span<const Event> events) {
                             append_events(index, events);
                             index += events.size();
                           });
        first = last + 1;
      }
    }
  }

  void finish(std::uint64_t input_id) {
    for (ShardFileWriter& writer : writers_) {
      writer.write_header(input_id);
    }
    for (const ShardFileWriter& writer : writers_) {
      writer.sync_file();
    }
  }

 private:
  void advance_part() {
    if (++writer_index_ == writers_.size()) {
      writer_index_ = 0;
      ++step_;
    }
    part_ = partition_.get_range(step_, writers_[writer_index_].get_shard());
  }

  Partition partition_;
  std::vector<ShardFileWriter> writers_;
  std::uint64_t step_ = 0;
  std::size_t writer_index_ = 0;
  EventRange part_;  // What that writer lacks of that step.
};

ShardSelection select_share(const ShardOptions& options, std::uint32_t host) {
  return {options.host_count, host, std::min(options.copy_count, options.host_count)};
}

// Only a conversion needs the identifiers. They accompany shard 0, so any shares that together have all shards have
// them too. `shards` are ascending.
std::vector<RowListKind> select_row_lists(std::span<const std::uint32_t> shards) {
  return !shards.empty() && shards.front() == 0 ? std::vector{kAmountList, kIdentifierList} : std::vector{kAmountList};
}

void write_row_list(const std::filesystem::path& path, const BlockList& list) {
  if (list.has_next_block()) {
    File file = File::create_new(path);
    list.copy_blocks(file, 0);
    file.sync();
  }
}

void link_host_directories(const std::filesystem::path& directory, ShardManifest manifest, const StoredRows& rows,
                           const ShardOptions& options) {
  for (std::uint32_t host = 0; host < options.host_count; ++host) {
    const std::filesystem::path host_directory = directory / fmt::format("host-{}", host);
    std::filesystem::create_directory(host_directory);
    manifest.selection = select_share(options, host);
    const std::vector<std::uint32_t> shards = manifest.selection.list_shards(manifest.layout.shard_count);
    for (const std::uint32_t shard : shards) {
      std::filesystem::create_hard_link(get_shard_path(directory, shard), get_shard_path(host_directory, shard));
    }
    for (const RowListKind kind : select_row_lists(shards)) {
      if (rows.lists[kind].has_next_block()) {
        std::filesystem::create_hard_link(get_row_list_path(directory, kind), get_row_list_path(host_directory, kind));
      }
    }
    write_manifest(host_directory, manifest, rows.table);
  }
}

// Returns the path of a marker file, which excludes other conversions until the caller removes it.
std::filesystem::path lock_empty_directory(const std::filesystem::path& directory) {
  if (std::filesystem::is_empty(directory)) {
    std::filesystem::path marker_path = directory / "incomplete";
    std::ignore = File::create_new(marker_path);
    // Another conversion may have run to its end since the first check.
    if (std::distance(std::filesystem::directory_iterator(directory), {}) == 1) return marker_path;
    std::filesystem::remove(marker_path);
  }
  throw InputError(fmt::format("the directory {} is not empty", directory.string()));
}

// Calls write_files(shards, rows), which sets rows and returns the summary, and then completes or cleans the
// directory.
template <typename WriteFiles>
EventSummary fill_directory(const std::filesystem::path& directory, const ShardLayout& layout,
                            const ShardOptions& options, const WriteFiles& write_files) {
  const bool is_created = std::filesystem::create_directories(directory);
  const std::filesystem::path marker_path = lock_empty_directory(directory);
  try {
    ShardManifest manifest{layout, options.host ? select_share(options, *options.host) : ShardSelection{}};
    const std::vector<std::uint32_t> shards = manifest.selection.list_shards(layout.shard_count);
    StoredRows rows;
    manifest.summary = write_files(shards, rows);
    for (const RowListKind kind : select_row_lists(shards)) {
      write_row_list(get_row_list_path(directory, kind), rows.lists[kind]);
    }
    if (!options.host && options.host_count > 1) {
      link_host_directories(directory, manifest, rows, options);
    }
    write_manifest(directory, manifest, rows.table);
    sync_parent_directory(std::filesystem::canonical(directory));
    std::filesystem::remove(marker_path);
    return manifest.summary;
  } catch (...) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
      const std::string name = entry.path().filename();
      if (name.starts_with("shard-") || name.starts_with("host-") || entry.path() == get_manifest_path(directory) ||
          entry.path() == get_row_list_path(directory, kAmountList) ||
          entry.path() == get_row_list_path(directory, kIdentifierList)) {
        std::filesystem::remove_all(entry.path(), ignored);
      }
    }
    std::filesystem::remove(marker_path, ignored);
    if (is_created) {
      std::filesystem::remove(directory, ignored);
    }
    throw;
  }
}

}  // namespace

EventSummary write_shards(const std::function<std::unique_ptr<EventReader>()>& open_reader, const ShardOptions& options,
                          const std::filesystem::path& directory) {
  const std::unique_ptr<EventReader> reader = open_reader();
  const EventSummary& summary = reader->get_summary();
  const std::uint64_t default_step_count =
      reader->get_stored_step_count().value_or(get_standard_step_count(summary.event_count));
  const ShardLayout layout{summary.event_count, options.step_count != 0 ? options.step_count : default_step_count,
                           options.rank_count};
  const auto write_files = [&](const std::vector<std::uint32_t>& shards, StoredRows& rows) {
    const RowTable table = load_row_table(*reader);
    rows.table = encode_row_table(table);
    for (const RowListKind kind : select_row_lists(shards)) {
      rows.lists[kind] = open_row_list(*reader, table, kind);
    }
    const std::size_t thread_count =
        std::clamp<std::size_t>(std::thread::hardware_concurrency(), 1, std::min(shards.size(), kMaxThreadCount));
    std::vector<std::future<void>> results;
    for (std::size_t thread = 0; thread < thread_count; ++thread) {
      const std::span group(shards.begin() + thread * shards.size() / thread_count,
                            shards.begin() + (thread + 1) * shards.size() / thread_count);
      results.push_back(std::async(std::launch::async, [&, group] {
        ShardGroupWriter writer(directory, layout, group, shards.size());
        writer.copy_events(*open_reader());
        writer.finish(get_input_id(summary));
      }));
    }
    for (std::future<void>& result : results) {
      result.get();
    }
    return summary;
  };
  return fill_directory(directory, layout, options, write_files);
}

EventSummary write_shards_in_order(const EventProducer& produce_events, std::uint64_t event_count,
                                   const ShardOptions& options, const std::filesystem::path& directory) {
  const ShardLayout layout{event_count,
                           options.step_count != 0 ? options.step_count : get_standard_step_count(event_count),
                           options.rank_count};
  const auto write_files = [&](const std::vector<std::uint32_t>& shards, StoredRows& rows) {
    ShardGroupWriter writer(directory, layout, shards, shards.size());
    TradeFileWriter fingerprinter(nullptr);
    std::uint64_t index = 0;
    BookTable books = produce_events([&](std::span<const Event> events) {
      fingerprinter.append_events(events);
      writer.append_events(index, events);
      index += events.size();
    });
    RANKSCAN_ASSERT(index == event_count);
    rows = std::move(books.rows);
    EventSummary summary =
        fingerprinter.finish(std::move(books.names), std::move(books.time_ranges), std::move(books.properties));
    writer.finish(get_input_id(summary));
    return summary;
  };
  return fill_directory(directory, layout, options, write_files);
}

}  // namespace rankscan::replay
