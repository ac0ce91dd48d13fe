# The trade replay. It is a client of the public API: rankscan_support lets it include no other header of the library.
add_subdirectory(input)
file(GLOB replay_sources CONFIGURE_DEPENDS *.cpp export/*.cpp kernel/*.cpp output/*.cpp worker/*.cpp)
add_library(rankscan_replay STATIC ${replay_sources})
target_link_libraries(rankscan_replay PUBLIC rankscan_replay_input rankscan_apps_common)
