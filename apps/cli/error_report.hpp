// The message and the exit status of an exception that ends the command.
#pragma once

#include <exception>

namespace rankscan::cli {

inline constexpr int kUsageExitStatus = 2;

void print_error(const std::exception& error);
int get_exit_status(const std::exception& error);

}  // namespace rankscan::cli
