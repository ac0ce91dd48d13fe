# The production Communicator is compiled again with this directory's rank/rank_epoch.hpp, and linked with this
# directory's Session::connect and clock. The library thus needs no virtual call on its hot path for the simulator.
set(rank_directory ${PROJECT_SOURCE_DIR}/src/rank)
add_library(rankscan_loop_simulation OBJECT loop_simulation.cpp position_simulation.cpp simulated_rank.cpp
                                            ${rank_directory}/communicator.cpp
                                            ${rank_directory}/communicator_state.cpp ${rank_directory}/lane.cpp
                                            ${rank_directory}/request.cpp)
target_include_directories(rankscan_loop_simulation BEFORE PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(rankscan_loop_simulation PUBLIC rankscan_simulation generated_loop)
target_link_options(rankscan_loop_simulation INTERFACE LINKER:--wrap=_ZNSt6chrono3_V212steady_clock3nowEv)

add_executable(loop_simulator main.cpp)
target_link_libraries(loop_simulator PRIVATE rankscan_loop_simulation CLI11::CLI11)

add_executable(loop_simulation_tests lane_program.cpp lane_simulation_test.cpp loop_simulation_test.cpp)
target_link_libraries(loop_simulation_tests PRIVATE rankscan_loop_simulation GTest::gtest_main)
gtest_discover_tests(loop_simulation_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS simulation)
