#include "input/fragment_store.hpp"

#include <atomic>
#include <optional>

#include "input/host_thread.hpp"
#include "system/clock.hpp"

namespace rankscan::input {
namespace {

constexpr std::size_t kMaxQueuedBytes = std::size_t{32} << 20U;
constexpr Nanoseconds kSyncIntervalNs = 500'000'000;
constexpr std::chrono::milliseconds kWatchdogInterval{20};

}  // namespace

storage::File create_unique_file(const storage::Directory& directory, const std::string& name, bool is_durable) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    try {
      if (is_durable) {
        directory.create();
      } else if (!directory.read_status("")) {
        std::filesystem::create_directories(directory.get_path());
      }
      if (std::optional<storage::File> file = directory.create_file(name)) return std::move(*file);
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
      : watchdog(std::make_shared<storage::IoWatchdog>(options.io_timeout)),
        options_(options),
        directory_(storage::get_kernel_file_system(), options.directory, watchdog) {}

  void append_fragments(Bytes fragments) {
    if (!cell_file_) create_files();
    cell_file_->append(fragments);
    const std::optional<std::vector<FragmentView>> views = split_fragments(fragments);
    for (const FragmentView& fragment : views.value()) {
      entries_.push_back({fragment.header, byte_count_});
      byte_count_ += fragment.bytes.size();
    }
    if (!options_.must_synchronise) write_index();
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

  std::shared_ptr<storage::IoWatchdog> watchdog;
  BufferPool buffer_pool;
  std::atomic<std::size_t> queued_bytes = 0;
  std::atomic<Nanoseconds> next_sync_time = get_monotonic_time() + kSyncIntervalNs;

 private:
  void create_files() {
    stem_ = format_file_stem(options_.key, storage::generate_unique_id());
    cell_file_ = create_unique_file(directory_, stem_ + std::string(kCellFileSuffix), options_.must_synchronise);
    index_file_ = create_unique_file(directory_, stem_ + std::string(kIndexFileSuffix), false);
    byte_count_ = 0;
    options_.must_synchronise ? directory_.sync() : cell_file_->disable_writeback();
  }

  StoreOptions options_;
  storage::Directory directory_;
  std::string stem_;
  std::optional<storage::File> cell_file_;
  std::optional<storage::File> index_file_;
  std::uint64_t byte_count_ = 0;
  std::vector<IndexEntry> entries_;  // That the index lacks.
};

FragmentStore::FragmentStore(const StoreOptions& options)
    : files_(std::make_shared<Files>(options)), thread_(files_->watchdog) {
  thread_.submit_task([resources = options.resources] { enter_host_thread(resources); });
}

bool FragmentStore::wait_for_queue(const std::stop_token& stop_token) {
  for (poll(); files_->queued_bytes > kMaxQueuedBytes; poll()) {
    if (stop_token.stop_requested()) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
  }
  return true;
}

bool FragmentStore::append_fragments(std::vector<std::byte> fragments, const std::stop_token& stop_token) {
  if (!wait_for_queue(stop_token)) return false;
  files_->queued_bytes += fragments.size();
  thread_.submit_task([files = files_, fragments = std::move(fragments)]() mutable {
    files->append_fragments(fragments);
    const std::size_t byte_count = fragments.size();
    files->buffer_pool.return_buffer(std::move(fragments));
    files->queued_bytes -= byte_count;
  });
  return true;
}

bool FragmentStore::append_copy(Bytes fragments, const std::stop_token& stop_token) {
  if (!wait_for_queue(stop_token)) return false;
  std::vector<std::byte> copy = get_buffer_pool().take_buffer(fragments.size());
  copy.assign(fragments.begin(), fragments.end());
  return append_fragments(std::move(copy), stop_token);
}

BufferPool& FragmentStore::get_buffer_pool() const noexcept { return files_->buffer_pool; }

void FragmentStore::poll() {
  thread_.throw_if_failed();
  Nanoseconds sync_time = files_->next_sync_time;
  if (get_monotonic_time() >= sync_time && files_->next_sync_time.compare_exchange_strong(sync_time, kNever)) {
    thread_.submit_task([files = files_] { files->write_index_and_check_files(); });
  }
}

void FragmentStore::flush() {
  const storage::IoThread::Ticket ticket =
      thread_.submit_task([files = files_] { files->write_index_and_check_files(); });
  while (!thread_.wait_for_task(ticket, kWatchdogInterval)) {
  }
}

}  // namespace rankscan::input
