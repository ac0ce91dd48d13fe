// The options for reading a CSV file, shared by `replay` and `convert`.
#pragma once

#include <CLI/CLI.hpp>

#include "replay/input/csv_options.hpp"

namespace rankscan::cli {

// `options` must outlive the parsing of the command line.
void add_csv_options(CLI::App& command, replay::CsvOptions& options);

}  // namespace rankscan::cli
