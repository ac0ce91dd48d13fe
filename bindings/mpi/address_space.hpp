// The share of the process's address space that attachments take.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace rankscan::mpi {

struct ProcessMapping {
  std::uintptr_t address = 0;
  std::size_t byte_count = 0;
  bool is_attachment = false;  // It is the sparse shared memory of a rankscan communicator.
};

// Empty if /proc/self/maps cannot be read.
std::vector<ProcessMapping> list_process_mappings();

// True if the attachments take more than half of `ulimit -v`.
bool exceeds_address_space_budget();

}  // namespace rankscan::mpi
