// The coordinator's last check before it proposes that a job is complete or stopped. A state machine without I/O.
//
// The outcome is complete only if each copy set of the OutputRegistry has a launcher that has answered a poll which the
// coordinator sent after it knew that all work was complete. No earlier response counts, however recent it is.
#pragma once

#include <map>
#include <set>

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

class OutputAudit {
 public:
  // `options` and `membership` outlive this object. The polls from `first_poll_number` on have not been sent yet.
  OutputAudit(Nanoseconds now, const FormationOptions& options, const Membership& membership,
              std::uint32_t first_poll_number)
      : options_(options), membership_(membership), start_time_(now), first_poll_number_(first_poll_number) {}

  void on_response(const HostResponse& response);
  // Returns `outcome`, a failure if output is lost, or nullopt while a launcher may still answer. The hosts wait for
  // the outcome until the recover timeout after `outcome_time`.
  [[nodiscard]] std::optional<JobOutcome> check_outcome(Nanoseconds now, const JobOutcome& outcome,
                                                        Nanoseconds outcome_time) const;

 private:
  [[nodiscard]] bool has_left(Nanoseconds now, const StorageHost& host) const;

  const FormationOptions& options_;
  const Membership& membership_;
  Nanoseconds start_time_;
  std::uint32_t first_poll_number_;
  std::set<std::uint64_t> launcher_ids_;  // Of the responses to the audit's polls, as are host_ids_.
  std::set<int> host_ids_;
};

}  // namespace rankscan::protocol
