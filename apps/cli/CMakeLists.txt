# The rankscan command. Each subcommand is a pair NAME_command.{hpp,cpp} that main.cpp registers.
file(GLOB cli_sources CONFIGURE_DEPENDS *.cpp migration/*.cpp)
add_executable(rankscan_cli ${cli_sources})
add_executable(rankscan::cli ALIAS rankscan_cli)
set_target_properties(rankscan_cli PROPERTIES OUTPUT_NAME rankscan EXPORT_NAME cli)
target_compile_definitions(rankscan_cli PRIVATE RANKSCAN_VERSION="${PROJECT_VERSION}")
target_link_libraries(rankscan_cli PRIVATE rankscan_core CLI11::CLI11)
target_link_libraries(rankscan_cli PRIVATE rankscan_replay)
target_link_libraries(rankscan_cli PRIVATE rankscan_bench)
# A job without a launcher, such as a local export, starts it.
add_dependencies(rankscan_cli rankscan_agent_program)
if(RANKSCAN_STATIC_COMMAND)
  target_link_options(rankscan_cli PRIVATE -static LINKER:--eh-frame-hdr)
  # A static program registers its unwind tables with libgcc, which sorts them at the first exception: 4 ms in every
  # rank, at the first fault. The start-up code skips a null function, and libgcc then uses the linker's sorted table.
  foreach(function __register_frame_info __deregister_frame_info)
    target_link_options(rankscan_cli PRIVATE LINKER:--wrap=${function},--defsym=__wrap_${function}=0)
  endforeach()
endif()
