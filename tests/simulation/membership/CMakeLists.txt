file(GLOB sources CONFIGURE_DEPENDS *.cpp)
file(GLOB test_sources CONFIGURE_DEPENDS *_test.cpp)
list(REMOVE_ITEM sources ${test_sources} ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp)

add_library(membership_simulation STATIC ${sources})
target_include_directories(membership_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(membership_simulation PUBLIC rankscan_core)

add_executable(membership_simulator main.cpp)
target_link_libraries(membership_simulator PRIVATE membership_simulation CLI11::CLI11)

add_executable(membership_tests ${test_sources})
target_link_libraries(membership_tests PRIVATE membership_simulation GTest::gmock GTest::gtest_main)
gtest_discover_tests(membership_tests DISCOVERY_MODE PRE_TEST PROPERTIES LABELS membership)
