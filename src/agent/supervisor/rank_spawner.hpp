// Starts rank processes.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "agent/supervisor/output_relay.hpp"
#include "agent/supervisor/rank_input.hpp"

namespace rankscan::agent {

struct RankCommand {
  std::string executable;  // A path.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  // NAME=VALUE. The spawner adds the variables that differ between ranks.
  rlimit descriptor_limit{};             // The user's, before the launcher raised its own.
  InputOrigin input;
  bool is_output_labelled = true;
  OutputRelay::ErrorHandler on_output_error;
};

struct RankLaunch {
  int rank = 0;
  int local_rank = 0;
  int local_rank_count = 0;
  int restart_count = 0;
};

// A batch needs two more descriptors for each rank while it is being started.
inline constexpr std::size_t kMaxSpawnBatchSize = 512;

class RankSpawner {
 public:
  // `open_pipe_count` is for the OutputRelay.
  RankSpawner(RankCommand command, std::atomic<int>& open_pipe_count);

  // Returns each rank's process, or a negated errno. The processes are children of the calling thread, and are killed
  // when it exits. Throws Error(kResourceExhausted), before any process has started.
  std::vector<pid_t> spawn(std::span<const RankLaunch> launches);

  [[nodiscard]] const RankInput& get_input() const { return input_; }

 private:
  struct ChildSetup;

  void prepare_child(const RankLaunch& launch, ChildSetup& setup);
  [[noreturn]] void execute_rank(const ChildSetup& setup) const;
  void fork_ranks(std::span<const ChildSetup> setups, int clone_flags, std::span<pid_t> processes) const;
  void fork_ranks_in_parallel(std::span<const ChildSetup> setups, std::span<pid_t> processes) const;

  RankCommand command_;
  std::vector<char*> arguments_;
  std::string failure_message_;
  pid_t parent_ = ::getpid();
  RankInput input_;
  std::optional<OutputRelay> relay_;
};

// Searches PATH as a shell does. Returns nullopt if there is no such executable file.
std::optional<std::string> find_executable(const std::string& program);

}  // namespace rankscan::agent
