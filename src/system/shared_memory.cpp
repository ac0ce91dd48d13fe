#include "system/shared_memory.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <bit>

#include "system/system_error.hpp"

namespace rankscan {
namespace {

[[noreturn]] void throw_memory_error(const char* system_call, std::size_t byte_count) {
  const int error_number = errno;
  throw_system_error(StatusCode::kResourceExhausted, error_number,
                     fmt::format("{} failed for {} bytes of shared memory", system_call, byte_count));
}

[[noreturn]] void throw_mapping_error(std::size_t byte_count) {
  rlimit limit{};
  if (errno == ENOMEM && ::getrlimit(RLIMIT_AS, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY) {
    throw Error(
        StatusCode::kResourceExhausted,
        fmt::format("cannot map {} bytes of shared memory within the address space limit (ulimit -v) of {} bytes",
                    byte_count, limit.rlim_cur));
  }
  throw_memory_error("mmap", byte_count);
}

// Above RLIMIT_FSIZE, ftruncate would end the process with SIGXFSZ.
void check_file_size_limit(std::size_t byte_count) {
  rlimit limit{};
  if (::getrlimit(RLIMIT_FSIZE, &limit) != 0 || byte_count <= limit.rlim_cur) return;
  throw Error(StatusCode::kResourceExhausted,
              fmt::format("shared memory of {} bytes exceeds the file size limit (ulimit -f) of {} bytes", byte_count,
                          limit.rlim_cur));
}

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;
constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, which glibc defines only since 2.37.

std::byte* find_huge_page(std::byte* address) {
  return address - std::bit_cast<std::uintptr_t>(address) % kHugePageBytes;
}

// Like mmap of the whole file, with MAP_FIXED unless `address` is null. After mlockall(MCL_FUTURE), mmap allocates and
// locks every page, whereas mremap keeps the state of the mapping that it extends.
void* map_unlocked(void* address, const FileDescriptor& memory, std::size_t byte_count) {
  const auto map_range = [&](void* begin, std::size_t length) {
    const int flags = MAP_SHARED | MAP_NORESERVE | (begin == nullptr ? 0 : MAP_FIXED);
    return ::mmap(begin, length, PROT_READ | PROT_WRITE, flags, memory.get(), 0);
  };
  void* const first_page = map_range(nullptr, 1);
  if (first_page == MAP_FAILED) return MAP_FAILED;
  const bool is_locked = ::msync(first_page, 1, MS_ASYNC | MS_INVALIDATE) != 0 && errno == EBUSY;
  if (is_locked && ::munlock(first_page, 1) == 0) {
    const std::uint64_t flags = MREMAP_MAYMOVE | (address == nullptr ? 0 : MREMAP_FIXED);
    // UCX 1.13 replaces libc's mremap with a function that drops `address`, so MREMAP_FIXED would unmap another range.
    auto* const mapping =
        std::bit_cast<void*>(::syscall(SYS_mremap, first_page, std::size_t{1}, byte_count, flags, address));
    if (mapping != MAP_FAILED) return mapping;
  }
  ::munmap(first_page, 1);
  return is_locked ? MAP_FAILED : map_range(address, byte_count);
}

// A process can map a huge page only at an address that is aligned like the page's offset in the file.
void* map_aligned(const FileDescriptor& memory, std::size_t byte_count) {
  const auto map_at = [&](void* address) { return map_unlocked(address, memory, byte_count); };
  const auto page_bytes = static_cast<std::size_t>(::sysconf(_SC_PAGESIZE));
  const std::size_t mapped_bytes = (byte_count + page_bytes - 1) / page_bytes * page_bytes;
  void* const reservation =
      ::mmap(nullptr, mapped_bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (reservation == MAP_FAILED) return map_at(nullptr);
  auto* const begin = static_cast<std::byte*>(reservation);
  std::byte* const address = find_huge_page(begin + kHugePageBytes - 1);
  if (map_at(address) == MAP_FAILED) {
    ::munmap(begin, mapped_bytes + kHugePageBytes);
    return map_at(nullptr);
  }
  if (address != begin) ::munmap(begin, address - begin);
  ::munmap(address + mapped_bytes, kHugePageBytes - (address - begin));
  return address;
}

}  // namespace

bool has_mapping_limit() {
  // AT_RANDOM points into the initial stack, which is at the top of the address space. Some arm64 and RISC-V kernels
  // have 39 bits, and Valgrind has 37.
  constexpr std::uint64_t kMinStackAddress = std::uint64_t{1} << 46U;
  if (::getauxval(AT_RANDOM) < kMinStackAddress) return true;
  rlimit address_space{};
  rlimit file_size{};
  return ::getrlimit(RLIMIT_AS, &address_space) != 0 || ::getrlimit(RLIMIT_FSIZE, &file_size) != 0 ||
         address_space.rlim_cur != RLIM_INFINITY || file_size.rlim_cur != RLIM_INFINITY;
}

FileDescriptor create_shared_memory(std::size_t byte_count) {
  check_file_size_limit(byte_count);
  // The MPI library recognizes the mappings by this name.
  FileDescriptor memory(::memfd_create("rankscan", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!memory.is_open()) throw_memory_error("memfd_create", byte_count);
  if (::ftruncate(memory.get(), static_cast<off_t>(byte_count)) != 0) throw_memory_error("ftruncate", byte_count);
  // With a fixed size, no owner of the descriptor can cause SIGBUS in the others.
  if (::fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    throw_memory_error("fcntl(F_ADD_SEALS)", byte_count);
  }
  return memory;
}

void allocate_shared_pages(const FileDescriptor& memory, std::uint64_t offset, std::uint64_t byte_count) {
  if (TEMP_FAILURE_RETRY(::fallocate(memory.get(), 0, static_cast<off_t>(offset), static_cast<off_t>(byte_count))) !=
      0) {
    throw_memory_error("the host is out of memory: fallocate", byte_count);
  }
}

std::shared_ptr<std::byte> map_inherited_memory(std::size_t byte_count) {
  void* const memory =
      ::mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) check_system_call(-1, "map the launcher's shared memory");
  ::madvise(memory, byte_count, MADV_DONTDUMP);
  return {static_cast<std::byte*>(memory), [byte_count](std::byte* address) { ::munmap(address, byte_count); }};
}

std::byte* request_huge_pages(std::span<std::byte> range) noexcept {
  std::byte* page = find_huge_page(range.data());
  // One call for the whole range would end at the first page that it cannot replace.
  for (; page < range.data() + range.size(); page += kHugePageBytes) ::madvise(page, kHugePageBytes, kCollapseAdvice);
  return page;
}

SharedMapping::SharedMapping(const FileDescriptor& memory) {
  struct stat file_status {};
  if (::fstat(memory.get(), &file_status) != 0) throw_memory_error("fstat", 0);
  byte_count_ = static_cast<std::size_t>(file_status.st_size);
  void* address = map_aligned(memory, byte_count_);
  if (address == MAP_FAILED) throw_mapping_error(byte_count_);
  address_ = static_cast<std::byte*>(address);
  // A core dump would allocate every page of the sparse file, and contain the epoch key.
  ::madvise(address, byte_count_, MADV_DONTDUMP);
  ::madvise(address, byte_count_, MADV_DONTFORK);
}

SharedMapping::~SharedMapping() {
  // A forked child lacks the mapping, and may have mapped something else at its address.
  if (::getpid() == owner_process_) ::munmap(address_, byte_count_);
}

}  // namespace rankscan
