// The MPI calls that stand for one rankscan call.
#pragma once

#include <sched.h>

#include <map>
#include <string>

#include "bench/workload.hpp"
#include "mpi/mpi_operator.hpp"

namespace rankscan::benchmarks {

// The call that follows the collective, in the role of an agreement.
enum class Synchronization : std::uint8_t { kNone, kBarrier, kAgree };

struct Mode {
  Collective collective = Collective::kExclusiveScan;
  Synchronization synchronization = Synchronization::kNone;
};

// The spellings of `--modes`. Those with `+agree` exist only if this MPI has a usable MPIX_Comm_agree.
std::map<std::string, Mode> get_mode_names();

class MpiStep {
 public:
  // With `is_yielding`, each call is nonblocking and waits with MPI_Test and sched_yield.
  MpiStep(const Mode& mode, const bench::WorkloadShape& shape, int rank, const MpiOperator& operation,
          bool is_yielding);

  void execute(const std::byte* input);

  [[nodiscard]] const std::byte* get_prefix() const { return prefix_.data(); }
  [[nodiscard]] const std::byte* get_total() const { return total_.data(); }

 private:
  void broadcast_total(const std::byte* input);

  Mode mode_;
  bench::WorkloadShape shape_;
  int rank_;
  const MpiOperator& operation_;
  bool is_yielding_;
  bench::ElementBuffer prefix_;
  bench::ElementBuffer total_;
};

// Calls `blocking`, or its nonblocking twin and then waits for it while yielding the core.
template <typename Blocking, typename Nonblocking, typename... Arguments>
void call_mpi(bool is_yielding, Blocking blocking, Nonblocking nonblocking, Arguments... arguments) {
  if (!is_yielding) {
    blocking(arguments...);
    return;
  }
  MPI_Request request = MPI_REQUEST_NULL;
  nonblocking(arguments..., &request);
  int is_complete = 0;
  while (MPI_Test(&request, &is_complete, MPI_STATUS_IGNORE) == MPI_SUCCESS && is_complete == 0) {
    sched_yield();
  }
}

}  // namespace rankscan::benchmarks
