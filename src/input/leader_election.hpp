// Chooses each host's leader, and its deputy, which keeps a backup of the leader's state and succeeds it.
#pragma once

#include <functional>
#include <memory>

#include "input/host_rounds.hpp"

namespace rankscan::input {

// What a process brings to an election.
struct Candidacy {
  std::uint64_t process_id = 0;
  bool was_leader = false;
  bool was_deputy = false;
  bool has_sets = false;
};

struct Election {
  std::shared_ptr<const HostLayout> layout;
  bool has_sets = false;  // Some candidate has an open data set.
};

// Collective. `start_server` is called on each leader of a job with several hosts, and returns the same address each
// time.
Election elect_leaders(HostRounds& rounds, const Candidacy& own, const std::function<ServerAddress()>& start_server);

}  // namespace rankscan::input
