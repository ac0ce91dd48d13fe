cmake_minimum_required(VERSION 3.25)
project(rankscan VERSION 0.4.0 LANGUAGES C CXX
        DESCRIPTION "Round-optimal scans and reductions with an all-or-nothing outcome")

option(RANKSCAN_BUILD_TESTS "Build the tests, examples and benchmarks" ${PROJECT_IS_TOP_LEVEL})
option(RANKSCAN_INSTALL "Generate the install rules and the packages" ${PROJECT_IS_TOP_LEVEL})
# Off outside the release preset, because it needs the static archives that Debian's -dev packages have and other
# distributions' lack. Turn it on for jobs with many ranks a core; journal/decisions/static-command.md has the gains.
option(RANKSCAN_STATIC_COMMAND "Link the rankscan command statically" OFF)

include(GNUInstallDirs)
include(cmake/build_settings.cmake)
include(cmake/dependencies.cmake)

add_subdirectory(src)
add_subdirectory(apps/common)
add_subdirectory(apps/bench)
add_subdirectory(apps/replay)
add_subdirectory(apps/cli)
add_subdirectory(apps/parquet)
add_subdirectory(bindings)
if(RANKSCAN_INSTALL)
  include(cmake/install.cmake)
endif()
if(RANKSCAN_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
  add_subdirectory(examples)
  add_subdirectory(spec)
endif()
