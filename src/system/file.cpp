#include "system/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

#include "system/file_io.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"

namespace rankscan {
namespace {

[[noreturn]] void throw_file_error(const char* action, const std::string& name, std::int64_t error = errno) {
  throw std::system_error(static_cast<int>(error), std::generic_category(), fmt::format("cannot {} {}", action, name));
}

// Repeats transfer(byte count so far) until `size` bytes are transferred or it returns 0.
template <typename Transfer>
std::size_t transfer_all(std::size_t size, const char* action, const std::string& name, const Transfer& transfer) {
  std::size_t done = 0;
  while (done < size) {
    const file_io::Result count = run_file_operation(action, name, [&] { return transfer(done); });
    if (count == 0) {
      break;
    }
    if (count < 0) {
      throw_file_error(action, name, -count);
    }
    done += static_cast<std::size_t>(count);
  }
  return done;
}

template <typename Transfer>
void write_all(std::size_t size, const std::string& name, const Transfer& transfer) {
  if (transfer_all(size, "write", name, transfer) < size) {
    throw_file_error("write", name, ENOSPC);
  }
}

struct stat read_status(int descriptor, const std::string& name) {
  const WatchedOperation operation("get the status of", name);
  struct stat status {};
  if (::fstat(descriptor, &status) != 0) {
    throw_file_error("get the status of", name);
  }
  return status;
}

std::int64_t convert_to_ns(const timespec& time) {
  // Unsigned, because a file may have any time, and the result is only compared for equality.
  return static_cast<std::int64_t>(static_cast<std::uint64_t>(time.tv_sec) * 1'000'000'000 + time.tv_nsec);
}

// The kernel reports every page as resident if this user may not write the file, which then gets buffered reads.
bool is_page_resident(int descriptor, std::uint64_t offset) {
  const auto page_offset = static_cast<off_t>(offset - offset % static_cast<std::uint64_t>(::getpagesize()));
  void* const page = ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, descriptor, page_offset);
  if (page == MAP_FAILED) return false;
  unsigned char residency = 0;
  ::mincore(page, 1, &residency);
  ::munmap(page, 1);
  return (residency & 1U) != 0;
}

// Calls `transfer` once with O_DIRECT, and returns its byte count. That is 0 if the file system refuses it.
template <typename Transfer>
std::size_t transfer_directly(int descriptor, const char* action, const std::string& name, const Transfer& transfer) {
  const WatchedOperation operation(action, name);
  const int flags = ::fcntl(descriptor, F_GETFL);
  if (::fcntl(descriptor, F_SETFL, flags | O_DIRECT) != 0) return 0;
  const file_io::Result result = transfer();
  ::fcntl(descriptor, F_SETFL, flags);
  if (result < 0 && result != -EINVAL) throw_file_error(action, name, -result);
  return std::max<file_io::Result>(result, 0);
}

}  // namespace

File::File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {}

// A network file system writes the dirty pages in close().
File::~File() {
  if (descriptor_.is_open()) run_file_operation("close", name_, [this] { descriptor_ = {}; });
}

File File::open_with_flags(const std::filesystem::path& path, int flags) {
  const WatchedOperation operation("open", path);
  const auto descriptor = static_cast<int>(file_io::open_file(path.c_str(), flags));
  // The process that has shared it through get_descriptor_path() has exited.
  if (descriptor == -ENOENT && path.native().starts_with("/proc/"))
    throw HostError(ENOENT, fmt::format("cannot open {}: {}", path.native(), std::generic_category().message(ENOENT)));
  if (descriptor < 0) {
    throw_file_error((flags & O_EXCL) != 0 ? "create" : "open", path.native(), -descriptor);
  }
  return {descriptor, path.string()};
}

File File::open_for_reading(const std::filesystem::path& path) { return open_with_flags(path, O_RDONLY); }

File File::open_for_writing(const std::filesystem::path& path) { return open_with_flags(path, O_RDWR | O_CREAT); }

File File::open_stream(const std::filesystem::path& path) { return open_with_flags(path, O_WRONLY); }

File File::create_new(const std::filesystem::path& path) { return open_with_flags(path, O_RDWR | O_CREAT | O_EXCL); }

File File::create_linkable(const std::filesystem::path& directory) {
  return open_with_flags(directory, O_RDWR | O_TMPFILE);
}

bool File::try_link(const std::filesystem::path& path) {
  const WatchedOperation operation("create", path);
  if (::linkat(AT_FDCWD, get_descriptor_path().c_str(), AT_FDCWD, path.c_str(), AT_SYMLINK_FOLLOW) != 0) return false;
  name_ = path.string();
  return true;
}

File File::create_unnamed(const std::filesystem::path& directory) {
  const WatchedOperation operation("create a temporary file in", directory);
  std::string name = fmt::format("a temporary file in {}", directory.string());
  std::string path = (directory / "rankscan-XXXXXX").string();
  const int descriptor = ::mkostemp(path.data(), O_CLOEXEC);  // O_TMPFILE is not available on NFS.
  if (descriptor < 0) {
    throw_file_error("create", name);
  }
  File file(descriptor, std::move(name));
  std::filesystem::remove(path);
  return file;
}

File File::create_in_memory(std::string name) {
  const int descriptor = ::memfd_create("file", MFD_CLOEXEC);
  if (descriptor < 0) throw_file_error("create", name);
  return {descriptor, std::move(name)};
}

std::shared_ptr<const std::byte> File::map_range(std::uint64_t offset, std::size_t size) const {
  if (size == 0) return nullptr;
  void* const address = ::mmap(nullptr, size, PROT_READ, MAP_SHARED, descriptor_.get(), static_cast<off_t>(offset));
  if (address == MAP_FAILED) throw_file_error("map", name_);
  ::madvise(address, size, MADV_DONTDUMP);
  ::madvise(address, size, MADV_DONTFORK);
  return {static_cast<const std::byte*>(address), [address, size](const std::byte*) { ::munmap(address, size); }};
}

std::uint64_t File::get_size() const {
  return static_cast<std::uint64_t>(read_status(descriptor_.get(), name_).st_size);
}

bool File::is_regular() const { return S_ISREG(read_status(descriptor_.get(), name_).st_mode); }

FileTimes File::get_times() const {
  const struct stat status = read_status(descriptor_.get(), name_);
  return {convert_to_ns(status.st_mtim), convert_to_ns(status.st_ctim)};
}

std::filesystem::path File::get_descriptor_path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor_.get());
}

