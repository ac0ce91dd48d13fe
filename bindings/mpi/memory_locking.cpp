// Replaces mlockall, whose MCL_CURRENT would allocate every page of the attachments.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <new>

#include "address_space.hpp"
#include "operand_storage.hpp"

namespace rankscan::mpi {
namespace {

int call_mlockall(int flags) { return static_cast<int>(::syscall(SYS_mlockall, flags)); }

int lock_program_memory(int flags) {
  if ((flags & MCL_CURRENT) == 0 || (flags & MCL_ONFAULT) != 0) return call_mlockall(flags);
  cache_operand_storage(nullptr);  // It can be sparse too.
  // This checks the flags and `ulimit -l`, and locks all mappings without populating them.
  if (call_mlockall(flags | MCL_ONFAULT) != 0) return -1;
  for (const ProcessMapping& mapping : list_process_mappings()) {
    // Like the kernel's mlockall, this ignores a mapping that cannot be populated.
    if (!mapping.is_attachment) ::syscall(SYS_mlock, mapping.address, mapping.byte_count);
  }
  // Without MCL_CURRENT, the call changes no existing mapping.
  return (flags & MCL_FUTURE) == 0 ? 0 : call_mlockall(MCL_FUTURE);
}

}  // namespace
}  // namespace rankscan::mpi

extern "C" [[gnu::visibility("default")]] int mlockall(int flags) noexcept {
  try {
    return rankscan::mpi::lock_program_memory(flags);
  } catch (const std::bad_alloc&) {
    errno = ENOMEM;
    return -1;
  }
}
