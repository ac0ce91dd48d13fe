// Starts the agent of a host under a foreign launcher.
#pragma once

#include "job/foreign_job.hpp"

namespace rankscan::runtime {

// The first argument of an agent that is a process of the caller's own executable.
inline constexpr const char* kEmbeddedAgentName = "rankscan-embedded-agent";

// For an executable that must work without the file rankscan-agent. Its main function calls this first, and
// agent::run_standalone_agent if its first argument is kEmbeddedAgentName.
void use_embedded_agent() noexcept;

// Returns once the agent serves `listener`. The agent inherits no memory, descriptor or signal handler of the
// application. Throws Error.
void spawn_agent(const job::ForeignJob& job, int listener, const ConnectOptions& options);

}  // namespace rankscan::runtime
