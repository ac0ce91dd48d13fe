// The result of a replay as JSON, and as text for a person.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "replay/event_source.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::replay {

// Returns the keys record_count, digest and books.
nlohmann::ordered_json describe_snapshot(const Snapshot& snapshot, const EventSource& source);

// Returns the closing table and summary of the object that --json prints.
std::string format_replay_summary(const nlohmann::ordered_json& result);

// Bytes that are not UTF-8, as in a path in an error message, become U+FFFD.
std::string dump_json(const nlohmann::ordered_json& value, int indent = -1);

}  // namespace rankscan::replay
