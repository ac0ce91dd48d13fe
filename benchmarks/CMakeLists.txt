# Floors that involve no library. mpi/ is a project of its own, because it is built once for each MPI.
add_executable(barrier_floor barrier_floor.cpp)
add_executable(pattern_probe pattern_probe/main.cpp pattern_probe/pattern.cpp pattern_probe/sockets.cpp
                             pattern_probe/tcp_mesh.cpp pattern_probe/udp_mesh.cpp)
foreach(program IN ITEMS barrier_floor pattern_probe)
  target_include_directories(${program} PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${program} PRIVATE rankscan_apps_common rankscan_core CLI11::CLI11)
endforeach()

find_package(benchmark REQUIRED)
add_executable(operator_benchmark operator_benchmark.cpp)
target_link_libraries(operator_benchmark PRIVATE rankscan_core benchmark::benchmark)
add_executable(kernel_benchmark kernel_benchmark.cpp)
target_link_libraries(kernel_benchmark PRIVATE rankscan_replay rankscan_core benchmark::benchmark)
add_subdirectory(interfaces)

add_executable(fault_probe fault_probe.cpp)
target_link_libraries(fault_probe PRIVATE rankscan_core)

add_executable(fusion_benchmark fusion_benchmark.cpp)
target_link_libraries(fusion_benchmark PRIVATE rankscan_core CLI11::CLI11)

add_executable(bulk_benchmark bulk/rankscan_main.cpp bulk/tcp_exchange.cpp)
target_link_libraries(bulk_benchmark PRIVATE rankscan_core CLI11::CLI11)

add_executable(input_probe input_probe.cpp)
target_link_libraries(input_probe PRIVATE rankscan_replay rankscan_core CLI11::CLI11)
foreach(program IN ITEMS feedback_loop stage_costs user_loop)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} PRIVATE rankscan_apps_common rankscan_core CLI11::CLI11)
endforeach()

add_executable(generate_trades trade_generator/generate_trades.cpp)
target_link_libraries(generate_trades PRIVATE rankscan_system CLI11::CLI11 ${RANKSCAN_ZSTD_LIBRARY})

add_executable(parser_benchmark parser_benchmark.cpp)
target_link_libraries(parser_benchmark PRIVATE rankscan_replay_input rankscan_core CLI11::CLI11)
