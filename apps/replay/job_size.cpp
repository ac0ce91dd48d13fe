#include "replay/job_size.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <string>

#include "rankscan/affine.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kVectorsPerRank = 15;  // In the rank, and in its share of the host's shared memory.
constexpr std::uint64_t kLeastBytesPerSecond = 32 << 20;

// Returns UINT64_MAX if the file is absent or says "max".
std::uint64_t read_limit(const std::filesystem::path& path) {
  std::uint64_t limit = 0;
  return std::ifstream(path) >> limit ? limit : UINT64_MAX;
}

}  // namespace

std::chrono::seconds estimate_step_timeout(const JobSize& size) noexcept {
  const std::uint64_t round_count = std::bit_width(size.host_count - 1);
  const std::uint64_t vector_count = size.machine_rank_count + 2 * round_count;
  return std::chrono::seconds(vector_count * size.book_count * sizeof(AffineMap) / kLeastBytesPerSecond);
}

void check_job_memory(const JobSize& size, std::uint64_t available_bytes) {
  const std::uint64_t rank_bytes = kVectorsPerRank * size.book_count * sizeof(AffineMap);
  if (rank_bytes * size.machine_rank_count > available_bytes) {
    throw InputError(fmt::format(
        "{} books on {} ranks of this machine need about {} MiB of memory, but {} MiB are available; use at most {} "
        "ranks on it, or split the input by symbol",
        size.book_count, size.machine_rank_count, rank_bytes * size.machine_rank_count >> 20U, available_bytes >> 20U,
        available_bytes / rank_bytes));
  }
}

std::uint64_t read_available_memory(const std::filesystem::path& root) {
  std::uint64_t available_bytes = UINT64_MAX;
  std::ifstream memory_info(root / "proc/meminfo");
  for (std::string word; memory_info >> word;) {
    if (std::uint64_t kibibytes = 0; word == "MemAvailable:" && memory_info >> kibibytes) {
      available_bytes = kibibytes << 10U;
    }
  }
  // Each line is ID:CONTROLLERS:PATH, with no controllers in version 2. The limit of every ancestor applies too.
  std::ifstream groups(root / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_version_2 = line.starts_with("0::/");
    if (!is_version_2 && line.find(":memory:/") == std::string::npos) {
      continue;
    }
    std::filesystem::path directory = root / (is_version_2 ? "sys/fs/cgroup" : "sys/fs/cgroup/memory");
    for (const std::filesystem::path& component : std::filesystem::path(line.substr(line.find('/')))) {
      directory /= component.relative_path();
      available_bytes =
          std::min(available_bytes, read_limit(directory / (is_version_2 ? "memory.max" : "memory.limit_in_bytes")));
    }
  }
  return available_bytes;
}

}  // namespace rankscan::replay
