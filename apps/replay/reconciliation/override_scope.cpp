#include "replay/reconciliation/override_scope.hpp"

#include <fmt/format.h>

#include <utility>

namespace rankscan::replay {

std::string append_override_scopes(std::string message) {
  for (const auto& [option, scope] :
       {std::pair{"--row-order file", "all checks of times and sequence numbers, also that against the opening books"},
        std::pair{"--duplicates keep", "all checks for repeated keys, rows, files and nights"}}) {
    if (message.find(option) != std::string::npos) message += fmt::format(". Note that {} turns off {}", option, scope);
  }
  return message;
}

}  // namespace rankscan::replay
