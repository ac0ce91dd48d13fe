# The MPI side of the comparison. Configure it once for each MPI:
#   cmake -S benchmarks/mpi -B build/peers/NAME -DCMAKE_BUILD_TYPE=Release -DMPI_C_COMPILER=PREFIX/bin/mpicc
# It compiles the library's operators and the workload of `rankscan bench` with the library's own settings.
cmake_minimum_required(VERSION 3.25)
project(rankscan_mpi_peer LANGUAGES C CXX)

set(root ${PROJECT_SOURCE_DIR}/../..)
include(${root}/cmake/build_settings.cmake)
find_package(MPI REQUIRED COMPONENTS C)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)

file(GLOB operator_sources CONFIGURE_DEPENDS ${root}/src/operators/*.cpp)
add_executable(mpi_peer main.cpp mpi_operator.cpp mpi_step.cpp ${operator_sources} ${root}/apps/bench/element_model.cpp
                        ${root}/apps/bench/workload.cpp ${root}/apps/common/step_timer.cpp)
target_include_directories(mpi_peer PRIVATE ${root}/include ${root}/src ${root}/apps ${root}/benchmarks)
target_compile_definitions(mpi_peer PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(mpi_peer PRIVATE MPI::MPI_C fmt::fmt-header-only nlohmann_json::nlohmann_json CLI11::CLI11)

add_executable(mpi_bulk_peer bulk_peer.cpp)
target_include_directories(mpi_bulk_peer PRIVATE ${root}/benchmarks)
target_compile_definitions(mpi_bulk_peer PRIVATE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)
target_link_libraries(mpi_bulk_peer PRIVATE MPI::MPI_C fmt::fmt-header-only CLI11::CLI11)
