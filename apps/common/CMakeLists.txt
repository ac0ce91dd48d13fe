# What the applications' ranks share: measurements, and memory in common with their launcher.
file(GLOB common_sources CONFIGURE_DEPENDS *.cpp)
add_library(rankscan_apps_common STATIC ${common_sources})
target_include_directories(rankscan_apps_common PUBLIC ${PROJECT_SOURCE_DIR}/apps)
target_link_libraries(rankscan_apps_common PUBLIC rankscan_support)
