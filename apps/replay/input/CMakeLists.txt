# The replay's file input. Its libraries are linked statically, so that the command needs no further shared library.
find_library(RANKSCAN_UTF8PROC_LIBRARY NAMES libutf8proc.a utf8proc REQUIRED)
find_library(RANKSCAN_ZLIB_LIBRARY NAMES libz.a z REQUIRED)
find_library(RANKSCAN_ZSTD_LIBRARY NAMES libzstd.a zstd REQUIRED)
file(GLOB_RECURSE input_sources CONFIGURE_DEPENDS *.cpp ../csv/*.cpp ../reconciliation/*.cpp ../schema/*.cpp
                                                  ../migration/*.cpp ../ingest/*.cpp)
add_library(rankscan_replay_input STATIC ${input_sources})
target_include_directories(rankscan_replay_input PUBLIC ${PROJECT_SOURCE_DIR}/apps ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(rankscan_replay_input PUBLIC rankscan_support
                      PRIVATE PkgConfig::xxhash
                              ${RANKSCAN_UTF8PROC_LIBRARY} ${RANKSCAN_ZLIB_LIBRARY} ${RANKSCAN_ZSTD_LIBRARY})
