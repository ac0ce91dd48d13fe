# The target check_architectures compares the output of print_decisions with that of an aarch64 build under qemu.
add_executable(print_decisions print_decisions.cpp)
target_include_directories(print_decisions PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(print_decisions PRIVATE rankscan_core)

# The aarch64 build has the project's compile options, and takes fmt and xxHash from their headers.
get_directory_property(compile_options COMPILE_OPTIONS)
set(cross_compiler aarch64-linux-gnu-g++)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR} ${PROJECT_SOURCE_DIR}/src/plan/*.cpp)
list(APPEND sources cmake/fmt_library.cpp src/base/status.cpp src/loop/speculation/window_policy.cpp
                    src/operators/builtin_operators.cpp tests/architectures/print_decisions.cpp)
set(objects "")
foreach(source IN LISTS sources)
  string(REPLACE / _ object ${source}.o)
  add_custom_command(OUTPUT ${object} DEPENDS ${PROJECT_SOURCE_DIR}/${source} DEPFILE ${object}.d
                     COMMAND ${cross_compiler} -std=c++20 -O3 ${compile_options} -Wno-psabi
                             -DXXH_INLINE_ALL -I${PROJECT_SOURCE_DIR}/include -I${PROJECT_SOURCE_DIR}/src
                             -I${PROJECT_SOURCE_DIR}/tests -MD -MF ${object}.d -c ${PROJECT_SOURCE_DIR}/${source}
                             -o ${object})
  list(APPEND objects ${object})
endforeach()
add_custom_target(check_architectures DEPENDS ${objects}
                  COMMAND ${cross_compiler} -static ${objects} -o print_decisions_aarch64
                  COMMAND print_decisions > native.txt
                  COMMAND qemu-aarch64 print_decisions_aarch64 > aarch64.txt
                  COMMAND cmp ${CMAKE_CURRENT_BINARY_DIR}/native.txt ${CMAKE_CURRENT_BINARY_DIR}/aarch64.txt)