std::size_t File::read_next(std::span<std::byte> buffer) {
  return transfer_all(buffer.size(), "read", name_,
                      [&](std::size_t done) { return file_io::read_next(descriptor_.get(), buffer.subspan(done)); });
}

std::size_t File::read_at(std::uint64_t offset, std::span<std::byte> buffer) const {
  return transfer_all(buffer.size(), "read", name_, [&](std::size_t done) {
    return file_io::read_at(descriptor_.get(), offset + done, buffer.subspan(done));
  });
}

std::size_t File::read_at_directly(std::uint64_t offset, std::span<std::byte> buffer) const {
  const auto read_bytes = [&] { return file_io::read_at(descriptor_.get(), offset, buffer); };
  const std::size_t byte_count = transfer_directly(descriptor_.get(), "read", name_, read_bytes);
  // A buffered read at the end of the file would cache its last page.
  if (byte_count < buffer.size() && offset + byte_count == get_size()) return byte_count;
  return byte_count + read_at(offset + byte_count, buffer.subspan(byte_count));
}

// The second test is needed only for a file that this user may not write. If it misses, it loads the page.
bool File::is_cached(std::uint64_t offset) const noexcept {
  const WatchedOperation operation("read", name_);
  if (!is_page_resident(descriptor_.get(), offset)) return false;
  std::byte byte{};
  const iovec vector{&byte, 1};
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_RANDOM);  // A miss must not start read-ahead.
  const bool is_read = ::preadv2(descriptor_.get(), &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) == 1;
  const bool is_unsupported = !is_read && errno == EOPNOTSUPP;  // As on overlayfs and tmpfs.
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_NORMAL);
  return is_read || is_unsupported;
}

