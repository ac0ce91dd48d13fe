// rankscan records: prints or checks the records that `rankscan replay --output` saved.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_records_command(CLI::App& app);

}  // namespace rankscan::cli
