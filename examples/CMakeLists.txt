# Every example is also a test, here or in tests/process/examples.
# In a project of your own: find_package(rankscan), then link rankscan::rankscan.
include(${PROJECT_SOURCE_DIR}/cmake/binding_tests.cmake)

foreach(source IN ITEMS scan.cpp recovery.cpp margin_accounts.cpp deferred_commit.cpp transfers.cpp own_night.cpp
                        sample_sort.cpp offsets.c)
  get_filename_component(name ${source} NAME_WE)
  add_executable(example_${name} ${source})
  target_link_libraries(example_${name} PRIVATE rankscan::rankscan)
endforeach()
# Python never fuses a multiplication with an addition, and both versions of the example give the same bytes.
target_compile_options(example_margin_accounts PRIVATE -ffp-contract=off)

set(run $<TARGET_FILE:rankscan_cli> run -n 4)
add_binding_test(example.scan EXPECT "rank 3: prefix 123, total 1234" COMMAND ${run} -- $<TARGET_FILE:example_scan>)
add_binding_test(example.deferred_commit EXPECT "total 10.*total 46.*total 190"
                 COMMAND ${run} --virtual-nodes 2 -- $<TARGET_FILE:example_deferred_commit>)
add_binding_test(example.transfers EXPECT "10505 transfers overdrew" COMMAND ${run} -- $<TARGET_FILE:example_transfers>)
add_binding_test(example.offsets EXPECT "rank 3: offset 60 of 100" COMMAND ${run} -- $<TARGET_FILE:example_offsets>)

if(RANKSCAN_PYTHON)
  add_binding_test(example.balances EXPECT "rank 3: inherits 811, largest 811"
                   COMMAND ${run} -- ${RANKSCAN_PYTHON} ${CMAKE_CURRENT_SOURCE_DIR}/balances.py)
endif()

foreach(implementation IN LISTS RANKSCAN_MPI_IMPLEMENTATIONS)
  set(program example_mpi_offsets_${implementation})
  add_executable(${program} mpi_offsets.c)
  target_link_libraries(${program} PRIVATE rankscan_mpi_${implementation})
  get_mpi_launcher(${implementation} 4 launcher)
  add_binding_test(example.mpi_offsets.${implementation} EXPECT "rank 0 executed 1 calls and forwarded 0"
                   COMMAND ${launcher} env RANKSCAN_MPI_REPORT=1 $<TARGET_FILE:${program}>)
endforeach()
