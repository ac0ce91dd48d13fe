# Makes the dependencies linkable into a static executable. Thousands of ranks execute the rankscan command at once,
# and each would otherwise relocate and map its own copies of the shared libraries (journal/decisions/static-command.md).

# Debian has no static fmt. Its compiled part is built once where fmt_library.cpp matches the version, because the
# header-only form slows the compilation of every file.
pkg_check_modules(fmt REQUIRED fmt)
if(fmt_VERSION MATCHES "^9[.]")
  add_library(rankscan_fmt STATIC ${CMAKE_CURRENT_LIST_DIR}/fmt_library.cpp)
else()
  add_library(rankscan_fmt INTERFACE)
  target_compile_definitions(rankscan_fmt INTERFACE FMT_HEADER_ONLY)
endif()
add_library(fmt::fmt ALIAS rankscan_fmt)

# With -lNAME instead of a path, the linker takes the archive for the command and the shared library otherwise.
set_target_properties(PkgConfig::sodium PROPERTIES INTERFACE_LINK_LIBRARIES "${sodium_LDFLAGS}")
set_target_properties(PkgConfig::xxhash PROPERTIES INTERFACE_LINK_LIBRARIES "${xxhash_LDFLAGS}")
