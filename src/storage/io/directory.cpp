#include "storage/io/directory.hpp"

#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cerrno>
#include <system_error>
#include <utility>

#include "system/hidden_directories.hpp"
#include "system/io_deadline.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

// The kernel would leave dirty pages for the next fsync, and the disk idle until then.
constexpr std::uint64_t kWritebackBytes = std::uint64_t{1} << 20U;

}  // namespace

template <typename Call>
FileSystem::Result Directory::run_operation(const char* verb, const std::string& path, int allowed_error,
                                            Call&& call) const {
  if (is_path_hidden(path)) {
    if (allowed_error == ENOENT) return -ENOENT;
    throw std::system_error(EIO, std::generic_category(), fmt::format("cannot {} {} on a failed disk", verb, path));
  }
  if (watchdog_) watchdog_->begin_operation(verb, path);
  const auto end_operation = [](IoWatchdog* watchdog) { watchdog->end_operation(); };
  const std::unique_ptr<IoWatchdog, decltype(end_operation)> guard(watchdog_.get(), end_operation);
  const FileSystem::Result result =
      watchdog_ ? call(*file_system_) : run_file_operation(verb, path, [&] { return call(*file_system_); });
  if (result < 0 && result != -allowed_error) {
    throw std::system_error(static_cast<int>(-result), std::generic_category(),
                            fmt::format("cannot {} {}", verb, path));
  }
  return result;
}

DirectoryFile::DirectoryFile(const Directory& directory, std::string path, int descriptor)
    : directory_(&directory), path_(std::move(path)), descriptor_(descriptor) {}

DirectoryFile::DirectoryFile(DirectoryFile&& other) noexcept : directory_(other.directory_), descriptor_(-1) {
  *this = std::move(other);
}

DirectoryFile& DirectoryFile::operator=(DirectoryFile&& other) noexcept {
  std::swap(directory_, other.directory_);
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  is_direct_ = other.is_direct_;
  appended_bytes_ = other.appended_bytes_;
  writeback_offset_ = other.writeback_offset_;
  return *this;
}

DirectoryFile::~DirectoryFile() {
  // Any thread may close it, whereas the directory's watchdog serves one.
  if (descriptor_ >= 0) run_file_operation("close", path_, [&] { directory_->file_system_->close_file(descriptor_); });
}

std::size_t DirectoryFile::read_at(std::uint64_t offset, std::span<std::byte> buffer) const {
  std::size_t total_bytes = 0;
  while (total_bytes < buffer.size()) {
    const std::size_t byte_count = directory_->run_operation("read", path_, 0, [&](FileSystem& file_system) {
      return file_system.read_at(descriptor_, offset + total_bytes, buffer.subspan(total_bytes));
    });
    total_bytes += byte_count;
    if (byte_count == 0 || (is_direct_ && byte_count % kDirectIoAlignment != 0)) break;
  }
  return total_bytes;
}

void DirectoryFile::start_read(std::uint64_t offset, std::uint64_t byte_count) const noexcept {
  const WatchedOperation operation("read", path_);
  directory_->file_system_->start_read(descriptor_, offset, byte_count);
}

bool DirectoryFile::request_direct_io() {
  is_direct_ = directory_->file_system_->set_direct_io(descriptor_, true) == 0;
  return is_direct_;
}

void DirectoryFile::append(std::span<const std::byte> bytes) {
  appended_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const FileSystem::Result result =
        directory_->run_operation("write", path_, is_direct_ ? EINVAL : 0,
                                  [&](FileSystem& file_system) { return file_system.append(descriptor_, bytes); });
    if (result >= 0) {
      bytes = bytes.subspan(result);
    } else {
      directory_->file_system_->set_direct_io(descriptor_, false);
      is_direct_ = false;
    }
  }
  if (!is_direct_ && appended_bytes_ >= kWritebackBytes && appended_bytes_ - kWritebackBytes >= writeback_offset_) {
    directory_->run_operation("write", path_, ENOSYS, [&](FileSystem& file_system) {
      return file_system.start_writeback(descriptor_, writeback_offset_, appended_bytes_ - writeback_offset_);
    });
    writeback_offset_ = appended_bytes_;
  }
}

void DirectoryFile::sync() const {
  directory_->run_operation("synchronise", path_, 0,
                            [&](FileSystem& file_system) { return file_system.sync_file(descriptor_); });
}

