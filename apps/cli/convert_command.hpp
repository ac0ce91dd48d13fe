// `rankscan convert`: writes a CSV file as a binary trade file.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_convert_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
