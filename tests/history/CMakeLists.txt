# The history check: a recorder on the public API, a checker of its logs, and a fault driver for real processes.
add_executable(history_recorder recorder/main.cpp recorder/recorded_call.cpp recorder/workload.cpp)
target_link_libraries(history_recorder PRIVATE rankscan_core nlohmann_json::nlohmann_json)
add_dependencies(history_recorder rankscan_cli)

find_program(RANKSCAN_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME history.checker
         COMMAND ${RANKSCAN_TEST_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(history.checker PROPERTIES LABELS history PROCESSORS 2
                     ENVIRONMENT RANKSCAN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(scenario IN ITEMS one-host lossy-hosts replay-hosts)
  add_test(NAME history.${scenario}
           COMMAND ${RANKSCAN_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/inject_faults.py ${scenario} --faults 8
                   --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set_tests_properties(history.${scenario} PROPERTIES LABELS history PROCESSORS 2)
endforeach()
