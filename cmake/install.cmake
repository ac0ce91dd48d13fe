# Installation, the CMake and pkg-config packages, and the Debian package. The installed tree is relocatable.
include(CMakePackageConfigHelpers)

install(TARGETS rankscan rankscan_cli EXPORT rankscan_targets)
install(TARGETS rankscan_agent_program DESTINATION ${CMAKE_INSTALL_LIBDIR})
install(DIRECTORY include/rankscan TYPE INCLUDE)
install(FILES LICENSE DESTINATION ${CMAKE_INSTALL_DOCDIR} RENAME copyright)

# The library's dependencies are private, so the exported targets are the whole package configuration.
set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rankscan)
install(EXPORT rankscan_targets NAMESPACE rankscan:: FILE rankscan-config.cmake DESTINATION ${package_directory})
write_basic_package_version_file(rankscan-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/rankscan-config-version.cmake DESTINATION ${package_directory})

cmake_path(RELATIVE_PATH CMAKE_INSTALL_PREFIX BASE_DIRECTORY ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig
           OUTPUT_VARIABLE prefix_from_pkgconfig_directory)
configure_file(cmake/rankscan.pc.in rankscan.pc @ONLY)
install(FILES ${PROJECT_BINARY_DIR}/rankscan.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

if(PROJECT_IS_TOP_LEVEL)
  # The manual keeps the layout of the source tree, so that the links among its pages and to the examples resolve.
  # examples/CMakeLists.txt only registers tests.
  install(FILES README.md CHANGELOG.md TYPE DOC)
  install(DIRECTORY docs examples TYPE DOC USE_SOURCE_PERMISSIONS
          PATTERN CMakeLists.txt EXCLUDE PATTERN __pycache__ EXCLUDE)
  install(SCRIPT cmake/rewrite_source_links.cmake)

  set(CPACK_GENERATOR DEB)
  set(CPACK_PACKAGE_CONTACT "The rankscan authors")
  set(CPACK_STRIP_FILES ON)
  set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
  set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "The rankscan command, the library, its headers, the manual and examples.")
  set(CPACK_DEBIAN_PACKAGE_SECTION science)
  set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
  # The bindings have components of their own, so that the package depends on neither MPI nor Python.
  set(CPACK_INSTALL_CMAKE_PROJECTS ${PROJECT_BINARY_DIR} rankscan Unspecified /)
  include(CPack)
endif()
