# add_layer(NAME DEPENDENCY...) builds the directory src/NAME as the static library rankscan_NAME.
#
# src/ itself is on no include path. Each layer exports a directory that holds only a link to its own sources, so a file
# can include the headers of its layer and of that layer's dependencies, and any other include fails to compile.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${name}/*.cpp)
  list(FILTER sources EXCLUDE REGEX "/main[.]cpp$")
  set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/${name}_include)
  file(MAKE_DIRECTORY ${include_directory})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${name} ${include_directory}/${name} SYMBOLIC)
  add_library(rankscan_${name} STATIC ${sources})
  target_include_directories(rankscan_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${include_directory})
  target_link_libraries(rankscan_${name} PUBLIC ${ARGN})
endfunction()

# add_header_subset(TARGET HEADER...) defines an interface library through which only the public headers and the given
# headers of src/ can be included.
function(add_header_subset target)
  set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/${target}_include)
  file(REMOVE_RECURSE ${include_directory})
  foreach(header IN LISTS ARGN)
    cmake_path(GET header PARENT_PATH directory)
    file(MAKE_DIRECTORY ${include_directory}/${directory})
    file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${header} ${include_directory}/${header} SYMBOLIC)
  endforeach()
  add_library(${target} INTERFACE)
  target_include_directories(${target} INTERFACE ${PROJECT_SOURCE_DIR}/include ${include_directory})
endfunction()
