// What a subcommand whose ranks run its own program adds to the launcher. All of it is optional.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "agent/notice_handlers.hpp"

namespace rankscan::agent {

struct JobExtensions {
  // These two pass a short text from the host that declares the job complete to all hosts, as part of the outcome.
  // They run in the process of an agent, any number of times.
  std::function<std::string()> read_result_summary;
  std::function<void(const std::string&)> write_result_summary;
  std::optional<std::string> executable;  // If given, the first argument is only the ranks' argv[0].
  std::optional<NoticeHandlers> notices;  // Only for a launcher with one agent.
  // The most ranks that the program's memory allows on this host, as far as it is known. It runs in an agent, too.
  std::function<std::uint64_t()> read_max_rank_count;
  std::size_t rank_descriptor_count = 0;  // That one rank needs, if the launcher knows the program.
};

}  // namespace rankscan::agent
