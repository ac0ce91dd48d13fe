add_library(rankscan_simulation STATIC agent_process.cpp checker.cpp engine_process.cpp epoch.cpp fiber.cpp network.cpp
                                       rank_process.cpp scenario.cpp scheduler.cpp simulation.cpp workload.cpp
                                       exchange_workload.cpp)
target_include_directories(rankscan_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rankscan_simulation PUBLIC rankscan_core)

add_executable(rankscan_simulator main.cpp)
target_link_libraries(rankscan_simulator PRIVATE rankscan_simulation CLI11::CLI11)

add_executable(view_change_sweep view_change_sweep.cpp)
target_include_directories(view_change_sweep PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(view_change_sweep PRIVATE rankscan_core CLI11::CLI11)

add_executable(simulation_tests exchange_test.cpp loss_test.cpp simulation_test.cpp)
target_link_libraries(simulation_tests PRIVATE rankscan_simulation GTest::gtest_main)
gtest_discover_tests(simulation_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS simulation)

add_subdirectory(../generated_loop generated_loop)
add_subdirectory(loop)
