# The history check: recorders on the public API, checkers of their logs, and fault drivers for real processes.
add_library(history_workload OBJECT recorder/workload.cpp)
target_link_libraries(history_workload PUBLIC rankscan_core nlohmann_json::nlohmann_json)
add_executable(history_recorder recorder/main.cpp recorder/recorded_call.cpp)
add_executable(history_loop_recorder recorder/loop_recorder.cpp)
foreach(recorder IN ITEMS history_recorder history_loop_recorder)
  target_link_libraries(${recorder} PRIVATE history_workload rankscan_core)
  add_dependencies(${recorder} rankscan_cli)
endforeach()

find_program(RANKSCAN_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME history.checker
         COMMAND ${RANKSCAN_TEST_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(history.checker PROPERTIES LABELS history PROCESSORS 2
                     ENVIRONMENT RANKSCAN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set(scenarios one-host lossy-hosts replay-hosts loop-hosts hung-ranks takeover takeover-loop shutdown shutdown-loop
              restarts moves-chained late-hosts)
set(fault_counts 8 8 8 8 2 4 3 4 3 5 3 1)
foreach(scenario fault_count IN ZIP_LISTS scenarios fault_counts)
  add_test(NAME history.${scenario}
           COMMAND ${RANKSCAN_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/inject_faults.py ${scenario}
                   --faults ${fault_count} --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set_tests_properties(history.${scenario} PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
endforeach()
