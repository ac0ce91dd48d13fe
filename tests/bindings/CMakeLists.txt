# Tests of the C API, the Python package and the MPI libraries, through the shared libraries that users get.
include(${PROJECT_SOURCE_DIR}/cmake/binding_tests.cmake)

add_executable(c_api_test c/c_api_test.c)
add_executable(c_step_loop_test c/step_loop_test.c)
foreach(program IN ITEMS c_api_test c_step_loop_test)
  set_target_properties(${program} PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
  target_link_libraries(${program} PRIVATE rankscan::rankscan)
endforeach()
add_binding_test(c_api.step_loop COMMAND $<TARGET_FILE:rankscan_cli> run -n 5 --timeout 30s --virtual-nodes 2
                 --max-restarts 1 -- $<TARGET_FILE:c_step_loop_test>)
foreach(host_count IN ITEMS 1 3)
  add_binding_test(c_api.hosts_${host_count} COMMAND $<TARGET_FILE:rankscan_cli> run -n 5 --timeout 30s
                   --virtual-nodes ${host_count} -- $<TARGET_FILE:c_api_test>)
endforeach()
add_binding_test(c_api.exported_symbols COMMAND ${CMAKE_COMMAND} -DNM=${CMAKE_NM} -DLIBRARY=$<TARGET_FILE:rankscan>
                 -DINCLUDE_DIRECTORY=${PROJECT_SOURCE_DIR}/include/rankscan
                 -P ${CMAKE_CURRENT_SOURCE_DIR}/c/check_exports.cmake)
# The check reads the output of GNU nm, and concerns the release library.
set_property(TEST c_api.exported_symbols APPEND PROPERTY LABELS no-sanitizer)

if(RANKSCAN_PYTHON)
  add_binding_test(python.package COMMAND env RANKSCAN_BUILD_DIRECTORY=${PROJECT_BINARY_DIR} ${RANKSCAN_PYTHON}
                   -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/python)
endif()

foreach(implementation IN LISTS RANKSCAN_MPI_IMPLEMENTATIONS)
  foreach(name IN ITEMS arguments_test interposition_test)
    set(program ${name}_${implementation})
    add_executable(${program} mpi/${name}.c)
    target_include_directories(${program} PRIVATE .)
    target_link_libraries(${program} PRIVATE PkgConfig::${implementation} Threads::Threads ${CMAKE_DL_LIBS})
  endforeach()
  set(program interposition_test_${implementation})
  set(preload env LD_PRELOAD=$<TARGET_FILE:rankscan_mpi_${implementation}>)
  get_mpi_launcher(${implementation} 3 launcher)
  add_binding_test(mpi.${implementation}.arguments COMMAND ${launcher} ${preload}
                   $<TARGET_FILE:arguments_test_${implementation}>)
  get_mpi_launcher(${implementation} 5 launcher)
  add_binding_test(mpi.${implementation}.one_host COMMAND ${launcher} ${preload} $<TARGET_FILE:${program}>)
  add_binding_test(mpi.${implementation}.round_robin_hosts COMMAND ${launcher}
                   sh -c [[exec env RANKSCAN_HOST=$((${OMPI_COMM_WORLD_RANK:-$PMI_RANK} % 2)) "$@"]] sh
                   ${preload} $<TARGET_FILE:${program}>)
  # Debian's mpi4py is linked to Debian's Open MPI.
  if(RANKSCAN_PYTHON AND implementation STREQUAL openmpi AND openmpi_PREFIX STREQUAL /usr)
    add_binding_test(mpi.mpi4py EXPECT "executed 3 calls and forwarded 0" COMMAND ${launcher} ${preload}
                     RANKSCAN_MPI_REPORT=1 ${RANKSCAN_PYTHON} -m mpi4py ${CMAKE_CURRENT_SOURCE_DIR}/mpi/mpi4py_program.py)
  endif()
endforeach()
