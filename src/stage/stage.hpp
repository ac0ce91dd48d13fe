// The attempts of a stage. A stage is entered and recorded like a step loop, so a restarted rank gets the results of
// the stages that the others have left, and marks rewind it. Inside a loop or another stage, that one recovers instead.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "input/host_network.hpp"
#include "rankscan/tasks.hpp"

namespace rankscan::stage {

struct StageDescription {
  std::string name;
  RunIdentity key_settings{};    // With the name, they select the stage.
  RunIdentity other_settings{};  // They too must be equal on all ranks.
  std::function<bool()> is_stop_requested{};

  [[nodiscard]] std::uint64_t compute_key() const;
};

// Of one attempt.
struct StageContext {
  input::HostRounds& rounds;
  std::shared_ptr<const input::HostLayout> layout;

  [[nodiscard]] Communicator& get_communicator() const noexcept { return rounds.get_communicator(); }
  // Collective: calls `poll` on each leader, until all have reported.
  template <typename Report>
  std::vector<Report> gather_reports(const std::function<std::optional<Report>()>& poll) const {
    return rounds.gather_reports<Report>(layout->is_leader ? poll : nullptr);
  }
};

// Collective. `attempt` returns the same bytes on all ranks, and may throw input::AgreedError. A restarted rank can get
// the result without a call of `attempt`. Throws Error.
std::vector<std::byte> run_stage_attempts(Communicator& communicator, const StageDescription& description,
                                          const std::function<std::vector<std::byte>(const StageContext&)>& attempt);

[[nodiscard]] std::uint64_t hash_task_names(std::span<const Task> tasks);

}  // namespace rankscan::stage
