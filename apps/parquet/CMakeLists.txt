# rankscan-parquet, the only program that links Apache Arrow. The command finds it in its own directory.
# The prefix is searched for Arrow alone, so that the other libraries of a conda environment replace none of the system's.
set(RANKSCAN_ARROW_PREFIX "" CACHE PATH "An installation of Arrow with Parquet, such as a conda environment")
set(arrow_prefixes ${RANKSCAN_ARROW_PREFIX} $ENV{RANKSCAN_ARROW_PREFIX} ${PROJECT_SOURCE_DIR}/build/arrow)
find_library(RANKSCAN_PARQUET_LIBRARY parquet HINTS ${arrow_prefixes} PATH_SUFFIXES lib)
find_library(RANKSCAN_ARROW_LIBRARY arrow HINTS ${arrow_prefixes} PATH_SUFFIXES lib)
find_path(RANKSCAN_PARQUET_INCLUDE_DIRECTORY parquet/api/writer.h HINTS ${arrow_prefixes} PATH_SUFFIXES include)
if(NOT (RANKSCAN_PARQUET_LIBRARY AND RANKSCAN_ARROW_LIBRARY AND RANKSCAN_PARQUET_INCLUDE_DIRECTORY))
  message(STATUS "Arrow was not found, so there is no Parquet support; see docs/reference/trade-files.md")
  return()
endif()
cmake_path(GET RANKSCAN_PARQUET_LIBRARY PARENT_PATH library_directory)
# The tests read the files with this interpreter's PyArrow and DuckDB.
find_program(RANKSCAN_ARROW_PYTHON python3 PATHS ${library_directory}/../bin NO_DEFAULT_PATH)

file(GLOB parquet_sources CONFIGURE_DEPENDS *.cpp)
add_executable(rankscan_parquet ${parquet_sources})
set_target_properties(rankscan_parquet PROPERTIES OUTPUT_NAME rankscan-parquet INSTALL_RPATH ${library_directory})
# It shares only headers with the command, since Arrow brings its own versions of the compression libraries.
target_include_directories(rankscan_parquet PRIVATE ${PROJECT_SOURCE_DIR}/apps ${PROJECT_SOURCE_DIR}/include
                                                    ${PROJECT_SOURCE_DIR}/src)
target_include_directories(rankscan_parquet SYSTEM PRIVATE ${RANKSCAN_PARQUET_INCLUDE_DIRECTORY})
target_link_libraries(rankscan_parquet PRIVATE ${RANKSCAN_PARQUET_LIBRARY} ${RANKSCAN_ARROW_LIBRARY})
# A conda environment's Arrow needs the C++ library beside it, which can be later than the compiler's.
if(EXISTS ${library_directory}/libstdc++.so.6)
  target_link_libraries(rankscan_parquet PRIVATE ${library_directory}/libstdc++.so.6)
endif()
add_dependencies(rankscan_cli rankscan_parquet)
if(RANKSCAN_INSTALL)
  # Its own component keeps it out of the Debian package, which cannot depend on Arrow.
  install(TARGETS rankscan_parquet COMPONENT parquet)
endif()
