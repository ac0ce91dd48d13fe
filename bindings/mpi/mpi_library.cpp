#include "mpi_library.hpp"

#include <dlfcn.h>
#include <link.h>

#include <cstdio>
#include <cstdlib>
#include <set>
#include <string>
#include <vector>

namespace rankscan::mpi {
namespace {

std::vector<std::string> list_loaded_objects() {
  std::vector<std::string> paths;
  const auto add_path = [](dl_phdr_info* object, std::size_t, void* result) {
    static_cast<std::vector<std::string>*>(result)->emplace_back(object->dlpi_name);
    return 0;
  };
  ::dl_iterate_phdr(add_path, &paths);
  return paths;
}

}  // namespace

void* find_overridden_function(const char* name) {
  if (void* function = ::dlsym(RTLD_NEXT, name)) return function;
  std::fprintf(stderr, "rankscan_mpi: no later library defines %s; link rankscan_mpi before the MPI library\n", name);
  std::_Exit(EXIT_FAILURE);
}

void check_single_mpi_library() {
  std::set<std::string> mpi_paths;
  for (const std::string& path : list_loaded_objects()) {
    void* object = ::dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    if (object == nullptr) continue;
    Dl_info definition{};
    const void* function = ::dlsym(object, "PMPI_Comm_rank");
    if (function != nullptr && ::dladdr(function, &definition) != 0) mpi_paths.insert(definition.dli_fname);
    ::dlclose(object);
  }
  if (mpi_paths.size() < 2) return;
  std::fprintf(stderr,
               "rankscan_mpi: librankscan_mpi_" RANKSCAN_MPI_IMPLEMENTATION
               ".so was built for another MPI than the program's, so both %s and %s are loaded. "
               "Use librankscan_mpi_openmpi.so with Open MPI and librankscan_mpi_mpich.so with MPICH, built against "
               "the program's MPI.\n",
               mpi_paths.begin()->c_str(), mpi_paths.rbegin()->c_str());
  std::_Exit(EXIT_FAILURE);
}

}  // namespace rankscan::mpi
