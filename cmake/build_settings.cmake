# Language level, warnings and output directories of every target in this project.
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_CXX_VISIBILITY_PRESET hidden)
set(CMAKE_VISIBILITY_INLINES_HIDDEN ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
add_compile_options(-Wall -Wextra -Wconversion -Wno-sign-conversion -Wshadow -Wno-missing-field-initializers)
# Ranks on different processors must compute the same bits (journal/decisions/mixed-architectures.md). GCC would fuse a * b + c
# wherever the processor can, and on ARM the inline form of xxHash 0.8.1 violates strict aliasing unless it uses memcpy.
add_compile_options(-fno-fast-math -ffp-contract=off -DXXH_FORCE_MEMORY_ACCESS=0)

set(RANKSCAN_SANITIZERS "" CACHE STRING "The argument of -fsanitize for all targets, such as address,undefined")
if(RANKSCAN_SANITIZERS)
  add_compile_options(-fsanitize=${RANKSCAN_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${RANKSCAN_SANITIZERS})
  # A C program that loads the library must provide the C++ part of the sanitizer runtime.
  add_link_options("$<$<LINK_LANG_AND_ID:C,Clang>:-fsanitize-link-c++-runtime;-lstdc++>")
endif()
