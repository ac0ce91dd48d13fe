// The identity of a job of `rankscan replay`.
#pragma once

#include "protocol/bootstrap/job_identity.hpp"
#include "replay/event_source.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::cli {

// What the ranks compare before their first step, so that a host which differs is refused before it gets ranks.
// `source` is null unless this host knows the events. config.step_count is 0 unless --steps is given: the default
// depends on the host's output directory.
protocol::JobIdentity make_replay_identity(const replay::ReplayConfig& config, const replay::TradeInput& files,
                                           const replay::EventSource* source);

}  // namespace rankscan::cli
