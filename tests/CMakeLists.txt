find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

add_subdirectory(fuzz)
add_subdirectory(process)

# Each directory tests/unit/NAME becomes the executable NAME_tests, whose tests have the label NAME.
file(GLOB unit_directories CONFIGURE_DEPENDS LIST_DIRECTORIES true unit/*)
foreach(directory IN LISTS unit_directories)
  get_filename_component(name ${directory} NAME)
  file(GLOB sources CONFIGURE_DEPENDS ${directory}/*.cpp)
  add_executable(${name}_tests ${sources})
  target_include_directories(${name}_tests PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name}_tests PRIVATE rankscan_core rapidcheck GTest::gmock GTest::gtest_main)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${name})
endforeach()
target_link_libraries(bench_tests PRIVATE rankscan_bench)
target_link_libraries(trade_input_tests PRIVATE rankscan_replay_input)
