# The trade replay. It runs on the library's public API; only its conversion of stored checkpoints includes src/loop.
add_subdirectory(input)
file(GLOB replay_sources CONFIGURE_DEPENDS *.cpp kernel/*.cpp output/*.cpp worker/*.cpp)
add_library(rankscan_replay STATIC ${replay_sources})
target_link_libraries(rankscan_replay PUBLIC rankscan_replay_input rankscan_apps_common PkgConfig::xxhash)
