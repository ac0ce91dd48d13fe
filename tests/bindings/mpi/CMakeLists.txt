# MPI programs that are linked to MPI alone, and run with the interposition library preloaded.
find_program(RANKSCAN_FORTRAN_COMPILER gfortran)
set(use_two_hosts sh -c [[exec env RANKSCAN_HOST=$((${OMPI_COMM_WORLD_RANK:-$PMI_RANK} % 2)) "$@"]] sh)
set(expect_failure sh -c [[! "$@"]] sh)
set(block_udp sh ${CMAKE_CURRENT_SOURCE_DIR}/block-udp.sh)

# MPI's compiler wrapper knows where its Fortran modules are, and the project needs no Fortran toolchain in CMake.
function(add_fortran_tests implementation)
  find_program(RANKSCAN_MPIFORT_${implementation} NAMES mpifort.${implementation} mpifort NAMES_PER_DIR
               HINTS ${${implementation}_PREFIX}/bin)
  if(NOT RANKSCAN_FORTRAN_COMPILER OR NOT RANKSCAN_MPIFORT_${implementation})
    message(STATUS "The Fortran tests of ${implementation} are not built: they need gfortran and mpifort")
    return()
  endif()
  set(support fortran_test_support_${implementation})
  add_library(${support} STATIC fortran_test_support.c)
  set_target_properties(${support} PROPERTIES POSITION_INDEPENDENT_CODE ON INTERPROCEDURAL_OPTIMIZATION OFF)
  target_include_directories(${support} PRIVATE ..)
  target_link_libraries(${support} PRIVATE PkgConfig::${implementation})
  foreach(binding IN ITEMS header module f08)
    set(directory ${CMAKE_CURRENT_BINARY_DIR}/${implementation}_${binding})
    file(MAKE_DIRECTORY ${directory})
    # mpif.h declares no interfaces, so the compiler would refuse buffers of different types.
    add_custom_command(OUTPUT ${directory}/fortran_test WORKING_DIRECTORY ${directory} DEPENDS fortran_test.F90 ${support}
                       COMMAND ${RANKSCAN_MPIFORT_${implementation}} -DBINDING_${binding} -fallow-argument-mismatch -w
                               ${CMAKE_CURRENT_SOURCE_DIR}/fortran_test.F90 $<TARGET_FILE:${support}> -o fortran_test)
    add_custom_target(fortran_test_${implementation}_${binding} ALL DEPENDS ${directory}/fortran_test)
    add_binding_test(mpi.${implementation}.fortran_${binding} COMMAND ${ARGN} ${directory}/fortran_test)
  endforeach()
endfunction()

