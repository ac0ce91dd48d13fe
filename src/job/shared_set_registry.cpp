#include "job/shared_set_registry.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"
#include "system/file_io.hpp"
#include "system/system_error.hpp"

namespace rankscan::job {
namespace {

// A blocked state directory must not block a stage. The write continues in the background.
constexpr std::chrono::seconds kMaxWriteWaitTime{1};
// The seed of the checksums, so the changes of another format version are skipped.
constexpr std::uint64_t kFormatVersion = 1;
constexpr std::uint64_t kMaxChangeBytes = 8192;  // Twice PATH_MAX.

// No set has this id. Its removal records that ranks have moved.
constexpr std::uint64_t kMovedRanksId = 0;

struct ChangeHeader {
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
};

std::uint64_t compute_checksum(Bytes bytes) { return XXH3_64bits_withSeed(bytes.data(), bytes.size(), kFormatVersion); }

[[noreturn]] void throw_write_error(std::int64_t error_number) {
  throw std::system_error(static_cast<int>(error_number), std::generic_category(),
                          "cannot write this host's list of data sets");
}

// One write to a descriptor with O_APPEND, so that the changes of several processes do not interleave.
void append_bytes(const FileDescriptor& log, Bytes bytes) {
  const file_io::Result result = file_io::write_next(log.get(), bytes);
  if (result != std::ssize(bytes)) throw_write_error(result < 0 ? -result : ENOSPC);
}

std::vector<std::byte> read_bytes(const FileDescriptor& log, std::uint64_t offset) {
  struct stat status {};
  const std::uint64_t size = ::fstat(log.get(), &status) == 0 ? status.st_size : 0;
  std::vector<std::byte> bytes(size - std::min(size, offset));
  if (!bytes.empty()) bytes.resize(std::max<file_io::Result>(file_io::read_at(log.get(), offset, bytes), 0));
  return bytes;
}

}  // namespace

struct SharedSetRegistry::Change {
  std::uint64_t job_id = 0;
  std::uint64_t host_set_id = 0;  // For which the copies were counted.
  std::uint64_t set_id = 0;
  std::optional<RegisteredSet> set{};  // Absent for a removal.

