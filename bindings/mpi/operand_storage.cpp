#include "operand_storage.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <new>

namespace rankscan::mpi {
namespace {

constexpr std::uintptr_t kVectorAlignment = 64;
constexpr std::size_t kMaxHeapBytes = std::size_t{128} << 10U;
constexpr MPI_Aint kMaxPaddingBytes = MPI_Aint{1} << 30U;

std::atomic<OperandStorage*> cached_storage = nullptr;

}  // namespace

UnpackedVector::UnpackedVector(int count, MPI_Datatype datatype) {
  const Extents extents = get_extents(datatype);
  const MPI_Aint last_offset = (count - 1) * extents.extent;  // An extent may be negative.
  const MPI_Aint lowest_offset = extents.true_lower_bound + std::min<MPI_Aint>(last_offset, 0);
  // A user's function may copy whole structures, so there is room for the padding at both ends. The limit is for
  // absolute addresses, whose extent can be a third of the address space.
  const MPI_Aint padding = std::min(std::abs(extents.extent), kMaxPaddingBytes);
  std::byte* storage = allocate_storage(extents.true_extent + std::abs(last_offset) + 2 * padding + kVectorAlignment);
  const std::uintptr_t lowest_base = reinterpret_cast<std::uintptr_t>(storage) + padding - lowest_offset;
  base_ = reinterpret_cast<void*>((lowest_base + kVectorAlignment - 1) & ~(kVectorAlignment - 1));
}

UnpackedVector::~UnpackedVector() {
  if (!mapping_.empty()) ::munmap(mapping_.data(), mapping_.size());
}

std::byte* UnpackedVector::allocate_storage(std::size_t byte_count) {
  if (byte_count <= kMaxHeapBytes) {
    heap_storage_.resize(byte_count);
    return heap_storage_.data();
  }
  // After mlockall(MCL_FUTURE), mmap makes every page resident. Extending an unlocked page does not.
  void* first_page = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (first_page == MAP_FAILED) throw std::bad_alloc();
  ::munlock(first_page, 1);
  void* address = ::mremap(first_page, 1, byte_count, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) {
    ::munmap(first_page, 1);
    throw std::bad_alloc();
  }
  // Huge pages would make the gaps resident. This fails only on a kernel that has none.
  ::madvise(address, byte_count, MADV_NOHUGEPAGE);
  mapping_ = {static_cast<std::byte*>(address), byte_count};
  return mapping_.data();
}

std::unique_ptr<OperandStorage> acquire_operand_storage(LayoutId layout, int count, MPI_Datatype datatype) {
  std::unique_ptr<OperandStorage> storage(cached_storage.exchange(nullptr));
  if (storage && storage->layout == layout && storage->count >= count) return storage;
  storage.reset();
  return std::make_unique<OperandStorage>(layout, count, datatype);
}

void cache_operand_storage(std::unique_ptr<OperandStorage> storage) {
  delete cached_storage.exchange(storage.release());
}

}  // namespace rankscan::mpi
