# Tests of the C API, the Python package and the MPI libraries, through the shared libraries that users get.
include(${PROJECT_SOURCE_DIR}/cmake/binding_tests.cmake)

add_executable(c_api_test c/c_api_test.c)
add_executable(c_step_loop_test c/step_loop_test.c)
add_executable(c_completion_test c/completion_test.c)
add_executable(c_data_set_test c/data_set_test.c)
add_executable(c_exit_handler_test c/exit_handler_test.c)
add_executable(c_in_place_test c/in_place_test.c)
add_executable(c_marks_test c/marks_test.c)
add_executable(c_omitted_loop_test c/omitted_loop_test.c)
add_executable(c_stage_test c/stage_test.c)
foreach(program IN ITEMS c_api_test c_completion_test c_exit_handler_test c_in_place_test c_marks_test
                         c_data_set_test c_omitted_loop_test c_stage_test c_step_loop_test)
  set_target_properties(${program} PROPERTIES C_STANDARD 99 C_EXTENSIONS OFF)
  target_link_libraries(${program} PRIVATE rankscan::rankscan)
endforeach()
add_binding_test(c_api.completion COMMAND $<TARGET_FILE:rankscan_cli> run -n 3 --timeout 30s
                 -- $<TARGET_FILE:c_completion_test>)
# The C library then overwrites freed memory.
add_binding_test(c_api.exit_handler COMMAND $<TARGET_FILE:rankscan_cli> run -n 2 --timeout 30s
                 -- env GLIBC_TUNABLES=glibc.malloc.tcache_count=0:glibc.malloc.perturb=85 $<TARGET_FILE:c_exit_handler_test>)
add_binding_test(c_api.step_loop COMMAND $<TARGET_FILE:rankscan_cli> run -n 5 --timeout 30s --virtual-nodes 2
                 --max-restarts 1 -- $<TARGET_FILE:c_step_loop_test>)
add_binding_test(c_api.chained_loop COMMAND $<TARGET_FILE:rankscan_cli> run -n 5 --timeout 30s --virtual-nodes 2
                 --algorithm chained-tree -- $<TARGET_FILE:c_step_loop_test> chained)
add_binding_test(c_api.in_place COMMAND $<TARGET_FILE:rankscan_cli> run -n 7 --timeout 30s --virtual-nodes 2 --cores 1
                 -- $<TARGET_FILE:c_in_place_test>)
# No option permits the restart.
add_binding_test(c_api.data_set COMMAND sh -c [[set -- "$@" "$(mktemp -d)" && trap 'rm -r "$3"' EXIT &&
                   "$1" run -n 3 --timeout 30s --virtual-nodes 2 -- "$2" "$3/input"]]
                 sh $<TARGET_FILE:rankscan_cli> $<TARGET_FILE:c_data_set_test>)
set(run_in_directory sh -c [[directory=$(mktemp -d) && trap 'rm -r "$directory"' EXIT && "$@" "$directory"]] sh
                     $<TARGET_FILE:rankscan_cli> run --timeout 30s --cores 1)
add_binding_test(c_api.task_disk_error COMMAND ${run_in_directory} -n 3 --virtual-nodes 3
                 -- $<TARGET_FILE:c_stage_test> disk_error)
add_binding_test(c_api.interrupted_read COMMAND ${run_in_directory} -n 2 --virtual-nodes 2 --recover-timeout 1h
                 -- $<TARGET_FILE:c_stage_test> interrupted_read)
add_binding_test(c_api.stage_interrupt COMMAND ${run_in_directory} -n 2 -- $<TARGET_FILE:c_stage_test> interrupt)
foreach(name IN ITEMS marks omitted_loop)
  add_binding_test(c_api.${name} COMMAND $<TARGET_FILE:rankscan_cli> run -n 3 --timeout 30s --max-restarts 1
                   -- $<TARGET_FILE:c_${name}_test>)
endforeach()
foreach(host_count IN ITEMS 1 3)
  add_binding_test(c_api.hosts_${host_count} COMMAND $<TARGET_FILE:rankscan_cli> run -n 5 --timeout 30s
                   --virtual-nodes ${host_count} -- $<TARGET_FILE:c_api_test> ${host_count})
endforeach()
add_binding_test(c_api.exported_symbols COMMAND ${CMAKE_COMMAND} -DNM=${CMAKE_NM} -DLIBRARY=$<TARGET_FILE:rankscan>
                 -DINCLUDE_DIRECTORY=${PROJECT_SOURCE_DIR}/include/rankscan
                 -P ${CMAKE_CURRENT_SOURCE_DIR}/c/check_exports.cmake)
# The check reads the output of GNU nm, and concerns the release library.
set_property(TEST c_api.exported_symbols APPEND PROPERTY LABELS no-sanitizer)

if(RANKSCAN_PYTHON)
  # Three parts, which run in parallel. Each job in them has a timeout of its own.
  set(pytest env RANKSCAN_BUILD_DIRECTORY=${PROJECT_BINARY_DIR} ${RANKSCAN_PYTHON} -m pytest -p no:cacheprovider
             ${CMAKE_CURRENT_SOURCE_DIR}/python)
  add_binding_test(python.package.calls COMMAND ${pytest} -k three_ranks)
  add_binding_test(python.package.loops COMMAND ${pytest} -k "not three_ranks and loop")
  add_binding_test(python.package.other COMMAND ${pytest} -k "not three_ranks and not loop")

  # From scripts/install-numpy. The wheel's test needs Debian's packages, and faults do not depend on NumPy.
  set(numpy_python ${PROJECT_SOURCE_DIR}/build/numpy/bin/python3)
  if(EXISTS ${numpy_python} AND RANKSCAN_PYTHON STREQUAL /usr/bin/python3)
    list(TRANSFORM pytest REPLACE "^${RANKSCAN_PYTHON}$" ${numpy_python})
    set(filter "not (wheel or test_positions or gil or signal or daemon or interrupt or killed or disk_error)")
    add_binding_test(python.numpy2.calls COMMAND ${pytest} -k "${filter} and three_ranks")
    add_binding_test(python.numpy2.other COMMAND ${pytest} -k "${filter} and not three_ranks")
  endif()

  add_binding_test(c_api.released_abi COMMAND ${RANKSCAN_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/c/check_abi.py
                   ${CMAKE_C_COMPILER} ${PROJECT_SOURCE_DIR}/include $<TARGET_FILE:rankscan>)
  set_property(TEST c_api.released_abi APPEND PROPERTY LABELS no-sanitizer)
endif()

add_subdirectory(mpi)
