#include "loop/holder_file.hpp"

#include <fcntl.h>

#include <cstdlib>
#include <filesystem>

#include "system/file_descriptor.hpp"
#include "system/system_error.hpp"

namespace rankscan::loop {
namespace {

// Its size divides that of a page, so a process that is killed in a write leaves only whole entries.
struct Entry {
  std::uint64_t loop_id = 0;
  std::uint64_t recovery_count = 0;
  OutputHolder holder;  // Has the token 0 for a loop with one directory.
};
static_assert(sizeof(Entry) == 32);

// The result is not open if the rank has another user or process namespace than its launcher.
FileDescriptor open_holder_file(int flags) {
  const char* const path = std::getenv("RANKSCAN_HOLDER_FILE");
  // The path contains a process id, which another process may have by now.
  std::error_code error;
  const bool is_holder_file =
      path != nullptr && std::filesystem::read_symlink(path, error).string().starts_with("/memfd:rankscan-holders");
  return FileDescriptor(is_holder_file ? ::open(path, flags | O_CLOEXEC) : -1);
}

}  // namespace

void store_holders(std::uint64_t loop_id, std::uint64_t recovery_count, std::span<const OutputHolder> holders) {
  const FileDescriptor file = open_holder_file(O_WRONLY | O_APPEND);
  if (!file.is_open()) return;
  std::vector<Entry> entries;
  entries.reserve(holders.size());
  for (const OutputHolder& holder : holders) entries.push_back({loop_id, recovery_count, holder});
  if (entries.empty()) entries.push_back({loop_id, recovery_count, {}});
  const ssize_t result = ::write(file.get(), entries.data(), entries.size() * sizeof(Entry));
  check_system_call(result < 0 ? -1 : 0, "write RANKSCAN_HOLDER_FILE");
}

std::map<std::uint64_t, std::vector<OutputHolder>> load_holders() {
  const FileDescriptor file = open_holder_file(O_RDONLY);
  std::map<std::uint64_t, std::vector<OutputHolder>> holders;
  std::map<std::uint64_t, std::uint64_t> recovery_counts;
  for (Entry entry; file.is_open() && ::read(file.get(), &entry, sizeof(entry)) == sizeof(entry);) {
    std::vector<OutputHolder>& loop_holders = holders[entry.loop_id];
    if (std::exchange(recovery_counts[entry.loop_id], entry.recovery_count) != entry.recovery_count) {
      loop_holders.clear();
    }
    if (entry.holder.token != 0) loop_holders.push_back(entry.holder);
  }
  return holders;
}

}  // namespace rankscan::loop
