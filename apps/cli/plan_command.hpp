// `rankscan plan`: chooses the plan of a call, verifies it, and shows its rounds and the alternatives.
#pragma once

#include <CLI/CLI.hpp>

namespace rankscan::cli {

void add_plan_command(CLI::App& app);

}  // namespace rankscan::cli
