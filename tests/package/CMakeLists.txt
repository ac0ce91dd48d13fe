# A user's project. check-packages copies it out of the checkout and builds it against each kind of package.
cmake_minimum_required(VERSION 3.25)
project(consumer LANGUAGES CXX)

if(RANKSCAN_GIT_URL)
  include(FetchContent)
  FetchContent_Declare(rankscan GIT_REPOSITORY ${RANKSCAN_GIT_URL} GIT_TAG ${RANKSCAN_GIT_TAG})
  FetchContent_MakeAvailable(rankscan)
else()
  find_package(rankscan 0.1 REQUIRED)
endif()

add_executable(consumer consumer.cpp)
target_link_libraries(consumer PRIVATE rankscan::rankscan)
file(GENERATE OUTPUT command_path CONTENT $<TARGET_FILE:rankscan::cli>)
