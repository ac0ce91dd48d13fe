# rankscan_core holds every layer with internal symbols visible; the command and the tests link it.
# The shared library that users link exports the public API only.
file(GLOB_RECURSE core_sources CONFIGURE_DEPENDS
     base/*.cpp system/*.cpp operators/*.cpp plan/*.cpp protocol/*.cpp transport/*.cpp job/*.cpp runtime/*.cpp loop/*.cpp)
add_library(rankscan_objects OBJECT ${core_sources})
target_include_directories(rankscan_objects PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(rankscan_objects PUBLIC fmt::fmt nlohmann_json::nlohmann_json PkgConfig::sodium
                                              PkgConfig::xxhash Threads::Threads)
if(RANKSCAN_IPSEC_MB_LIBRARY)
  set_source_files_properties(transport/vaes_aead.cpp PROPERTIES COMPILE_DEFINITIONS RANKSCAN_HAS_IPSEC_MB)
  target_link_libraries(rankscan_objects PUBLIC ${RANKSCAN_IPSEC_MB_LIBRARY})
endif()

add_library(rankscan_core STATIC)
target_link_libraries(rankscan_core PUBLIC rankscan_objects)

add_library(rankscan SHARED)
add_library(rankscan::rankscan ALIAS rankscan)
target_link_libraries(rankscan PRIVATE $<BUILD_INTERFACE:rankscan_objects>)
target_include_directories(rankscan PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
                                           $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_options(rankscan PRIVATE LINKER:--exclude-libs,ALL)
target_compile_features(rankscan PUBLIC cxx_std_20)
set_target_properties(rankscan PROPERTIES VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})

# The library spawns it under a foreign launcher, and finds it in its own directory.
add_executable(rankscan_agent_program agent/main.cpp)
target_link_libraries(rankscan_agent_program PRIVATE rankscan_objects)
set_target_properties(rankscan_agent_program PROPERTIES OUTPUT_NAME rankscan-agent
                                                        RUNTIME_OUTPUT_DIRECTORY ${CMAKE_LIBRARY_OUTPUT_DIRECTORY})
add_dependencies(rankscan rankscan_agent_program)

add_subdirectory(c_api)
add_subdirectory(cli)
