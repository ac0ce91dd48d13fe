# The trade replay. It includes the library's public headers only.
add_subdirectory(input)
file(GLOB replay_sources CONFIGURE_DEPENDS *.cpp output/*.cpp)
list(FILTER replay_sources EXCLUDE REGEX "/partition[.]cpp$")  # Part of rankscan_replay_input.
add_library(rankscan_replay STATIC ${replay_sources})
target_link_libraries(rankscan_replay PUBLIC rankscan_replay_input rankscan_apps_common PkgConfig::xxhash)
