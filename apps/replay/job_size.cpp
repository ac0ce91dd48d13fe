#include "replay/job_size.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <fstream>
#include <string>

#include "base/count_search.hpp"
#include "context/failed_disk.hpp"
#include "rankscan/affine.hpp"
#include "replay/input/input_error.hpp"
#include "system/control_group.hpp"
#include "system/process_info.hpp"

namespace rankscan::replay {
namespace {

// For each book, private or shared. journal/decisions/memory-of-many-books.md has the measurements.
constexpr std::uint64_t kRankBytes = 704;
constexpr std::uint64_t kLaneBytes = 2560;
constexpr std::uint64_t kLeaderBytes = 8192;
constexpr std::uint64_t kTaskCoreBytes = 1024;
constexpr std::uint64_t kHeadroomDivisor = 4;
constexpr std::uint64_t kMaxRankCount = 1 << 24;
constexpr std::uint64_t kLeastBytesPerSecond = 32 << 20;

}  // namespace

std::chrono::seconds estimate_step_timeout(const JobSize& size) noexcept {
  const std::uint64_t round_count = std::bit_width(size.host_count - 1);
  const std::uint64_t vector_count = size.machine_rank_count + 2 * round_count;
  return std::chrono::seconds(vector_count * size.book_count * sizeof(AffineMap) / kLeastBytesPerSecond);
}

std::uint64_t estimate_memory(std::uint64_t book_count, const MachineShare& share, std::uint64_t rank_count) noexcept {
  // The ranks of each takeover have their own lanes.
  const std::uint64_t added_count = rank_count - std::min(rank_count, share.rank_count);
  const std::uint64_t chunk_length = std::max<std::uint64_t>(share.takeover_rank_count, 1);
  const std::uint64_t lane_count = std::min(rank_count - added_count, std::max(share.core_count, share.host_count)) +
                                   std::min(added_count, share.core_count * ((added_count - 1) / chunk_length + 1));
  const std::uint64_t bytes = book_count * (rank_count * kRankBytes + lane_count * kLaneBytes +
                                            share.host_count * kLeaderBytes + share.core_count * kTaskCoreBytes);
  return bytes + bytes / kHeadroomDivisor;
}

void check_job_memory(std::uint64_t book_count, const MachineShare& share, std::uint64_t available_bytes) {
  // As if all machines had proportionally fewer ranks.
  const auto estimate_with = [&](std::uint64_t rank_count) {
    MachineShare scaled = share;
    scaled.rank_count = rank_count;
    scaled.takeover_rank_count = (share.takeover_rank_count * rank_count + share.rank_count - 1) / share.rank_count;
    return estimate_memory(book_count, scaled, rank_count + scaled.takeover_rank_count);
  };
  if (estimate_with(share.rank_count) <= available_bytes) return;
  const std::uint64_t max_count = find_max_count<std::uint64_t>(
      0, share.rank_count - 1, [&](std::uint64_t count) { return estimate_with(count) <= available_bytes; });
  const std::string takeover =
      share.takeover_rank_count == 0 ? "" : fmt::format(", and {} more after a takeover,", share.takeover_rank_count);
  std::string advice = max_count >= share.host_count ? fmt::format("use at most {} ranks on each machine", max_count)
                                                     : "use a machine with more memory or fewer --cores";
  if (estimate_memory(book_count, share, share.rank_count) <= available_bytes) {
    advice += ", pass --takeover-after never";
  }
  throw InputError(
      fmt::format("{} books on {} ranks of the machine {}{} need about {} MiB of memory, but {} MiB are available; {}, "
                  "or split the input by symbol",
                  book_count, share.rank_count, get_host_name(), takeover, estimate_with(share.rank_count) >> 20U,
                  available_bytes >> 20U, advice));
}

std::uint64_t find_max_rank_count(std::uint64_t book_count, const MachineShare& share, std::uint64_t available_bytes) {
  return find_max_count<std::uint64_t>(0, kMaxRankCount, [&](std::uint64_t count) {
    return estimate_memory(book_count, share, count) <= available_bytes;
  });
}

std::uint64_t read_available_memory(const std::filesystem::path& root) {
  std::uint64_t available_bytes = UINT64_MAX;
  std::ifstream memory_info(root / "proc/meminfo");
  for (std::string word; memory_info >> word;) {
    if (std::uint64_t kibibytes = 0; word == "MemAvailable:" && memory_info >> kibibytes) {
      available_bytes = kibibytes << 10U;
    }
  }
  return std::min(available_bytes, read_memory_limit(root));
}

std::optional<std::uint64_t> find_row_memory_limit(Communicator& communicator) {
  return detail::has_failed_disk(communicator) ? std::optional(read_available_memory() / 2) : std::nullopt;
}

}  // namespace rankscan::replay
