add_library(membership_simulation STATIC control_network.cpp fault_scenario.cpp simulated_host.cpp simulated_job.cpp)
target_include_directories(membership_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(membership_simulation PUBLIC rankscan_core)

add_executable(membership_simulator main.cpp)
target_link_libraries(membership_simulator PRIVATE membership_simulation CLI11::CLI11)

add_executable(membership_tests formation_test.cpp formation_traffic_test.cpp membership_encoding_test.cpp
                                takeover_test.cpp)
target_link_libraries(membership_tests PRIVATE membership_simulation GTest::gmock GTest::gtest_main)
gtest_discover_tests(membership_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS membership)
