#include "replay/input/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <utility>

namespace rankscan::replay {
namespace {

constexpr mode_t kCreationMode = 0666;

[[noreturn]] void throw_file_error(const char* action, const std::string& name) {
  const int error = errno;
  throw std::system_error(error, std::generic_category(), fmt::format("cannot {} {}", action, name));
}

// Repeats transfer(byte count so far) until `size` bytes are transferred or it returns 0.
template <typename Transfer>
std::size_t transfer_all(std::size_t size, const char* action, const std::string& name, const Transfer& transfer) {
  std::size_t done = 0;
  while (done < size) {
    const ssize_t count = transfer(done);
    if (count == 0) {
      break;
    }
    if (count > 0) {
      done += static_cast<std::size_t>(count);
    } else if (errno != EINTR) {
      throw_file_error(action, name);
    }
  }
  return done;
}

template <typename Transfer>
void write_all(std::size_t size, const std::string& name, const Transfer& transfer) {
  if (transfer_all(size, "write", name, transfer) < size) {
    errno = ENOSPC;
    throw_file_error("write", name);
  }
}

}  // namespace

File::File(int descriptor, std::string name) : descriptor_(descriptor), name_(std::move(name)) {}

File::File(File&& other) noexcept
    : descriptor_(std::exchange(other.descriptor_, -1)),
      name_(std::move(other.name_)),
      read_alignment_(other.read_alignment_) {}

File& File::operator=(File&& other) noexcept {
  std::swap(descriptor_, other.descriptor_);
  std::swap(name_, other.name_);
  std::swap(read_alignment_, other.read_alignment_);
  return *this;
}

File::~File() {
  if (descriptor_ >= 0) {
    ::close(descriptor_);
  }
}

File File::open_with_flags(const std::filesystem::path& path, int flags) {
  const int descriptor = ::open(path.c_str(), flags | O_CLOEXEC, kCreationMode);
  if (descriptor < 0) {
    throw_file_error((flags & O_EXCL) != 0 ? "create" : "open", path.native());
  }
  return {descriptor, path.string()};
}

File File::open_for_reading(const std::filesystem::path& path) { return open_with_flags(path, O_RDONLY); }

File File::open_for_writing(const std::filesystem::path& path) { return open_with_flags(path, O_RDWR | O_CREAT); }

File File::open_stream(const std::filesystem::path& path) { return open_with_flags(path, O_WRONLY); }

File File::create_new(const std::filesystem::path& path) { return open_with_flags(path, O_RDWR | O_CREAT | O_EXCL); }

File File::create_unnamed(const std::filesystem::path& directory) {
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

std::uint64_t File::get_size() const {
  struct stat status {};
  if (::fstat(descriptor_, &status) != 0) {
    throw_file_error("get the size of", name_);
  }
  return static_cast<std::uint64_t>(status.st_size);
}

std::filesystem::path File::get_descriptor_path() const {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor_);
}

std::size_t File::read_next(std::span<std::byte> buffer) {
  return transfer_all(buffer.size(), "read", name_,
                      [&](std::size_t done) { return ::read(descriptor_, &buffer[done], buffer.size() - done); });
}

std::size_t File::read_at(std::uint64_t offset, std::span<std::byte> buffer) const {
  return transfer_all(buffer.size(), "read", name_, [&](std::size_t done) -> ssize_t {
    if (done % read_alignment_ != 0) {
      return 0;  // A direct read ends unaligned only at the end of the file.
    }
    return ::pread(descriptor_, &buffer[done], buffer.size() - done, static_cast<off_t>(offset + done));
  });
}

bool File::is_cached(std::uint64_t offset) const noexcept {
  std::byte byte{};
  const iovec vector{&byte, 1};
  ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_RANDOM);  // A miss must not start read-ahead.
  const bool is_read = ::preadv2(descriptor_, &vector, 1, static_cast<off_t>(offset), RWF_NOWAIT) == 1;
  ::posix_fadvise(descriptor_, 0, 0, POSIX_FADV_NORMAL);
  return is_read;
}

void File::try_direct_reads() noexcept {
  const int flags = ::fcntl(descriptor_, F_GETFL);
  // A file system may accept the flag and need a larger alignment.
  alignas(kDirectIoAlignment) std::array<std::byte, kDirectIoAlignment> block;
  if (::fcntl(descriptor_, F_SETFL, flags | O_DIRECT) == 0 &&
      ::pread(descriptor_, block.data(), block.size(), kDirectIoAlignment) >= 0) {
    read_alignment_ = kDirectIoAlignment;
  } else {
    ::fcntl(descriptor_, F_SETFL, flags);
  }
}

void File::write_at(std::uint64_t offset, std::span<const std::byte> bytes) {
  write_all(bytes.size(), name_, [&](std::size_t done) {
    return ::pwrite(descriptor_, &bytes[done], bytes.size() - done, static_cast<off_t>(offset + done));
  });
}

void File::write_next(std::span<const std::byte> bytes) {
  write_all(bytes.size(), name_,
            [&](std::size_t done) { return ::write(descriptor_, &bytes[done], bytes.size() - done); });
}

void File::reserve_space(std::uint64_t size) {
  if (::fallocate(descriptor_, 0, 0, static_cast<off_t>(size)) != 0 &&
      (errno == ENOSPC || errno == EDQUOT || errno == EFBIG)) {
    throw_file_error("allocate", name_);
  }
}

void File::prefetch_range(std::uint64_t offset, std::uint64_t size) const noexcept {
  // Linux shortens one hint to the larger of the device's request size and its read-ahead size.
  constexpr std::uint64_t kMaxHintBytes = 1 << 20;
  for (std::uint64_t done = 0; done < size; done += kMaxHintBytes) {
    ::posix_fadvise(descriptor_, static_cast<off_t>(offset + done),
                    static_cast<off_t>(std::min(size - done, kMaxHintBytes)), POSIX_FADV_WILLNEED);
  }
}

void File::start_writeback(std::uint64_t offset, std::uint64_t size) const noexcept {
  ::sync_file_range(descriptor_, static_cast<off_t>(offset), static_cast<off_t>(size), SYNC_FILE_RANGE_WRITE);
}

void File::truncate(std::uint64_t size) {
  if (::ftruncate(descriptor_, static_cast<off_t>(size)) != 0) {
    throw_file_error("truncate", name_);
  }
}

void File::sync() const {
  if (::fsync(descriptor_) != 0) {
    throw_file_error("synchronise", name_);
  }
}

void sync_parent_directory(const std::filesystem::path& path) {
  try {
    File::open_for_reading(std::filesystem::absolute(path).parent_path()).sync();
  } catch (const std::system_error& error) {
    // Some network file systems cannot synchronise a directory.
    if (error.code() != std::errc::invalid_argument) {
      throw;
    }
  }
}

}  // namespace rankscan::replay
