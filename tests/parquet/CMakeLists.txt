# These tests need rankscan-parquet, and a Python with PyArrow and DuckDB: `scripts/install-arrow --tests`.
if(NOT RANKSCAN_ARROW_PYTHON)
  return()
endif()
add_test(NAME parquet.input COMMAND ${RANKSCAN_ARROW_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/test_input.py
                                    $<TARGET_FILE:rankscan_cli>)
add_test(NAME parquet.export COMMAND ${RANKSCAN_ARROW_PYTHON} -B ${CMAKE_CURRENT_SOURCE_DIR}/test_export.py
                                     $<TARGET_FILE:rankscan_cli> $<TARGET_FILE:export_rank>)
set_tests_properties(parquet.input parquet.export PROPERTIES LABELS parquet)

add_executable(parquet_range_tests range_test.cpp)
target_include_directories(parquet_range_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_compile_definitions(parquet_range_tests PRIVATE RANKSCAN_ARROW_PYTHON="${RANKSCAN_ARROW_PYTHON}")
target_link_libraries(parquet_range_tests PRIVATE rankscan_replay rankscan_core process_harness GTest::gmock GTest::gtest_main)
add_dependencies(parquet_range_tests rankscan_parquet)
gtest_discover_tests(parquet_range_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS parquet)
