#include "input/fragment_store.hpp"

#include <atomic>
#include <condition_variable>
#include <cstddef>
#include <cstring>
#include <optional>

#include "input/host_thread.hpp"
#include "input/set_file_name.hpp"
#include "system/clock.hpp"
#include "system/random_id.hpp"

namespace rankscan::input {
namespace {

constexpr std::size_t kSegmentBytes = std::size_t{1} << 20U;
constexpr std::size_t kMaxQueuedCount = 32;
constexpr Nanoseconds kSyncIntervalNs = 500'000'000;
constexpr std::chrono::milliseconds kWatchdogInterval{20};

}  // namespace

storage::DirectoryFile create_unique_file(const storage::Directory& directory, const std::string& name, bool is_durable,
                                          SetClaim* claim, int agent_process_id) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    try {
      is_durable ? directory.create() : directory.create_temporary();
      while (claim != nullptr && !claim->acquire_lock(directory)) claim->create_file(directory, agent_process_id);
      if (std::optional<storage::DirectoryFile> file = directory.create_file(name)) return std::move(*file);
      throw std::system_error(EEXIST, std::generic_category(), "cannot create " + directory.get_path(name));
    } catch (const std::system_error& error) {
      // Another host may be removing an earlier set, and with it the empty directory.
      if (error.code().value() != ENOENT || attempt == kMaxAttemptCount) throw;
    }
  }
}

// Only the store's thread calls its methods.
class FragmentStore::Files {
 public:
  explicit Files(const StoreOptions& options)
      : watchdog(std::make_shared<IoWatchdog>(options.io_timeout)),
        options_(options),
        directory_(storage::get_kernel_file_system(), options.directory, watchdog) {}

  void write_segment(Segment& segment) {
    if (!cell_file_) create_files();
    cell_file_->append({segment.buffer.get(), segment.byte_count});
    for (const IndexEntry& entry : segment.entries) entries_.push_back({entry.header, byte_count_ + entry.offset});
    byte_count_ += segment.byte_count;
    const std::scoped_lock lock(mutex);
    free_buffers.push_back(std::move(segment.buffer));
    --queued_count;
    segment_written.notify_all();
  }

  void write_index() {
    if (entries_.empty()) return;
    if (options_.must_synchronise) cell_file_->sync();
    index_file_->append(encode_index_batch(entries_, options_.must_synchronise));
    if (options_.must_synchronise) index_file_->sync();
    entries_.clear();
  }

  // Files that were removed take further bytes without an error, but no catalog would list those.
  void write_index_and_check_files() {
    write_index();
    if (cell_file_ && (!directory_.read_status(stem_ + std::string(kCellFileSuffix)) ||
                       !directory_.read_status(stem_ + std::string(kIndexFileSuffix)))) {
      cell_file_.reset();
    }
    next_sync_time = get_monotonic_time() + kSyncIntervalNs;
  }

  // For any thread.
  AlignedBuffer take_buffer() {
    const std::scoped_lock lock(mutex);
    if (free_buffers.empty()) return allocate_aligned(kSegmentBytes, alignof(std::max_align_t));
    AlignedBuffer buffer = std::move(free_buffers.back());
    free_buffers.pop_back();
    return buffer;
  }

  std::shared_ptr<IoWatchdog> watchdog;
  std::mutex mutex;  // Guards the next three, which any thread uses.
  std::condition_variable segment_written;
  std::vector<AlignedBuffer> free_buffers;
  std::size_t queued_count = 0;
  std::atomic<Nanoseconds> next_sync_time = get_monotonic_time() + kSyncIntervalNs;

 private:
  void create_files() {
    stem_ = format_file_stem(options_.key, options_.origin_id, generate_random_id());
    cell_file_ = create_unique_file(directory_, stem_ + std::string(kCellFileSuffix), options_.must_synchronise,
                                    options_.claim.get(), options_.resources.agent_process_id);
    index_file_ = create_unique_file(directory_, stem_ + std::string(kIndexFileSuffix), false);
    byte_count_ = 0;
    options_.must_synchronise ? directory_.sync() : cell_file_->disable_writeback();
  }

  StoreOptions options_;
  storage::Directory directory_;
  std::string stem_;
  std::optional<storage::DirectoryFile> cell_file_;
  std::optional<storage::DirectoryFile> index_file_;
  std::uint64_t byte_count_ = 0;
  std::vector<IndexEntry> entries_;  // That the index lacks.
};

FragmentStore::FragmentStore(const StoreOptions& options)
    : files_(std::make_shared<Files>(options)), thread_(files_->watchdog) {
  thread_.submit_task([resources = options.resources] { enter_host_thread(resources); });
}

bool FragmentStore::wait_for_queue(const std::stop_token& stop_token) {
  do {
    poll();
    std::unique_lock lock(files_->mutex);
    if (files_->segment_written.wait_for(lock, kWatchdogInterval,
                                         [this] { return files_->queued_count < kMaxQueuedCount; })) {
      return true;
    }
  } while (!stop_token.stop_requested());
  return false;
}

bool FragmentStore::append_fragments(Bytes fragments, const std::stop_token& stop_token) {
  if (!wait_for_queue(stop_token)) return false;
  const std::optional<std::vector<FragmentView>> views = split_fragments(fragments);
  const std::scoped_lock lock(mutex_);
  for (const FragmentView& fragment : views.value()) {
    segment_.entries.push_back({fragment.header, segment_.byte_count});
    for (Bytes bytes = fragment.bytes; !bytes.empty();) {
      if (!segment_.buffer) segment_.buffer = files_->take_buffer();
      const std::size_t byte_count = std::min(bytes.size(), kSegmentBytes - segment_.byte_count);
      std::memcpy(segment_.buffer.get() + segment_.byte_count, bytes.data(), byte_count);
      segment_.byte_count += byte_count;
      bytes = bytes.subspan(byte_count);
      if (segment_.byte_count == kSegmentBytes) submit_segment();
    }
  }
  return true;
}

void FragmentStore::submit_segment() {
  const std::scoped_lock lock(files_->mutex);
  ++files_->queued_count;
  thread_.submit_task([files = files_, segment = std::make_shared<Segment>(std::exchange(segment_, {}))] {
    files->write_segment(*segment);
  });
}

// No fragment is incomplete between two appends.
storage::IoThread::Ticket FragmentStore::submit_index_update() {
  const std::scoped_lock lock(mutex_);
  if (segment_.byte_count > 0) submit_segment();
  return thread_.submit_task([files = files_] { files->write_index_and_check_files(); });
}

void FragmentStore::poll() {
  thread_.throw_if_failed();
  Nanoseconds sync_time = files_->next_sync_time;
  if (get_monotonic_time() >= sync_time && files_->next_sync_time.compare_exchange_strong(sync_time, kNever)) {
    submit_index_update();
  }
}

void FragmentStore::flush() {
  const storage::IoThread::Ticket ticket = submit_index_update();
  while (!thread_.wait_for_task(ticket, kWatchdogInterval)) {
  }
}

}  // namespace rankscan::input
