// The system calls on files. Each returns its result or the negated errno, and is repeated if a signal interrupts it.
#pragma once

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <span>

namespace rankscan {

// Of the address, the offset and the size of a transfer with O_DIRECT.
inline constexpr std::size_t kDirectIoAlignment = 4096;

}  // namespace rankscan

namespace rankscan::file_io {

using Result = std::int64_t;

// `call` returns a negative value and sets errno if it fails.
template <typename SystemCall>
Result retry_on_interrupt(const SystemCall& call) {
  while (true) {
    const Result result = call();
    if (result >= 0) return result;
    if (errno != EINTR) return -errno;
  }
}

// Returns a descriptor, which exec closes. A created file gets the permissions that the umask leaves.
[[nodiscard]] Result open_file(const char* path, int flags) noexcept;

// Each returns the number of bytes transferred, which may be less than requested.
[[nodiscard]] Result read_next(int descriptor, std::span<std::byte> buffer) noexcept;
[[nodiscard]] Result read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) noexcept;
[[nodiscard]] Result write_next(int descriptor, std::span<const std::byte> bytes) noexcept;
[[nodiscard]] Result write_at(int descriptor, std::uint64_t offset, std::span<const std::byte> bytes) noexcept;

// A hint. It neither waits for the disk nor consumes a write-back error, so the next sync_file still reports one.
Result start_writeback(int descriptor, std::uint64_t offset, std::uint64_t byte_count) noexcept;
[[nodiscard]] Result sync_file(int descriptor) noexcept;

}  // namespace rankscan::file_io
