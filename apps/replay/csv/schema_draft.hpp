// Writes a schema for a file whose meaning nobody has declared yet.
#pragma once

#include <span>
#include <string>

#include "replay/csv/file_list.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Reads all rows of `files`, and returns the text of a schema file. It has the role of each documented name, and the
// values of each other column that has few. All else is undecided. Only the syntax of `syntax` is used.
[[nodiscard]] std::string draft_schema(std::span<const InputFile> files, const Schema& syntax);

}  // namespace rankscan::replay
