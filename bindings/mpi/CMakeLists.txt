# MPI implementations differ in their ABI, so each one that pkg-config finds gets a library rankscan_mpi_NAME.
# librankscan_mpi.so links to the first. Set CMAKE_PREFIX_PATH to choose an MPI outside the system directories.
pkg_check_modules(openmpi QUIET IMPORTED_TARGET GLOBAL ompi-c)
pkg_check_modules(mpich QUIET IMPORTED_TARGET GLOBAL mpich)

set(implementations)
foreach(implementation IN ITEMS openmpi mpich)
  if(NOT ${implementation}_FOUND)
    continue()
  endif()
  list(APPEND implementations ${implementation})
  target_compile_definitions(PkgConfig::${implementation} INTERFACE OMPI_SKIP_MPICXX MPICH_SKIP_MPICXX)

  set(target rankscan_mpi_${implementation})
  add_library(${target} SHARED argument_check.cpp communicator_registry.cpp datatype.cpp interposition.cpp job.cpp
                               mpi_error.cpp operand_storage.cpp predefined.cpp reduction.cpp user_operators.cpp)
  target_include_directories(${target} PUBLIC include)
  target_link_libraries(${target} PUBLIC rankscan PkgConfig::${implementation})
  target_link_options(${target} PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
  set_target_properties(${target} PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
                                             INSTALL_RPATH $ORIGIN INSTALL_RPATH_USE_LINK_PATH ON)
  if(RANKSCAN_INSTALL)
    install(TARGETS ${target} COMPONENT mpi)
  endif()
endforeach()

message(STATUS "MPI interposition libraries: ${implementations}")
set(RANKSCAN_MPI_IMPLEMENTATIONS ${implementations} CACHE INTERNAL "The MPI implementations that were found")
if(implementations)
  list(GET implementations 0 default_implementation)
  set(default_library ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/librankscan_mpi.so)
  file(MAKE_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
  file(CREATE_LINK librankscan_mpi_${default_implementation}.so ${default_library} SYMBOLIC)
  if(RANKSCAN_INSTALL)
    install(FILES ${default_library} TYPE LIB COMPONENT mpi)
    install(DIRECTORY include/rankscan TYPE INCLUDE COMPONENT mpi)
  endif()
endif()
