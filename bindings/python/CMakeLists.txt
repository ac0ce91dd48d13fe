# The package is assembled in BUILD/python, for PYTHONPATH. Debian's interpreter is the default, because it sees the
# NumPy that apt installs; set Python_EXECUTABLE for another.
if(NOT Python_EXECUTABLE AND EXISTS /usr/bin/python3)
  set(Python_EXECUTABLE /usr/bin/python3)
endif()
find_package(Python 3.10 QUIET COMPONENTS Interpreter Development.Module)
if(Python_FOUND)
  find_package(pybind11 2.10 QUIET CONFIG)
endif()
if(NOT pybind11_FOUND)
  message(STATUS "The Python package is not built: it needs python3-dev and pybind11-dev")
  return()
endif()
set(RANKSCAN_PYTHON ${Python_EXECUTABLE} CACHE INTERNAL "The interpreter of the Python package")

set(package_directory ${PROJECT_BINARY_DIR}/python/rankscan)
file(GLOB module_sources CONFIGURE_DEPENDS src/*.cpp)
pybind11_add_module(rankscan_python NO_EXTRAS ${module_sources})
target_link_libraries(rankscan_python PRIVATE rankscan)
target_compile_definitions(rankscan_python PRIVATE RANKSCAN_VERSION="${PROJECT_VERSION}")
# The first search path is the wheel's, the second that of an installation with the library.
set_target_properties(rankscan_python PROPERTIES OUTPUT_NAME _core LIBRARY_OUTPUT_DIRECTORY ${package_directory}
                                                 INSTALL_RPATH "$ORIGIN/lib;$ORIGIN/../../..")

set(package_files __init__.py __main__.py _core.pyi _data_set.py _dtypes.py _errors.py _output.py
                  _parameter_copy.py _parameters.py _step_loop.py affine.py py.typed)
list(TRANSFORM package_files PREPEND rankscan/)
foreach(file IN LISTS package_files)
  configure_file(${file} ${PROJECT_BINARY_DIR}/python/${file} COPYONLY)
endforeach()

if(RANKSCAN_INSTALL)
  set(destination ${CMAKE_INSTALL_LIBDIR}/python${Python_VERSION_MAJOR}.${Python_VERSION_MINOR}/site-packages/rankscan)
  install(TARGETS rankscan_python DESTINATION ${destination} COMPONENT python)
  install(FILES ${package_files} DESTINATION ${destination} COMPONENT python)

  # setup.py installs this component into the package directory. A wheel cannot contain symbolic links.
  install(TARGETS rankscan_python DESTINATION . COMPONENT wheel EXCLUDE_FROM_ALL)
  install(FILES $<TARGET_FILE:rankscan> RENAME $<TARGET_SONAME_FILE_NAME:rankscan> DESTINATION lib
          COMPONENT wheel EXCLUDE_FROM_ALL)
  install(TARGETS rankscan_agent_program DESTINATION lib COMPONENT wheel EXCLUDE_FROM_ALL)
  install(TARGETS rankscan_cli DESTINATION bin COMPONENT wheel EXCLUDE_FROM_ALL)
endif()
