// A schema as JSON with comments. docs/reference/schemas.md describes its keys.
#pragma once

#include <filesystem>
#include <string_view>

#include "replay/schema/schema.hpp"

namespace rankscan::replay {

inline constexpr std::string_view kUndecided = "undecided";  // In a draft, for a role or a code.

// Both throw InputError. An unknown or repeated key is an error, because it would silently declare nothing.
[[nodiscard]] Schema parse_schema(std::string_view text);
[[nodiscard]] Schema read_schema_file(const std::filesystem::path& path);

}  // namespace rankscan::replay
