# The C API, and the list of symbols that the shared library exports.
target_sources(rankscan PRIVATE calls.cpp communicator.cpp handles.cpp operators.cpp status.cpp)
target_link_options(rankscan PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_property(TARGET rankscan APPEND PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
