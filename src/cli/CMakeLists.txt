# The rankscan command. Each subcommand is a pair NAME_command.{hpp,cpp} that main.cpp registers.
file(GLOB cli_sources CONFIGURE_DEPENDS *.cpp)
add_executable(rankscan_cli ${cli_sources})
add_executable(rankscan::cli ALIAS rankscan_cli)
set_target_properties(rankscan_cli PROPERTIES OUTPUT_NAME rankscan EXPORT_NAME cli)
target_compile_definitions(rankscan_cli PRIVATE RANKSCAN_VERSION="${PROJECT_VERSION}")
target_link_libraries(rankscan_cli PRIVATE rankscan_core CLI11::CLI11)
target_link_libraries(rankscan_cli PRIVATE rankscan_replay)
target_link_libraries(rankscan_cli PRIVATE rankscan_bench)
