# One loop through each interface, linked as users link it.
add_executable(time_cpp time_cpp.cpp)
target_link_libraries(time_cpp PRIVATE rankscan::rankscan)
add_executable(time_c time_c.c)
target_link_libraries(time_c PRIVATE rankscan::rankscan)
foreach(implementation IN LISTS RANKSCAN_MPI_IMPLEMENTATIONS)
  add_executable(time_mpi_${implementation} time_mpi.c)
  target_link_libraries(time_mpi_${implementation} PRIVATE PkgConfig::${implementation})
endforeach()
