// How a built-in program uses the notices of protocol/termination/idle_host_notice.hpp. All run in the agent's process.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"

namespace rankscan::agent {

struct NoticeHandlers {
  // Returns the latest notice of this host's ranks, unless it has returned that one last.
  std::function<std::optional<std::vector<std::byte>>()> take_notice;
  // True once the ranks have begun to wait for a verdict.
  std::function<bool()> is_verdict_awaited;
  // With NoticeSender::get_verdict() for that notice. A further idle host makes the verdict absent again.
  std::function<void(const std::optional<std::string>&)> record_verdict;
  // This host informs no idle host, so its ranks need not wait.
  std::function<void()> record_no_receivers;
  // On an idle host, on a thread of its own and for one notice at a time. It returns the objection, or an empty string,
  // even if a disk blocks. An exception is a fault of this host, and no objection.
  std::function<std::string(Bytes)> process_notice;
};

}  // namespace rankscan::agent
