# The history check: recorders on the public API, checkers of their logs, and fault drivers for real processes.
add_library(history_workload OBJECT recorder/workload.cpp)
target_link_libraries(history_workload PUBLIC rankscan_core nlohmann_json::nlohmann_json)
add_executable(history_recorder recorder/main.cpp recorder/recorded_call.cpp)
add_executable(history_loop_recorder recorder/loop_recorder.cpp)
add_executable(history_dense_recorder recorder/dense_recorder.cpp)
foreach(recorder IN ITEMS history_recorder history_loop_recorder history_dense_recorder)
  target_link_libraries(${recorder} PRIVATE history_workload rankscan_core)
  add_dependencies(${recorder} rankscan_cli)
endforeach()

add_executable(inject_disk_fault inject_disk_fault.cpp)
target_include_directories(inject_disk_fault PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(inject_disk_fault PRIVATE rankscan_core)

find_program(RANKSCAN_TEST_PYTHON python3 HINTS /usr/bin REQUIRED)
add_test(NAME history.checker
         COMMAND ${RANKSCAN_TEST_PYTHON} -B -m pytest -q -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(history.checker PROPERTIES LABELS history PROCESSORS 2
                     ENVIRONMENT RANKSCAN_BINARY_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY})

# Each entry is NAME:FAULT_COUNT, or NAME:FAULT_COUNT:FIRST_FAULT. Together they inject every kind of fault.
set(scenarios one-host:8 two-hosts:8 hosts:8 lossy-hosts:8 flat:8 shared-lanes:8 rank-faults:8 kills:8 one-host-kills:8
              one-signal:16 one-signal-rounding:16
              pauses:8 survivors:8 replay-one-host:8 replay-hosts:8 replay-shared-lanes:8 replay-kills:8 short-replays:8
              short-one-host-replays:8 loop-one-host:8 loop-hosts:8 loop-shared-lanes:8 loop-in-place:8 loop-touched:8
              hung-ranks:2 hung-loop:2 takeover:4 takeover-loop:3 takeover-rounding-loop:3:4 shutdown:4 shutdown-loop:3
              restarts:5 mixed-loop:4:17 moves-chained:3 moves-in-place:2:3 moves-touched:2:5 moves-vectors:3:9
              moves-rounding:2:7 late-hosts:1 late-hosts-partitions:3)
foreach(entry IN LISTS scenarios)
  string(REPLACE ":" ";" fields "${entry}:0")
  list(POP_FRONT fields scenario fault_count first_fault)
  add_test(NAME history.${scenario}
           COMMAND ${RANKSCAN_TEST_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/inject_faults.py ${scenario}
                   --faults ${fault_count} --first-fault ${first_fault}
                   --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set_tests_properties(history.${scenario} PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
endforeach()

# A sample of the night campaigns, with each fault and each stage once. A host is cut off or rebooted only in early stages,
# so that it cannot miss the job's end. Each run creates its inputs again, because they are those of one program.
add_test(NAME history.night
         COMMAND sh -c "rm -rf night && exec \"$@\"" sh ${RANKSCAN_TEST_PYTHON} -B
                 ${CMAKE_CURRENT_SOURCE_DIR}/replay_campaign.py night --single-fault --seed 65 --jobs 13 --parallel 1
                 --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(history.night PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
add_test(NAME history.disk-faults
         COMMAND sh -c "rm -rf disk-faults && exec \"$@\"" sh ${RANKSCAN_TEST_PYTHON} -B
                 ${CMAKE_CURRENT_SOURCE_DIR}/disk_fault_sweep.py disk-faults --inputs amended --machines 0 --distinct
                 --match "replay-worker.(write|sync)..*(cells|/export/|/part-)" --stride 14 --parallel 2
                 --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(history.disk-faults PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
add_test(NAME history.disk-faults-in-the-commit
         COMMAND sh -c "rm -rf commit-faults && exec \"$@\"" sh ${RANKSCAN_TEST_PYTHON} -B
                 ${CMAKE_CURRENT_SOURCE_DIR}/disk_fault_sweep.py commit-faults --inputs amended --machines 1 --distinct
                 --match "(sync|rename)...output/(commit|checkpoint)-" --faults error --parallel 2
                 --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
set_tests_properties(history.disk-faults-in-the-commit PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
add_test(NAME history.damage
         COMMAND sh -c "rm -rf damage && exec \"$@\"" sh ${RANKSCAN_TEST_PYTHON} -B
                 ${CMAKE_CURRENT_SOURCE_DIR}/damage_sweep.py damage --parallel 1
                 --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY} --match "^finished (mix-host-counts |merge-output)"
                 "^finished flip output/(manifest.json|events/.*cells) 3" "^conversion flip .*/checkpoint-.*cells 3"
                 "^conversion truncate .*/rows/N-N 3" "^(finished empty|export delete) .*export/id 1")
set_tests_properties(history.damage PROPERTIES LABELS history PROCESSORS 2 SKIP_RETURN_CODE 77)
if(RANKSCAN_ARROW_PYTHON)
  add_test(NAME history.night-model
           COMMAND ${RANKSCAN_ARROW_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/model_campaign.py night-model --jobs 12
                   --parallel 2 --binary-directory ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
  set_tests_properties(history.night-model PROPERTIES LABELS history PROCESSORS 2)
endif()
