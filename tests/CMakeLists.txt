find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# Every GoogleTest executable gets this listener.
add_library(skip_listener OBJECT support/skip_listener.cpp)
target_link_libraries(skip_listener PRIVATE GTest::gtest)
target_sources(GTest::gtest_main INTERFACE $<TARGET_OBJECTS:skip_listener>)

add_subdirectory(architectures)
add_subdirectory(fuzz)
add_subdirectory(bindings)
add_subdirectory(history)
add_subdirectory(process)
if(RANKSCAN_SANITIZERS STREQUAL thread)
  add_subdirectory(threads)
endif()
add_subdirectory(parquet)

# tests/unit mirrors src/ and apps/.
# Each directory tests/unit/NAME becomes the executable NAME_tests, whose tests have the label NAME.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory IN LISTS unit_directories)
  get_filename_component(name ${directory} NAME)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name}_tests PRIVATE rankscan_core rapidcheck GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endforeach()
target_link_libraries(agent_tests PRIVATE process_harness)
target_link_libraries(bench_tests PRIVATE rankscan_bench)
target_link_libraries(input_tests PRIVATE process_harness)
target_link_libraries(storage_tests PRIVATE process_harness)
target_link_libraries(system_tests PRIVATE process_harness)
target_link_libraries(launcher_tests PRIVATE process_harness)
add_subdirectory(simulation)
target_sources(simulation_tests PRIVATE simulation/mismatch_test.cpp)
target_link_libraries(replay_tests PRIVATE rankscan_replay process_harness)
add_dependencies(replay_tests rankscan_agent_program)
target_link_libraries(replay_process_tests PRIVATE rankscan_replay)
add_dependencies(examples_process_tests example_recovery example_margin_accounts example_own_night)
if(RANKSCAN_PYTHON)
  add_dependencies(examples_process_tests rankscan_python)
  target_compile_definitions(examples_process_tests PRIVATE RANKSCAN_PYTHON="${RANKSCAN_PYTHON}"
                             RANKSCAN_PYTHON_PATH="${PROJECT_BINARY_DIR}/python"
                             RANKSCAN_EXAMPLE_DIRECTORY="${PROJECT_SOURCE_DIR}/examples")
endif()
add_subdirectory(simulation/membership)

add_library(nss_rankscan_test SHARED process/network/nss/test_module.cpp)
# The system's getent loads it, so it has no sanitizer.
target_compile_options(nss_rankscan_test PRIVATE -fno-sanitize=all)
set_target_properties(nss_rankscan_test PROPERTIES SOVERSION 2 LIBRARY_OUTPUT_DIRECTORY nss LINK_OPTIONS "")
add_dependencies(network_process_tests nss_rankscan_test)
target_compile_definitions(network_process_tests
                           PRIVATE RANKSCAN_NSS_MODULE_DIRECTORY="$<TARGET_FILE_DIR:nss_rankscan_test>")