foreach(implementation IN LISTS RANKSCAN_MPI_IMPLEMENTATIONS)
  foreach(name IN ITEMS address_space_test arguments_test defaults_test interposition_test communicators_test
                        late_deadline_test late_rank_test lost_agent_test nonblocking_test progress_test route_test
                        address_budget_test attachment_budget_test late_init_test locked_memory_test
                        overlap_test request_error_test unsigned_extrema_test)
    set(program ${name}_${implementation})
    add_executable(${program} ${name}.c)
    set_target_properties(${program} PROPERTIES ENABLE_EXPORTS ON)
    target_include_directories(${program} PRIVATE ..)
    target_link_libraries(${program} PRIVATE PkgConfig::${implementation} Threads::Threads ${CMAKE_DL_LIBS} m)
    set(${name} $<TARGET_FILE:${program}>)
  endforeach()
  # An executable at a low address shows whether the library unmaps a range that begins at address 0.
  target_link_options(locked_memory_test_${implementation} PRIVATE -no-pie)
  set(prefix mpi.${implementation})
  set(preload env LD_PRELOAD=$<TARGET_FILE:rankscan_mpi_${implementation}>)
  set(execute_all ${preload} RANKSCAN_MPI_EXECUTE=all)

  get_mpi_launcher(${implementation} 2 launcher)
  add_binding_test(${prefix}.progress COMMAND ${launcher} ${execute_all} ${progress_test})
  add_binding_test(${prefix}.request_errors COMMAND ${launcher} ${preload} ${request_error_test})
  # A rank may be later for its first call on a communicator than the recover timeout.
  add_binding_test(${prefix}.overlap_beyond_recover_timeout
                   COMMAND ${launcher} ${preload} RANKSCAN_RECOVER_TIMEOUT=5s ${overlap_test})
  add_binding_test(${prefix}.overlap COMMAND ${launcher} ${preload} RANKSCAN_TIMEOUT=5s ${overlap_test})
  add_binding_test(${prefix}.unsigned_extrema COMMAND ${launcher} ${preload} RANKSCAN_MPI_EXECUTE=auto
                   ${unsigned_extrema_test})
  if(implementation STREQUAL "openmpi") # The test waits for a timeout, whose message does not depend on MPI.
    add_binding_test(${prefix}.late_init EXPECT "connect: a rank was paused or slow in MPI_Init[^\n]*to wait longer\n"
                     COMMAND ${expect_failure} ${launcher} ${preload} ${late_init_test})
  endif()
  add_binding_test(${prefix}.lost_agent EXPECT "cannot attach the communicator: the agent of this host has exited"
                   COMMAND ${launcher} ${use_two_hosts} ${preload} RANKSCAN_TIMEOUT=5s ${lost_agent_test})
  if(implementation STREQUAL "openmpi") # The test waits for a minute, and its subject does not depend on MPI.
    add_binding_test(${prefix}.lost_agent_without_timeout EXPECT "cannot attach the communicator: [^\n]*host 1 was lost"
                     COMMAND ${launcher} ${use_two_hosts} ${preload} ${lost_agent_test})
  endif()
  add_binding_test(${prefix}.paused_agent COMMAND ${launcher} ${use_two_hosts} ${preload} ${lost_agent_test} pause)
  add_binding_test(${prefix}.attachment_after_timeout
                   COMMAND ${launcher} ${use_two_hosts} ${preload} RANKSCAN_TIMEOUT=1s ${lost_agent_test} late)
  add_binding_test(${prefix}.address_space_limit EXPECT "cannot attach the communicator: .*cannot map"
                   COMMAND ${expect_failure} ${launcher} sh -c [[ulimit -v 4194304 && exec "$@"]] sh ${preload}
                   $<TARGET_FILE:time_mpi_${implementation}> dup:sum:1:1)
  add_binding_test(${prefix}.address_space_of_program
                   COMMAND ${launcher} sh -c [[ulimit -v 67108864 && exec "$@"]] sh ${preload} ${address_space_test})
  set(limit_address_space sh -c [[ulimit -v 16777216 && exec "$@"]] sh)
  add_binding_test(${prefix}.address_budget EXPECT "the program has its address space"
                   COMMAND ${launcher} ${limit_address_space} ${preload} ${address_budget_test} 35)
  add_binding_test(${prefix}.known_issue_address_budget EXPECT "the program lacks address space"
                   COMMAND ${launcher} ${limit_address_space} ${preload} ${address_budget_test} 80)
  add_binding_test(${prefix}.address_budget_freed_communicators
                   COMMAND ${launcher} ${limit_address_space} ${preload} ${attachment_budget_test})
  set(lock_memory ${launcher} sh -c [[ulimit -v 6291456 && exec "$@"]] sh ${preload} ${locked_memory_test})
  add_binding_test(${prefix}.locked_memory COMMAND ${lock_memory})
  add_binding_test(${prefix}.locked_memory_stack COMMAND ${lock_memory} stack)
  add_binding_test(${prefix}.locked_memory_attachment
                   COMMAND ${launcher} ${limit_address_space} ${preload} ${locked_memory_test} attach)
  if(implementation STREQUAL openmpi)
    add_binding_test(${prefix}.known_issue_locked_memory EXPECT "the (resident|mapped) memory exceeds"
                     COMMAND ${expect_failure} ${lock_memory} libc)
    add_binding_test(${prefix}.known_issue_locked_memory_result EXPECT "bytes to stage a result|not applicable:"
                     COMMAND ${lock_memory} result)
  endif()
  add_binding_test(${prefix}.blocked_udp EXPECT "cannot connect.*over UDP within"
                   COMMAND ${block_udp} ${expect_failure} ${launcher} ${use_two_hosts} ${preload} RANKSCAN_MPI_REPORT=1
                   $<TARGET_FILE:time_mpi_${implementation}> exscan:sum:1:1)
  # The two agents have the ports 7000 and 7001.
  add_binding_test(${prefix}.blocked_data_ports EXPECT "cannot connect.*over UDP within"
                   COMMAND env "DROPPED=udp dport ge 7002" ${block_udp} ${expect_failure} ${launcher} ${use_two_hosts}
                   ${preload} RANKSCAN_RENDEZVOUS=127.0.0.1:7000 RANKSCAN_MPI_REPORT=1
                   $<TARGET_FILE:time_mpi_${implementation}> allreduce:sum:1:1)
  add_binding_test(${prefix}.late_deadline EXPECT "rank 0 cannot connect.*over UDP within"
                   COMMAND env "DROPPED=udp dport ge 7002" ${block_udp} ${expect_failure} ${launcher} ${use_two_hosts}
                   ${preload} RANKSCAN_RENDEZVOUS=127.0.0.1:7000 ${late_deadline_test})
  # Only rank 0 has a host name that does not resolve. MPI itself does not need it.
  add_binding_test(${prefix}.unresolved_host EXPECT "cannot connect.*over UDP within"
                   COMMAND ${block_udp} ${expect_failure} ${launcher} ${use_two_hosts} unshare --uts
                   sh -c [[test $RANKSCAN_HOST = 1 || hostname unlisted-host && exec "$@"]] sh ${preload}
                   RANKSCAN_MPI_REPORT=1 $<TARGET_FILE:time_mpi_${implementation}> allreduce:sum:1:1)
  set_tests_properties(${prefix}.blocked_udp ${prefix}.blocked_data_ports ${prefix}.late_deadline
                       ${prefix}.unresolved_host PROPERTIES SKIP_REGULAR_EXPRESSION "skipped: no network namespace")
  foreach(other IN LISTS RANKSCAN_MPI_IMPLEMENTATIONS)
    if(NOT other STREQUAL implementation)
      add_binding_test(${prefix}.library_of_${other} EXPECT "librankscan_mpi_${other}.so was built for another MPI"
                       COMMAND ${expect_failure} env LD_PRELOAD=$<TARGET_FILE:rankscan_mpi_${other}> ${progress_test})
    endif()
  endforeach()

  get_mpi_launcher(${implementation} 3 launcher)
  add_binding_test(${prefix}.arguments COMMAND ${launcher} ${execute_all} ${arguments_test})
  add_binding_test(${prefix}.defaults EXPECT "all ranks: 66 forwarded: short vector.*12 forwarded: unsupported function"
                   COMMAND ${launcher} ${preload} RANKSCAN_MPI_EXECUTE=auto RANKSCAN_MPI_REPORT=1 ${defaults_test})
  add_binding_test(${prefix}.communicators COMMAND ${launcher} ${preload} ${communicators_test})
  add_binding_test(${prefix}.communicators_two_hosts
                   COMMAND ${launcher} ${use_two_hosts} ${preload} ${communicators_test})
  if(implementation STREQUAL openmpi)
    add_binding_test(${prefix}.communicators_beyond_the_descriptor_limit
                     COMMAND ${launcher} ${use_two_hosts} sh -c [[ulimit -Sn 64 && exec "$@"]] sh ${preload}
                     ${communicators_test})
  endif()
  add_binding_test(${prefix}.late_rank COMMAND ${launcher} ${preload} RANKSCAN_TIMEOUT=2s ${late_rank_test})
  add_binding_test(${prefix}.routes_auto COMMAND ${launcher} ${preload} RANKSCAN_MPI_EXECUTE=auto ${route_test} auto)
  add_binding_test(${prefix}.nonblocking COMMAND ${launcher} ${execute_all} ${nonblocking_test})
  add_binding_test(${prefix}.nonblocking_two_hosts COMMAND ${launcher} ${use_two_hosts} ${preload} RANKSCAN_TIMEOUT=60s
                   ${nonblocking_test} thread-multiple)
  add_fortran_tests(${implementation} ${launcher} ${execute_all})

  get_mpi_launcher(${implementation} 5 launcher)
  add_binding_test(${prefix}.one_host COMMAND ${launcher} ${execute_all} ${interposition_test})
  add_binding_test(${prefix}.round_robin_hosts COMMAND ${launcher} ${use_two_hosts} ${execute_all} ${interposition_test})
  add_binding_test(${prefix}.routes COMMAND ${launcher} ${preload} ${route_test})
  add_binding_test(${prefix}.routes_with_timeout COMMAND ${launcher} ${preload} RANKSCAN_TIMEOUT=60s ${route_test})
  add_binding_test(${prefix}.routes_two_hosts COMMAND ${launcher} ${use_two_hosts} ${preload} ${route_test})
  add_binding_test(${prefix}.without_agreement COMMAND ${launcher} ${use_two_hosts} ${preload} RANKSCAN_AGREEMENT=none
                   RANKSCAN_PARENTHESISATION=layout ${interposition_test})
  # Debian's mpi4py is linked to Debian's Open MPI.
  if(RANKSCAN_PYTHON AND implementation STREQUAL openmpi AND openmpi_PREFIX STREQUAL /usr)
    add_binding_test(mpi.mpi4py EXPECT "executed 3 calls and forwarded 0" COMMAND ${launcher} ${execute_all}
                     RANKSCAN_MPI_REPORT=1 ${RANKSCAN_PYTHON} -m mpi4py ${CMAKE_CURRENT_SOURCE_DIR}/mpi4py_program.py)
  endif()
endforeach()
