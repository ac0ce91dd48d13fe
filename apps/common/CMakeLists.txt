# Measurement code of the applications. It sees only the public headers.
add_library(rankscan_apps_common STATIC loop_report.cpp process_metrics.cpp step_timer.cpp)
target_include_directories(rankscan_apps_common PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(rankscan_apps_common PUBLIC fmt::fmt nlohmann_json::nlohmann_json $<LINK_ONLY:rankscan_core>)
