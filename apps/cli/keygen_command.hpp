// rankscan keygen: creates a job key file.
#pragma once

#include <CLI/App.hpp>

namespace rankscan::cli {

void add_keygen_command(CLI::App& app);

}  // namespace rankscan::cli
