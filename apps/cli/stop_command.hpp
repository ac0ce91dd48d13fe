// `rankscan stop`: asks a running job to save a checkpoint and stop.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_stop_command(CLI::App& app);

}  // namespace rankscan::cli
