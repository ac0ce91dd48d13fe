// An unset shell variable must neither select a default, such as no --output, nor make an option consume the next one.
#pragma once

#include <CLI/CLI.hpp>
#include <span>

namespace rankscan::cli {

// Makes the parsing of `arguments` fail if an option of a subcommand of `app` has an empty value, or another option as
// its value. `arguments` outlives the parsing.
void reject_missing_values(CLI::App& app, std::span<char*> arguments);

}  // namespace rankscan::cli
