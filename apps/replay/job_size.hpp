// What the book count costs. In each step every rank scans a vector with one map for each book, so the time of a step
// and the memory grow with the product of the books and a machine's ranks.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>

namespace rankscan::replay {

struct JobSize {
  std::uint64_t book_count = 0;
  std::uint64_t machine_rank_count = 1;
  std::uint64_t host_count = 1;
};

// A timeout within which one core completes a step, the page faults of the first step included. 0 for short vectors.
[[nodiscard]] std::chrono::seconds estimate_step_timeout(const JobSize& size) noexcept;

// Throws an InputError with the numbers if the machine's ranks need more than `available_bytes`.
void check_job_memory(const JobSize& size, std::uint64_t available_bytes);

// The least of the memory that the kernel reports as available and the limits of this process's control groups.
// `root` is where /proc and /sys are.
[[nodiscard]] std::uint64_t read_available_memory(const std::filesystem::path& root = "/");

}  // namespace rankscan::replay