void File::write_at(std::uint64_t offset, std::span<const std::byte> bytes) {
  write_all(bytes.size(), name_,
            [&](std::size_t done) { return file_io::write_at(descriptor_.get(), offset + done, bytes.subspan(done)); });
}

void File::write_next_directly(std::span<const std::byte> bytes) {
  const auto write_bytes = [&] { return file_io::write_next(descriptor_.get(), bytes); };
  write_next(bytes.subspan(transfer_directly(descriptor_.get(), "write", name_, write_bytes)));
}

void File::write_next(std::span<const std::byte> bytes) {
  write_all(bytes.size(), name_,
            [&](std::size_t done) { return file_io::write_next(descriptor_.get(), bytes.subspan(done)); });
}

void File::drop_cached_pages() const noexcept {
  const WatchedOperation operation("drop the cached pages of", name_);
  ::posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

bool File::try_lock() const noexcept {
  const WatchedOperation operation("lock", name_);
  return ::flock(descriptor_.get(), LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK;
}

void File::prefetch_range(std::uint64_t offset, std::uint64_t size) const noexcept {
  // Linux shortens one hint to the larger of the device's request size and its read-ahead size.
  constexpr std::uint64_t kMaxHintBytes = 1 << 20;
  for (std::uint64_t done = 0; done < size; done += kMaxHintBytes) {
    const WatchedOperation operation("read", name_);
    ::posix_fadvise(descriptor_.get(), static_cast<off_t>(offset + done),
                    static_cast<off_t>(std::min(size - done, kMaxHintBytes)), POSIX_FADV_WILLNEED);
  }
}

void File::start_writeback(std::uint64_t offset, std::uint64_t size) const noexcept {
  const WatchedOperation operation("write", name_);
  file_io::start_writeback(descriptor_.get(), offset, size);
}

void File::truncate(std::uint64_t size) {
  const WatchedOperation operation("truncate", name_);
  if (::ftruncate(descriptor_.get(), static_cast<off_t>(size)) != 0) {
    throw_file_error("truncate", name_);
  }
}

void File::sync() const {
  const WatchedOperation operation("synchronise", name_);
  if (const file_io::Result result = file_io::sync_file(descriptor_.get()); result < 0) {
    throw_file_error("synchronise", name_, -result);
  }
}

void File::sync_file_system() const {
  const WatchedOperation operation("synchronise the file system of", name_);
  if (::syncfs(descriptor_.get()) != 0) {
    throw_file_error("synchronise the file system of", name_);
  }
}

std::vector<std::byte> read_whole_file(const std::filesystem::path& path) {
  const File file = File::open_for_reading(path);
  std::vector<std::byte> bytes(file.get_size());
  bytes.resize(file.read_at(0, bytes));
  return bytes;
}

bool is_network_file_system_type(std::uint32_t type) noexcept {
  // NFS, CIFS, SMB2, Ceph, Lustre, GPFS and BeeGFS. FUSE can be anything.
  constexpr std::array<std::uint32_t, 7> kTypes{0x6969,     0xff534d42, 0xfe534d42, 0x00c36400,
                                                0x0bd00bd0, 0x47504653, 0x19830326};
  return std::ranges::count(kTypes, type) != 0;
}

void sync_parent_directory(const std::filesystem::path& path) {
  try {
    File::open_for_reading(std::filesystem::absolute(path).parent_path()).sync();
  } catch (const std::system_error& error) {
    // A directory of mode 0300 cannot be opened. Some network file systems cannot synchronise a directory.
    if (error.code() == std::errc::permission_denied) {
      File::open_for_reading(path).sync_file_system();
    } else if (error.code() != std::errc::invalid_argument) {
      throw;
    }
  }
}

}  // namespace rankscan
