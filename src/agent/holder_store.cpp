#include "agent/holder_store.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <functional>
#include <thread>

#include "base/duration.hpp"
#include "base/field_codec.hpp"
#include "system/diagnostic.hpp"
#include "system/file_io.hpp"

namespace rankscan::agent {
namespace {

constexpr Nanoseconds kResultPollIntervalNs = 1'000'000;
constexpr Nanoseconds kRetryIntervalNs = 1'000'000'000;

struct FileHeader {
  std::uint64_t magic = 0x444C484E43535200;  // "\0RSCNHLD"
  std::uint64_t version = 2;                 // Increase it with each change to the encoding of a HolderEntry.
  std::uint64_t job_id = 0;
};

// Version 2 only adds RetainedLoop.
bool has_header(Bytes contents, std::uint64_t job_id) {
  const auto is_header = [&](const FileHeader& header) {
    return std::ranges::equal(contents.first(sizeof(FileHeader)), encode_fields(header));
  };
  return contents.size() >= sizeof(FileHeader) &&
         (is_header({.job_id = job_id}) || is_header({.version = 1, .job_id = job_id}));
}

std::size_t check_result(file_io::Result result) {
  if (result < 0) throw std::system_error(static_cast<int>(-result), std::generic_category());
  return result;
}

// Returns the offset after `bytes`.
std::size_t write_bytes(const FileDescriptor& file, std::size_t offset, Bytes bytes) {
  const std::size_t end_offset = offset + bytes.size();
  while (offset < end_offset) {
    offset += check_result(file_io::write_at(file.get(), offset, bytes.last(end_offset - offset)));
  }
  return end_offset;
}

// Returns the offset for this agent's bytes. Another job's are discarded.
std::size_t prepare_file(const FileDescriptor& file, std::uint64_t job_id) {
  std::array<std::byte, sizeof(FileHeader)> header{};
  check_result(file_io::read_at(file.get(), 0, header));
  if (!has_header(header, job_id)) {
    check_result(file_io::retry_on_interrupt([&] { return ::ftruncate(file.get(), 0); }));
  }
  write_bytes(file, 0, encode_fields(FileHeader{.job_id = job_id}));
  return align_holder_frame(
      check_result(file_io::retry_on_interrupt([&] { return ::lseek(file.get(), 0, SEEK_END); })));
}

std::size_t store_bytes(int directory, const std::string& file_name, std::uint64_t job_id,
                        std::optional<std::size_t> offset, Bytes bytes) {
  const FileDescriptor file(static_cast<int>(check_result(file_io::retry_on_interrupt([&] {
    return ::openat(directory, file_name.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC | (offset ? 0 : O_CREAT),
                    S_IRUSR | S_IWUSR);
  }))));
  const std::size_t end_offset = write_bytes(file, offset ? *offset : prepare_file(file, job_id), bytes);
  check_result(file_io::sync_file(file.get()));
  if (!offset) check_result(file_io::sync_file(directory));
  return end_offset;
}

}  // namespace

void HolderStore::begin_job(std::uint64_t job_id) {
  if (options_.directory < 0) return;
  job_id_ = job_id;
  if (!has_header(options_.contents, job_id) || !file_.load_state().loops.empty()) return;
  HolderState state;
  state.apply_frames(Bytes(options_.contents).subspan(sizeof(FileHeader)));
  std::vector<HolderEntry> entries;
  for (auto& [loop_id, loop] : state.loops) entries.emplace_back(std::move(loop));
  for (const std::uint64_t loop_id : state.retained_loop_ids) entries.emplace_back(RetainedLoop{loop_id});
  for (auto& [token, held] : state.held_directories) {
    // The next merge then looks for the files. A new container can have the same file system without them.
    held.mount.file_system_id = Mount::kUnverifiedId;
    entries.emplace_back(std::move(held));
  }
  file_.append_entries(entries);
}

void HolderStore::on_tick(Nanoseconds now) {
  if (!job_id_) return;
  try {
    if (write_.valid()) finish_write(now);
    if (!write_.valid() && now >= write_time_ && file_.get_byte_count() > stored_bytes_) {
      std::vector<std::byte> bytes = file_.read_bytes(stored_bytes_);
      writing_bytes_ = bytes.size();
      std::packaged_task<std::size_t()> task(std::bind_front(store_bytes, options_.directory, options_.file_name,
                                                             *job_id_, end_offset_, std::move(bytes)));
      write_ = task.get_future();
      write_time_ = now;
      std::thread(std::move(task)).detach();
    }
  } catch (const std::runtime_error& error) {
    record_failure(error.what());
    // A failed fsync may have lost any bytes, and a deleted file has lost all.
    write_ = {};
    stored_bytes_ = 0;
    end_offset_.reset();
    write_time_ = now + kRetryIntervalNs;
  }
  deadline_ = write_.valid() ? now + kResultPollIntervalNs : kNever;
  if (has_failed_) deadline_ = now + kRetryIntervalNs;
}

void HolderStore::finish_write(Nanoseconds now) {
  if (write_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
    end_offset_ = write_.get();
    stored_bytes_ += writing_bytes_;
    has_failed_ = false;
  } else if (now - write_time_ >= timeout_ns_) {
    record_failure("a write has blocked for " + format_duration(timeout_ns_));
  }
}

void HolderStore::record_failure(std::string_view reason) {
  if (std::exchange(has_failed_, true)) return;
  print_diagnostic(fmt::format(
      "warning: cannot store {} in the state directory: {}; this host keeps its list of output directories in memory",
      options_.file_name, reason));
}

bool HolderStore::is_pending(std::size_t byte_count) const {
  return job_id_ && !has_failed_ && stored_bytes_ < byte_count;
}

}  // namespace rankscan::agent
