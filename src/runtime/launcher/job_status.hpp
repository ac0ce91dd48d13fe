// Memory that the launcher shares with the agents of its machine, so that they report each failure once.
#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string_view>

#include "protocol/formation/messages.hpp"
#include "runtime/launcher/report_filter.hpp"

namespace rankscan::runtime {

class JobStatus {
 public:
  // Children that are forked afterwards share the object.
  static std::shared_ptr<JobStatus> create();

  // Prints `message` unless `identifier` has been reported recently.
  void report_once(std::uint64_t identifier, std::string_view message);
  // The first departure with a nonzero status is printed and gives the job's exit status.
  void record_departure(const protocol::Departure& departure);
  void set_terminating() { is_terminating_ = true; }

  [[nodiscard]] int get_exit_status() const { return exit_status_; }

 private:
  ReportFilter filter_;
  std::atomic<int> exit_status_ = 0;
  std::atomic<bool> is_terminating_ = false;  // The user has signalled the job, so its failures are not reported.
};

}  // namespace rankscan::runtime
