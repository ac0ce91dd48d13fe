// The options that declare what a CSV trade file means: a schema file, and a schema on the command line.
#pragma once

#include <CLI/CLI.hpp>

#include "replay/schema/schema.hpp"

namespace rankscan::cli {

// `schema` must outlive the parsing. The options that would change the books exclude `generate`, if it is given.
void add_schema_options(CLI::App& command, replay::Schema& schema, CLI::Option* generate = nullptr);

// Only the options that describe the syntax of a file.
void add_syntax_options(CLI::App& command, replay::Schema& schema);

}  // namespace rankscan::cli
