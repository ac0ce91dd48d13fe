// Hosts can have equal events from conversions that state different details, such as those of two releases.
#pragma once

#include <optional>

#include "rankscan/communicator.hpp"
#include "replay/worker/launcher_closing.hpp"

namespace rankscan::replay {

// Collective. `books` is set on the reporting ranks, which all get those with the most details. Throws InputError on
// a rank whose books have other currencies than those.
void agree_on_closing_books(Communicator& communicator, std::optional<ClosingBooks>& books);

}  // namespace rankscan::replay
