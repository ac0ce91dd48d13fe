# Registers tests that run programs of the bindings, for examples/ and tests/bindings/.
include_guard(GLOBAL)

# Sets `launcher` to the command that starts `rank_count` ranks under an MPI implementation, on this host only.
function(get_mpi_launcher implementation rank_count launcher)
  find_program(RANKSCAN_MPIEXEC_${implementation} NAMES mpiexec.${implementation} mpiexec NAMES_PER_DIR
               HINTS ${${implementation}_PREFIX}/bin REQUIRED)
  set(openmpi_options --allow-run-as-root --oversubscribe --bind-to none --mca mpi_yield_when_idle 1 --mca pml ob1
                      --mca btl ^openib,ofi,tcp,uct)
  # Open MPI 5 rejects this setting. On one host it sends no out-of-band message.
  if(openmpi_VERSION VERSION_LESS 5)
    list(APPEND openmpi_options --mca oob_tcp_if_include lo)
  endif()
  set(mpich_options -iface lo -genv UCX_TLS self,sm)
  # Open MPI jobs with the same TMPDIR race to create and remove one session directory, which can fail their start.
  set(openmpi_wrapper sh -c [[TMPDIR=$(mktemp -d) && export TMPDIR && trap 'rm -rf "$TMPDIR"' EXIT && "$@"]] sh)
  set(${launcher} ${${implementation}_wrapper} ${RANKSCAN_MPIEXEC_${implementation}} ${${implementation}_options}
                  -n ${rank_count} PARENT_SCOPE)
endfunction()

# add_binding_test(NAME [EXPECT REGEX] COMMAND ...): the command must exit with status 0, and print REGEX if given.
# A failed CHECK of a C program fails the test even if the job restarts that rank and succeeds.
function(add_binding_test name)
  cmake_parse_arguments(PARSE_ARGV 1 test "" EXPECT COMMAND)
  if(test_EXPECT)
    # CTest ignores the exit status of a test that has PASS_REGULAR_EXPRESSION.
    list(PREPEND test_COMMAND sh -c [["$@" || echo "nonzero exit status"]] sh)
  endif()
  add_test(NAME ${name} COMMAND ${test_COMMAND})
  # The timeout bounds a hang. The longest tests wait for 90 s, or start 50 jobs.
  set_tests_properties(${name} PROPERTIES LABELS bindings TIMEOUT 400 PROCESSORS 2
                       FAIL_REGULAR_EXPRESSION "check failed:;nonzero exit status"
                       ENVIRONMENT "PYTHONPATH=${PROJECT_BINARY_DIR}/python;PYTHONDONTWRITEBYTECODE=1")
  if(test_EXPECT)
    set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION "${test_EXPECT}")
  endif()
endfunction()
