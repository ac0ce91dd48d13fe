// Starts rank processes.
#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "runtime/launcher/output_relay.hpp"

namespace rankscan::runtime {

struct RankCommand {
  std::string executable;  // A path.
  std::vector<std::string> arguments;
  std::vector<std::string> environment;  // NAME=VALUE. The spawner adds the variables that differ between ranks.
  rlimit descriptor_limit{};             // The user's, before the launcher raised its own.
  bool is_output_labelled = true;
};

class RankSpawner {
 public:
  explicit RankSpawner(RankCommand command);

  // The process is killed when the calling thread exits. Throws Error(kResourceExhausted).
  pid_t spawn(int rank, int local_rank, int restart_count);

 private:
  RankCommand command_;
  transport::FileDescriptor null_input_;
  std::optional<OutputRelay> relay_;
};

// Searches PATH as a shell does. Returns nullopt if there is no such executable file.
std::optional<std::string> find_executable(const std::string& program);

struct ProcessExit {
  int exit_status = 0;  // 128 + N after signal N.
  bool is_signal = false;
  std::string description;  // "exited with status 3" or "was killed by signal 9 (SIGKILL)".
};

ProcessExit decode_wait_status(int wait_status);

}  // namespace rankscan::runtime
