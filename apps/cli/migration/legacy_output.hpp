// Opens output directories of any version for reading.
#pragma once

#include "rankscan/saved_output.hpp"

namespace rankscan::cli {

// As the constructor of SavedOutput, which does not know the replay's directories of version 0.1.0, nor that those of
// 0.2.0 can have one id for different records. Throws std::runtime_error.
[[nodiscard]] SavedOutput open_any_output(std::span<const std::filesystem::path> paths, bool allows_partial);

}  // namespace rankscan::cli
