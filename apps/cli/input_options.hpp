// The options that select the events, shared by `replay` and `convert`.
#pragma once

#include <CLI/CLI.hpp>

#include "replay/config.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::cli {

// Adds --generate to `source_group`, and --seed, --books, --expect-events and the CSV options to `command`. The caller
// adds the option that sets files.paths. Notices go to standard error. Both objects must outlive the parsing.
void add_event_options(CLI::App& command, CLI::App& source_group, replay::InputConfig& generated,
                       replay::TradeInput& files);

}  // namespace rankscan::cli
