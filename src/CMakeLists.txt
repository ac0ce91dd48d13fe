include(${PROJECT_SOURCE_DIR}/cmake/layers.cmake)

add_layer(base fmt::fmt PkgConfig::xxhash)
add_layer(system rankscan_base nlohmann_json::nlohmann_json Threads::Threads)
add_layer(operators rankscan_base)
add_layer(context rankscan_base)
add_layer(plan rankscan_context)
add_layer(protocol rankscan_plan rankscan_operators)
add_layer(transport rankscan_protocol rankscan_system PkgConfig::sodium)
add_layer(job rankscan_transport nlohmann_json::nlohmann_json)
add_layer(rank rankscan_job)
# These see only the public headers of the layers that implement them.
add_layer(storage rankscan_transport nlohmann_json::nlohmann_json)
target_link_libraries(rankscan_storage INTERFACE $<LINK_ONLY:rankscan_rank>)
add_layer(input rankscan_storage)
add_layer(loop rankscan_input rankscan_operators rankscan_system nlohmann_json::nlohmann_json)
target_link_libraries(rankscan_loop INTERFACE $<LINK_ONLY:rankscan_rank>)
add_layer(stage rankscan_loop)
add_layer(c_api)
add_layer(agent rankscan_job ${RANKSCAN_EVENT_LIBRARY})
add_layer(launcher rankscan_agent)

if(RANKSCAN_IPSEC_MB_LIBRARY)
  set_source_files_properties(transport/ipsec_aead.cpp PROPERTIES COMPILE_DEFINITIONS RANKSCAN_HAS_IPSEC_MB)
  target_link_libraries(rankscan_transport PUBLIC ${RANKSCAN_IPSEC_MB_LIBRARY})
endif()

# All C++ layers with their internal symbols, for the command and the tests.
add_library(rankscan_core INTERFACE)
target_link_libraries(rankscan_core INTERFACE rankscan_launcher rankscan_stage rankscan_rank)

# What the applications' ranks link: the public API, utilities that have no state of a job, a loop or its storage, and
# a reader of a running loop's output.
add_header_subset(rankscan_support
  base/aligned_buffer.hpp base/assert.hpp base/bytes.hpp base/column_codec.hpp base/count_search.hpp
  base/decimal_scale.hpp
  base/duration.hpp base/field_codec.hpp base/hash_avx2.hpp base/instruction_set.hpp base/job_scale.hpp
  base/prefetch.hpp base/rank_placement.hpp base/time.hpp
  context/failed_disk.hpp loop/output/running_output.hpp
  system/clock.hpp system/control_group.hpp system/detached_task.hpp system/diagnostic.hpp system/file.hpp
  system/hidden_directories.hpp system/host_error.hpp system/io_deadline.hpp system/io_watchdog.hpp system/path_operations.hpp
  system/file_descriptor.hpp system/file_io.hpp system/probe_process.hpp system/process_info.hpp system/random_id.hpp
  system/shared_memory.hpp system/system_call.hpp system/system_error.hpp)
target_link_libraries(rankscan_support INTERFACE fmt::fmt PkgConfig::xxhash nlohmann_json::nlohmann_json Threads::Threads
                                                 $<LINK_ONLY:rankscan_stage>)

# What users link. It exports the public API only, and contains neither the agent nor the launcher.
add_library(rankscan SHARED)
add_library(rankscan::rankscan ALIAS rankscan)
foreach(layer IN ITEMS base operators rank storage input loop stage c_api)
  target_sources(rankscan PRIVATE $<TARGET_OBJECTS:rankscan_${layer}>)
endforeach()
target_link_libraries(rankscan PRIVATE $<BUILD_INTERFACE:rankscan_stage>)
target_include_directories(rankscan PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(rankscan PRIVATE LINKER:--exclude-libs,ALL,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_link_options(rankscan PRIVATE LINKER:-z,nodelete) # For loop/output/exit_audit.cpp.
set_property(TARGET rankscan APPEND PROPERTY LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_compile_features(rankscan PUBLIC cxx_std_20)
# Before 1.0, a minor release may change the binary interface.
set_target_properties(rankscan PROPERTIES VERSION ${PROJECT_VERSION}
                                          SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

# The library spawns it under a foreign launcher, and finds it in its own directory.
add_executable(rankscan_agent_program agent/main.cpp)
target_link_libraries(rankscan_agent_program PRIVATE rankscan_agent)
set_target_properties(rankscan_agent_program PROPERTIES OUTPUT_NAME rankscan-agent
                                                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
add_dependencies(rankscan rankscan_agent_program)
