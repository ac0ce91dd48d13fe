# The ranks of `rankscan bench`. They see only the public headers.
add_library(rankscan_bench STATIC element_model.cpp runner.cpp workload.cpp)
target_link_libraries(rankscan_bench PUBLIC rankscan_apps_common)
