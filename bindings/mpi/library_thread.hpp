// Starts the threads of this library.
#pragma once

#include <pthread.h>

#include <functional>

namespace rankscan::mpi {

// The thread makes no MPI call, and runs none of the program's signal handlers. Throws std::system_error.
pthread_t start_library_thread(std::function<void()> function);

}  // namespace rankscan::mpi
