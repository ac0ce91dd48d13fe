#include "mpi/mpi_step.hpp"

#include <cstring>

// MPICH declares MPIX_Comm_agree too, but it crashes without any fault (5.0.2).
#if defined(OPEN_MPI)
#include <mpi-ext.h>
#endif

namespace rankscan::benchmarks {

std::map<std::string, Mode> get_mode_names() {
  const std::map<std::string, Collective> collectives{{"exscan", Collective::kExclusiveScan},
                                                      {"exscan+bcast", Collective::kExclusiveScanWithTotal},
                                                      {"scan", Collective::kInclusiveScan},
                                                      {"reduce", Collective::kReduce},
                                                      {"allreduce", Collective::kAllReduce}};
  std::map<std::string, Mode> modes;
  for (const auto& [name, collective] : collectives) {
    modes[name] = {collective, Synchronization::kNone};
    modes[name + "+barrier"] = {collective, Synchronization::kBarrier};
#if defined(OMPI_HAVE_MPI_EXT_FTMPI)
    modes[name + "+agree"] = {collective, Synchronization::kAgree};
#endif
  }
  return modes;
}

MpiStep::MpiStep(const Mode& mode, const bench::WorkloadShape& shape, int rank, const MpiOperator& operation,
                 bool is_yielding)
    : mode_(mode),
      shape_(shape),
      rank_(rank),
      operation_(operation),
      is_yielding_(is_yielding),
      prefix_(shape.has_prefix() ? shape.count : 0, operation.get_view().element_bytes),
      total_(shape.has_total(rank) ? shape.count : 0, operation.get_view().element_bytes) {
  // MPI_Exscan does not define rank 0's output. If an MPI overwrites the identity there, the check fails.
  const OperatorView& view = operation.get_view();
  for (std::uint64_t index = 0; shape.has_prefix() && index < shape.count; ++index) {
    std::memcpy(prefix_.data() + index * view.element_bytes, view.identity, view.element_bytes);
  }
}

void MpiStep::execute(const std::byte* input) {
  const auto combine = [&](auto blocking, auto nonblocking, std::byte* output, auto... root) {
    call_mpi(is_yielding_, blocking, nonblocking, input, output, static_cast<int>(shape_.count),
             operation_.get_datatype(), operation_.get_handle(), root..., MPI_COMM_WORLD);
  };
  if (mode_.collective == Collective::kInclusiveScan) {
    combine(MPI_Scan, MPI_Iscan, prefix_.data());
  } else if (mode_.collective == Collective::kReduce) {
    combine(MPI_Reduce, MPI_Ireduce, total_.data(), shape_.root);
  } else if (mode_.collective == Collective::kAllReduce) {
    combine(MPI_Allreduce, MPI_Iallreduce, total_.data());
  } else {
    combine(MPI_Exscan, MPI_Iexscan, prefix_.data());
  }
  if (mode_.collective == Collective::kExclusiveScanWithTotal) {
    broadcast_total(input);
  }
  if (mode_.synchronization == Synchronization::kBarrier) {
    call_mpi(is_yielding_, MPI_Barrier, MPI_Ibarrier, MPI_COMM_WORLD);
  }
#if defined(OMPI_HAVE_MPI_EXT_FTMPI)
  if (mode_.synchronization == Synchronization::kAgree) {
    int has_succeeded = 1;
    call_mpi(is_yielding_, MPIX_Comm_agree, MPIX_Comm_iagree, MPI_COMM_WORLD, &has_succeeded);
  }
#endif
}

void MpiStep::broadcast_total(const std::byte* input) {
  const int last_rank = shape_.rank_count - 1;
  if (rank_ == last_rank) {
    const OperatorView& view = operation_.get_view();
    view.apply(view.context, prefix_.data(), input, total_.data(), shape_.count);
  }
  call_mpi(is_yielding_, MPI_Bcast, MPI_Ibcast, total_.data(), static_cast<int>(shape_.count),
           operation_.get_datatype(), last_rank, MPI_COMM_WORLD);
}

}  // namespace rankscan::benchmarks
