// The attempts of a stage. A stage is entered and recorded like a step loop, so a restarted rank gets the results of
// the stages that the others have left, and marks rewind it. Inside a loop or another stage, that one recovers instead.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "input/host_network.hpp"
#include "rankscan/tasks.hpp"
#include "stage/task_log.hpp"

namespace rankscan::stage {

struct StageDescription {
  std::string name;
  RunIdentity key_settings{};    // With the name, they select the stage.
  RunIdentity other_settings{};  // They too must be equal on all ranks.
  std::function<bool()> is_stop_requested{};
  std::function<void(const StageProgress&)> on_progress{};
  std::function<void()> check_arguments{};  // Called on all ranks, in each attempt.
  std::function<void()> on_agreed_error{};  // Called on a leader, if all ranks fail alike.
  // Inside run_on_leaders, called once the stage has a result, even if this process has never run it.
  std::function<void(input::StageNeeds&)> add_needs{};

  [[nodiscard]] std::uint64_t compute_key() const;
  [[nodiscard]] RunIdentity list_settings() const;
};

// Collective. `attempt` is called on all ranks, and returns the same bytes. A restarted rank can get the result without
// a call. Throws Error.
std::vector<std::byte> run_stage_attempts(
    Communicator& communicator, const StageDescription& description,
    const std::function<std::vector<std::byte>(input::HostRounds&, input::HostNetwork&)>& attempt);

// The same, but `attempt` is called on each leader. The deputy's `log`, which may be null, follows the leader's. Inside
// run_on_leaders, only the leaders call this.
std::vector<std::byte> run_leader_stage(Communicator& communicator, const StageDescription& description, TaskLog* log,
                                        const input::LeaderFunction& attempt);

// Equal for a call and its repetitions after a restart, and different for any other call, in this job or a later one.
// With `has_identity`, `stage_key` determines the call's cells; see CallKey.
[[nodiscard]] std::uint64_t allocate_origin_id(Communicator& communicator, std::uint64_t stage_key,
                                               bool has_identity = false);
// The origin of a call within that of `origin_id`, which `words` tell from the others.
[[nodiscard]] std::uint64_t derive_origin_id(std::uint64_t origin_id, std::array<std::uint64_t, 2> words);
// True if the same members of one job have allocated both. It is wrong once in 2^24, so it must not justify a removal.
[[nodiscard]] bool have_same_writer(std::uint64_t origin_id, std::uint64_t other_origin_id) noexcept;
// It has the same writer as each origin that these members allocate in this job.
[[nodiscard]] std::uint64_t compute_writer_id(Communicator& communicator);
[[nodiscard]] std::uint64_t hash_task_names(std::span<const Task> tasks);

}  // namespace rankscan::stage
