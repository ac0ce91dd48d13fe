// Recognises the formats that users mistake for a CSV file.
#pragma once

#include <string_view>

namespace rankscan::replay {

// Throws InputError if a file that begins with `start` is not text. The message names its format, if that is known, and
// a command that writes its contents as CSV.
void check_is_text(std::string_view start);

}  // namespace rankscan::replay