bool DirectoryFile::apply_lock(int operation) const {
  return directory_->run_operation("lock", path_, 0, [&](FileSystem& /*file_system*/) {
    return file_io::retry_on_interrupt([&] { return ::flock(descriptor_, operation); }) == 0 ? 1 : 0;
  }) != 0;
}

bool DirectoryFile::lock_shared() const { return apply_lock(LOCK_SH); }

bool DirectoryFile::try_lock_exclusive() const { return apply_lock(LOCK_EX | LOCK_NB); }

bool DirectoryFile::is_removed() const {
  return directory_->run_operation("look up", path_, 0, [&](FileSystem& /*file_system*/) {
    struct stat opened {};
    struct stat named {};
    return ::fstat(descriptor_, &opened) != 0 || ::stat(path_.c_str(), &named) != 0 || opened.st_ino != named.st_ino;
  }) != 0;
}

Directory::Directory(FileSystem& file_system, const std::filesystem::path& path, std::shared_ptr<IoWatchdog> watchdog)
    : file_system_(&file_system), path_(std::filesystem::absolute(path)), watchdog_(std::move(watchdog)) {
  if (!path_.has_filename()) path_ = path_.parent_path();
}

std::vector<std::string> Directory::list_files() const {
  std::vector<std::string> names;
  run_operation("list", path_, ENOENT,
                [&](FileSystem& file_system) { return file_system.list_directory(path_, names); });
  return names;
}

std::optional<FileStatus> Directory::read_status(std::string_view name) const {
  const std::string path = get_path(name);
  FileStatus status;
  const FileSystem::Result result = run_operation(
      "look up", path, ENOENT, [&](FileSystem& file_system) { return file_system.read_status(path, status); });
  return result == 0 ? std::optional(status) : std::nullopt;
}

std::optional<DirectoryFile> Directory::open_file(std::string_view name) const {
  const std::string path = get_path(name);
  const FileSystem::Result result =
      run_operation("open", path, ENOENT, [&](FileSystem& file_system) { return file_system.open_for_reading(path); });
  if (result < 0) return std::nullopt;
  return DirectoryFile(*this, path, static_cast<int>(result));
}

std::optional<std::vector<std::byte>> Directory::read_file(std::string_view name) const {
  const std::optional<DirectoryFile> file = open_file(name);
  const std::optional<FileStatus> status = file ? read_status(name) : std::nullopt;
  if (!file || !status) return std::nullopt;
  std::vector<std::byte> content(status->byte_count);
  content.resize(file->read_at(0, content));
  return content;
}

bool Directory::is_on_network_file_system() const {
  return run_operation("look up", path_, 0,
                       [&](FileSystem& file_system) { return file_system.is_network_file_system(path_) ? 1 : 0; }) != 0;
}

MountKey Directory::find_mount() const {
  MountKey mount;
  run_operation("look up", path_, 0, [&](FileSystem& /*file_system*/) {
    mount = rankscan::find_mount(path_);
    return 0;
  });
  return mount;
}

void Directory::create() const {
  if (!path_.has_relative_path()) return;
  const Directory parent(*file_system_, path_.parent_path(), watchdog_);
  if (!parent.read_status(path_.filename().native())) {
    parent.create();
    run_operation("create", path_, EEXIST,
                  [&](FileSystem& file_system) { return file_system.create_directory(path_); });
  }
  // Another process may have created the directory, and been killed before this.
  parent.sync();
}

void Directory::create_temporary() const {
  if (read_status("")) return;
  Directory(*file_system_, path_.parent_path(), watchdog_).create_temporary();
  run_operation("create", path_, EEXIST, [&](FileSystem& file_system) { return file_system.create_directory(path_); });
}

std::optional<DirectoryFile> Directory::create_file(std::string_view name) const {
  const std::string path = get_path(name);
  const FileSystem::Result result =
      run_operation("create", path, EEXIST, [&](FileSystem& file_system) { return file_system.create_file(path); });
  if (result < 0) return std::nullopt;
  return DirectoryFile(*this, path, static_cast<int>(result));
}

std::optional<DirectoryFile> Directory::reopen_file(std::string_view name) const {
  const std::string path = get_path(name);
  const FileSystem::Result result = run_operation(
      "open", path, ENOENT, [&](FileSystem& file_system) { return file_system.open_for_appending(path); });
  if (result < 0) return std::nullopt;
  return DirectoryFile(*this, path, static_cast<int>(result));
}

