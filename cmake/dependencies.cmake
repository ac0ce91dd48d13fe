# Third-party libraries. All are Debian packages.
find_package(Threads REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(CLI11 REQUIRED)
pkg_check_modules(sodium REQUIRED IMPORTED_TARGET libsodium)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
if(RANKSCAN_STATIC_COMMAND)
  include(${CMAKE_CURRENT_LIST_DIR}/static_command.cmake)
else()
  find_package(fmt REQUIRED)
endif()

# spdlog is used without its compiled library, which Debian ships only as a shared one.
find_path(RANKSCAN_SPDLOG_DIRECTORY spdlog/logger.h REQUIRED)
include_directories(SYSTEM ${RANKSCAN_SPDLOG_DIRECTORY})
find_library(RANKSCAN_EVENT_LIBRARY NAMES libevent.a event REQUIRED)

# Optional, and for x86-64 only. The static library contributes just its AES-GCM code.
find_library(RANKSCAN_IPSEC_MB_LIBRARY libIPSec_MB.a)
