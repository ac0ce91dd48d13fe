# The replay's file input. libcsv is linked statically, so that the command needs no further shared library.
find_library(RANKSCAN_CSV_LIBRARY NAMES libcsv.a REQUIRED)
file(GLOB input_sources CONFIGURE_DEPENDS *.cpp)
add_library(rankscan_replay_input STATIC ${input_sources})
target_include_directories(rankscan_replay_input PUBLIC ${PROJECT_SOURCE_DIR}/apps ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(rankscan_replay_input PRIVATE fmt::fmt PkgConfig::xxhash Threads::Threads ${RANKSCAN_CSV_LIBRARY})