void Directory::publish_file(std::string_view name, std::span<const std::byte> content, ExistingFile existing) const {
  std::optional<DirectoryFile> file;
  while (!file) file = create_file(fmt::format("{}.{:016x}.tmp", name, generate_random_id()));
  const std::string path = get_path(name);
  const std::string temporary_path = file->get_path();
  const auto remove_temporary_file = [&] {
    // An error must not hide an earlier one, and a temporary file that stays is harmless.
    run_operation("remove", temporary_path, 0, [&](FileSystem& file_system) {
      file_system.remove_file(temporary_path);
      return 0;
    });
  };
  try {
    file->append(content);
    file->sync();
    const auto rename_file = [&](FileSystem& file_system) {
      return existing == ExistingFile::kKeep ? file_system.rename_exclusively(temporary_path, path)
                                             : file_system.rename_file(temporary_path, path);
    };
    if (run_operation("create", path, EEXIST, rename_file) < 0) remove_temporary_file();
  } catch (const std::system_error&) {
    remove_temporary_file();
    throw;
  }
  sync();
}

void Directory::rename_exclusively(std::string_view name, std::string_view new_name) const {
  const std::string path = get_path(name);
  run_operation("rename", path, EEXIST, [&](FileSystem& file_system) {
    const FileSystem::Result result = file_system.rename_exclusively(path, get_path(new_name));
    return result == -ENOENT ? 0 : result;
  });
  sync();
}

void Directory::remove_file(std::string_view name) const {
  const std::string path = get_path(name);
  run_operation("remove", path, ENOENT, [&](FileSystem& file_system) { return file_system.remove_file(path); });
}

void Directory::sync() const {
  // A parent directory need not be readable.
  const auto descriptor = static_cast<int>(run_operation(
      "open", path_, EACCES, [&](FileSystem& file_system) { return file_system.open_for_reading(path_); }));
  if (descriptor >= 0) sync_existing_file(DirectoryFile(*this, path_, descriptor));
}

// EINVAL means that the file system has no fsync, as for the directories of SMB and all of SquashFS. EROFS is a
// failure: a healthy read-only mount returns 0, and ext4 returns EROFS once it has aborted and dropped writes.
void Directory::sync_existing_file(const DirectoryFile& file) const {
  run_operation("synchronise", file.path_, EINVAL,
                [&](FileSystem& file_system) { return file_system.sync_file(file.descriptor_); });
}

void Directory::sync_with_ancestors() const {
  sync();
  if (path_.has_relative_path()) Directory(*file_system_, path_.parent_path(), watchdog_).sync_with_ancestors();
}

bool Directory::flush_file(std::string_view name) const {
  std::optional<DirectoryFile> file;
  try {
    file = open_file(name);
  } catch (const std::system_error& error) {
    if (!is_file_damaged(error)) throw;
  }
  if (!file) return false;
  bool is_intact = true;
  try {
    sync_existing_file(*file);
  } catch (const std::system_error&) {
    // Linux reports an earlier process's failed write-back once, to the next fsync. A disk that still fails, fails
    // again.
    is_intact = false;
    sync_existing_file(*file);
  }
  run_operation("drop the cached pages of", file->path_, ENOSYS,
                [&](FileSystem& file_system) { return file_system.drop_cached_pages(file->descriptor_); });
  return is_intact;
}

bool is_file_damaged(const std::system_error& error) noexcept {
  // File systems report corrupt metadata as EUCLEAN, and a wrong checksum of it as EBADMSG.
  return error.code().value() == EIO || error.code().value() == EUCLEAN || error.code().value() == EBADMSG;
}

bool run_if_permitted(const std::function<void()>& read_file) try {
  read_file();
  return true;
} catch (const std::system_error& error) {
  if (error.code().value() != EACCES) throw;
  return false;
}

bool is_write_forbidden(const std::system_error& error) noexcept {
  return error.code().value() == EROFS || error.code().value() == EACCES || error.code().value() == EPERM;
}

std::vector<Directory> make_directories(std::span<const std::filesystem::path> paths) {
  std::vector<Directory> directories;
  for (const std::filesystem::path& path : paths) directories.emplace_back(get_kernel_file_system(), path);
  return directories;
}

}  // namespace rankscan::storage
