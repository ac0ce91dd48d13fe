# The trade replay. It is a client of the public API: rankscan_support lets it include no other header of the library.
add_subdirectory(input)
file(GLOB replay_sources CONFIGURE_DEPENDS *.cpp export/*.cpp kernel/*.cpp output/*.cpp worker/*.cpp)
add_library(rankscan_replay STATIC ${replay_sources})
target_link_libraries(rankscan_replay PUBLIC rankscan_replay_input rankscan_apps_common)

# These files do not yet use the public API alone.
set_source_files_properties(event_source.cpp snapshot.cpp output/input_book_count.cpp
                            output/output_options.cpp output/step_division.cpp
                            output/version_1.cpp worker/input_wait.cpp worker/replay_worker.cpp
                            PROPERTIES INCLUDE_DIRECTORIES ${PROJECT_SOURCE_DIR}/src)
