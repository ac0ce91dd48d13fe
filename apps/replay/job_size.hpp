// What the book count costs. In each step every rank scans a vector with one map for each book, so the time of a step
// and the memory grow with the product of the books and a machine's ranks.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "rankscan/communicator.hpp"

namespace rankscan::replay {

struct JobSize {
  std::uint64_t book_count = 0;
  std::uint64_t machine_rank_count = 1;
  std::uint64_t host_count = 1;
};

// A timeout within which one core completes a step, the page faults of the first step included. 0 for short vectors.
[[nodiscard]] std::chrono::seconds estimate_step_timeout(const JobSize& size) noexcept;

// One launcher's part of a job.
struct MachineShare {
  std::uint64_t rank_count = 1;           // At the start.
  std::uint64_t takeover_rank_count = 0;  // That it gets from one lost machine.
  std::uint64_t core_count = 1;
  std::uint64_t host_count = 1;  // More only with virtual nodes.
};

// The peak of what grows with the books, with headroom, once the machine has `rank_count` ranks.
[[nodiscard]] std::uint64_t estimate_memory(std::uint64_t book_count, const MachineShare& share,
                                            std::uint64_t rank_count) noexcept;
// Throws an InputError with the numbers if the machine needs more than `available_bytes` after one takeover.
void check_job_memory(std::uint64_t book_count, const MachineShare& share, std::uint64_t available_bytes);
// The most ranks that takeovers may bring the machine to.
[[nodiscard]] std::uint64_t find_max_rank_count(std::uint64_t book_count, const MachineShare& share,
                                                std::uint64_t available_bytes);

// The least of the memory that the kernel reports as available and the limits of this process's control groups.
// `root` is where /proc and /sys are.
[[nodiscard]] std::uint64_t read_available_memory(const std::filesystem::path& root = "/");
// IngestOptions::max_row_memory_bytes for this host.
[[nodiscard]] std::optional<std::uint64_t> find_row_memory_limit(Communicator& communicator);

}  // namespace rankscan::replay