  static auto get_fields(auto& self) { return std::tie(self.job_id, self.host_set_id, self.set_id, self.set); }
};

SharedSetRegistry::SharedSetRegistry(const std::filesystem::path& path,
                                     const std::function<bool(std::uint64_t job_id)>& has_ended)
    : memory_(check_system_call(::memfd_create("set-registry", MFD_CLOEXEC), "create the list of data sets")) {
  check_system_call(::fcntl(memory_.get(), F_SETFL, O_APPEND), "create the list of data sets");
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  if (!file.is_open()) return;
  std::vector<Change> changes;
  read_changes(file, 0, changes);
  if (!changes.empty() && has_ended(changes.back().job_id) && ::ftruncate(file.get(), 0) == 0) changes.clear();
  for (const Change& change : changes) append_change(change, /*is_durable=*/false, /*should_wait=*/false);
  file_ = std::make_shared<const FileDescriptor>(std::move(file));
}

SharedSetRegistry::SharedSetRegistry(std::vector<FileDescriptor> descriptors) : memory_(std::move(descriptors.at(0))) {
  if (descriptors.size() > 1) file_ = std::make_shared<const FileDescriptor>(std::move(descriptors[1]));
}

std::vector<int> SharedSetRegistry::list_descriptors() const {
  return file_ ? std::vector{memory_.get(), file_->get()} : std::vector{memory_.get()};
}

// A killed process or a power loss can leave a part of a change, so the search for the next one advances by bytes.
std::uint64_t SharedSetRegistry::read_changes(const FileDescriptor& log, std::uint64_t offset,
                                              std::vector<Change>& changes) {
  const std::vector<std::byte> bytes = read_bytes(log, offset);
  std::size_t end = 0;
  for (std::size_t start = 0; start < bytes.size(); start = std::max(start + 1, end)) {
    FieldReader reader(Bytes(bytes).subspan(start));
    ChangeHeader header;
    if (!reader.read(header)) break;
    const Bytes rest = reader.get_remaining_bytes();
    if (header.byte_count > std::min<std::uint64_t>(rest.size(), kMaxChangeBytes)) continue;
    const Bytes body = rest.first(header.byte_count);
    std::optional<Change> change =
        compute_checksum(body) == header.checksum ? decode_fields<Change>(body) : std::nullopt;
    if (!change) continue;
    changes.push_back(std::move(*change));
    end = bytes.size() - rest.size() + body.size();
  }
  return offset + end;
}

void SharedSetRegistry::apply_new_changes() {
  std::vector<Change> changes;
  read_offset_ = read_changes(memory_, read_offset_, changes);
  if (!changes.empty()) summary_.reset();
  for (Change& change : changes) {
    if (change.job_id != job_id_ || removed_ids_.contains(change.set_id)) continue;
    if (!change.set) {
      sets_.erase(change.set_id);
      removed_ids_.insert(change.set_id);
      continue;
    }
    if (change.host_set_id != host_set_id_) change.set->min_copy_count = 0;
    sets_[change.set_id] = std::move(*change.set);
  }
}

void SharedSetRegistry::append_change(const Change& change, bool is_durable, bool should_wait) const {
  const std::vector<std::byte> body = encode_fields(change);
  std::vector<std::byte> bytes = encode_fields(ChangeHeader{body.size(), compute_checksum(body)});
  bytes.insert(bytes.end(), body.begin(), body.end());
  append_bytes(memory_, bytes);
  if (!is_durable || !file_) return;
  const std::future<void> result = start_detached_task([file = file_, bytes = std::move(bytes)] {
    try {
      append_bytes(*file, bytes);
      if (const file_io::Result error = file_io::sync_file(file->get()); error < 0) throw_write_error(-error);
    } catch (const std::system_error& error) {
      print_diagnostic(fmt::format("warning: {}; --state-directory must be writable", error.what()));
    }
  });
  if (should_wait) result.wait_for(kMaxWriteWaitTime);
}

void SharedSetRegistry::select_job(std::uint64_t job_id, std::uint64_t host_set_id) {
  const std::scoped_lock lock(mutex_);
  if (job_id == job_id_ && host_set_id == host_set_id_) return;
  job_id_ = job_id;
  host_set_id_ = host_set_id;
  read_offset_ = 0;
  sets_.clear();
  removed_ids_.clear();
  summary_.reset();
}

void SharedSetRegistry::add_set(std::uint64_t set_id, const RegisteredSet& new_set) {
  RegisteredSet set = new_set;
  const auto is_replaced = [&](std::uint64_t other_id, const RegisteredSet& other) {
    return other_id != set_id && other.key == set.key && !set.directory.empty() && other.directory == set.directory;
  };
  std::unique_lock lock(mutex_);
  apply_new_changes();
  // A subgroup that opens a set must not give it another id than the hosts outside the subgroup have.
  const auto reopened = std::ranges::find_if(sets_, [&](const auto& entry) {
    return is_replaced(entry.first, entry.second) && entry.second.origin_id == set.origin_id;
  });
  if (!set.is_shared && reopened != sets_.end()) {
    set_id = reopened->first;
    set.is_shared = reopened->second.is_shared;
  }
  const auto entry = sets_.find(set_id);
  const bool is_new = entry == sets_.end();
  if (removed_ids_.contains(set_id) || (!is_new && entry->second == set)) return;
  // A copy count does not apply to the next launcher.
  const bool is_durable =
      is_new || entry->second.directory != set.directory || entry->second.is_shared != set.is_shared;
  const Change change{job_id_, host_set_id_, set_id, set};
  lock.unlock();
  append_change(change, is_durable, /*should_wait=*/true);
  remove_sets(is_replaced);
}

void SharedSetRegistry::remove_sets(
    const std::function<bool(std::uint64_t set_id, const RegisteredSet&)>& is_selected) {
  const std::scoped_lock lock(mutex_);
  apply_new_changes();
  try {
    for (const auto& [set_id, set] : sets_) {
      if (is_selected(set_id, set)) append_change({job_id_, 0, set_id}, /*is_durable=*/true, /*should_wait=*/false);
    }
  } catch (const std::system_error& error) {
    // Destructors remove sets. An entry that remains can only delay a drain.
    print_diagnostic(fmt::format("warning: {}", error.what()));
  }
}

void SharedSetRegistry::record_moved_ranks() try {
  if (have_ranks_moved()) return;
  const std::scoped_lock lock(mutex_);
  append_change({job_id_, 0, kMovedRanksId}, /*is_durable=*/true, /*should_wait=*/false);
} catch (const std::system_error& error) {
  print_diagnostic(fmt::format("warning: {}", error.what()));
}

bool SharedSetRegistry::have_ranks_moved() { return is_removed(kMovedRanksId); }

RegisteredSets SharedSetRegistry::list_sets() {
  const std::scoped_lock lock(mutex_);
  apply_new_changes();
  return sets_;
}

RegistrySummary SharedSetRegistry::summarize_sets() {
  const std::scoped_lock lock(mutex_);
  apply_new_changes();
  if (summary_) return *summary_;
  RegistrySummary& summary = summary_.emplace(RegistrySummary{.has_sets = !sets_.empty()});
  for (const auto& [set_id, set] : sets_) {
    summary.has_unshared_sets |= !set.is_shared;
    summary.min_copy_count = std::min(summary.min_copy_count, set.min_copy_count);
  }
  return summary;
}

bool SharedSetRegistry::is_removed(std::uint64_t set_id) {
  const std::scoped_lock lock(mutex_);
  apply_new_changes();
  return removed_ids_.contains(set_id);
}

}  // namespace rankscan::job
