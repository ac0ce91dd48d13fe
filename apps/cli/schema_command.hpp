// rankscan schema: prints a draft of the schema of CSV trade files.
#pragma once

#include <CLI/App.hpp>

namespace rankscan::cli {

void add_schema_command(CLI::App& app);

}  // namespace rankscan::cli
