// Recognises the formats that users mistake for a CSV file.
#pragma once

#include <string_view>

namespace rankscan::replay {

[[nodiscard]] inline bool is_parquet_file(std::string_view start) noexcept { return start.starts_with("PAR1\x15"); }

// Throws InputError if a file that begins with `start` is not text. The message names its format, if that is known, and
// a command that writes its contents as CSV.
void check_is_text(std::string_view start);

}  // namespace rankscan::replay
