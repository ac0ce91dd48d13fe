// rankscan status
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_status_command(CLI::App& app);

}  // namespace rankscan::cli
