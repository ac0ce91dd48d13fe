// The options that override a refusal also turn off other checks.
#pragma once

#include <string>

namespace rankscan::replay {

// Appends to the message of a refusal what each such option in it turns off.
[[nodiscard]] std::string append_override_scopes(std::string message);

}  // namespace rankscan::replay
