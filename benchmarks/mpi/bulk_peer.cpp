// mpiexec -n 8 mpi_bulk_peer: the calls of bulk_benchmark in MPI. A barrier after each stands for the agreement.
#include <mpi.h>

#include "bulk/measurement.hpp"

namespace rankscan::benchmarks {
namespace {

class MpiLibrary final : public BulkLibrary {
 public:
  MpiLibrary() {
    MPI_Comm_rank(MPI_COMM_WORLD, &rank_);
    MPI_Comm_size(MPI_COMM_WORLD, &rank_count_);
  }

  [[nodiscard]] int get_rank() const override { return rank_; }
  [[nodiscard]] int get_rank_count() const override { return rank_count_; }

  void run_call(BulkCall call, std::span<const std::uint64_t> input, std::span<std::uint64_t> output) override {
    const auto count = static_cast<int>(call == BulkCall::kScatter ? output.size() : input.size());
    const auto exchange = [&](auto function, int block_count, auto... root) {
      function(input.data(), block_count, MPI_UINT64_T, output.data(), block_count, MPI_UINT64_T, root...,
               MPI_COMM_WORLD);
    };
    if (call == BulkCall::kAllToAll) exchange(MPI_Alltoall, count / rank_count_);
    if (call == BulkCall::kAllGather) exchange(MPI_Allgather, count);
    if (call == BulkCall::kGather) exchange(MPI_Gather, count, 0);
    if (call == BulkCall::kScatter) exchange(MPI_Scatter, count, 0);
    if (call == BulkCall::kAllReduce)
      MPI_Allreduce(input.data(), output.data(), count, MPI_UINT64_T, MPI_SUM, MPI_COMM_WORLD);
    MPI_Barrier(MPI_COMM_WORLD);
  }

  std::uint64_t compute_maximum(std::uint64_t value) override {
    MPI_Allreduce(MPI_IN_PLACE, &value, 1, MPI_UINT64_T, MPI_MAX, MPI_COMM_WORLD);
    return value;
  }

 private:
  int rank_ = 0;
  int rank_count_ = 0;
};

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::benchmarks::BulkOptions options;
  CLI::App app("Times MPI on the calls of bulk_benchmark");
  options.add_options(app);
  CLI11_PARSE(app, argc, argv)
  MPI_Init(&argc, &argv);
  rankscan::benchmarks::MpiLibrary library;
  const int exit_status = run_bulk_measurements(library, options);
  MPI_Finalize();
  return exit_status;
} catch (const std::exception& error) {
  std::fprintf(stderr, "mpi_bulk_peer: error: %s\n", error.what());
  return EXIT_FAILURE;
}
