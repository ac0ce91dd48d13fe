// One rank of the replay: it runs the stages of a night, and reports to its launcher through the monitor.
#pragma once

#include <functional>
#include <string>

#include "base/bytes.hpp"
#include "replay/config.hpp"
#include "replay/event_source.hpp"

namespace rankscan::replay {

struct ReplayWorkerOptions {
  ReplayConfig config;
  std::string monitor_path;
  // Of the NoticeChannel, if each host has its own launcher, and so its own reporting rank. Otherwise it is empty, and
  // only rank 0 reports.
  std::string notice_path{};
  // For a finished run whose identity is ambiguous: compares an output directory of an earlier release with the input.
  std::function<void(const ReplayConfig&)> check_finished_output = [](const ReplayConfig&) {};
  // Throws InputError unless the content of a StoredRun::identity_file describes the replay of the other arguments.
  std::function<void(Bytes, const ReplayConfig&, const EventSource&)> check_stored_identity{};
  // For the launchers whose ranks have not compared their output directory with this run.
  std::function<std::vector<std::byte>(const ReplayConfig&, const EventSource&)> encode_run_identity{};
};

// Returns the rank's exit status, which is 0 only if the replay is complete.
int run_replay_worker(const ReplayWorkerOptions& options);

}  // namespace rankscan::replay
