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

# Optional, and for x86-64 only. The static library contributes just its AES-GCM code.
find_library(RANKSCAN_IPSEC_MB_LIBRARY libIPSec_MB.a)
