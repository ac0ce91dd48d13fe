// The stages that check an event set against the opening books.
#pragma once

#include <functional>
#include <memory>

#include "rankscan/tasks.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/input_check.hpp"

namespace rankscan::replay {

// Collective. Throws Error with the earliest refusal. A process calls `check_metadata` at most once with success.
void run_check_stages(Communicator& communicator, const std::shared_ptr<const IngestedInput>& input,
                      const std::function<std::optional<EventCheck>()>& check_metadata, const TaskOptions& callbacks);

}  // namespace rankscan::replay
