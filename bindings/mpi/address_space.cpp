#include "address_space.hpp"

#include <sys/resource.h>

#include <charconv>
#include <fstream>
#include <string>

namespace rankscan::mpi {

std::vector<ProcessMapping> list_process_mappings() {
  constexpr int kAddressBase = 16;
  std::vector<ProcessMapping> mappings;
  std::ifstream file("/proc/self/maps");
  for (std::string line; std::getline(file, line);) {
    std::uintptr_t begin = 0;
    std::uintptr_t end = 0;
    const char* const line_end = line.data() + line.size();
    const char* const hyphen = std::from_chars(line.data(), line_end, begin, kAddressBase).ptr;
    std::from_chars(hyphen + 1, line_end, end, kAddressBase);
    mappings.push_back({begin, end - begin, line.ends_with("/memfd:rankscan (deleted)")});
  }
  return mappings;
}

bool exceeds_address_space_budget() {
  rlimit limit{};
  if (::getrlimit(RLIMIT_AS, &limit) != 0 || limit.rlim_cur == RLIM_INFINITY) return false;
  std::size_t attached_bytes = 0;
  for (const ProcessMapping& mapping : list_process_mappings()) {
    if (mapping.is_attachment) attached_bytes += mapping.byte_count;
  }
  return attached_bytes > limit.rlim_cur / 2;
}

}  // namespace rankscan::mpi
