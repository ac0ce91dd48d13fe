// What a subcommand whose ranks run its own program adds to the launcher. All of it is optional.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "agent/notice_handlers.hpp"

namespace rankscan::agent {

// Runs in the launcher before it prints `last_line`, if `exit_status` is not 0.
using FailureReporter = std::function<void(int exit_status, const std::string& last_line)>;

struct JobExtensions {
  // These two pass a short text from the host that declares the job complete to all hosts, as part of the outcome.
  // They run in the process of an agent, any number of times.
  std::function<std::string()> read_result_summary;
  std::function<void(const std::string&)> write_result_summary;
  // Runs in an agent that learns that the job is complete, if an earlier agent ran this host's ranks at the job's end.
  std::function<void()> on_inherited_ranks;
  // Returns the error for which a rank has just exited, or an empty string if the rank has printed it. If that exit
  // fails the job, the error becomes the message of the outcome. It runs in an agent.
  std::function<std::string()> read_error;
  FailureReporter report_failure;
  std::optional<std::string> executable;  // If given, the first argument is only the ranks' argv[0].
  std::optional<NoticeHandlers> notices;  // Only for a launcher with one agent.
  // The most ranks that the program's memory allows on this host, as far as it is known. It runs in an agent, too.
  std::function<std::uint64_t()> read_max_rank_count;
  std::size_t rank_descriptor_count = 0;  // That one rank needs, if the launcher knows the program.
};

}  // namespace rankscan::agent
