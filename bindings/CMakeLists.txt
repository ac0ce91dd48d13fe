# Each binding is built if its development files are found. Both load into programs that have no sanitizer runtime.
option(RANKSCAN_BUILD_MPI "Build the MPI interposition libraries" ${PROJECT_IS_TOP_LEVEL})
option(RANKSCAN_BUILD_PYTHON "Build the Python package" ${PROJECT_IS_TOP_LEVEL})

unset(RANKSCAN_MPI_IMPLEMENTATIONS CACHE)
unset(RANKSCAN_PYTHON CACHE)
if(RANKSCAN_BUILD_MPI AND NOT RANKSCAN_SANITIZERS)
  add_subdirectory(mpi)
endif()
if(RANKSCAN_BUILD_PYTHON AND NOT RANKSCAN_SANITIZERS)
  add_subdirectory(python)
endif()
