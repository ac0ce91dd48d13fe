#include "call_counts.hpp"

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>
#include <numeric>
#include <string_view>

#include "mpi_error.hpp"
#include "rankscan/rankscan_mpi.h"

namespace rankscan::mpi {
namespace {

using Counts = std::array<std::uint64_t, kRouteCount>;

constexpr std::array<const char*, kRouteCount> kRouteDescriptions = {
    "executed",
    "forwarded: short vector",
    "forwarded: communicator of one rank",
    "forwarded: unsupported communicator, or invalid argument",
    "forwarded: unsupported length, datatype or operator",
    "forwarded: unsupported function, such as a reduce-scatter or a persistent collective",
    "forwarded: library turned off",
};

bool has_reported = false;

bool is_report_requested() {
  const char* variable = std::getenv("RANKSCAN_MPI_REPORT");
  return variable != nullptr && std::string_view(variable) != "0";
}

Counts load_counts() {
  Counts counts{};
  std::copy(call_counts.begin(), call_counts.end(), counts.begin());
  return counts;
}

std::uint64_t sum_forwarded_calls(const Counts& counts) { return std::reduce(counts.begin() + 1, counts.end()); }

// For a program that uses only MPI sessions, or exits without MPI_Finalize.
[[gnu::destructor]] void report_at_exit() {
  const Counts counts = load_counts();
  if (has_reported || counts == Counts{} || !is_report_requested()) return;
  std::fprintf(stderr,
               "rankscan_mpi: a process without MPI_Finalize executed %" PRIu64 " calls and forwarded %" PRIu64 "\n",
               counts.front(), sum_forwarded_calls(counts));
}

}  // namespace

void report_call_counts(MPI_Comm world) {
  has_reported = true;
  const Counts counts = load_counts();
  Counts totals{};
  int rank = 0;
  RANKSCAN_CALL_MPI(MPI_Allreduce, counts.data(), totals.data(), kRouteCount, MPI_UINT64_T, MPI_SUM, world);
  RANKSCAN_CALL_MPI(MPI_Comm_rank, world, &rank);
  if (rank != 0 || !is_report_requested()) return;
  std::fprintf(stderr, "rankscan_mpi: rank 0 executed %" PRIu64 " calls and forwarded %" PRIu64 "\n", counts.front(),
               sum_forwarded_calls(counts));
  for (std::size_t route = 0; route < kRouteCount; ++route) {
    if (totals[route] == 0) continue;
    std::fprintf(stderr, "rankscan_mpi: all ranks: %" PRIu64 " %s\n", totals[route], kRouteDescriptions[route]);
  }
}

}  // namespace rankscan::mpi

void rankscan_mpi_get_call_counts(uint64_t* executed_count, uint64_t* forwarded_count) {
  const auto counts = rankscan::mpi::load_counts();
  *executed_count = counts.front();
  *forwarded_count = rankscan::mpi::sum_forwarded_calls(counts);
}
