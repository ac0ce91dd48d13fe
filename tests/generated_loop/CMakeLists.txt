add_library(generated_loop STATIC program.cpp runner.cpp)
target_include_directories(generated_loop PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(generated_loop PUBLIC rankscan_core)
target_link_libraries(loop_process_tests PRIVATE generated_loop)
